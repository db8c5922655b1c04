package server

import (
	"encoding/json"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
)

var diffMode = traceConfig{Tracer: "prestateTracer", TracerConfig: json.RawMessage(`{"diffMode":true}`)}

func settingOn(l *testLog) *machine.Setting {
	return &machine.Setting{Version: machine.Versions[0], Config: testGenesis().Config, Chain: 1, ChainID: 1, State: l.state.get}
}

// traced signs and runs the sender's next transaction, and leaves the state as it is.
func traced(l *testLog, config traceConfig, data types.TxData) (tx *types.Transaction, effect *machine.Effect, trace json.RawMessage) {
	s := settingOn(l)
	tx = types.MustSignNewTx(testKey, types.NewPragueSigner(common.Big1), data)
	trace, err := config.trace(l.t.Context(), s, new(tracers.Context), 0, func(o machine.Options) (err error) {
		effect, err = s.Replay(&record.Record{From: testSender}, tx, false, o)
		return err
	})
	require.NoError(l.t, err)
	return tx, effect, trace
}

func nextCall(l *testLog, to *common.Address, value int64, data []byte) types.TxData {
	return &types.DynamicFeeTx{
		Nonce: settingOn(l).State.Nonce(testSender), To: to, Value: big.NewInt(value), Data: data, Gas: 1_000_000, GasFeeCap: big.NewInt(1e9),
	}
}

// traceInGoEthereum runs a transaction on go-ethereum's own state.
func traceInGoEthereum(t *testing.T, s *machine.Setting, db *state.StateDB, config traceConfig, tx *types.Transaction) json.RawMessage {
	tracer, err := config.tracer(s, new(tracers.Context))
	require.NoError(t, err)
	evm := vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, BlockNumber: new(big.Int), GasLimit: uint64(s.GasLimit),
		Difficulty: common.Big0, BaseFee: big.NewInt(1e9), BlobBaseFee: common.Big1, Random: new(common.Hash),
	}, db, s.Version.ChainConfig(1), vm.Config{Tracer: tracer.Hooks})
	tracer.OnTxStart(evm.GetVMContext(), tx, testSender)
	result, err := core.ApplyMessage(evm, s.Message(tx, testSender), core.NewGasPool(uint64(s.GasLimit)))
	require.NoError(t, err)
	db.Finalise(s.Version.Rules())
	tracer.OnTxEnd(&types.Receipt{GasUsed: result.UsedGas}, nil)
	trace, err := tracer.GetResult()
	require.NoError(t, err)
	return trace
}

func TestStateDiffsAreThoseOfGoEthereum(t *testing.T) {
	l := newTestLog(t)
	db, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	require.NoError(t, err)
	for address, account := range testGenesis().Alloc {
		db.SetBalance(address, uint256.MustFromBig(account.Balance), tracing.BalanceChangeUnspecified)
		db.SetCode(address, account.Code, tracing.CodeChangeUnspecified)
	}
	db.Finalise(machine.Versions[0].Rules())
	check := func(name string, data types.TxData) {
		var effect *machine.Effect
		var after *state.StateDB
		for _, options := range []string{`{}`, `{"includeEmpty":true}`, `{"diffMode":true,"disableCode":true,"disableStorage":true}`, `{"diffMode":true}`} {
			config := traceConfig{Tracer: "prestateTracer", TracerConfig: json.RawMessage(options)}
			tx, ran, trace := traced(l, config, data)
			effect, after = ran, db.Copy()
			require.JSONEq(t, string(traceInGoEthereum(t, settingOn(l), after, config, tx)), string(trace), "%s, with %s", name, options)
		}
		l.state.apply(&effect.Record)
		db = after
	}
	create := func(name string, p *program.Program) *common.Address {
		address := crypto.CreateAddress(testSender, db.GetNonce(testSender))
		check(name, nextCall(l, nil, 9, p.Bytes()))
		return &address
	}
	deploying := func(code ...byte) *program.Program { return program.New().Sstore(1, 2).ReturnViaCodeCopy(code) }
	heir, stranger, identity := common.Address{0xa}, common.Address{0xb}, common.Address{19: 4}

	check("a payment to a new account", nextCall(l, &common.Address{0xc}, 1, nil))
	check("nothing to no account", nextCall(l, &stranger, 0, nil))
	check("a precompile", nextCall(l, &identity, 0, []byte{1}))
	for _, value := range []int{5, 5, 6, 0} {
		check("a slot", nextCall(l, &notepads[0], 0, noteOf(1, value)))
	}
	create("new code", deploying(1, 2, 3))
	create("known code", deploying(1, 2, 3))
	create("no code", deploying())
	twin := deploying(4, 5, 6).Bytes()
	create("new code, twice", program.New().Create2(twin, 1).Create2(twin, 2))
	create("a collision", program.New().Create2(twin, 1).Create2(twin, 1))
	create("a revert", program.New().Create2(deploying(7).Bytes(), 1).Sstore(1, 1).Push(0).Push(0).Op(vm.REVERT))
	create("one that destroys itself at once", program.New().Sstore(1, 1).Selfdestruct(heir))
	create("one that destroys itself for nobody", program.New().Create2(program.New().Selfdestruct(stranger).Bytes(), 1))
	mortal := program.New().Selfdestruct(heir).Bytes()
	check("an old one that destroys itself", nextCall(l, create("a mortal", deploying(mortal...)), 1, nil))
	for _, target := range []common.Address{notepads[1], {}} {
		nonce := db.GetNonce(testSender)
		own, err := types.SignSetCode(testKey, types.SetCodeAuthorization{Nonce: nonce + 1, Address: target})
		require.NoError(t, err)
		check("a delegation", &types.SetCodeTx{
			Nonce: nonce, To: testSender, Data: noteOf(2, 3), Gas: 200_000, GasFeeCap: uint256.NewInt(1e9), AuthList: []types.SetCodeAuthorization{own},
		})
	}
}

func TestAStateDiffHasWhatTheSystemContractWrites(t *testing.T) {
	l := newTestLog(t)
	l.note(0, 1, 1) // for its fee
	type accounts map[common.Address]struct {
		Storage map[common.Hash]common.Hash
	}
	call := func(signature string, args ...[]byte) (text string, post accounts) {
		input := crypto.Keccak256([]byte(signature))[:4]
		for _, arg := range args {
			input = append(input, arg...)
		}
		_, effect, trace := traced(l, diffMode, nextCall(l, &contracts.System, 0, input))
		require.NoError(t, effect.Err)
		l.state.apply(&effect.Record)
		var diff struct{ Post accounts }
		require.NoError(t, json.Unmarshal(trace, &diff))
		return string(trace), diff.Post
	}

	gas := settingOn(l).State.Count(record.FeesKey)
	text, post := call("collectFees()")
	require.Contains(t, post, testGenesis().FeeRecipient)
	require.Contains(t, text, `"balance":"`+uint256.NewInt(gas*1e9).Hex()+`"`)
	require.Equal(t, map[common.Hash]common.Hash{{}: word(int(gas))}, post[contracts.System].Storage)

	text, post = call("assetToken(string)", word(32).Bytes(), word(5).Bytes(), common.RightPadBytes([]byte("usd@2"), 32))
	require.Len(t, post[machine.TokenOf("usd@2")].Storage, 2)
	require.Contains(t, text, common.Bytes2Hex(contracts.AssetTokenCode))
}
