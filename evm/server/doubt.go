package server

import (
	"context"
	"reflect"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/base/sig"
)

// An answer is in doubt if it may show an errand as lapsed that can still commit: the run reads one of the errand's accounts, and
// would have told something else before the errand's end. Runs at another time than a block's own only find that out. No caller
// gets their results, since the chain never had that time with that state.

var errInDoubt = jsonrpc.Errorf(jsonrpc.CodeLimit, "the answer depends on an errand that may still commit after its end: ask again at a later block")

// endInDoubt returns the earliest end that puts in doubt what a run tells at a time, or zero. The time is the block's, or a second later.
func endInDoubt(s machine.Setting, now uint64, told func(machine.Setting) any) uint64 {
	state, open := s.State, overdueIn(s.State)
	if now > s.Time {
		for id := newestEnding(state, now); id != (sig.Hash{}); id = awaitedIn(state, id).earlier {
			open = append(open, overdue{id: id, until: now})
		}
	}
	unread := map[common.Address][]uint64{}
	for _, o := range open {
		for _, account := range awaitedIn(state, o.id).contracts {
			unread[account] = append(unread[account], o.until)
		}
	}
	// A run reads these by itself, as its default sender and for its fee. Whoever listed them would reach all calls.
	delete(unread, common.Address{})
	delete(unread, s.Coinbase)
	if len(unread) == 0 {
		return 0
	}
	var ends []uint64
	s.Time, s.State = now, func(key string) []byte {
		if account, is := record.OwnerOf(key); is {
			ends = append(ends, unread[account]...)
			delete(unread, account)
		}
		return state(key)
	}
	answer := told(s)
	slices.Sort(ends)
	for _, end := range slices.Compact(ends) {
		if s.Time, s.State = end-1, state; !reflect.DeepEqual(told(s), answer) {
			return end
		}
	}
	return 0
}

// try gives nil for a call that cannot run.
func (c *callArgs) try(ctx context.Context, s machine.Setting, o overrides, mostGas uint64) (effect *machine.Effect) {
	if o.apply(&s) == nil {
		effect, _ = c.run(&s, c.gasUpTo(&s, mostGas), machine.Options{Until: ctx})
	}
	return effect
}

// settingOfView is that of a block. If the call's answer is in doubt there, it is wholly that of the last block before the end. It
// goes back only once, or a row of errands could make answers ever older.
func (c *chain) settingOfView(ctx context.Context, at *rpc.BlockNumberOrHash, call *callArgs, o overrides, mostGas uint64) (*machine.Setting, error) {
	told := func(s machine.Setting) any {
		if effect := call.try(ctx, s, o, mostGas); effect != nil {
			return []any{effect.Failed(), string(effect.ReturnData)}
		}
		return nil
	}
	s, err := c.settingAt(at)
	if err != nil {
		return nil, err
	}
	if end := endInDoubt(*s, s.Time, told); end != 0 {
		before := sort.Search(int(s.Block), func(n int) bool { return c.store.numbered(uint64(n)+1).header.Time >= end })
		if s, err = c.settingAfter(c.store.numbered(uint64(before))); err != nil {
			return nil, err
		} else if endInDoubt(*s, s.Time, told) != 0 {
			return nil, errInDoubt
		}
	}
	return s, o.apply(s)
}

// prepareForecast adjusts a setting for a run that tells whether a transaction will succeed. An older block would say nothing of that.
func (c *callArgs) prepareForecast(ctx context.Context, s *machine.Setting, now uint64, o overrides) error {
	succeeds := func(s machine.Setting) any {
		effect := c.try(ctx, s, o, params.MaxTxGas)
		return effect != nil && !effect.Failed()
	}
	if endInDoubt(*s, now, succeeds) != 0 {
		return errInDoubt
	}
	s.Time = now
	return o.apply(s)
}
