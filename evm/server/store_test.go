package server

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/protocol/wire"
)

func (l *testLog) randomSlots(random *rand.Rand, count int) {
	for range count {
		outcomes := make([]client.ChainOutcome, random.IntN(3))
		for i := range outcomes {
			if pad, slot, value := random.IntN(3), random.IntN(4), random.IntN(4); random.IntN(4) > 0 {
				outcomes[i] = l.note(pad, slot, value)
			} else {
				outcomes[i] = l.leg(pad, slot, 7, value)
			}
		}
		l.slot(time.Duration(random.IntN(300))*time.Millisecond, outcomes...)
	}
}

// entries stops the server, and lists all that its disk then has.
func (s *testServer) entries() map[string]string {
	for s.stop(); len(s.store.unwritten) > 0; {
		require.NoError(s.t, s.store.writeBlock(<-s.store.unwritten))
	}
	entries := map[string]string{}
	require.NoError(s.t, s.store.disk.db.Scan(nil, nil, func(key, value []byte) bool {
		entries[string(key)] = string(value)
		return true
	}))
	return entries
}

func TestCrashesAndRollbacksLeaveTheDiskOfAFreshServer(t *testing.T) {
	random, l, fs := rand.New(rand.NewPCG(1, 2)), newTestLog(t), vfs.NewCrashableMem()
	var crashed, rewound uint64
	for range 30 {
		s := openTestServer(t, fs)
		l.randomSlots(random, 10)
		s.follow(l)
		require.NoError(t, s.store.disk.db.Flush())
		l.randomSlots(random, 5)
		s.follow(l)
		if newest := s.store.head().number(); random.IntN(2) == 0 {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			crashed++
		} else {
			s.entries()
			l.keep(len(l.slots) - random.IntN(12))
			require.NoError(t, s.store.disk.rewind(client.Slot(len(l.slots))))
			rewound += newest - s.store.disk.head().number()
		}
		s.close()
	}
	require.Positive(t, crashed)
	require.Positive(t, rewound)
	s, fresh := openTestServer(t, fs), newTestServer(t)
	defer s.close()
	require.Greater(t, int(s.next), len(l.slots)/2)
	s.follow(l)
	fresh.follow(l)
	require.Equal(t, fresh.entries(), s.entries())
}

func TestABlockOpensAgainIfTheSlotThatClosedItIsLost(t *testing.T) {
	l, fs := newTestLog(t), vfs.NewMem()
	for _, millis := range []time.Duration{900, 50, 60} {
		l.slot(millis * time.Millisecond)
	}
	s := openTestServer(t, fs)
	s.follow(l)
	s.entries()
	s.close()
	l.keep(2)
	l.slot(-20 * time.Millisecond)
	s = openTestServer(t, fs)
	defer s.close()
	require.Equal(t, &client.Rollback{Kept: 2}, client.RollbackOf(s.follower.takeSlot(t.Context(), l.slots[2])))
}

func TestEachBlockHasItsStateAndItsRoots(t *testing.T) {
	random, l, s := rand.New(rand.NewPCG(3, 4)), newTestLog(t), newTestServer(t)
	l.randomSlots(random, 150)
	s.follow(l)
	keys := l.state.changes
	for number := s.store.head().number(); number > 0; number-- {
		var b types.Block
		require.NoError(t, rlp.DecodeBytes(answerTo[hexutil.Bytes](s, "debug_getRawBlock", quantity(number)), &b))
		receipts := answerTo[types.Receipts](s, "eth_getBlockReceipts", b.Hash())
		require.Equal(t, b.Hash(), answerTo[*types.Header](s, "eth_getHeaderByNumber", quantity(number)).Hash())
		require.EqualValues(t, b.Size(), answerTo[struct{ Size quantity }](s, "eth_getBlockByHash", b.Hash(), false).Size)
		require.Equal(t, b.TxHash(), types.DeriveSha(b.Transactions(), trie.NewStackTrie(nil)))
		require.Equal(t, b.ReceiptHash(), types.DeriveSha(receipts, trie.NewStackTrie(nil)))
		for i, tx := range b.Transactions() {
			require.Equal(t, receipts[i], answerTo[*types.Receipt](s, "eth_getTransactionReceipt", tx.Hash()))
			require.Equal(t, tx.Hash(), answerTo[*types.Transaction](s, "eth_getTransactionByHash", tx.Hash()).Hash())
		}
		require.Len(t, answerTo[[]any](s, "debug_traceBlockByHash", b.Hash()), len(receipts)) // each of which has used its gas again
		l.keep(int(b.Nonce()))
		for key := range keys {
			require.Equal(t, l.state.get(key), s.store.stateAfter(number)(key))
		}
	}
}

