package server

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"harborline.example/harborline/evm/server/jsonrpc"
)

type (
	object   = map[string]any
	quantity = hexutil.Uint64
)

// unsignedView leaves out the fields that a transaction's type lacks.
type unsignedView struct {
	Type                 quantity                     `json:"type"`
	ChainID              *hexutil.Big                 `json:"chainId,omitempty"`
	Nonce                quantity                     `json:"nonce"`
	To                   *common.Address              `json:"to"`
	Value                *hexutil.Big                 `json:"value"`
	Input                hexutil.Bytes                `json:"input"`
	Gas                  quantity                     `json:"gas"`
	GasPrice             *hexutil.Big                 `json:"gasPrice"`
	MaxFeePerGas         *hexutil.Big                 `json:"maxFeePerGas,omitempty"`
	MaxPriorityFeePerGas *hexutil.Big                 `json:"maxPriorityFeePerGas,omitempty"`
	AccessList           types.AccessList             `json:"accessList,omitzero"`
	AuthorizationList    []types.SetCodeAuthorization `json:"authorizationList,omitempty"`
}

func viewUnsigned(tx *types.Transaction) unsignedView {
	view := unsignedView{
		Type: quantity(tx.Type()), Nonce: quantity(tx.Nonce()), To: tx.To(), Value: (*hexutil.Big)(tx.Value()), Input: tx.Data(),
		Gas: quantity(tx.Gas()), GasPrice: (*hexutil.Big)(tx.GasFeeCap()), AuthorizationList: tx.SetCodeAuthorizations(),
	}
	if tx.Protected() {
		view.ChainID = (*hexutil.Big)(tx.ChainId())
	}
	if tx.Type() >= types.AccessListTxType {
		view.AccessList = append(types.AccessList{}, tx.AccessList()...)
	}
	if tx.Type() >= types.DynamicFeeTxType {
		view.MaxFeePerGas, view.MaxPriorityFeePerGas = view.GasPrice, (*hexutil.Big)(tx.GasTipCap())
	}
	return view
}

type txView struct {
	unsignedView
	Hash             common.Hash    `json:"hash"`
	From             common.Address `json:"from"`
	V                *hexutil.Big   `json:"v"`
	R                *hexutil.Big   `json:"r"`
	S                *hexutil.Big   `json:"s"`
	YParity          *hexutil.Big   `json:"yParity,omitempty"`
	BlockHash        *common.Hash   `json:"blockHash"`
	BlockNumber      *quantity      `json:"blockNumber"`
	BlockTimestamp   *quantity      `json:"blockTimestamp"`
	TransactionIndex *quantity      `json:"transactionIndex"`
}

func viewPending(tx *types.Transaction, from common.Address) *txView {
	v, r, s := tx.RawSignatureValues()
	view := &txView{unsignedView: viewUnsigned(tx), Hash: tx.Hash(), From: from, V: (*hexutil.Big)(v), R: (*hexutil.Big)(r), S: (*hexutil.Big)(s)}
	if tx.Type() != types.LegacyTxType {
		view.YParity = view.V
	}
	return view
}

func (c *chain) priceOf(m *minedTx) *hexutil.Big {
	return (*hexutil.Big)(c.config.Message(m.tx, m.record.From).GasPrice.ToBig())
}

// viewMined gives nil for no transaction.
func (c *chain) viewMined(m *minedTx) *txView {
	if m == nil {
		return nil
	}
	view, b := viewPending(m.tx, m.record.From), m.block
	if m.tx.Type() >= types.DynamicFeeTxType { // the earlier types sign their price
		view.GasPrice = c.priceOf(m)
	}
	view.TransactionIndex = (*quantity)(&m.index)
	view.BlockHash, view.BlockNumber, view.BlockTimestamp = &b.hash, new(quantity(b.number())), (*quantity)(&b.header.Time)
	return view
}

// placeView is where a receipt or a log is.
type placeView struct {
	BlockHash        common.Hash `json:"blockHash"`
	BlockNumber      quantity    `json:"blockNumber"`
	TransactionHash  common.Hash `json:"transactionHash"`
	TransactionIndex quantity    `json:"transactionIndex"`
}

func viewPlace(m *minedTx) placeView {
	return placeView{m.block.hash, quantity(m.block.number()), m.tx.Hash(), quantity(m.index)}
}

type logView struct {
	placeView
	BlockTimestamp quantity       `json:"blockTimestamp"`
	LogIndex       quantity       `json:"logIndex"`
	Address        common.Address `json:"address"`
	Topics         []common.Hash  `json:"topics"`
	Data           hexutil.Bytes  `json:"data"`
	Removed        bool           `json:"removed"`
}

func viewLog(m *minedTx, i int) logView {
	l := m.record.Logs[i]
	return logView{
		placeView: viewPlace(m), BlockTimestamp: quantity(m.block.header.Time), LogIndex: quantity(m.logsBefore) + quantity(i),
		Address: l.Address, Topics: append([]common.Hash{}, l.Topics...), Data: l.Data,
	}
}

