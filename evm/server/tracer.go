package server

import (
	"cmp"
	"context"
	"encoding/json"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	_ "github.com/ethereum/go-ethereum/eth/tracers/native" // has the tracers below
	"github.com/holiman/uint256"

	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/server/jsonrpc"
)

var tracerNames = []string{"callTracer", "flatCallTracer", "prestateTracer", "4byteTracer", "erc7562Tracer", "noopTracer"}

const maxTraceBytes = 32 << 20

var errTraceTooLarge error = jsonrpc.Errorf(jsonrpc.CodeLimit, "the trace has over %d bytes: set a limit, or use another tracer", maxTraceBytes)

// traceConfig is go-ethereum's. Without a tracer, it logs each instruction.
type traceConfig struct {
	logger.Config
	Tracer       string
	TracerConfig json.RawMessage
	Timeout      string
}

func (c traceConfig) tracer(s *machine.Setting, place *tracers.Context) (*tracers.Tracer, error) {
	if slices.Contains(tracerNames, c.Tracer) {
		return tracers.DefaultDirectory.New(c.Tracer, place, c.TracerConfig, s.Version.ChainConfig(s.ChainID))
	} else if c.Tracer != "" {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "the server runs no JavaScript, and its tracers are %v", tracerNames)
	}
	c.Limit = min(cmp.Or(c.Limit, maxTraceBytes), maxTraceBytes) // it stops just past this
	l := logger.NewStructLogger(&c.Config)
	return &tracers.Tracer{Hooks: l.Hooks(), GetResult: l.GetResult, Stop: l.Stop}, nil
}

func (c traceConfig) listsCode() bool {
	var options struct{ DisableCode bool }
	_ = json.Unmarshal(c.TracerConfig, &options) // the tracer has checked it
	return c.Tracer == "prestateTracer" && !options.DisableCode
}

// trace never returns a part of a trace, unless the caller has set a limit.
func (c traceConfig) trace(
	ctx context.Context, s *machine.Setting, place *tracers.Context, logsBefore uint64, run func(machine.Options) error,
) (json.RawMessage, error) {
	timeout, err := time.ParseDuration(cmp.Or(c.Timeout, "1m")) // the request's own is shorter
	if err != nil {
		return nil, err
	}
	tracer, err := c.tracer(s, place)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	watch := &traceWatch{inner: tracer.Hooks, logs: liveLogs{first: logsBefore}, stop: func() {
		tracer.Stop(errTraceTooLarge)
		cancel()
	}}
	hooks := watch.hooks()
	if c.Tracer == "erc7562Tracer" {
		hooks.OnOpcode, hooks.OnOpcodeV2 = nil, watch.countPreimage
	} else if c.listsCode() {
		hooks.OnTxStart = watch.countCode
	}
	options := machine.Options{Until: ctx, Tracer: hooks}
	if c.Tracer == "prestateTracer" {
		options.OnSystemUse = watch.showUse
	}
	var result json.RawMessage
	if err = run(options); err == nil && watch.bytes <= maxTraceBytes {
		result, err = tracer.GetResult()
	}
	if max(watch.bytes, len(result)) > maxTraceBytes {
		return nil, errTraceTooLarge
	}
	return result, err
}

// traceWatch stops a tracer that copies too much: gas does not pay for a call's input. It also numbers the logs.
type traceWatch struct {
	inner   *tracing.Hooks
	logs    liveLogs
	budgets []tracing.Gas // with which the open frames began
	bytes   int
	stop    func()
}

func (w *traceWatch) count(data []byte) {
	const bytesPerEvent = 100
	w.add(bytesPerEvent + 2*len(data))
}

func (w *traceWatch) add(bytes int) {
	if w.bytes += bytes; w.bytes > maxTraceBytes {
		w.stop()
	}
}

// countPreimage is OnOpcodeV2 for a tracer that keeps the input of each KECCAK256. One that fails has hashed nothing, and paid nothing.
func (w *traceWatch) countPreimage(pc uint64, op byte, gas, cost tracing.Gas, scope tracing.OpContext, returned []byte, depth int, err error) {
	if hashes := vm.OpCode(op) == vm.KECCAK256; hashes && err != nil {
		scope = emptyInput{scope}
	} else if stack := scope.StackData(); hashes {
		w.add(int(stack[len(stack)-2].Uint64()))
	}
	w.inner.EmitOpcode(pc, op, gas, cost, scope, returned, depth, err)
}

