package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/server/jsonrpc"
)

const maxSimulatedBlocks = 256

// Codes of eth_simulateV1.
const (
	codeExecution, codeBlockGas             = -32015, -38015
	codeBlockNumber, codeBlockTime, codeCap = -38020, -38021, -38026
)

var simulationCodes = map[error]int{
	core.ErrNonceTooLow: -38010, core.ErrNonceTooHigh: -38011, core.ErrFeeCapTooLow: -38012, core.ErrIntrinsicGas: -38013,
	core.ErrInsufficientFunds: -38014, core.ErrInsufficientFundsForTransfer: -38014, vm.ErrMaxInitCodeSizeExceeded: -38025,
}

type simulationArgs struct {
	BlockStateCalls                                    []simulatedBlock
	TraceTransfers, Validation, ReturnFullTransactions bool
}

type simulatedBlock struct {
	overrides
	Calls []callArgs
}

// simulation is blocks that follow one of the chain's, and that only one request sees.
type simulation struct {
	simulationArgs
	chain   *chain
	setting *machine.Setting // with the state so far
	last    *block
	gasLeft uint64
	views   []object
	told    []any // by the calls, without the blocks that they are in
}

func (a callsAPI) SimulateV1(ctx context.Context, args simulationArgs, at *rpc.BlockNumberOrHash) ([]object, error) {
	base := a.chain.blockAt(at)
	if base == nil {
		return nil, errNoBlock
	} else if len(args.BlockStateCalls) == 0 {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "blockStateCalls is empty")
	}
	s, err := a.chain.settingAfter(base)
	if err != nil {
		return nil, err
	}
	after := func(s machine.Setting) *simulation {
		return &simulation{simulationArgs: args, chain: a.chain, setting: &s, last: base, gasLeft: maxCallGas}
	}
	told := func(first machine.Setting) any {
		first.Time--
		sim := after(first)
		_ = sim.run(ctx) // an error leaves calls untold
		return sim.told
	}
	if end := a.chain.endInDoubt(*s, s.Time+1, told); end != 0 {
		return nil, errInDoubt
	}
	sim := after(*s)
	err = sim.run(ctx)
	return sim.views, err
}

func (sim *simulation) run(ctx context.Context) (err error) {
	for _, wanted := range sim.BlockStateCalls {
		for err == nil && uint64(orZero(wanted.BlockOverrides.Number)) > sim.last.number()+1 {
			err = sim.addBlock(ctx, simulatedBlock{})
		}
		if err == nil {
			err = sim.addBlock(ctx, wanted)
		}
	}
	return err
}

func (sim *simulation) addBlock(ctx context.Context, wanted simulatedBlock) error {
	s, lastTime := sim.setting, sim.setting.Time
	if s.Block, s.Time = s.Block+1, s.Time+1; !sim.Validation {
		s.BaseFee = 0
	}
	switch err := wanted.apply(s); {
	case err != nil:
		return err
	case len(sim.views) == maxSimulatedBlocks:
		return jsonrpc.Errorf(codeCap, "a simulation has at most %d blocks", maxSimulatedBlocks)
	case s.Block <= sim.last.number():
		return jsonrpc.Errorf(codeBlockNumber, "block numbers must rise")
	case s.Time <= lastTime:
		return jsonrpc.Errorf(codeBlockTime, "block timestamps must rise")
	}
	c, state, results := *sim.chain, overlayOn(s.State), []object{}
	c.config, s.State = s.Config, state.get
	b := c.newBlock(s.Block, s.Time)
	for i := range wanted.Calls {
		effect, err := sim.addCall(ctx, b, &wanted.Calls[i])
		if err != nil {
			return withSimulationCode(fmt.Errorf("call %d of block %d: %w", i, s.Block, err))
		}
		state.apply(&effect.Record)
		results = append(results, viewSimulated(effect))
	}
	b.seal(sim.last.hash)
	for i, m := range b.txs {
		results[i]["logs"], results[i]["status"] = viewLogs(m), quantity(m.status())
	}
	view, err := c.viewBlock(b, sim.ReturnFullTransactions)
	view["calls"], sim.views, sim.last = results, append(sim.views, view), b
	return err
}

func (sim *simulation) addCall(ctx context.Context, b *block, call *callArgs) (*machine.Effect, error) {
	s, room := sim.setting, b.header.GasLimit-b.header.GasUsed
	gas := call.gasUpTo(s, min(room, sim.gasLeft))
	tx := call.transaction(s, gas)
	switch nonce := s.State.Nonce(call.From); {
	case uint64(orZero(call.Gas)) > room:
		return nil, jsonrpc.Errorf(codeBlockGas, "block gas limit reached")
	case sim.gasLeft < params.TxGas:
		return nil, jsonrpc.Errorf(codeCap, "a simulation has at most %d gas", maxCallGas)
	case !sim.Validation:
	case tx.Nonce() < nonce:
		return nil, core.ErrNonceTooLow
	case tx.Nonce() > nonce:
		return nil, core.ErrNonceTooHigh
	case call.feeCap().LtUint64(uint64(s.BaseFee)):
		return nil, core.ErrFeeCapTooLow
	}
	logs := &liveLogs{transfers: sim.TraceTransfers}
	hooks := &tracing.Hooks{OnEnterV2: logs.enter, OnExitV2: logs.exit, OnLog: logs.add}
	effect, err := call.run(s, gas, machine.Options{Until: ctx, Tracer: hooks})
	if err == nil {
		sim.gasLeft, effect.Record.Logs = sim.gasLeft-effect.UsedGas, logs.logs
		sim.told = append(sim.told, effect.Failed(), effect.ReturnData, logs.logs)
		b.addTx(&minedTx{record: &effect.Record, tx: tx})
	}
	return effect, err
}

func viewSimulated(effect *machine.Effect) object {
	view := object{"returnData": hexutil.Bytes(effect.Return()), "gasUsed": quantity(effect.UsedGas), "maxUsedGas": quantity(effect.MaxUsedGas)}
	if reverted, is := errors.AsType[*jsonrpc.Error](failureOf(effect)); is {
		view["error"] = reverted
	} else if effect.Failed() {
		view["error"] = jsonrpc.Errorf(codeExecution, "%v", effect.Err)
	}
	return view
}

func withSimulationCode(err error) error {
	for cause, code := range simulationCodes {
		if errors.Is(err, cause) {
			return jsonrpc.Errorf(code, "%v", err)
		}
	}
	return err
}
