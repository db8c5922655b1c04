package server

import (
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/crypto"

	"harborline.example/harborline/evm/server/jsonrpc"
)

const (
	// maxHashWait outlasts a change of gateway or of leader, and is half of the time after which viem gives a request up.
	maxHashWait     = 5 * time.Second
	maxSyncWait     = 20 * time.Second
	codeSyncTimeout = 4
)

// sendAPI has the methods that take a transaction.
type sendAPI struct {
	transactions transactionsAPI
	intake       intake
}

// offer has a transaction added to the pool, unless the server is too busy. added must not block.
func (a sendAPI) offer(raw []byte, caller jsonrpc.Caller, w *watcher, added func(*pooledTx, error)) {
	a.check(raw, caller, w, func(t *pooledTx, err error) {
		if errors.Is(err, core.ErrInsufficientFunds) { // they may have just come through another server
			a.transactions.chain.catchUp.then(func() { a.check(raw, caller, w, added) })
		} else {
			added(t, err)
		}
	})
}

func (a sendAPI) check(raw []byte, caller jsonrpc.Caller, w *watcher, added func(*pooledTx, error)) {
	p := a.transactions.pool
	if !p.backlog.hasRoomFor(caller) {
		added(nil, jsonrpc.ErrBusy)
		return
	}
	p.backlog.add(caller, 1)
	check := func() {
		var t *pooledTx
		err := jsonrpc.Guarded(func() (err error) {
			t, err = p.add(raw, caller, w)
			return err
		})
		if p.backlog.add(caller, -1); err == nil {
			a.transactions.arrivals.add(t.tx.Hash())
		}
		added(t, err)
	}
	select {
	case a.intake <- check:
	default: // it still has the calls of requests that were given up
		p.backlog.add(caller, -1)
		added(nil, jsonrpc.ErrBusy)
	}
}

// answer is given once, by whatever comes first.
type answer struct {
	mu      sync.Mutex
	reply   func(jsonrpc.Result) // nil once it is given
	cleanup []func()
}

func (a *answer) give(result jsonrpc.Result) {
	a.mu.Lock()
	reply, cleanup := a.reply, a.cleanup
	a.reply, a.cleanup = nil, nil
	a.mu.Unlock()
	if reply != nil {
		reply(result)
	}
	for _, do := range cleanup {
		do()
	}
}

// afterwards calls do once the answer is given, which may be at once.
func (a *answer) afterwards(do func()) {
	a.mu.Lock()
	open := a.reply != nil
	if open {
		a.cleanup = append(a.cleanup, do)
	}
	a.mu.Unlock()
	if !open {
		do()
	}
}

func (a *answer) after(wait time.Duration, do func()) {
	timer := time.AfterFunc(wait, do)
	a.afterwards(func() { timer.Stop() })
}

// SendRawTransaction gives the hash once the transaction has run. Until then no other server knows that its nonce is taken, so an
// earlier hash would let its sender use that nonce twice, and lose a payment unawares. A transaction that must wait gets its hash anyway.
func (a sendAPI) SendRawTransaction(raw hexutil.Bytes) jsonrpc.Later {
	c, p := a.transactions.chain, a.transactions.pool
	return func(caller jsonrpc.Caller, reply func(jsonrpc.Result)) {
		hash, out := crypto.Keccak256Hash(raw), &answer{reply: reply}
		end := watcher(func(why error) {
			if why == nil {
				out.give(func() (any, error) { return hash, nil })
			} else {
				out.give(jsonrpc.Failure(why))
			}
		})
		a.offer(raw, caller, &end, func(t *pooledTx, err error) {
			stopWaiting := func() {
				if p.unwatch(t, &end) {
					end(err)
				}
			}
			switch {
			case errors.Is(err, core.ErrNonceTooLow) && c.store.open.Load().transaction(hash) != nil: // it still shows as pending
				end(errKnown)
			case t == nil:
				end(err)
			case err != nil:
				stopWaiting()
			default:
				if out.after(maxHashWait, stopWaiting); t.cameGapped {
					c.catchUp.then(func() {
						if p.pendingNonce(t.from) < t.tx.Nonce() { // its sender may await this answer before it fills the gap
							stopWaiting()
						}
					})
				}
			}
		})
	}
}

// SendRawTransactionSync is that of EIP-7966. To send the same transaction again is safe, and gives the same receipt.
func (a sendAPI) SendRawTransactionSync(raw hexutil.Bytes, millis *math.HexOrDecimal64) jsonrpc.Later {
	wait := maxSyncWait
	if millis != nil && *millis > 0 && uint64(*millis) < uint64(wait.Milliseconds()) {
		wait = time.Duration(*millis) * time.Millisecond
	}
	return func(caller jsonrpc.Caller, reply func(jsonrpc.Result)) {
		hash, out, deadline := crypto.Keccak256Hash(raw), &answer{reply: reply}, time.Now().Add(wait)
		timeOut := func() {
			out.give(jsonrpc.Failure(&jsonrpc.Error{
				Code: codeSyncTimeout, Message: "the transaction was not processed in time, but still may be", Data: hash,
			}))
		}
		end := watcher(func(why error) { a.giveReceipt(out, hash, why) })
		a.offer(raw, caller, &end, func(t *pooledTx, err error) {
			if errors.Is(err, jsonrpc.ErrBusy) { // which must stay cheap
				out.give(jsonrpc.Failure(err))
				return
			} else if t == nil {
				end(err)
			}
			out.after(time.Until(deadline), func() {
				if t != nil {
					a.transactions.pool.unwatch(t, &end)
				}
				timeOut()
			})
		})
	}
}

// giveReceipt waits for the block of a transaction that has run. Otherwise it says why the transaction is not in the pool.
func (a sendAPI) giveReceipt(out *answer, hash common.Hash, why error) {
	give := watcher(func(error) {
		out.give(func() (any, error) {
			if receipt := a.transactions.GetTransactionReceipt(hash); receipt != nil {
				return receipt, nil
			}
			return nil, why
		})
	})
	if o := a.transactions.chain.store.open.Load(); o.transaction(hash) != nil {
		o.watch(&give)
		out.afterwards(func() { o.unwatch(&give) })
	} else {
		give(nil)
	}
}
