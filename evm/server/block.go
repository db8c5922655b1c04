package server

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/wire"
)

// chain is one EVM chain, as far as the server has followed it.
type chain struct {
	client   *client.Client
	name     string
	id       client.ChainID
	options  wire.EVMOptions
	drillID  uint64 // zero on a real network
	config   machine.Config
	store    *store
	catchUp  *catchUp
	sponsor  *sponsor
	failures *failures
	// deadline is the network's, for bundles.
	deadline client.Slot
	// versionAt gives the application's.
	versionAt func(client.Slot) uint32
	rulesAt   func(client.Slot) wire.Rules
}

// evmID is the one that the server announces, and for which transactions must be signed.
func (c *chain) evmID() uint64 { return cmp.Or(c.drillID, c.options.ChainID) }

// block never changes once it is sealed. Its header's nonce is its last slot, and it has no state root.
type block struct {
	header *types.Header
	hash   common.Hash
	// count is that of its transactions, and txBytes their size in its RLP.
	count, txBytes uint64
	closedBy       client.Slot // its last, or else the first of the next block
	next           position
	format         uint8 // on disk

	stored bool // it was read from disk, without the fields below: ask the store
	txs    []*minedTx
	body   struct {
		credits credits
		byHash  map[common.Hash]*minedTx
		changes map[string][]byte
	}
}

// position is where a follower goes on.
type position struct {
	cursor string
	blocks wire.EVMBlocks
}

// minedTx is a transaction in a block, or a leg's call.
type minedTx struct {
	record *record.Record
	leg    bool
	tx     *types.Transaction
	block  *block
	// These count the block's earlier transactions, their gas and their logs.
	index, gasBefore, logsBefore uint64
	bloom                        *types.Bloom // nil if it was read from disk
}

// credit is a change of the state that no transaction shows.
type credit struct {
	before uint64 // the index of the next transaction
	record record.Record
}

type credits []credit

func (b *block) number() uint64 { return b.header.Number.Uint64() }

func (c *chain) newBlock(number, time uint64) *block {
	return &block{format: diskFormat, header: &types.Header{
		Number: new(big.Int).SetUint64(number), Time: time, Coinbase: c.config.Coinbase, MixDigest: c.config.MixHash,
		GasLimit: uint64(c.config.GasLimit), BaseFee: new(big.Int).SetUint64(uint64(c.config.BaseFee)),
		Difficulty: new(big.Int), UncleHash: types.EmptyUncleHash, WithdrawalsHash: &types.EmptyWithdrawalsHash,
		BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64), ParentBeaconRoot: new(common.Hash), RequestsHash: &types.EmptyRequestsHash,
	}}
}

// firstBlock takes a digest of all that makes this chain differ from others.
func (c *chain) firstBlock(genesis *machine.Genesis, identity []byte) *block {
	b, state := c.newBlock(0, 0), overlayOn(nil)
	genesis.FirstState(state.set)
	b.header.Extra, b.body.changes = identity, state.changes
	b.seal(common.Hash{})
	return b
}

// decodeSlot gives the transactions and credits in a slot's outcomes.
func decodeSlot(outcomes []client.ChainOutcome, rules wire.Rules) ([]*minedTx, error) {
	const perWorker = 64 // take half a millisecond
	parts := slices.Collect(slices.Chunk(outcomes, perWorker))
	decoded := make([][]*minedTx, len(parts))
	var workers errgroup.Group
	for i := range parts {
		workers.Go(func() (err error) {
			decoded[i], err = decodeOutcomes(parts[i], rules)
			return err
		})
	}
	err := workers.Wait()
	return slices.Concat(decoded...), err
}

// decodeOutcomes does all that needs no earlier outcome, such as hashing. It gives a credit no transaction.
func decodeOutcomes(outcomes []client.ChainOutcome, rules wire.Rules) (all []*minedTx, _ error) {
	for _, o := range outcomes {
		records, err := record.Of(o.Method, o.Result)
		for i := 0; i < len(records) && err == nil; i++ {
			m := &minedTx{record: &records[i], leg: record.IsLeg(o.Method)}
			if all = append(all, m); m.record.Tx == nil {
				continue
			}
			if m.tx, err = records.Transaction(i, o.Method, o.ID, rules); err == nil {
				m.bloom, _ = m.logsBloom(), m.tx.Hash() // which it keeps
			}
		}
		if err != nil {
			return nil, fmt.Errorf("the outcome of %s: %w", o.ID, err)
		}
	}
	return all, nil
}

func (b *block) addTx(m *minedTx) {
	m.block, m.index, m.gasBefore, m.bloom = b, b.count, b.header.GasUsed, m.logsBloom()
	if b.count == 0 {
		b.body.byHash = map[common.Hash]*minedTx{}
	} else {
		last := b.txs[b.count-1]
		m.logsBefore = last.logsBefore + uint64(len(last.record.Logs))
	}
	size := m.tx.Size()
	if m.tx.Type() != types.LegacyTxType {
		size = rlp.ListSize(size) // it is wrapped as a string, whose head is as long as a list's
	}
	b.txs, b.body.byHash[m.tx.Hash()] = append(b.txs, m), m
	b.count, b.txBytes, b.header.GasUsed = b.count+1, b.txBytes+size, m.gasBefore+m.record.GasUsed
}

func (m *minedTx) logsBloom() *types.Bloom {
	if m.bloom != nil {
		return m.bloom
	}
	return new(types.CreateBloom(&types.Receipt{Logs: m.record.Logs}))
}

func (m *minedTx) status() uint64 {
	if m.record.Failed {
		return types.ReceiptStatusFailed
	}
	return types.ReceiptStatusSuccessful
}

// receipt has only the fields that a header commits to.
func (m *minedTx) receipt() *types.Receipt {
	return &types.Receipt{
		Type: m.tx.Type(), Status: m.status(), CumulativeGasUsed: m.gasBefore + m.record.GasUsed, Logs: m.record.Logs, Bloom: *m.logsBloom(),
	}
}

// seal completes the header.
func (b *block) seal(parent common.Hash) {
	txs, receipts := make(types.Transactions, len(b.txs)), make(types.Receipts, len(b.txs))
	for i, m := range b.txs {
		txs[i], receipts[i] = m.tx, m.receipt()
	}
	h := b.header
	var roots sync.WaitGroup
	roots.Go(func() { h.TxHash, h.Bloom = types.DeriveSha(txs, trie.NewStackTrie(nil)), types.MergeBloom(receipts) })
	h.ParentHash, h.ReceiptHash = parent, types.DeriveSha(receipts, trie.NewStackTrie(nil))
	roots.Wait()
	b.hash = h.Hash()
}

// settingAfter is that of a run on the state after a block.
func (c *chain) settingAfter(b *block) (*machine.Setting, error) {
	slot := client.Slot(b.header.Nonce.Uint64())
	number := c.versionAt(slot)
	version := machine.VersionNumbered(number)
	if version == nil {
		return nil, fmt.Errorf("this server lacks version %d of the EVM", number)
	}
	return &machine.Setting{
		Version: version, Rules: min(c.rulesAt(slot), wire.NewestRules), Config: c.config, Chain: c.id, ChainID: c.evmID(), Block: b.number(),
		Time: b.header.Time, State: c.store.stateAfter(b.number()),
	}, nil
}
