package server

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/evm/server/jsonrpc"
)

// fakeDestination has one rich sender, and ends attempts when it is told to.
type fakeDestination struct {
	*pool
	mu       sync.Mutex
	nonce    uint64
	flying   []attempt
	attempts int
}

type attempt struct {
	tx    *types.Transaction
	final func(*client.Outcome, error)
}

func newFakeDestination(t *testing.T) *fakeDestination {
	t.Cleanup(func() { time.Sleep(time.Second) }) // until its pauses have ended
	d := new(fakeDestination)
	d.pool = newPool(d, 0)
	return d
}

func (d *fakeDestination) checkTx(raw []byte) (*types.Transaction, common.Address, error) {
	tx := new(types.Transaction)
	return tx, common.Address{}, tx.UnmarshalBinary(raw)
}

func (d *fakeDestination) latest() record.State {
	return func(key string) []byte {
		if key == record.NonceKey(common.Address{}) {
			return uint256.NewInt(d.nonce).Bytes()
		}
		return common.MaxHash[:]
	}
}

func (d *fakeDestination) send(_ string, args any, _ *client.Key, final func(*client.Outcome, error)) error {
	tx, _, err := d.checkTx(args.([]byte))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flying, d.attempts = append(d.flying, attempt{tx, final}), d.attempts+1
	return err
}

func (d *fakeDestination) offer(nonce uint64, fee int64, dataBytes int) (left chan error, _ error) {
	raw, err := types.NewTx(&types.DynamicFeeTx{Nonce: nonce, GasFeeCap: big.NewInt(fee), Data: make([]byte, dataBytes)}).MarshalBinary()
	if err != nil {
		return nil, err
	}
	left = make(chan error, 1)
	_, err = d.add(raw, 0, new(watcher(func(why error) { left <- why })))
	return left, err
}

// mine makes a block of the attempts that are not shed, and lets a block's time pass.
func (d *fakeDestination) mine(shed func() bool) {
	d.mu.Lock()
	flying, b := d.flying, new(block)
	d.flying = nil
	d.mu.Unlock()
	for _, a := range flying {
		switch {
		case shed():
			a.final(nil, errors.New("overloaded"))
		case a.tx.Nonce() > d.nonce:
			a.final(&client.Outcome{Reason: client.Reason{Cause: client.Failed, Name: machine.ErrNonceHigh.Code}}, nil)
		case a.tx.Nonce() < d.nonce:
			a.final(&client.Outcome{Reason: client.Reason{Cause: client.Failed, Name: machine.ErrNonceLow.Code}}, nil)
		default:
			a.final(new(client.Outcome), nil)
			d.nonce += 1 + uint64(len(a.tx.Data())) // a byte stands for an authorization
			write := record.Write{Key: record.NonceKey(common.Address{}), Value: uint256.NewInt(d.nonce).Bytes()}
			b.txs = append(b.txs, &minedTx{tx: a.tx, record: &record.Record{Writes: []record.Write{write}}})
		}
	}
	synctest.Wait()
	d.onSlot(b.txs)
	time.Sleep(250 * time.Millisecond)
}

func never() bool { return false }

func TestALongQueueGetsThroughShedLoadWithFewAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 5000
		d, random := newFakeDestination(t), rand.New(rand.NewPCG(1, 1))
		for _, nonce := range random.Perm(count) {
			_, err := d.offer(uint64(nonce), 1, 0)
			require.NoError(t, err)
		}
		for blocks := 0; d.nonce < count/2 && blocks < count; blocks++ {
			d.mine(func() bool { return random.IntN(20) == 0 })
		}
		for range 12 { // in which its window doubles
			d.mine(never)
		}
		require.EqualValues(t, count, d.nonce)
		require.Less(t, d.attempts, 4*count)
		require.Empty(t, d.addresses())
		require.Zero(t, d.bytes.Load())
		require.Zero(t, d.backlog.total)
	})
}

