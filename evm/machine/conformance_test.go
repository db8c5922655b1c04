package machine

import (
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// stateTest is one of the GeneralStateTests of github.com/ethereum/tests.
type stateTest struct {
	Env struct {
		CurrentCoinbase                                   common.Address
		CurrentRandom                                     common.Hash
		CurrentBaseFee, CurrentGasLimit, CurrentTimestamp math.HexOrDecimal64
	}
	Pre  types.GenesisAlloc
	Post map[string][]stateCase // by fork
}

type stateCase struct {
	Hash, Logs      common.Hash
	TxBytes         hexutil.Bytes
	ExpectException string
}

// Each case is the first slot of a new chain, as an executor runs it. Prague is what the published cases have.
func TestEthereumsStateTests(t *testing.T) {
	folder := os.Getenv("ETHEREUM_STATE_TESTS")
	if folder == "" {
		t.Skip("set ETHEREUM_STATE_TESTS to a folder of GeneralStateTests")
	}
	var passed, impossible atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d cases passed, and %d begin with accounts that no chain can have", passed.Load(), impossible.Load())
		require.NotZero(t, passed.Load())
	})
	versions := append([]*Version{{Number: 1, Fork: "Prague", config: prague()}}, Versions...)
	require.NoError(t, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".json") {
			return err
		}
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			var tests map[string]stateTest
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(text, &tests))
			for _, test := range tests {
				for _, version := range versions {
					for _, c := range test.Post[version.Fork] {
						if test.isImpossible() {
							impossible.Add(1)
						} else {
							test.run(t, version, c)
							passed.Add(1)
						}
					}
				}
			}
		})
		return nil
	}))
}

// isImpossible reports whether it begins with an empty account, or with storage that has neither code nor a nonce.
func (s *stateTest) isImpossible() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.Pre)), func(a types.Account) bool {
		return len(a.Code) == 0 && a.Nonce == 0 && (a.Balance.Sign() == 0 || len(a.Storage) > 0)
	})
}

func (s *stateTest) run(t *testing.T, version *Version, c stateCase) {
	genesis, err := json.Marshal(&Genesis{Alloc: s.Pre, Config: Config{
		BaseFee: s.Env.CurrentBaseFee, GasLimit: s.Env.CurrentGasLimit, MixHash: s.Env.CurrentRandom, Coinbase: s.Env.CurrentCoinbase,
	}})
	require.NoError(t, err)
	cfg := resolve.Config{
		Chain: 1, App: version.Application(), Params: wire.DefaultParams(), Limits: resolve.DefaultLimits(),
		EVM: wire.EVMOptions{ChainID: 1, GasPerSecond: wire.DefaultGasPerSecond},
	}
	first, err := resolve.Genesis(cfg.App, cfg.Chain, genesis)
	require.NoError(t, err)
	state := resolve.Map{}
	state.Apply(first)
	followed := maps.Clone(state)

	now := wire.Time(s.Env.CurrentTimestamp * 1e6)
	entry := resolve.Entry{ID: wire.ID{1}, Entry: &wire.Entry{
		Header: wire.Header{Expiry: now, Legs: []wire.LegRef{{Chain: 1}}}, Leg: wire.Leg{Method: record.MethodTx, Args: c.TxBytes},
	}}
	out, err := resolve.New(cfg).Step(state, resolve.Input{Slot: 1, Time: now, Batches: []resolve.Batch{{Entries: []resolve.Entry{entry}}}})
	require.NoError(t, err)
	require.Empty(t, out.Panic)
	state.Apply(out.Writes)
	outcome := out.Outcomes[0]
	require.Equal(t, c.ExpectException == "", outcome.Reason.Cause == wire.Committed, "%v, not %q", outcome.Reason, c.ExpectException)
	require.Equal(t, c.Hash, ethereumRoot(t, state))

	records, err := record.Of(record.MethodTx, outcome.Result)
	require.NoError(t, err)
	var logs []*types.Log
	for _, r := range records {
		r.Apply(followed.Get, func(key string, value []byte) { followed.Apply([]resolve.Write{{Key: key, Value: value}}) })
		logs = append(logs, r.Logs...)
	}
	require.Equal(t, c.Hash, ethereumRoot(t, followed), "the state that follows from the outcome")
	require.Equal(t, c.Logs, crypto.Keccak256Hash(rlpOf(t, logs)))
}

func rlpOf(t *testing.T, value any) []byte {
	encoded, err := rlp.EncodeToBytes(value)
	require.NoError(t, err)
	return encoded
}

func trieRoot(t *testing.T, leaves map[common.Hash][]byte) common.Hash {
	tree := trie.NewStackTrie(nil)
	for _, key := range slices.SortedFunc(maps.Keys(leaves), common.Hash.Cmp) {
		require.NoError(t, tree.Update(key[:], leaves[key]))
	}
	return tree.Hash()
}

// ethereumRoot leaves out the predeployed contracts.
func ethereumRoot(t *testing.T, keys resolve.Map) common.Hash {
	storage := map[common.Address]map[common.Hash][]byte{}
	for key, value := range keys {
		table, rest, _ := strings.Cut(key, "/")
		if !slices.Contains([]string{"n", "b", "h", "s"}, table) {
			continue
		}
		address, slot := common.Address([]byte(rest)), rest[common.AddressLength:]
		if storage[address] == nil {
			storage[address] = map[common.Hash][]byte{}
		}
		if table == "s" {
			storage[address][crypto.Keccak256Hash([]byte(slot))] = rlpOf(t, value)
		}
	}
	state, accounts := record.State(keys.Get), map[common.Hash][]byte{}
	for a, slots := range storage {
		if contracts.Predeployed[a] == nil {
			accounts[crypto.Keccak256Hash(a[:])] = rlpOf(t, &types.StateAccount{
				Nonce: state.Nonce(a), Balance: state.Balance(a), Root: trieRoot(t, slots), CodeHash: crypto.Keccak256(state.Code(a)),
			})
		}
	}
	return trieRoot(t, accounts)
}