func viewLogs(m *minedTx) []logView {
	logs := make([]logView, len(m.record.Logs))
	for i := range logs {
		logs[i] = viewLog(m, i)
	}
	return logs
}

type receiptView struct {
	placeView
	Type              quantity        `json:"type"`
	Status            quantity        `json:"status"`
	From              common.Address  `json:"from"`
	To                *common.Address `json:"to"`
	ContractAddress   *common.Address `json:"contractAddress"`
	GasUsed           quantity        `json:"gasUsed"`
	CumulativeGasUsed quantity        `json:"cumulativeGasUsed"`
	EffectiveGasPrice *hexutil.Big    `json:"effectiveGasPrice"`
	Logs              []logView       `json:"logs"`
	LogsBloom         *types.Bloom    `json:"logsBloom"`
}

func (c *chain) viewReceipt(m *minedTx) *receiptView {
	r := m.record
	view := &receiptView{
		placeView: viewPlace(m), Type: quantity(m.tx.Type()), Status: quantity(m.status()), From: r.From, To: m.tx.To(),
		GasUsed: quantity(r.GasUsed), CumulativeGasUsed: quantity(m.gasBefore + r.GasUsed), EffectiveGasPrice: c.priceOf(m),
		Logs: viewLogs(m), LogsBloom: m.logsBloom(),
	}
	if view.To == nil {
		view.ContractAddress = new(crypto.CreateAddress(r.From, m.tx.Nonce()))
	}
	return view
}

// viewHeader gives nil for no block.
func viewHeader(b *block) object {
	if b == nil {
		return nil
	}
	h := b.header
	return object{
		"hash": b.hash, "parentHash": h.ParentHash, "sha3Uncles": h.UncleHash, "miner": h.Coinbase, "stateRoot": h.Root,
		"transactionsRoot": h.TxHash, "receiptsRoot": h.ReceiptHash, "logsBloom": &h.Bloom, "difficulty": quantity(0),
		"number": quantity(b.number()), "gasLimit": quantity(h.GasLimit), "gasUsed": quantity(h.GasUsed), "timestamp": quantity(h.Time),
		"extraData": hexutil.Bytes(h.Extra), "mixHash": h.MixDigest, "nonce": h.Nonce, "baseFeePerGas": (*hexutil.Big)(h.BaseFee),
		"withdrawalsRoot": h.WithdrawalsHash, "blobGasUsed": quantity(0), "excessBlobGas": quantity(0),
		"parentBeaconBlockRoot": h.ParentBeaconRoot, "requestsHash": h.RequestsHash,
	}
}

// viewBlock gives nil for no block.
func (c *chain) viewBlock(b *block, full bool) (view object, err error) {
	if view = viewHeader(b); view == nil {
		return nil, nil
	}
	const emptyLists = 2 // of uncles and withdrawals
	header, err := rlp.EncodeToBytes(b.header)
	view["size"] = quantity(rlp.ListSize(uint64(len(header)) + rlp.ListSize(b.txBytes) + emptyLists))
	view["uncles"], view["withdrawals"] = []any{}, []any{}
	if full {
		view["transactions"], err = viewEach(c.store, b, c.viewMined)
		return view, err
	}
	hashes := make([]common.Hash, 0, b.count)
	for m := range c.store.transactions(b) {
		hashes = append(hashes, m.tx.Hash())
	}
	view["transactions"] = hashes
	return view, err
}

// viewEach gives up on a block whose transactions and logs are more than an answer has room for.
func viewEach[V any](s *store, b *block, view func(*minedTx) V) ([]V, error) {
	if b == nil {
		return nil, nil
	}
	views, size := make([]V, 0, b.count), 0
	for m := range s.transactions(b) {
		size += len(m.record.Tx)
		for _, l := range m.record.Logs {
			size += bytesPerLog/2 + len(l.Data)
		}
		if views = append(views, view(m)); size > jsonrpc.MaxAnswerBytes {
			return nil, jsonrpc.ErrTooLarge
		}
	}
	return views, nil
}

// receiptSize is about that of its JSON.
func (m *minedTx) receiptSize() int {
	size := 2 * bytesPerLog
	for _, l := range m.record.Logs {
		size += logSize(l.Data)
	}
	return size
}

// viewInPages takes views that are no larger than a receipt. Gas keeps one of those within the rest of a page.
func viewInPages[V any](s *store, b *block, view func(*minedTx) []V) jsonrpc.Pages {
	var next uint64
	return func() (any, bool) {
		var views []V
		for size := 0; next < b.count && size < jsonrpc.MaxPageBytes/8; next++ {
			m := s.transactionAt(b, uint(next))
			views, size = append(views, view(m)...), size+len(m.record.Tx)+m.receiptSize()
		}
		return views, next < b.count
	}
}