func TestATransactionBehindAGapCanBeReplacedAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newFakeDestination(t)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go d.expire(ctx)
		offer := func(nonce uint64, fee int64, want error) chan error {
			pooled, err := d.offer(nonce, fee, 0)
			require.ErrorIs(t, err, want)
			return pooled
		}
		cheap, stranded := offer(1, 2, nil), offer(3, 1, nil)
		offer(1, 2, errKnown)
		offer(1, 1, errUnderpriced)
		dear := offer(1, 3, nil)
		offer(maxNoncesAhead, 1, core.ErrNonceTooHigh)
		require.Zero(t, d.attempts)
		require.Zero(t, d.pendingNonce(common.Address{}))

		offer(0, 1, nil)
		offer(1, 4, errUnderpriced)
		require.EqualValues(t, 2, d.pendingNonce(common.Address{}))
		d.flying[1].final(nil, errors.New("no answer"))
		synctest.Wait()
		offer(1, 4, errUnderpriced)
		d.mine(never)
		offer(1, 5, core.ErrNonceTooLow)
		for pooled, want := range map[chan error]error{cheap: errReplaced, dear: nil, stranded: errExpired} {
			require.ErrorIs(t, <-pooled, want)
		}
	})
}

func TestNoncesThatAuthorizationsUseAreNoGapAndKeepNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newFakeDestination(t)
		for nonce, authorizations := range map[uint64]int{0: 2, 1: 0, 3: 0} {
			_, err := d.offer(nonce, 1, authorizations)
			require.NoError(t, err)
		}
		d.mine(never)
		d.mine(never)
		require.EqualValues(t, 4, d.nonce)
		require.Zero(t, d.bytes.Load())
	})
}

func TestTransactionsBehindGapsLeaveRoomForOthers(t *testing.T) {
	d := newFakeDestination(t)
	var err error
	for nonce := uint64(2); err == nil; nonce++ {
		_, err = d.offer(nonce, 1, 100<<10)
	}
	require.ErrorIs(t, err, errPoolFull)
	_, err = d.offer(0, 1, 100<<10)
	require.NoError(t, err)
}

func TestNoTransactionIsCalledLostWhileItMayCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newFakeDestination(t)
		doubtful, err := d.offer(0, 1, 0)
		require.NoError(t, err)
		d.flying[0].final(nil, errors.New("no answer"))
		time.Sleep(2 * firstPause)
		synctest.Wait()
		d.flying[1].final(&client.Outcome{Reason: client.Reason{Cause: client.StateFull}}, nil)
		synctest.Wait()
		d.mine(never)
		require.NoError(t, <-doubtful)

		flying, err := d.offer(1, 1, 0)
		require.NoError(t, err)
		stopped, stop := context.WithCancel(t.Context())
		go d.expire(stopped)
		synctest.Wait()
		stop()
		require.ErrorContains(t, <-flying, "may still commit")
	})
}

func TestAWatcherIsToldOnceUnlessItHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, told := newFakeDestination(t), 0
		raw, err := types.NewTx(&types.DynamicFeeTx{GasFeeCap: common.Big1}).MarshalBinary()
		require.NoError(t, err)
		watch := func(want error) (*pooledTx, *watcher) {
			w := new(watcher(func(error) { told++ }))
			pooled, err := d.add(raw, 0, w)
			require.ErrorIs(t, err, want)
			return pooled, w
		}
		pooled, gone := watch(nil)
		_, patient := watch(errKnown)
		for range maxWatchers - 2 {
			watch(errKnown)
		}
		watch(jsonrpc.ErrBusy)
		require.True(t, d.unwatch(pooled, gone))
		d.mine(never)
		require.Equal(t, maxWatchers-1, told)
		require.False(t, d.unwatch(pooled, patient))
	})
}

// signedDestination takes each transaction for one of testSender's.
type signedDestination struct{ *fakeDestination }

func (signedDestination) checkTx(raw []byte) (*types.Transaction, common.Address, error) {
	tx := new(types.Transaction)
	return tx, testSender, tx.UnmarshalBinary(raw)
}

func (signedDestination) latest() record.State { return func(string) []byte { return nil } }

