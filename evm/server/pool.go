package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/evm/server/jsonrpc"
)

// Limits of the pool.
const (
	// maxPoolBytes holds some 200,000 transfers, which is four seconds of the busiest chain. Those behind a gap, or past
	// their sender's balance, get a quarter.
	maxPoolBytes, maxGappedBytes = 256 << 20, 64 << 20
	bytesPerPooled               = 1024 // besides its own
	maxNoncesAhead               = 1 << 14
	maxIdleCarriers              = 1 << 15
	maxWatchers                  = 64  // of one transaction
	maxUntakenSlots              = 256 // past which the follower waits for the pool
	// pooledLife is how long a transaction waits behind a gap, or for a chain that does not take it.
	pooledLife = 10 * time.Minute
	// A sender's window is how many of its transactions may be sent and not yet have run. One that is refused takes all later ones
	// down with it. So the window halves at a refusal, and grows by one with each transaction that runs.
	firstWindow, leastWindow = 1024, 4
	// A pause follows a refusal that may pass. It doubles until one of the sender's transactions has run.
	firstPause, longestPause = 50 * time.Millisecond, 800 * time.Millisecond
)

// These have go-ethereum's words, which tools look for.
var (
	errKnown       = errors.New("already known")
	errUnderpriced = errors.New("replacement transaction underpriced")
	errReserved    = errors.New("authority already reserved: an authorization in the pool uses this nonce")
	errPoolFull    = errors.New("txpool is full")
	errReplaced    = errors.New("another transaction has taken its nonce")
	errNonceUsed   = fmt.Errorf("%w: %w", core.ErrNonceTooLow, errReplaced)
	errExpired     = errors.New("it waited too long, and was dropped")
	errCrowdedOut  = errors.New("it fell behind a gap in nonces while the pool was crowded, and was dropped")
	errAbandoned   = errors.New("the server has stopped following it, and it may still commit")
)

// pool carries transactions into the log, each sender's in the order of their nonces, until they have run. It goes by the newest
// outcomes, which may be in no block yet.
//
// Every attempt is a submission with a new id, so no copy can use a transaction up. Only its nonce keeps it from running twice.
type pool struct {
	chain   destination
	backlog *backlog

	// It has no lock of its own, behind which thousands of calls would queue with the follower.
	senders      sync.Map // of *sender, by address
	byHash       sync.Map // of *pooledTx
	bytes, total atomic.Int64
	carriers     chan *client.Key // that no sender is using
	relayed      relayedNonces
}

// destination is the chain, as the pool needs it.
type destination interface {
	checkTx(raw []byte) (*types.Transaction, common.Address, error)
	latest() record.State // after the newest outcome
	send(method string, args any, carrier *client.Key, final func(*client.Outcome, error)) error
}

func (c *chain) latest() record.State { return c.store.newestState() }

// sender has transactions in the pool.
type sender struct {
	mu         sync.Mutex
	address    common.Address
	carrier    *client.Key // signs its submissions, which therefore keep their order; nil before the first
	txs        map[uint64]*pooledTx
	authorized map[uint64]int // how many of txs use a nonce by an authorization
	lowest     uint64         // txs has no lower nonce
	next       uint64         // all lower nonces are used, or on their way
	mined      uint64         // the chain has used all lower nonces
	gapless    uint64         // all lower nonces are used, in txs, or authorized
	cost       big.Int        // of txs
	window     uint64
	pausing    bool
	lastPause  time.Duration
	left       bool // the pool has forgotten it
}

type pooledTx struct {
	tx     *types.Transaction
	raw    []byte
	from   common.Address
	added  time.Time
	caller jsonrpc.Caller
	sent   bool
	// cameGapped says that an earlier nonce was missing when it came.
	cameGapped bool
	// authorized has the further nonces of its sender that it uses, and relayed those of other accounts.
	authorized []uint64
	relayed    []accountNonce
	reserves   bool // the relayed ones
	// backlogged holds from an attempt on, until the chain refuses it. A gateway's refusal shows that others would wait too.
	backlogged bool
	// An attempt whose fate is unknown may commit until unsureUntil.
	unsureUntil time.Time

	watchers []*watcher
}

// watcher is told once that a transaction has left the pool, and why, unless it has run. It must not block.
type watcher func(why error)

