package server

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

// transactionsAPI has the methods that involve the pool.
type transactionsAPI struct {
	chain    *chain
	pool     *pool
	arrivals *arrivals
}

func (a transactionsAPI) GetTransactionReceipt(hash common.Hash) *receiptView {
	if m := a.chain.store.transaction(hash); m != nil {
		return a.chain.viewReceipt(m)
	}
	return nil
}

// find gives a transaction with its sender, or nil, and its place if it is in a block. It looks in the order in which transactions move.
// Each enters one place before it leaves the last, so none is missed.
func (p *pool) find(s *store, hash common.Hash) (*types.Transaction, common.Address, *minedTx) {
	pooled := p.transaction(hash)
	ran := s.open.Load().transaction(hash)
	switch m := s.transaction(hash); {
	case m != nil:
		return m.tx, m.record.From, m
	case ran != nil && !ran.leg: // a wallet's legs share their nonces, so tools would take an earlier one for a pending one's replacement
		return ran.tx, ran.record.From, nil
	case pooled != nil:
		return pooled.tx, pooled.from, nil
	}
	return nil, common.Address{}, nil
}

func (a transactionsAPI) GetTransactionByHash(hash common.Hash) *txView {
	tx, from, m := a.pool.find(a.chain.store, hash)
	if m == nil && tx != nil {
		return viewPending(tx, from)
	}
	return a.chain.viewMined(m)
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