// countCode is OnTxStart for a tracer that lists each account's code, for which no gas pays.
func (w *traceWatch) countCode(env *tracing.VMContext, tx *types.Transaction, from common.Address) {
	watched := *env
	watched.StateDB = &codeCounter{env.StateDB, w, map[common.Address]bool{}}
	w.inner.OnTxStart(&watched, tx, from)
}

type codeCounter struct {
	tracing.StateDB
	watch *traceWatch
	seen  map[common.Address]bool
}

func (c *codeCounter) GetCode(address common.Address) []byte {
	code := c.StateDB.GetCode(address)
	if !c.seen[address] {
		c.seen[address] = true
		c.watch.count(code)
	}
	return code
}

// showUse has a tracer look up an account or a slot, by the instruction that would read it.
func (w *traceWatch) showUse(account common.Address, slot *common.Hash) {
	show := func(op vm.OpCode, operand []byte) {
		scope := oneOperand{account: account, operand: *new(uint256.Int).SetBytes(operand)}
		w.inner.EmitOpcode(0, byte(op), tracing.Gas{}, tracing.Gas{}, scope, nil, 0, nil)
	}
	if show(vm.BALANCE, account[:]); slot != nil {
		show(vm.SLOAD, slot[:])
	}
}

// oneOperand is as much of a frame as the prestateTracer asks of those instructions.
type oneOperand struct {
	tracing.OpContext
	account common.Address
	operand uint256.Int
}

func (o oneOperand) Address() common.Address  { return o.account }
func (o oneOperand) StackData() []uint256.Int { return []uint256.Int{o.operand} }

// emptyInput shows an offset and a size of zero as an instruction's operands.
type emptyInput struct{ tracing.OpContext }

func (emptyInput) StackData() []uint256.Int { return make([]uint256.Int, 2) }

// hooks wraps those of either version. go-ethereum calls only the second version of a hook that has both.
func (w *traceWatch) hooks() *tracing.Hooks {
	hooks := *w.inner
	if (hooks.OnEnter == nil && hooks.OnEnterV2 == nil) || (hooks.OnExit == nil && hooks.OnExitV2 == nil) {
		return &hooks // it keeps no frames
	}
	hooks.OnEnter, hooks.OnExit = nil, nil
	hooks.OnEnterV2 = func(depth int, kind byte, from, to common.Address, input []byte, gas tracing.Gas, value *big.Int) {
		w.count(input)
		w.budgets = append(w.budgets, gas)
		w.logs.enter(depth, kind, from, to, input, gas, value)
		w.inner.EmitEnter(depth, kind, from, to, input, gas, value)
	}
	hooks.OnExitV2 = func(depth int, output []byte, gasLeft tracing.Gas, err error, reverted bool) {
		w.count(output)
		w.logs.exit(depth, output, gasLeft, err, reverted)
		last := len(w.budgets) - 1
		w.inner.EmitExit(depth, output, w.budgets[last], gasLeft, err, reverted)
		w.budgets = w.budgets[:last]
	}
	if hooks.OnLog != nil {
		hooks.OnLog = func(l *types.Log) {
			w.logs.add(l)
			w.inner.OnLog(l)
		}
	}
	return &hooks
}

// liveLogs follows the logs of a run that no frame has reverted.
type liveLogs struct {
	first     uint64 // the index of the first in its block
	transfers bool   // of the native coin are logged like a token's, as in ERC-7528
	logs      []*types.Log
	frames    []int // how many logs came before each
}

var (
	coinAsToken   = common.HexToAddress("0xeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeee")
	transferTopic = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
)

func (v *liveLogs) add(l *types.Log) {
	l.Index = uint(v.first) + uint(len(v.logs))
	v.logs = append(v.logs, l)
}

func (v *liveLogs) enter(_ int, kind byte, from, to common.Address, _ []byte, _ tracing.Gas, value *big.Int) {
	v.frames = append(v.frames, len(v.logs))
	if op := vm.OpCode(kind); v.transfers && op != vm.DELEGATECALL && op != vm.CALLCODE && value != nil && value.Sign() > 0 {
		topics := []common.Hash{transferTopic, common.BytesToHash(from[:]), common.BytesToHash(to[:])}
		v.add(&types.Log{Address: coinAsToken, Topics: topics, Data: common.BigToHash(value).Bytes()})
	}
}

func (v *liveLogs) exit(_ int, _ []byte, _ tracing.Gas, _ error, reverted bool) {
	last := len(v.frames) - 1
	if reverted {
		v.logs = v.logs[:v.frames[last]]
	}
	v.frames = v.frames[:last]
}
