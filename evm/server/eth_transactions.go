package server

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/server/jsonrpc"
)

// transactionsAPI has the methods that involve the pool.
type transactionsAPI struct {
	chain    *chain
	pool     *pool
	arrivals *arrivals
}

// sendAPI has the methods that take a transaction.
type sendAPI struct {
	transactions transactionsAPI
	intake       intake
}

// offer has a transaction added to the pool, unless the server is too busy. added must not block.
func (a sendAPI) offer(raw []byte, caller jsonrpc.Caller, w *watcher, added func(*pooledTx, error)) {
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

func (a sendAPI) SendRawTransaction(raw hexutil.Bytes) jsonrpc.Later {
	return func(caller jsonrpc.Caller, reply func(jsonrpc.Result)) {
		a.offer(raw, caller, nil, func(t *pooledTx, err error) {
			if err != nil {
				reply(jsonrpc.Failure(err))
			} else {
				reply(func() (any, error) { return t.tx.Hash(), nil })
			}
		})
	}
}

const (
	maxSyncWait     = 20 * time.Second
	codeSyncTimeout = 4
)

// SendRawTransactionSync is that of EIP-7966. To send the same transaction again is safe, and gives the same receipt.
func (a sendAPI) SendRawTransactionSync(raw hexutil.Bytes, millis *math.HexOrDecimal64) jsonrpc.Later {
	wait := maxSyncWait
	if millis != nil && *millis > 0 && uint64(*millis) < uint64(wait.Milliseconds()) {
		wait = time.Duration(*millis) * time.Millisecond
	}
	return func(caller jsonrpc.Caller, reply func(jsonrpc.Result)) {
		var timeout atomic.Pointer[time.Timer]
		end := watcher(func(why error) {
			if timer := timeout.Load(); timer != nil {
				timer.Stop()
			}
			if errors.Is(why, jsonrpc.ErrBusy) { // which must stay cheap
				reply(jsonrpc.Failure(why))
				return
			}
			reply(func() (any, error) {
				if receipt := a.transactions.GetTransactionReceipt(crypto.Keccak256Hash(raw)); receipt != nil {
					return receipt, nil
				}
				return nil, why
			})
		})
		a.offer(raw, caller, &end, func(t *pooledTx, err error) {
			if t == nil {
				end(err)
				return
			}
			timeout.Store(time.AfterFunc(wait, func() {
				if a.transactions.pool.unwatch(t, &end) {
					end(&jsonrpc.Error{Code: codeSyncTimeout, Message: "the transaction was not processed in time, but still may be", Data: t.tx.Hash()})
				}
			}))
		})
	}
}

func (a transactionsAPI) GetTransactionReceipt(hash common.Hash) *receiptView {
	if m := a.chain.store.transaction(hash); m != nil {
		return a.chain.viewReceipt(m)
	}
	return nil
}

func (a transactionsAPI) GetTransactionByHash(hash common.Hash) *txView {
	t := a.pool.transaction(hash) // first, since it leaves the pool only after it has entered the store
	if m := a.chain.store.transaction(hash); m != nil {
		return a.chain.viewMined(m)
	} else if t != nil {
		return viewPending(t.tx, t.from)
	}
	return nil
}

func (a transactionsAPI) GetTransactionCount(address common.Address, at *rpc.BlockNumberOrHash) (hexutil.Uint64, error) {
	if at != nil && at.BlockNumber != nil && *at.BlockNumber == rpc.PendingBlockNumber {
		return hexutil.Uint64(a.pool.pendingNonce(address)), nil
	}
	s, err := a.chain.settingAt(at)
	if err != nil {
		return 0, err
	}
	return hexutil.Uint64(s.State.Nonce(address)), nil
}