func TestAPooledAuthorizationUsesItsSendersNonce(t *testing.T) {
	for chain, pending := range []uint64{2, 2, 1} { // any chain, this one, and another
		p := newPool(signedDestination{new(fakeDestination)}, 0)
		offer := func(tx types.TxData) error {
			raw, err := types.NewTx(tx).MarshalBinary()
			require.NoError(t, err)
			_, err = p.add(raw, 0, nil)
			return err
		}
		own, err := types.SignSetCode(testKey, types.SetCodeAuthorization{ChainID: *uint256.NewInt(uint64(chain)), Nonce: 1})
		require.NoError(t, err)
		require.NoError(t, offer(&types.SetCodeTx{ChainID: uint256.NewInt(1), AuthList: []types.SetCodeAuthorization{own}}))
		require.Equal(t, pending, p.pendingNonce(testSender))
		require.Equal(t, pending == 1, offer(&types.DynamicFeeTx{Nonce: 1}) == nil)
		require.NoError(t, offer(&types.DynamicFeeTx{Nonce: 2}))
		require.EqualValues(t, 3, p.pendingNonce(testSender))
	}
}

// poorDestination's sender has a million wei.
type poorDestination struct{ *fakeDestination }

func (poorDestination) latest() record.State {
	return func(key string) []byte {
		if key == record.BalanceKey(common.Address{}) {
			return big.NewInt(1e6).Bytes()
		}
		return nil
	}
}

func TestOverdraftsGetOnlyTheRoomOfThoseBehindGaps(t *testing.T) {
	p := newPool(poorDestination{new(fakeDestination)}, 0)
	var err error
	for nonce := uint64(0); err == nil; nonce++ {
		raw, _ := types.NewTx(&types.DynamicFeeTx{Nonce: nonce, Value: big.NewInt(1e5), Data: make([]byte, 100<<10)}).MarshalBinary()
		_, err = p.add(raw, 0, nil)
	}
	require.ErrorIs(t, err, errPoolFull)
	require.LessOrEqual(t, p.bytes.Load(), int64(maxGappedBytes))
}

func TestARefusalLeavesNoFullPoolBehindItsGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newFakeDestination(t)
		var err error
		for nonce := uint64(0); err == nil; nonce++ {
			_, err = d.offer(nonce, 1, 80<<10)
		}
		d.flying[0].final(&client.Outcome{Reason: client.Reason{Cause: client.Failed, Name: machine.ErrFunds.Code}}, nil)
		synctest.Wait()
		d.flying = d.flying[1:]
		d.mine(never)
		require.LessOrEqual(t, d.bytes.Load(), int64(maxGappedBytes))
	})
}

// relayingDestination takes each transaction with authorizations for a stranger's, and the others for testSender's.
type relayingDestination struct{ signedDestination }

func (d relayingDestination) checkTx(raw []byte) (*types.Transaction, common.Address, error) {
	tx, from, err := d.signedDestination.checkTx(raw)
	if tx.Type() == types.SetCodeTxType {
		from = common.Address{1}
	}
	return tx, from, err
}

func TestAnothersTransactionUsesAnAuthorizedNonceOnlyWhileItIsOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newFakeDestination(t)
		p := newPool(relayingDestination{signedDestination{d}}, 0)
		offer := func(tx types.TxData) error {
			raw, err := types.NewTx(tx).MarshalBinary()
			require.NoError(t, err)
			_, err = p.add(raw, 0, nil)
			return err
		}
		signed, err := types.SignSetCode(testKey, types.SetCodeAuthorization{})
		require.NoError(t, err)
		require.NoError(t, offer(&types.SetCodeTx{Nonce: 5, AuthList: []types.SetCodeAuthorization{signed}}))
		require.Zero(t, p.pendingNonce(testSender))
		require.NoError(t, offer(&types.SetCodeTx{AuthList: []types.SetCodeAuthorization{signed}}))
		require.EqualValues(t, 1, p.pendingNonce(testSender))
		require.ErrorIs(t, offer(&types.DynamicFeeTx{}), errReserved)
		d.flying[0].final(&client.Outcome{Reason: client.Reason{Cause: client.Failed, Name: machine.ErrFunds.Code}}, nil)
		synctest.Wait()
		require.Zero(t, p.pendingNonce(testSender))
		require.NoError(t, offer(&types.DynamicFeeTx{}))
	})
}