func newPool(c destination, blockTime time.Duration) *pool {
	return &pool{chain: c, backlog: newBacklog(blockTime), carriers: make(chan *client.Key, maxIdleCarriers)}
}

// lock returns a locked sender. If it has none and may create none, it returns nil.
func (p *pool) lock(address common.Address, create bool) *sender {
	for {
		found, ok := p.senders.Load(address)
		if !ok && !create {
			return nil
		} else if !ok {
			found, _ = p.senders.LoadOrStore(address, &sender{address: address, txs: map[uint64]*pooledTx{}, window: firstWindow})
		}
		s := found.(*sender)
		if s.mu.Lock(); !s.left {
			return s
		}
		s.mu.Unlock()
	}
}

func (p *pool) takeCarrier() *client.Key {
	select {
	case key := <-p.carriers:
		return key
	default:
		return client.GenerateKey()
	}
}

func (p *pool) forget(s *sender) {
	p.senders.Delete(s.address)
	if s.left = true; s.carrier != nil {
		select {
		case p.carriers <- s.carrier:
		default:
		}
	}
}

func (p *pool) addresses() (all []common.Address) {
	for address := range p.senders.Range {
		all = append(all, address.(common.Address))
	}
	return all
}

// unlock first sends what has no gap before it, and forgets a sender with nothing left.
func (p *pool) unlock(s *sender) {
	defer s.mu.Unlock()
	for ; !s.pausing && s.next < s.mined+s.window && s.txs[s.next] != nil; s.next++ {
		if t := s.txs[s.next]; !t.sent && !p.send(s, t) {
			break
		}
	}
	if len(s.txs) == 0 {
		p.forget(s)
	}
}

func (p *pool) send(s *sender, t *pooledTx) bool {
	if s.carrier == nil {
		s.carrier = p.takeCarrier()
	}
	p.setBacklogged(t, true)
	p.relayed.set(t, true)
	err := p.chain.send(record.MethodTx, t.raw, s.carrier, func(o *client.Outcome, err error) {
		if err != nil {
			go p.failed(t, client.Reason{}, !client.IsRefused(err))
		} else if !o.Committed() && o.Reason.Name != machine.ErrNonceLow.Code { // the outcome that has used the nonce is coming
			go p.failed(t, o.Reason, false)
		}
	})
	if t.sent = err == nil; !t.sent {
		p.pause(s)
	}
	return t.sent
}

func (p *pool) setBacklogged(t *pooledTx, is bool) {
	if is && !t.backlogged {
		p.backlog.add(t.caller, 1)
	} else if t.backlogged && !is {
		p.backlog.add(t.caller, -1)
	}
	t.backlogged = is
}

// failed follows an attempt that did not commit, or whose fate is unknown.
func (p *pool) failed(t *pooledTx, reason client.Reason, unknown bool) {
	s := p.lock(t.from, false)
	if s == nil {
		return
	}
	defer p.unlock(s)
	if s.txs[t.tx.Nonce()] != t || t.tx.Nonce() < s.mined {
		return
	}
	if p.pause(s); unknown {
		t.unsureUntil = time.Now().Add(client.DefaultLifetime)
	}
	p.setBacklogged(t, reason == client.Reason{})
	t.sent, s.next = false, min(s.next, t.tx.Nonce())
	lasting := (reason.Cause == client.Failed && reason.Name != machine.ErrNonceHigh.Code) || reason.Cause == client.StateFull
	if lasting && !t.mayCommit() {
		p.remove(s, t, errors.New("the chain refused it: "+reason.Detail))
		p.strandAll(s)
	} else {
		p.strand(s, t)
	}
}

// strand treats a transaction that has fallen behind a gap like one that arrives there.
func (p *pool) strand(s *sender, t *pooledTx) {
	if t.mayCommit() || t.tx.Nonce() < p.firstUnused(s.address, s, s.mined) {
		return
	}
	if p.relayed.set(t, false); p.bytes.Load() > maxGappedBytes {
		p.remove(s, t, errCrowdedOut)
	}
}

func (p *pool) strandAll(s *sender) {
	for _, nonce := range slices.Backward(slices.Sorted(maps.Keys(s.txs))) {
		p.strand(s, s.txs[nonce])
	}
}

