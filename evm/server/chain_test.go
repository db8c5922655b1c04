package server

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"math/big"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

var (
	testKey    *ecdsa.PrivateKey = crypto.ToECDSAUnsafe(crypto.Keccak256(nil))
	testSender                   = crypto.PubkeyToAddress(testKey.PublicKey)
	// A notepad takes a slot and a word. It stores the word, logs both as topics, and returns the slot's last word.
	notepads    = []common.Address{{1}, {2}, {3}}
	notepadCode = program.New().
			Push(0).Op(vm.CALLDATALOAD, vm.SLOAD).Push(0).Op(vm.MSTORE).
			Push(32).Op(vm.CALLDATALOAD).Push(0).Op(vm.CALLDATALOAD, vm.DUP2, vm.DUP2, vm.SSTORE).
			Push(0).Push(0).Op(vm.LOG2).Return(0, 32).Bytes()
)

func word(n int) common.Hash { return common.BigToHash(big.NewInt(int64(n))) }

func noteOf(slot, value int) []byte { return append(word(slot).Bytes(), word(value).Bytes()...) }

func testGenesis() *machine.Genesis {
	g := &machine.Genesis{Config: machine.DefaultConfig(), Alloc: types.GenesisAlloc{testSender: {Balance: new(big.Int).Lsh(common.Big1, 100)}}}
	g.FeeRecipient = common.Address{9} // so that records add to a counter
	for _, address := range notepads {
		g.Alloc[address] = types.Account{Code: notepadCode, Balance: common.Big0}
	}
	return g
}

// testLog stands for the network. It runs transactions on a map, and lists their outcomes by slot.
type testLog struct {
	t     testing.TB
	state *overlay
	slots [][]client.ChainOutcome // from slot 1 on
	now   time.Time
}

func newTestLog(t testing.TB) *testLog {
	l := &testLog{t: t, now: time.Unix(1e9, 0)}
	l.keep(0)
	return l
}

// keep loses all later slots.
func (l *testLog) keep(slots int) {
	l.slots, l.state = l.slots[:slots], overlayOn(func(string) []byte { return nil })
	testGenesis().FirstState(l.state.set)
	for _, o := range slices.Concat(l.slots...) {
		records, err := record.Of(o.Method, o.Result)
		require.NoError(l.t, err)
		for _, r := range records {
			l.state.apply(&r)
		}
	}
}

func (l *testLog) run(to common.Address, data []byte, leg bool) record.Record {
	s := machine.Setting{Version: machine.Versions[0], Config: testGenesis().Config, ChainID: 1, State: l.state.get}
	tx := types.MustSignNewTx(testKey, types.NewPragueSigner(common.Big1), &types.DynamicFeeTx{
		Nonce: s.State.Nonce(testSender), To: &to, Data: data, Gas: 100_000, GasFeeCap: big.NewInt(1e9),
	})
	raw, err := tx.MarshalBinary()
	require.NoError(l.t, err)
	effect, err := s.Replay(&record.Record{Tx: raw, From: testSender}, tx, leg, machine.Options{})
	require.NoError(l.t, err)
	l.state.apply(&effect.Record)
	return effect.Record
}

func (l *testLog) note(pad, slot, value int) client.ChainOutcome {
	return client.ChainOutcome{Method: record.MethodTx, Result: codec.Encode(&record.Records{l.run(notepads[pad], noteOf(slot, value), false)})}
}

// leg first credits the slot that its call then writes.
func (l *testLog) leg(pad, slot, credited, value int) client.ChainOutcome {
	credit := record.Record{Writes: []record.Write{{Key: record.SlotKey(notepads[pad], word(slot)), Value: []byte{byte(credited)}}}}
	l.state.apply(&credit)
	result, err := json.Marshal(record.LegResult{Records: codec.Encode(&record.Records{credit, l.run(notepads[pad], noteOf(slot, value), true)})})
	require.NoError(l.t, err)
	return client.ChainOutcome{ID: client.ID(crypto.Keccak256Hash(result)), Method: record.MethodCalls, Result: result}
}

// slot also has a tick.
func (l *testLog) slot(after time.Duration, outcomes ...client.ChainOutcome) {
	l.now, outcomes = l.now.Add(after), append(outcomes, client.ChainOutcome{Method: record.MethodTick})
	for i := range outcomes {
		outcomes[i].Slot, outcomes[i].Time = client.Slot(len(l.slots)+1), l.now
	}
	l.slots = append(l.slots, outcomes)
}

// testServer is a server without a network, and a client of it.
type testServer struct {
	*chain
	*rpc.Client
	t        testing.TB
	follower *follower
	next     client.Slot
	stop     func() // leaves the disk open
}

func openTestChain(t testing.TB, fs vfs.FS) *chain {
	c := &chain{options: wire.EVMOptions{ChainID: 1, BlockMillis: 250}, config: testGenesis().Config, versionAt: func(client.Slot) uint32 { return 1 }}
	c.rulesAt = func(client.Slot) wire.Rules { return wire.NewestRules }
	d, err := openDisk(fs, "store", nil, func() (*block, error) { return c.firstBlock(testGenesis(), nil), nil }, func(error) {})
	require.NoError(t, err)
	c.store = newStore(d)
	return c
}

func openTestServer(t testing.TB, fs vfs.FS) *testServer {
	c := openTestChain(t, fs)
	c.catchUp = newCatchUp(func(context.Context) (client.Slot, error) { return 0, nil })
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() { assert.NoError(t, c.catchUp.run(ctx)) })
	writer.Go(func() { assert.NoError(t, c.store.write(ctx)) })
	methods := newMethods(c, newPool(c, 0), newIntake())
	web := httptest.NewServer(methods)
	cursor, err := wire.ParseCursor(cmp.Or(c.store.head().next.cursor, "1"))
	require.NoError(t, err)
	s := &testServer{chain: c, t: t, follower: newFollower(c, func([]*minedTx) {}, func(*block) {}), next: cursor.Slot}
	s.Client, err = rpc.Dial(strings.Replace(web.URL, "http", "ws", 1))
	require.NoError(t, err)
	s.stop = sync.OnceFunc(func() {
		s.Close()
		methods.Close()
		web.Close()
		cancel()
		writer.Wait()
	})
	return s
}

func newTestServer(t testing.TB) *testServer {
	s := openTestServer(t, vfs.NewMem())
	t.Cleanup(s.close)
	return s
}

func (s *testServer) close() {
	s.stop()
	require.NoError(s.t, s.store.disk.db.Close())
}

func (s *testServer) follow(l *testLog) {
	span := &client.Span{Outcomes: slices.Concat(l.slots[s.next-1:]...), Next: "1"}
	require.NoError(s.t, s.follower.take(s.t.Context(), span))
	s.next = client.Slot(len(l.slots) + 1)
}

func (s *testServer) ask(method string, args ...any) string {
	s.t.Helper()
	return string(answerTo[json.RawMessage](s, method, args...))
}

func answerTo[T any](s *testServer, method string, args ...any) (answer T) {
	s.t.Helper()
	require.NoError(s.t, s.Call(&answer, method, args...))
	return answer
}
