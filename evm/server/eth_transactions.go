package server

import (
	"context"
	"errors"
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

func (a transactionsAPI) add(raw []byte) (*pooledTx, error) {
	t, err := a.pool.add(raw)
	if err == nil {
		a.arrivals.add(t.tx.Hash())
	}
	return t, err
}

func (a transactionsAPI) SendRawTransaction(raw hexutil.Bytes) (common.Hash, error) {
	t, err := a.add(raw)
	if err != nil {
		return common.Hash{}, err
	}
	return t.tx.Hash(), nil
}

const (
	maxSyncWait     = 20 * time.Second
	codeSyncTimeout = 4
)

// syncAPI has the method that waits for a receipt.
type syncAPI struct{ transactions transactionsAPI }

// SendRawTransactionSync is that of EIP-7966. To send the same transaction again is safe, and gives the same receipt.
func (a syncAPI) SendRawTransactionSync(ctx context.Context, raw hexutil.Bytes, millis *math.HexOrDecimal64) (*receiptView, error) {
	wait, hash := maxSyncWait, crypto.Keccak256Hash(raw)
	if millis != nil && *millis > 0 && uint64(*millis) < uint64(wait.Milliseconds()) {
		wait = time.Duration(*millis) * time.Millisecond
	}
	t, err := a.transactions.add(raw)
	if err == nil || errors.Is(err, errKnown) {
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		select {
		case <-t.left:
			err = t.err
		case <-ctx.Done():
			err = &jsonrpc.Error{Code: codeSyncTimeout, Message: "the transaction was not processed in time, but still may be", Data: hash}
		}
	}
	if receipt := a.transactions.GetTransactionReceipt(hash); receipt != nil {
		return receipt, nil
	}
	return nil, err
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