func (p *pool) pause(s *sender) {
	if s.pausing {
		return
	}
	s.pausing, s.window = true, max((s.next-s.mined)/2, leastWindow)
	s.lastPause = min(max(2*s.lastPause, firstPause), longestPause)
	time.AfterFunc(s.lastPause, func() {
		if s := p.lock(s.address, false); s != nil {
			s.pausing = false
			p.unlock(s)
		}
	})
}

// add takes a signed transaction, and a watcher or nil. With errKnown it returns the copy that it has, which is then the one watched.
func (p *pool) add(raw []byte, caller jsonrpc.Caller, w *watcher) (*pooledTx, error) {
	tx, from, err := p.chain.checkTx(raw)
	if err != nil {
		return nil, err
	}
	s := p.lock(from, true)
	defer p.unlock(s)
	state, old := p.chain.latest(), s.txs[tx.Nonce()]
	nonce, balance := state.Nonce(from), state.Word(record.BalanceKey(from))
	owed := new(big.Int).Add(&s.cost, tx.Cost())
	if balance.CmpBig(owed) < 0 { // most senders have no purse, and to learn that takes the disk
		balance = state.Balance(from)
	}
	if len(s.txs) == 0 {
		s.lowest = nonce
	}
	switch s.reach(nonce); {
	case tx.Nonce() < nonce:
		return nil, fmt.Errorf("%w: next nonce %d, tx nonce %d", core.ErrNonceTooLow, nonce, tx.Nonce())
	case tx.Nonce()-nonce >= maxNoncesAhead:
		return nil, fmt.Errorf("%w: next nonce %d, tx nonce %d", core.ErrNonceTooHigh, nonce, tx.Nonce())
	case balance.CmpBig(tx.Cost()) < 0:
		return nil, fmt.Errorf("%w: balance %s, tx cost %s", core.ErrInsufficientFunds, balance, tx.Cost())
	case old != nil && old.tx.Hash() == tx.Hash() && w != nil && len(old.watchers) == maxWatchers:
		return nil, jsonrpc.ErrBusy
	case old != nil && old.tx.Hash() == tx.Hash():
		old.watch(w)
		return old, errKnown
	case old != nil && (old.mayCommit() || tx.GasFeeCapCmp(old.tx) <= 0):
		return nil, errUnderpriced
	case s.authorized[tx.Nonce()] > 0 || p.relayed.has(from, tx.Nonce()):
		return nil, errReserved
	}
	t := &pooledTx{tx: tx, raw: raw, from: from, added: time.Now(), caller: caller}
	t.authorized, t.relayed = authorizedBy(tx, from)
	t.cameGapped = tx.Nonce() > p.firstUnused(from, s, nonce)
	if err := p.enter(t, t.cameGapped || (tx.Nonce() > nonce && balance.CmpBig(owed) < 0)); err != nil {
		return nil, err
	}
	if old != nil {
		p.remove(s, old, errReplaced)
	}
	s.txs[tx.Nonce()] = t
	s.cost.Add(&s.cost, tx.Cost())
	s.countAuthorized(t, 1)
	p.relayed.set(t, !t.cameGapped)
	t.watch(w)
	return t, nil
}

func (t *pooledTx) watch(w *watcher) {
	if w != nil {
		t.watchers = append(t.watchers, w)
	}
}

// unwatch reports whether the watcher had yet to be told.
func (p *pool) unwatch(t *pooledTx, w *watcher) bool {
	s := p.lock(t.from, false)
	if s == nil {
		return false
	}
	defer p.unlock(s)
	before := len(t.watchers)
	t.watchers = slices.DeleteFunc(t.watchers, func(other *watcher) bool { return other == w })
	return len(t.watchers) < before
}

func (t *pooledTx) mayCommit() bool { return t.sent || time.Now().Before(t.unsureUntil) }

func (t *pooledTx) size() int64 { return int64(bytesPerPooled + 2*len(t.raw)) }

func (p *pool) enter(t *pooledTx, doubtful bool) error {
	if bytes := p.bytes.Add(t.size()); bytes > maxPoolBytes || (doubtful && bytes > maxGappedBytes) {
		p.bytes.Add(-t.size())
		return errPoolFull
	}
	p.total.Add(1)
	p.byHash.Store(t.tx.Hash(), t)
	return nil
}

