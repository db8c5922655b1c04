package server

import (
	"encoding/json"
	"errors"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

func toldOf(name string, n errand.Notice) client.Event {
	n.Board = errand.Board
	data, _ := json.Marshal(n)
	return client.Event{Name: name, Data: data}
}

// placing is the outcome that places an errand with a call at home.
func placing(party, callee common.Address, until time.Time) (o client.ChainOutcome, id sig.Hash) {
	args, _ := json.Marshal(record.Leg{Calls: []record.Call{{To: callee}}})
	data, _ := json.Marshal(errand.Terms{
		Home: 1, Party: errand.PartyOf(party), Until: wire.TimeOf(until), Depth: 1,
		Legs: []errand.Leg{{Chain: 1, Calls: []errand.Step{{Method: record.MethodCalls, Args: args}}}, {Chain: 2}},
	})
	for part := range slices.Chunk(data, errand.PartBytes) {
		o.Events = append(o.Events, toldOf(errand.EventPlaced, errand.Notice{ID: errand.IDOf(data), Part: part}))
	}
	return o, errand.IDOf(data)
}

func ending(name string, id sig.Hash) client.ChainOutcome {
	return client.ChainOutcome{Events: []client.Event{toldOf(name, errand.Notice{ID: id})}}
}

func TestNoCallSeesAnErrandsEndWhileItMayStillCommit(t *testing.T) {
	l, fs := newTestLog(t), vfs.NewMem()
	var s *testServer
	open := func() {
		s = openTestServer(t, fs)
		s.id, s.deadline = 1, 3
	}
	open()
	defer func() { s.close() }()
	start := l.now.Unix()
	party, callee, other, last := common.Address{0xa1}, common.Address{0xa2}, common.Address{0xa3}, common.Address{0xa4}
	clock := hexutil.Bytes(program.New().Push(0).Op(vm.SLOAD, vm.TIMESTAMP).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes())
	// Each of those contracts reads its storage, and returns the time.
	secondsAt := func(block quantity) (seen []int64) {
		for _, to := range []common.Address{party, callee, other, last} {
			call, code := object{"to": to}, object{to.Hex(): object{"code": clock}}
			answer := answerTo[common.Hash](s, "eth_call", call, block, code)
			traced := answerTo[struct{ ReturnValue common.Hash }](s, "debug_traceCall", call, block, object{"stateOverrides": code})
			require.Equal(t, answer, traced.ReturnValue)
			seen = append(seen, answer.Big().Int64()-start)
		}
		return seen
	}

	late, lateID := placing(party, callee, l.now.Add(2*time.Second))
	prompt, promptID := placing(other, other, l.now.Add(2*time.Second))
	unheard, _ := placing(last, last, l.now.Add(3*time.Second)) // as if an earlier release had followed its end
	l.slot(time.Second, late, prompt, unheard)
	s.follow(l)
	require.Eventually(t, func() bool { return s.store.disk.head().number() == 1 }, time.Minute, time.Millisecond)
	s.close()
	open()

	l.slot(2*time.Second, ending(errand.EventLapsed, promptID))
	l.slot(time.Second)
	l.slot(time.Second, ending(errand.EventDone, lateID))
	l.slot(time.Second)
	l.slot(time.Second)
	s.follow(l)
	for i, want := range [][]int64{{1, 1, 1, 1}, {1, 1, 3, 1}, {1, 1, 4, 1}, {5, 5, 5, 1}, {6, 6, 6, 1}, {7, 7, 7, 7}} {
		require.Equal(t, want, secondsAt(quantity(i+1)), "in block %d", i+1)
	}
}

func TestEveryMethodAnswersAsTheChainDidOrRefusesWhileAnErrandIsOverdue(t *testing.T) {
	l, s := newTestLog(t), openTestServer(t, vfs.NewMem())
	defer s.close()
	s.id, s.deadline = 1, 10
	start, token, vault := l.now.Unix(), common.Address{0xa1}, common.Address{0xa2}
	first, firstID := placing(common.Address{}, token, l.now.Add(3*time.Second))
	second, secondID := placing(token, token, l.now.Add(5*time.Second))
	l.slot(time.Second, first, second)
	l.slot(time.Second)
	l.slot(time.Second) // block 3 has the first end
	l.slot(time.Second)
	l.slot(time.Second, ending(errand.EventDone, firstID)) // and block 5 the second
	l.slot(time.Second, ending(errand.EventDone, secondID))
	s.follow(l)

	call, reading := object{"to": vault}, func() *program.Program { return program.New().Push(token).Op(vm.BALANCE) }
	code := func(p *program.Program) object {
		return object{vault.Hex(): object{"code": hexutil.Bytes(p.Push(0).Op(vm.MSTORE).Return(0, 32).Bytes())}}
	}
	view := func(block quantity, p *program.Program) int64 {
		return answerTo[common.Hash](s, "eth_call", call, block, code(p)).Big().Int64()
	}
	// Each block's number is its second, so this gives the start in any block that the chain has had.
	require.Equal(t, start, view(4, reading().Op(vm.NUMBER, vm.TIMESTAMP, vm.SUB)))
	require.Equal(t, start+2, view(4, reading().Op(vm.TIMESTAMP)))
	lapsed := reading().Push(uint64(start+2)).Op(vm.TIMESTAMP, vm.GT, vm.POP)
	require.EqualValues(t, 202, view(4, lapsed.Push(uint64(start)).Op(vm.TIMESTAMP, vm.SUB).Push(100).Op(vm.MUL, vm.NUMBER, vm.ADD)))
	require.EqualValues(t, 4, view(4, reading().Op(vm.NUMBER)), "the time does not matter to it")
	require.Equal(t, start+4, view(4, program.New().Op(vm.TIMESTAMP)), "it reads nothing but the default sender")

	ctx, api := t.Context(), callsAPI{chain: s.chain}
	_, err := api.Call(ctx, callArgs{To: &vault}, new(rpc.BlockNumberOrHashWithNumber(5)), &stateOverrides{
		vault: {Code: new(hexutil.Bytes(reading().Op(vm.TIMESTAMP).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes()))},
	}, nil)
	require.ErrorIs(t, err, errInDoubt, "block 4 is in doubt too")

	forecasts := func(block rpc.BlockNumber, from int64) []error {
		// This reads past the end of no data, and so fails, before that time.
		refund := reading().Push(uint64(from)).Op(vm.TIMESTAMP, vm.LT).Push(0).Push(0).Op(vm.RETURNDATACOPY)
		at, call, state := new(rpc.BlockNumberOrHashWithNumber(block)), callArgs{To: &vault}, stateOverrides{vault: {Code: new(hexutil.Bytes(refund.Bytes()))}}
		_, estimated := api.EstimateGas(ctx, call, at, &state, nil)
		_, listed := api.CreateAccessList(ctx, call, at, &state)
		_, simulated := api.SimulateV1(ctx, simulationArgs{BlockStateCalls: []simulatedBlock{{overrides{StateOverrides: state}, []callArgs{call}}}}, at)
		return []error{estimated, listed, simulated}
	}
	require.Equal(t, []error{errInDoubt, nil, errInDoubt}, forecasts(2, start+3), "two of them look a second ahead")
	require.Equal(t, []error{errInDoubt, errInDoubt, errInDoubt}, forecasts(3, start+3))
	require.Equal(t, []error{nil, nil, nil}, forecasts(3, start), "the end does not matter to it")
	require.Equal(t, []error{nil, nil, nil}, forecasts(6, start+3))
}

// overdueViews has an errand that lists an account, and is overdue from block 3 on. It returns the block that answers a program at block 4.
func overdueViews(t *testing.T, listed common.Address) (start uint64, blockOf func(*program.Program) uint64) {
	l, s := newTestLog(t), openTestServer(t, vfs.NewMem())
	t.Cleanup(s.close)
	s.id, s.deadline, start = 1, 10, uint64(l.now.Unix())
	placed, _ := placing(common.Address{0xee}, listed, l.now.Add(3*time.Second))
	l.slot(time.Second, placed)
	for range 3 {
		l.slot(time.Second)
	}
	s.follow(l)
	return start, func(p *program.Program) uint64 {
		code := p.Push(0).Op(vm.MSTORE, vm.NUMBER).Push(32).Op(vm.MSTORE).Push(0).Op(vm.SLOAD).Return(0, 64).Bytes()
		answer := answerTo[hexutil.Bytes](s, "eth_call", object{"to": viewed}, quantity(4), object{viewed.Hex(): object{"code": hexutil.Bytes(code)}})
		return common.BytesToHash(answer[32:]).Big().Uint64()
	}
}

var viewed = common.Address{0xa2}

func interest() *program.Program { return program.New().Push(7).Op(vm.TIMESTAMP, vm.MUL) }

// compounding branches on the time's lowest bit, as a power by squaring does.
func compounding() *program.Program {
	return interest().Push(1).Op(vm.TIMESTAMP, vm.AND, vm.ISZERO, vm.POP)
}

func TestNoViewShowsALapseThroughAnAccountThatTheErrandDoesNotList(t *testing.T) {
	start, blockOf := overdueViews(t, common.Address{0xa1})
	for _, from := range []uint64{start + 3, start + 4} {
		require.EqualValues(t, 2, blockOf(program.New().Push(from).Op(vm.TIMESTAMP, vm.LT, vm.ISZERO)))
		require.EqualValues(t, 2, blockOf(compounding().Push(from).Op(vm.TIMESTAMP, vm.LT, vm.ADD)))
	}
	require.EqualValues(t, 4, blockOf(program.New().Push(start+2).Op(vm.TIMESTAMP, vm.LT)), "that was before the end")
	require.EqualValues(t, 4, blockOf(interest()))
	require.EqualValues(t, 4, blockOf(compounding()))
}

func TestAStrangersErrandLeavesAViewThatOnlyComputesWithTheTime(t *testing.T) {
	_, blockOf := overdueViews(t, viewed)
	require.EqualValues(t, 4, blockOf(interest().Op(vm.DUP1, vm.ISZERO, vm.POP)))
}

func TestAStrangersErrandLeavesAViewThatComparesTheTime(t *testing.T) {
	start, blockOf := overdueViews(t, viewed)
	var broken error
	if blockOf(program.New().Push(start+4).Op(vm.TIMESTAMP, vm.LT)) != 4 {
		broken = errors.New("a view that has nothing to do with the errand comes from an older block")
	}
	knownbug.Shows(t, broken)
}

func TestAContractThatStoresTheTimeIsNotInDoubtForAnUnrelatedErrand(t *testing.T) {
	l, s := newTestLog(t), openTestServer(t, vfs.NewMem())
	defer s.close()
	s.id, s.deadline = 1, 10
	start := int(l.now.Unix())
	placed, _ := placing(common.Address{0xee}, viewed, l.now.Add(3*time.Second))
	l.slot(time.Second, placed)
	for second := 2; second <= 4; second++ {
		stored := record.Records{{Writes: []record.Write{{Key: record.SlotKey(notepads[0], word(0)), Value: big.NewInt(int64(start + second)).Bytes()}}}}
		result, err := json.Marshal(record.LegResult{Records: codec.Encode(&stored)})
		require.NoError(t, err)
		l.slot(time.Second, client.ChainOutcome{Method: record.MethodCalls, Result: result})
	}
	s.follow(l)
	for _, check := range []vm.OpCode{vm.LT, vm.GT} { // of its subtraction, and whether any time has passed
		age := program.New().Push(0).Op(vm.SLOAD, vm.DUP1, vm.TIMESTAMP, check, vm.POP, vm.TIMESTAMP, vm.SUB, vm.NUMBER, vm.ADD)
		code := object{notepads[0].Hex(): object{"code": hexutil.Bytes(age.Push(0).Op(vm.MSTORE).Return(0, 32).Bytes())}}
		require.EqualValues(t, 4, answerTo[common.Hash](s, "eth_call", object{"to": notepads[0]}, quantity(4), code).Big().Uint64())
	}
}

// listing counts the orders that have lapsed, in one loop. It compares each end with the time, or their distances from an origin.
func listing(origin uint64, ends ...uint64) *program.Program {
	p := program.New().Push(0)
	for _, end := range ends {
		p.Push(end - origin)
	}
	p, loop := p.Push(0).Jumpdest()
	p.Op(vm.SWAP1).Push(origin).Op(vm.TIMESTAMP, vm.SUB, vm.LT, vm.ISZERO, vm.ADD)
	return p.Op(vm.DUP2).Push(loop).Op(vm.JUMPI)
}

func TestNoListShowsALapseBehindAnOrderThatEndedASecondEarlier(t *testing.T) {
	start, blockOf := overdueViews(t, common.Address{0xa1})
	require.EqualValues(t, 2, blockOf(listing(0, start+2, start+3)))
}

func TestNoListOfAgesShowsALapseBehindAnOrderThatEndedASecondEarlier(t *testing.T) {
	start, blockOf := overdueViews(t, common.Address{0xa1})
	var broken error
	if blockOf(listing(start, start+2, start+3)) != 2 {
		broken = errors.New("a view shows an errand as lapsed that may still commit")
	}
	knownbug.Shows(t, broken)
}
