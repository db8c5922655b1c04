package server

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/rpc"
)

var errNoBlock = errors.New("header not found")

// blockNumbered gives the newest for latest, safe, finalized and pending alike.
func (c *chain) blockNumbered(number rpc.BlockNumber) *block {
	if number < 0 && number != rpc.EarliestBlockNumber {
		return c.store.head()
	}
	return c.store.numbered(uint64(max(number, 0)))
}

func (c *chain) blockAt(at *rpc.BlockNumberOrHash) *block {
	switch {
	case at == nil:
		return c.store.head()
	case at.BlockHash != nil:
		return c.store.hashed(*at.BlockHash)
	case at.BlockNumber != nil:
		return c.blockNumbered(*at.BlockNumber)
	}
	return nil
}

// blocksAPI has the methods on blocks and fees.
type blocksAPI struct{ chain *chain }

//nolint:revive // the name is that of the method
func (a blocksAPI) ChainId() hexutil.Uint64 { return hexutil.Uint64(a.chain.options.ChainID) }

func (a blocksAPI) BlockNumber() hexutil.Uint64        { return hexutil.Uint64(a.chain.store.head().number()) }
func (a blocksAPI) GasPrice() hexutil.Uint64           { return hexutil.Uint64(a.chain.config.BaseFee) }
func (blocksAPI) MaxPriorityFeePerGas() hexutil.Uint64 { return 0 }
func (blocksAPI) Syncing() bool                        { return false }
func (blocksAPI) Accounts() []common.Address           { return []common.Address{} }

func (a blocksAPI) GetBlockByNumber(number rpc.BlockNumber, full bool) (object, error) {
	return a.chain.viewBlock(a.chain.blockNumbered(number), full)
}

func (a blocksAPI) GetBlockByHash(hash common.Hash, full bool) (object, error) {
	return a.chain.viewBlock(a.chain.store.hashed(hash), full)
}

func (a blocksAPI) GetBlockReceipts(at rpc.BlockNumberOrHash) []*receiptView {
	b := a.chain.blockAt(&at)
	if b == nil {
		return nil
	}
	receipts := make([]*receiptView, len(b.txs))
	for i, m := range b.txs {
		receipts[i] = a.chain.viewReceipt(m)
	}
	return receipts
}

const maxFeeHistoryBlocks, maxFeeHistoryPercentiles = 1024, 100

// FeeHistory shows no tips, since none buys an earlier place.
func (a blocksAPI) FeeHistory(count math.HexOrDecimal64, newest rpc.BlockNumber, percentiles *[]float64) (object, error) {
	last := a.chain.blockNumbered(newest)
	if last == nil {
		return nil, errNoBlock
	}
	ratios := make([]float64, min(uint64(count), last.number()+1, maxFeeHistoryBlocks))
	oldest := last.number() + 1 - uint64(len(ratios))
	for i := range ratios {
		header := a.chain.store.numbered(oldest + uint64(i)).header
		ratios[i] = min(float64(header.GasUsed)/float64(header.GasLimit), 1)
	}
	history := object{
		"oldestBlock": hexutil.Uint64(oldest), "gasUsedRatio": ratios,
		"baseFeePerGas": slices.Repeat([]hexutil.Uint64{a.GasPrice()}, len(ratios)+1),
	}
	if percentiles != nil && len(*percentiles) > maxFeeHistoryPercentiles {
		return nil, errors.New("there may be at most 100 percentiles")
	} else if percentiles != nil {
		history["reward"] = slices.Repeat([][]hexutil.Uint64{make([]hexutil.Uint64, len(*percentiles))}, len(ratios))
	}
	return history, nil
}
