package server

import (
	"fmt"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/wire"
)

// chain is one EVM chain, as far as the server has followed it.
type chain struct {
	client  *client.Client
	name    string
	id      client.ChainID
	options wire.EVMOptions
	config  machine.Config
	store   *store
	sponsor sponsor
}

// block never changes once it is sealed. Its header's nonce is its last slot, and it has no state root.
type block struct {
	header  *types.Header
	hash    common.Hash
	records []*record.Record // in order, credits included
	txs     []*minedTx
}

// minedTx is a transaction in a block, or a leg's call.
type minedTx struct {
	record  *record.Record
	leg     bool
	tx      *types.Transaction
	receipt *types.Receipt
	block   *block
}

func (b *block) number() uint64 { return b.header.Number.Uint64() }

func (c *chain) newBlock(number, time uint64) *block {
	return &block{header: &types.Header{
		Number: new(big.Int).SetUint64(number), Time: time, Coinbase: c.config.Coinbase, MixDigest: c.config.MixHash,
		GasLimit: uint64(c.config.GasLimit), BaseFee: new(big.Int).SetUint64(uint64(c.config.BaseFee)),
		Difficulty: new(big.Int), UncleHash: types.EmptyUncleHash, WithdrawalsHash: &types.EmptyWithdrawalsHash,
		BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64), ParentBeaconRoot: new(common.Hash), RequestsHash: &types.EmptyRequestsHash,
	}}
}

// firstBlock has a hash that no other chain's has.
func (c *chain) firstBlock() *block {
	b := c.newBlock(0, 0)
	b.header.Extra = crypto.Keccak256(c.client.Network().ID[:], []byte(c.name))
	b.seal(common.Hash{})
	return b
}

// add takes the next outcome of a block that is open.
func (b *block) add(o *client.ChainOutcome) error {
	b.header.Nonce = types.EncodeNonce(uint64(o.Slot))
	records, err := record.Of(o.Method, o.Result)
	for i := 0; i < len(records) && err == nil; i++ {
		if b.records = append(b.records, &records[i]); records[i].Tx == nil {
			continue
		}
		m := &minedTx{record: &records[i], leg: o.Method == record.MethodCalls, block: b}
		if m.tx, err = records.Transaction(i, o.Method, o.ID); err == nil {
			b.addTx(m)
		}
	}
	return err
}

func (b *block) addTx(m *minedTx) {
	b.header.GasUsed += m.record.GasUsed
	r := &types.Receipt{
		Type: m.tx.Type(), CumulativeGasUsed: b.header.GasUsed, GasUsed: m.record.GasUsed, Logs: m.record.Logs, TxHash: m.tx.Hash(),
		BlockNumber: b.header.Number, TransactionIndex: uint(len(b.txs)),
	}
	if !m.record.Failed {
		r.Status = types.ReceiptStatusSuccessful
	}
	if m.tx.To() == nil {
		r.ContractAddress = crypto.CreateAddress(m.record.From, m.tx.Nonce())
	}
	r.Bloom = types.CreateBloom(r)
	m.receipt, b.txs = r, append(b.txs, m)
}

// seal completes the header, and gives the receipts and logs their places.
func (b *block) seal(parent common.Hash) {
	txs, receipts := make(types.Transactions, len(b.txs)), make(types.Receipts, len(b.txs))
	for i, m := range b.txs {
		txs[i], receipts[i] = m.tx, m.receipt
	}
	h := b.header
	var roots sync.WaitGroup
	roots.Go(func() { h.TxHash, h.Bloom = types.DeriveSha(txs, trie.NewStackTrie(nil)), types.MergeBloom(receipts) })
	h.ParentHash, h.ReceiptHash = parent, types.DeriveSha(receipts, trie.NewStackTrie(nil))
	roots.Wait()
	b.hash = h.Hash()
	var index uint
	for _, r := range receipts {
		r.BlockHash = b.hash
		for _, l := range r.Logs {
			l.BlockNumber, l.BlockHash, l.BlockTimestamp = b.number(), b.hash, h.Time
			l.TxHash, l.TxIndex, l.Index = r.TxHash, r.TransactionIndex, index
			index++
		}
	}
}

// settingAfter is that of a run on the state after a block.
func (c *chain) settingAfter(b *block) (*machine.Setting, error) {
	number := c.client.Network().Chain(c.id).VersionAt(client.Slot(b.header.Nonce.Uint64()))
	version := machine.VersionNumbered(number)
	if version == nil {
		return nil, fmt.Errorf("this server lacks version %d of the EVM", number)
	}
	return &machine.Setting{
		Version: version, Config: c.config, ChainID: c.options.ChainID, Block: b.number(), Time: b.header.Time,
		State: c.store.stateAfter(b.number()),
	}, nil
}
