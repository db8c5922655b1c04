package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/machine"
)

var errNoTransaction = errors.New("transaction not found")

// tracesAPI has the methods that run transactions again, with a tracer.
type tracesAPI struct{ chain *chain }

type txTrace struct {
	TxHash common.Hash     `json:"txHash"`
	Result json.RawMessage `json:"result"`
}

func (a tracesAPI) TraceTransaction(ctx context.Context, hash common.Hash, config *traceConfig) (json.RawMessage, error) {
	m := a.chain.store.transaction(hash)
	if m == nil {
		return nil, errNoTransaction
	}
	traces, err := a.traceRange(ctx, m.block, m.index, m.index+1, orZero(config))
	if err != nil {
		return nil, err
	}
	return traces[0].Result, nil
}

func (a tracesAPI) TraceBlockByNumber(ctx context.Context, number rpc.BlockNumber, config *traceConfig) ([]txTrace, error) {
	return a.traceBlock(ctx, a.chain.blockNumbered(number), config)
}

func (a tracesAPI) TraceBlockByHash(ctx context.Context, hash common.Hash, config *traceConfig) ([]txTrace, error) {
	return a.traceBlock(ctx, a.chain.store.hashed(hash), config)
}

func (a tracesAPI) traceBlock(ctx context.Context, b *block, config *traceConfig) ([]txTrace, error) {
	if b == nil {
		return nil, errNoBlock
	} else if b.count == 0 {
		return []txTrace{}, nil
	}
	return a.traceRange(ctx, b, 0, b.count, orZero(config))
}

// traceRange runs only the transactions from one index up to before another. Their records stand for the earlier ones.
func (a tracesAPI) traceRange(ctx context.Context, b *block, from, end uint64, config traceConfig) (traces []txTrace, _ error) {
	s, err := a.chain.settingAfter(b)
	if err != nil {
		return nil, err
	}
	state, credits, size := overlayOn(a.chain.store.stateAfter(b.number()-1)), a.chain.store.credits(b), 0
	s.State, s.ChainID = state.get, a.chain.options.ChainID // which a transaction without an id has seen
	for m := range a.chain.store.transactions(b) {
		if m.index == end {
			break
		}
		for ; len(credits) > 0 && credits[0].before == m.index; credits = credits[1:] {
			state.apply(&credits[0].record)
		}
		if m.index >= from {
			result, err := traceMined(ctx, s, m, config)
			if size += len(result); err != nil || size > maxTraceBytes {
				return nil, cmp.Or(err, errTraceTooLarge)
			}
			traces = append(traces, txTrace{m.tx.Hash(), result})
		}
		state.apply(m.record)
	}
	return traces, nil
}

func traceMined(ctx context.Context, s *machine.Setting, m *minedTx, config traceConfig) (json.RawMessage, error) {
	place := &tracers.Context{BlockHash: m.block.hash, BlockNumber: m.block.header.Number, TxIndex: int(m.index), TxHash: m.tx.Hash()}
	return config.trace(ctx, s, place, m.logsBefore, func(o machine.Options) error {
		effect, err := s.Replay(m.record, m.tx, m.leg, o)
		if err == nil && (effect.UsedGas != m.record.GasUsed || effect.Failed() != m.record.Failed) {
			err = fmt.Errorf("transaction %s does not run as it did on the chain", m.tx.Hash())
		}
		return err
	})
}

type traceCallConfig struct {
	traceConfig
	overrides
}

func (a tracesAPI) TraceCall(ctx context.Context, call callArgs, at *rpc.BlockNumberOrHash, config *traceCallConfig) (json.RawMessage, error) {
	s, err := a.chain.settingOfView(ctx, at, &call, orZero(config).overrides, params.MaxTxGas)
	if err != nil {
		return nil, err
	}
	return orZero(config).trace(ctx, s, new(tracers.Context), 0, func(o machine.Options) error {
		_, err := call.run(s, call.gasUpTo(s, params.MaxTxGas), o)
		return err
	})
}
