package server

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/server/jsonrpc"
)

var errNoBlock = errors.New("header not found")

// numberOf gives newest for latest, safe, finalized and pending alike.
func numberOf(number rpc.BlockNumber, newest uint64) uint64 {
	if number < 0 && number != rpc.EarliestBlockNumber {
		return newest
	}
	return uint64(max(number, 0))
}

func (c *chain) blockNumbered(number rpc.BlockNumber) *block {
	return c.store.numbered(numberOf(number, c.store.head().number()))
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

// headersAPI has the methods on blocks whose cost does not grow with the block.
type headersAPI struct{ chain *chain }

func (a headersAPI) GetHeaderByNumber(number rpc.BlockNumber) object {
	return viewHeader(a.chain.blockNumbered(number))
}
func (a headersAPI) GetHeaderByHash(hash common.Hash) object {
	return viewHeader(a.chain.store.hashed(hash))
}

func countOf(b *block) *quantity {
	if b == nil {
		return nil
	}
	return (*quantity)(&b.count)
}

func (a headersAPI) GetBlockTransactionCountByNumber(number rpc.BlockNumber) *quantity {
	return countOf(a.chain.blockNumbered(number))
}

func (a headersAPI) GetBlockTransactionCountByHash(hash common.Hash) *quantity {
	return countOf(a.chain.store.hashed(hash))
}

func (a headersAPI) GetTransactionByBlockNumberAndIndex(number rpc.BlockNumber, index hexutil.Uint) *txView {
	return a.chain.viewMined(a.chain.store.transactionAt(a.chain.blockNumbered(number), uint(index)))
}

func (a headersAPI) GetTransactionByBlockHashAndIndex(hash common.Hash, index hexutil.Uint) *txView {
	return a.chain.viewMined(a.chain.store.transactionAt(a.chain.store.hashed(hash), uint(index)))
}

// blocksAPI has the methods that read whole blocks, or many.
type blocksAPI struct{ chain *chain }

func (a blocksAPI) GetBlockByNumber(number rpc.BlockNumber, full bool) (object, error) {
	return a.chain.viewBlock(a.chain.blockNumbered(number), full)
}

func (a blocksAPI) GetBlockByHash(hash common.Hash, full bool) (object, error) {
	return a.chain.viewBlock(a.chain.store.hashed(hash), full)
}

func (a blocksAPI) GetBlockReceipts(at rpc.BlockNumberOrHash) any {
	s, b := a.chain.store, a.chain.blockAt(&at)
	if b == nil {
		return nil
	}
	receipts, size := []*receiptView{}, 0
	for m := range s.transactions(b) {
		if size += len(m.record.Tx) + m.receiptSize(); size > maxLogsBytes {
			return viewInPages(s, b, func(m *minedTx) []*receiptView { return []*receiptView{a.chain.viewReceipt(m)} })
		}
		receipts = append(receipts, a.chain.viewReceipt(m))
	}
	return receipts
}

// FeeHistory shows no tips, since none buys an earlier place.
func (a blocksAPI) FeeHistory(count math.HexOrDecimal64, newest rpc.BlockNumber, percentiles *[]float64) (object, error) {
	const maxBlocks, maxPercentiles = 1024, 100
	last := a.chain.blockNumbered(newest)
	if last == nil {
		return nil, errNoBlock
	}
	ratios := make([]float64, min(uint64(count), last.number()+1, maxBlocks))
	oldest := last.number() + 1 - uint64(len(ratios))
	for i := range ratios {
		header := a.chain.store.numbered(oldest + uint64(i)).header
		ratios[i] = min(float64(header.GasUsed)/float64(header.GasLimit), 1)
	}
	history := object{
		"oldestBlock": quantity(oldest), "gasUsedRatio": ratios,
		"baseFeePerGas": slices.Repeat([]quantity{quantity(a.chain.config.BaseFee)}, len(ratios)+1),
	}
	if percentiles == nil || len(*percentiles) == 0 {
		return history, nil
	}
	wanted := *percentiles
	if len(wanted) > maxPercentiles || !slices.IsSorted(wanted) || wanted[0] < 0 || wanted[len(wanted)-1] > 100 {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "give up to %d percentiles from 0 to 100, in rising order", maxPercentiles)
	}
	history["reward"] = slices.Repeat([][]quantity{make([]quantity, len(wanted))}, len(ratios))
	return history, nil
}
