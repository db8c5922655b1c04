package simulate

import (
	"errors"
	"fmt"
	"math"
	"runtime"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// The application of every simulated chain is built to be contended. It has a few purses, which are counters that
// often run dry, and a few registers, whose values depend on the order of all writes.
const (
	purses    = 3
	registers = 2
	firstSum  = 30 // in each purse
	// brim is a counter that starts close to overflow, and calls one that counts the committed calls.
	brim, calls uint8 = purses, purses + 1

	callDo, queryState = "do", "state"
	openAmount         = "part"
)

type op string

const (
	opAdd     op = "add"
	opTake    op = "take"
	opCount   op = "count"
	opPeek    op = "peek"
	opStir    op = "stir"
	opSpend   op = "spend"
	opStamp   op = "stamp"
	opHoard   op = "hoard" // so many bytes, which no query shows
	opSend    op = "send"
	opReceive op = "receive"
	opSet     op = "set" // the open amount, to part of a purse
	opPlan    op = "plan"
	opRefuse  op = "refuse"
	opPanic   op = "panic"
	opHang    op = "hang"
)

// step is one thing that a call does.
type step struct {
	Op     op
	Key    uint8       `json:",omitempty"`
	Amount uint64      `json:",omitempty"`
	Chain  app.ChainID `json:",omitempty"`
	Open   bool        `json:",omitempty"` // it adds or takes the open amount
	Alarm  *alarm      `json:",omitempty"`
}

// state is all that a chain holds.
type state struct {
	Counters  [calls + 1]uint64
	Registers [registers]uint64
}

var (
	pockets    = app.NewCounters[app.Account]("pocket") // always empty between calls
	counters   = app.NewCounters[uint8]("counter")
	register   = app.NewTable[uint8, uint64]("register")
	moved      = app.NewTable[uint8, uint64]("moved") // the registers of version 2
	stamps     = app.NewTable[app.None, stamp]("stamp")
	errRefused = app.NewError("refused", "the call was made to fail")
	// The two versions behave alike, so that one serial run can check a chain across its upgrade.
	tokens, nextTokens = newTokens(1), newTokens(2)
)

func newTokens(version uint32) *app.Application {
	a := app.New("tokens", version)
	a.Genesis(func(ctx *app.Context, _ []byte) error {
		err := counters.Add(ctx, brim, app.MaxCounter-firstSum)
		for key := range uint8(purses) {
			err = errors.Join(err, counters.Add(ctx, key, firstSum))
		}
		return err
	})
	app.Call(a, callDo, "Takes steps, and returns what they read.",
		func(ctx *app.Context, steps []step) ([]uint64, error) {
			var seen []uint64
			for _, s := range steps {
				if err := s.take(ctx, version, &seen); err != nil {
					return nil, err
				}
			}
			ctx.Emit("done", len(steps))
			return seen, counters.Add(ctx, calls, 1)
		})
	declareErrands(a)
	app.Scheduled(a, callRing, "Emits its arguments.", ringAlarm)
	a.LetSessionsSchedule(callRing)
	app.Query(a, queryState, "Returns everything.", func(view *app.View, _ app.None) (s state, _ error) {
		for key := range s.Counters {
			s.Counters[key] = counters.Get(view, uint8(key))
		}
		for key := range s.Registers {
			s.Registers[key], _ = registersOf(version).Get(view, uint8(key))
		}
		return s, nil
	})
	if version > 1 {
		migrateTokens(a)
	}
	return a
}

func registersOf(version uint32) app.Table[uint8, uint64] {
	if version > 1 {
		return moved
	}
	return register
}

// migrateTokens moves the registers to another table, and rewrites the counters. It reads so much that each counter
// takes a slot.
func migrateTokens(a *app.Application) {
	app.MigrateCounters(a, counters, func(ctx *app.Context, key uint8, count uint64) error {
		for range app.MaxFuel / app.FuelPerAccess / 8 {
			counters.Get(ctx, key)
		}
		return errors.Join(counters.Take(ctx, key, count), counters.Add(ctx, key, count))
	})
	app.MigrateTable(a, register, func(ctx *app.Context, key uint8, value uint64) error {
		register.Delete(ctx, key)
		moved.Set(ctx, key, value)
		return nil
	})
}

func (s step) take(ctx *app.Context, version uint32, seen *[]uint64) (err error) {
	amount := app.Fixed(s.Amount)
	if s.Open {
		if amount, err = ctx.Amount(openAmount); err != nil {
			return err
		}
		ctx.Emit("moved", amount)
	}
	switch s.Op {
	case opAdd:
		err = counters.AddAmount(ctx, s.Key, amount)
	case opTake:
		err = counters.TakeAmount(ctx, s.Key, amount)
	case opSet:
		_, err = ctx.SetAmount(openAmount, counters.Get(ctx, s.Key)%s.Amount)
	case opCount:
		*seen = append(*seen, counters.Get(ctx, s.Key))
	case opPeek, opStir:
		value, _ := registersOf(version).Get(ctx, s.Key)
		if *seen = append(*seen, value); s.Op == opStir {
			registersOf(version).Set(ctx, s.Key, value*1_000_003+s.Amount)
		}
	case opSpend:
		return errors.Join(pockets.Add(ctx, ctx.Signer(), s.Amount), pockets.Take(ctx, ctx.Signer(), s.Amount))
	case opStamp:
		if stampGoesBack(ctx, version) {
			*seen = append(*seen, math.MaxUint64)
		}
	case opHoard:
		ctx.Set(fmt.Sprint("hoard", s.Key), make([]byte, s.Amount))
	case opSend:
		err = ctx.Send(s.Chain, remittance(s.Amount))
	case opReceive:
		_, err = ctx.Receive(s.Chain)
	case opPlan:
		err = s.Alarm.plan(ctx)
	case opRefuse:
		err = errRefused
	case opPanic:
		panic("the call was made to panic")
	case opHang:
		runtime.Goexit() // see contain
	}
	return err
}

// stamp is the setting of the last call that left one.
type stamp struct {
	Time    int64
	Version uint32
}

// stampGoesBack leaves a stamp, unless the rules are the legacy ones, and compares it with the last. It never holds in
// a serial run, so it shows in the call's result. A refusal would only keep the leg out of its group.
func stampGoesBack(ctx *app.Context, version uint32) bool {
	last, found := stamps.Get(ctx, app.None{})
	if quirk.Of(ctx) == quirk.Of(quirk.Under(wire.LegacyRules)) {
		return found
	}
	now := stamp{ctx.Time().UnixMicro(), version}
	stamps.Set(ctx, app.None{}, now)
	return now.Time < last.Time || now.Version < last.Version
}

func remittance(amount uint64) []byte { return fmt.Append(nil, amount) }
