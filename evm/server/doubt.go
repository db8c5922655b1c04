package server

import (
	"context"
	"maps"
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

// An answer is in doubt if it may show an errand as lapsed that can still commit. It would then have been another before the errand's
// end. That is enough if the run reads the errand's party. But anybody can list any account in an errand, and an errand reaches accounts
// that it does not list. So for all others a comparison must have flipped too (branches.go).
//
// Runs at another time than a block's own only find that out. No caller gets their results, since the chain never had that time with
// that state.

var errInDoubt = jsonrpc.Errorf(jsonrpc.CodeLimit, "the answer depends on an errand that may still commit after its end: ask again at a later block")

// endInDoubt returns the earliest end that puts in doubt what a run tells at a time, or zero. The time is the block's, or a second later.
func (c *chain) endInDoubt(s machine.Setting, now uint64, told func(machine.Setting) any) uint64 {
	state, open := s.State, overdueIn(s.State)
	if now > s.Time {
		for id := newestEnding(state, now); id != (sig.Hash{}); id = awaitedIn(state, id).earlier {
			open = append(open, overdue{id: id, until: now})
		}
	}
	ends, unread := map[uint64]nearness{}, map[common.Address][]nearErrand{}
	for _, o := range open {
		for i, account := range awaitedIn(state, o.id).contracts {
			ends[o.until] = unlisted
			near := nearErrand{o.until, listed}
			if i == 0 {
				near.nearness = party
			}
			unread[account] = append(unread[account], near)
		}
	}
	if len(ends) == 0 {
		return 0
	}
	// A run reads these by itself, as its default sender and for its fee. Whoever listed them would reach all calls.
	delete(unread, common.Address{})
	delete(unread, s.Coinbase)
	at := func(time uint64) machine.Setting {
		then := s
		then.Time = time
		return then
	}
	watched := at(now)
	watched.State = func(key string) []byte {
		if account, is := record.OwnerOf(key); is {
			for _, e := range unread[account] {
				ends[e.until] = max(ends[e.until], e.nearness)
			}
			delete(unread, account)
		}
		return state(key)
	}
	answer := told(watched)
	for _, end := range slices.Sorted(maps.Keys(ends)) {
		if reflect.DeepEqual(told(at(end-1)), answer) {
			continue
		}
		then, inDoubt := at(end-1), true
		switch {
		case ends[end] == unlisted:
			then.State = c.stateKnowing(end, open, s.Block)
			earlier, later := then, then
			earlier.Time, later.Time = end-2, now
			inDoubt = branchesOf(then, told).flipsIn(branchesOf(later, told), branchesOf(earlier, told))
		case ends[end] == listed && !showsTime(answer, now):
			inDoubt = branchesOf(then, told).flipsIn(branchesOf(at(now), told), nil)
		}
		if inDoubt {
			return end
		}
	}
	return 0
}

// stateKnowing returns a state that has the errands with an end. If it can, that is from before the last second ahead of the end. Any
// contract that has stored the time since then would seem to flip, as it finds that this has passed.
func (c *chain) stateKnowing(end uint64, open []overdue, newest uint64) record.State {
	state := c.store.stateAfter(c.lastBefore(end-1, newest))
	if slices.ContainsFunc(open, func(o overdue) bool { return o.until == end && state(errandKey(o.id)) == nil }) {
		return c.store.stateAfter(c.lastBefore(end, newest))
	}
	return state
}

// lastBefore returns the number of the last block before a time, up to a newest.
func (c *chain) lastBefore(time, newest uint64) uint64 {
	return uint64(sort.Search(int(newest), func(n int) bool { return c.store.numbered(uint64(n)+1).header.Time >= time }))
}

// nearness is what an account is to an errand.
type nearness uint8

const (
	unlisted nearness = iota
	listed
	party
)

type nearErrand struct {
	until uint64
	nearness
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
			return []any{effect.Failed(), append([]byte{}, effect.ReturnData...)}
		}
		return nil
	}
	s, err := c.settingAt(at)
	if err != nil {
		return nil, err
	}
	if end := c.endInDoubt(*s, s.Time, told); end != 0 {
		if s, err = c.settingAfter(c.store.numbered(c.lastBefore(end, s.Block))); err != nil {
			return nil, err
		} else if c.endInDoubt(*s, s.Time, told) != 0 {
			return nil, errInDoubt
		}
	}
	return s, o.apply(s)
}

// prepareForecast adjusts a setting for a run that tells whether a transaction will succeed. An older block would say nothing of that.
func (c *callArgs) prepareForecast(ctx context.Context, on *chain, s *machine.Setting, now uint64, o overrides) error {
	succeeds := func(s machine.Setting) any {
		effect := c.try(ctx, s, o, params.MaxTxGas)
		return effect != nil && !effect.Failed()
	}
	if on.endInDoubt(*s, now, succeeds) != 0 {
		return errInDoubt
	}
	s.Time = now
	return o.apply(s)
}
