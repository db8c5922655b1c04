package server

import (
	"encoding/json"
	"maps"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

type object = map[string]any

// fieldsOf returns those of a header or a transaction, without the ones that its type lacks.
func fieldsOf(value json.Marshaler) (fields object, _ error) {
	text, err := value.MarshalJSON()
	if err == nil {
		err = json.Unmarshal(text, &fields)
	}
	maps.DeleteFunc(fields, func(name string, value any) bool { return value == nil && name != "to" })
	return fields, err
}

func viewPending(tx *types.Transaction, from common.Address) (object, error) {
	view, err := fieldsOf(tx)
	if err == nil {
		maps.Copy(view, object{
			"from": from, "gasPrice": (*hexutil.Big)(tx.GasFeeCap()), "blockHash": nil, "blockNumber": nil, "transactionIndex": nil,
		})
	}
	return view, err
}

func (c *chain) priceOf(m *minedTx) *hexutil.U256 {
	return (*hexutil.U256)(c.config.Message(m.tx, m.record.From).GasPrice)
}

func (c *chain) viewMined(m *minedTx) (object, error) {
	view, err := viewPending(m.tx, m.record.From)
	if err == nil {
		maps.Copy(view, object{
			"gasPrice": c.priceOf(m), "blockHash": m.block.hash, "blockNumber": hexutil.Uint64(m.block.number()),
			"blockTimestamp": hexutil.Uint64(m.block.header.Time), "transactionIndex": hexutil.Uint(m.receipt.TransactionIndex),
		})
	}
	return view, err
}

type receiptView struct {
	Type              hexutil.Uint    `json:"type"`
	Status            hexutil.Uint64  `json:"status"`
	TransactionHash   common.Hash     `json:"transactionHash"`
	TransactionIndex  hexutil.Uint    `json:"transactionIndex"`
	BlockHash         common.Hash     `json:"blockHash"`
	BlockNumber       hexutil.Uint64  `json:"blockNumber"`
	From              common.Address  `json:"from"`
	To                *common.Address `json:"to"`
	ContractAddress   *common.Address `json:"contractAddress"`
	GasUsed           hexutil.Uint64  `json:"gasUsed"`
	CumulativeGasUsed hexutil.Uint64  `json:"cumulativeGasUsed"`
	EffectiveGasPrice *hexutil.U256   `json:"effectiveGasPrice"`
	Logs              []*types.Log    `json:"logs"`
	LogsBloom         *types.Bloom    `json:"logsBloom"`
}

func (c *chain) viewReceipt(m *minedTx) *receiptView {
	r := m.receipt
	view := &receiptView{
		Type: hexutil.Uint(r.Type), Status: hexutil.Uint64(r.Status), TransactionHash: r.TxHash,
		TransactionIndex: hexutil.Uint(r.TransactionIndex), BlockHash: r.BlockHash, BlockNumber: hexutil.Uint64(m.block.number()),
		From: m.record.From, To: m.tx.To(), GasUsed: hexutil.Uint64(r.GasUsed), CumulativeGasUsed: hexutil.Uint64(r.CumulativeGasUsed),
		EffectiveGasPrice: c.priceOf(m), Logs: append([]*types.Log{}, r.Logs...), LogsBloom: &r.Bloom,
	}
	if view.To == nil {
		view.ContractAddress = &r.ContractAddress
	}
	return view
}

// viewBlock gives nil for no block.
func (c *chain) viewBlock(b *block, full bool) (object, error) {
	if b == nil {
		return nil, nil
	}
	view, err := fieldsOf(b.header)
	txs, body := make([]any, len(b.txs)), types.Body{Withdrawals: types.Withdrawals{}}
	for i, m := range b.txs {
		body.Transactions, txs[i] = append(body.Transactions, m.tx), m.tx.Hash()
		if full && err == nil {
			txs[i], err = c.viewMined(m)
		}
	}
	if err == nil {
		size := types.NewBlockWithHeader(b.header).WithBody(body).Size()
		maps.Copy(view, object{"transactions": txs, "uncles": []any{}, "withdrawals": []any{}, "size": hexutil.Uint64(size)})
	}
	return view, err
}