func (p *pool) remove(s *sender, t *pooledTx, why error) {
	if delete(s.txs, t.tx.Nonce()); why != nil {
		s.gapless = min(s.gapless, t.tx.Nonce())
	}
	s.cost.Sub(&s.cost, t.tx.Cost())
	s.countAuthorized(t, -1)
	p.relayed.set(t, false)
	p.byHash.Delete(t.tx.Hash())
	p.bytes.Add(-t.size())
	p.total.Add(-1)
	p.setBacklogged(t, false)
	for _, w := range t.watchers {
		(*w)(why)
	}
	t.watchers = nil
}

// follow gives the follower a function for each slot's transactions. The pool takes them in order, but on a goroutine of its own, since
// it may then have many transactions to sign.
func (p *pool) follow(ctx context.Context) func([]*minedTx) {
	slots := make(chan []*minedTx, maxUntakenSlots)
	go func() {
		for {
			select {
			case mined := <-slots:
				p.onSlot(mined)
			case <-ctx.Done():
				return
			}
		}
	}()
	return func(mined []*minedTx) {
		select {
		case slots <- mined:
		case <-ctx.Done():
		}
	}
}

// onSlot comes once the store has the slot. It goes by the nonces that were written, since another server's transaction, an
// authorization or a creation may have used one.
func (p *pool) onSlot(mined []*minedTx) {
	var served int
	defer func() { p.backlog.serve(served) }()
	for _, m := range mined {
		for _, w := range m.record.Writes {
			if address, nonce, ok := w.Nonce(); ok && m.tx != nil {
				served += p.dropUsed(address, nonce, m.tx.Hash())
			}
		}
	}
}

// dropUsed returns 1 if the pool had the mined transaction.
func (p *pool) dropUsed(address common.Address, nonce uint64, mined common.Hash) (served int) {
	s := p.lock(address, false)
	if s == nil {
		return 0
	}
	defer p.unlock(s)
	for s.reach(nonce); s.lowest < nonce && len(s.txs) > 0; s.lowest++ {
		if t := s.txs[s.lowest]; t != nil && t.tx.Hash() == mined {
			p.remove(s, t, nil)
			s.window, s.lastPause, served = s.window+1, 0, 1
		} else if t != nil {
			p.remove(s, t, errNonceUsed)
		}
	}
	return served
}

// expire drops what has waited too long, and at the end everything.
func (p *pool) expire(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(pooledLife / 10):
		}
		for _, address := range p.addresses() {
			if s := p.lock(address, false); s != nil {
				for _, t := range s.txs {
					if ctx.Err() != nil {
						p.remove(s, t, errAbandoned)
					} else if !t.mayCommit() && time.Since(t.added) > pooledLife {
						p.remove(s, t, errExpired)
					}
				}
				p.strandAll(s) // which had to spare those that might commit
				p.unlock(s)
			}
		}
	}
}

func (p *pool) transaction(hash common.Hash) *pooledTx {
	found, _ := p.byHash.Load(hash)
	t, _ := found.(*pooledTx)
	return t
}

// pendingNonce is the first that neither the chain nor the pool has.
func (p *pool) pendingNonce(address common.Address) uint64 {
	s := p.lock(address, false)
	nonce := p.chain.latest().Nonce(address)
	if s != nil {
		defer p.unlock(s)
	}
	return p.firstUnused(address, s, nonce)
}

// firstUnused is firstMissing, but also passes the nonces that others' transactions use. The sender may be nil.
func (p *pool) firstUnused(address common.Address, s *sender, nonce uint64) uint64 {
	if s != nil {
		nonce = s.firstMissing(nonce)
	}
	for p.relayed.has(address, nonce) || (s != nil && s.uses(nonce)) {
		nonce++
	}
	return nonce
}

func (s *sender) uses(nonce uint64) bool { return s.txs[nonce] != nil || s.authorized[nonce] > 0 }

// reach notes the sender's nonce after an outcome.
func (s *sender) reach(nonce uint64) { s.mined, s.next = max(s.mined, nonce), max(s.next, nonce) }

// firstMissing is the first nonce, from the chain's on, that the pool lacks.
func (s *sender) firstMissing(nonce uint64) uint64 {
	for s.gapless = max(s.gapless, nonce); s.uses(s.gapless); {
		s.gapless++
	}
	return s.gapless
}