func TestTheIndexFindsTheLogsThatReceiptsHave(t *testing.T) {
	random, l, s := rand.New(rand.NewPCG(5, 6)), newTestLog(t), newTestServer(t)
	l.randomSlots(random, 300)
	s.follow(l)
	var all []*types.Log
	blocks := s.store.head().number() + 1
	for number := range blocks {
		for _, receipt := range answerTo[types.Receipts](s, "eth_getBlockReceipts", quantity(number)) {
			all = append(all, receipt.Logs...)
		}
	}
	words := func() []common.Hash {
		return []common.Hash{word(random.IntN(5)), word(random.IntN(5))}[:random.IntN(3)]
	}
	found := 0
	for range 200 {
		from := random.Uint64N(blocks)
		to, addresses, slots, values := from+random.Uint64N(blocks-from), notepads[random.IntN(4):], words(), words()
		want := slices.DeleteFunc(slices.Clone(all), func(l *types.Log) bool {
			return l.BlockNumber < from || l.BlockNumber > to || (len(addresses) > 0 && !slices.Contains(addresses, l.Address)) ||
				(len(slots) > 0 && !slices.Contains(slots, l.Topics[0])) || (len(values) > 0 && !slices.Contains(values, l.Topics[1]))
		})
		query := object{"fromBlock": quantity(from), "toBlock": quantity(to), "address": addresses, "topics": []any{slots, values}}
		require.Equal(t, want, answerTo[[]*types.Log](s, "eth_getLogs", query))
		found += len(want)
	}
	require.Greater(t, found, 1000)
}

type failingStore struct{ kv.Store }

func (failingStore) Scan([]byte, []byte, func(_, _ []byte) bool) error { return syscall.EIO }

func (failingStore) Full() bool { return true }

func TestAFullDiskEndsTheServer(t *testing.T) {
	err := (&disk{db: failingStore{}}).unlessFull(func() error {
		<-t.Context().Done()
		return nil
	})
	require.ErrorContains(t, err, "is full")
}

func TestAFailedReadIsNoAnswer(t *testing.T) {
	s, failures := newTestServer(t), make(chan error, 1)
	s.store.disk.db, s.store.disk.onFailure = failingStore{s.store.disk.db}, func(err error) { failures <- err }
	require.ErrorContains(t, s.Call(nil, "eth_getBalance", testSender), "the server has failed")
	require.ErrorIs(t, <-failures, syscall.EIO)
}

func TestAFolderOfAnotherChainIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	s := openTestServer(t, fs)
	s.close()
	_, err := openDisk(fs, "store", []byte("other"), nil, nil)
	require.ErrorContains(t, err, "another chain")
}

func FuzzStoredEntries(f *testing.F) {
	l, s := newTestLog(f), newTestServer(f)
	l.slot(time.Second, l.note(0, 1, 2), l.leg(0, 1, 2, 3))
	s.follow(l)
	for key, data := range s.entries() {
		if key[0] != tableState {
			f.Add([]byte(data))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, entry := range []codec.Value{new(block), &minedTx{record: new(record.Record)}, new(credits), new(txIndexes)} {
			if codec.Decode(data, entry) == nil {
				require.Equal(t, data, codec.Encode(entry))
			}
		}
	})
}

// Each block has 5,000 transactions in 16 slots, and each of those writes a slot of its own.
func BenchmarkBusyBlocks(b *testing.B) {
	l := newTestLog(b)
	for i := range 16 {
		outcomes := make([]client.ChainOutcome, 5000/16)
		for j := range outcomes {
			outcomes[j] = l.note(0, i*len(outcomes)+j, 1)
		}
		l.slot(time.Millisecond, outcomes...)
	}
	s, stages := newTestServer(b), map[string]time.Duration{}
	timed := func(stage string, run func()) {
		began := time.Now()
		run()
		stages[stage] += time.Since(began)
	}
	for number := uint64(1); b.Loop(); number++ {
		next := s.store.openNext(s.newBlock(number, 0))
		timed("add", func() {
			for _, outcomes := range l.slots {
				mined, err := decodeSlot(outcomes, wire.NewestRules)
				require.NoError(b, err)
				next.add(mined)
			}
		})
		open := next.block
		open.body.changes = next.state.changes
		timed("seal", func() { open.seal(common.Hash{}) })
		timed("write", func() { require.NoError(b, s.store.disk.write(open)) })
		timed("receipts", func() {
			for _, m := range open.txs {
				_, err := json.Marshal(s.viewReceipt(m))
				require.NoError(b, err)
			}
		})
	}
	for stage, took := range stages {
		b.ReportMetric(took.Seconds()*1000/float64(b.N), "ms/"+stage)
	}
}
