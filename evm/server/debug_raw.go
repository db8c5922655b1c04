package server

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"
)

// rawAPI has the methods that give RLP.
type rawAPI struct {
	chain *chain
	pool  *pool
}

func (rawAPI) GetBadBlocks() []any { return []any{} }

func (a rawAPI) GetRawHeader(at rpc.BlockNumberOrHash) (hexutil.Bytes, error) {
	b := a.chain.blockAt(&at)
	if b == nil {
		return nil, errNoBlock
	}
	return rlp.EncodeToBytes(b.header)
}

func (a rawAPI) GetRawBlock(at rpc.BlockNumberOrHash) (hexutil.Bytes, error) {
	b := a.chain.blockAt(&at)
	if b == nil {
		return nil, errNoBlock
	}
	txs, err := viewEach(a.chain.store, b, func(m *minedTx) *types.Transaction { return m.tx })
	if err != nil {
		return nil, err
	}
	return rlp.EncodeToBytes(types.NewBlockWithHeader(b.header).WithBody(types.Body{Transactions: txs, Withdrawals: types.Withdrawals{}}))
}

func (a rawAPI) GetRawReceipts(at rpc.BlockNumberOrHash) ([]hexutil.Bytes, error) {
	b := a.chain.blockAt(&at)
	if b == nil {
		return nil, errNoBlock
	}
	return viewEach(a.chain.store, b, func(m *minedTx) hexutil.Bytes {
		raw, _ := m.receipt().MarshalBinary() // which has no negative number
		return raw
	})
}

func (a rawAPI) GetRawTransaction(hash common.Hash) (hexutil.Bytes, error) {
	if tx, _, _ := a.pool.find(a.chain.store, hash); tx != nil {
		return tx.MarshalBinary()
	}
	return nil, errNoTransaction
}
