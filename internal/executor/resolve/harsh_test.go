package resolve_test

// Harsh schedules are those of property_test.go with calls that meet the bounds on a chain's work: they write, read or
// emit much, have long arguments, and fill a small state. Chains change their version meanwhile, and migrate.

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// harshApp runs a script, and then those of its steps that only this application knows.
func harshApp(version uint32) *app.Application {
	a := app.New("harsh", version)
	app.Call(a, "run", "", func(ctx *app.Context, s script) (string, error) {
		seen, err := s.run(contextMachine{ctx, map[uint64]app.Amount{}})
		for _, o := range s.Ops {
			if err == nil {
				err = harshStep(ctx, o)
			}
		}
		return fmt.Sprint(version, seen), err
	})
	if version > 1 {
		app.Migrate(a, func(ctx *app.Context) error { return ctx.Add(fmt.Sprint("migrated to ", version), 1) })
	}
	return a
}

func harshStep(ctx *app.Context, o op) error {
	key := fmt.Sprint("blob", o.Key)
	switch o.Do {
	case "store":
		ctx.Set(fmt.Sprint(key, ctx.Signer()), bytes.Repeat([]byte{1}, int(o.N-1)*400))
	case "spray", "spray and fail":
		for i := range o.N * 600 {
			ctx.Set(fmt.Sprint(key, "/", i%20), nil)
		}
		if o.Do != "spray" {
			return errUnlucky
		}
	case "scan":
		for range o.N * 2100 { // the longest runs out of fuel
			ctx.Get(key)
		}
	case "survey":
		for i := range 40 {
			ctx.Get(fmt.Sprint(ctx.Signer()[0], "/", 1000+i))
		}
	case "emit":
		for range o.N * 5 { // the longest emit too much
			ctx.Emit("noise", strings.Repeat("x", 1000))
		}
	}
	return nil
}

var harshApps = []app.Machine{harshApp(1), harshApp(2), harshApp(3)}

// newHarsh has the rules that a function gives for each slot.
func newHarsh(seed uint64, rules func(wire.Slot) wire.Rules) *schedule {
	s, rng := newSchedule(seed), rand.New(rand.NewPCG(seed, 2))
	s.senders = pick(rng, 2, 4, 12)
	harsh := pick(rng, []string{"store"}, []string{"store", "emit"}, []string{"spray", "spray and fail", "scan", "emit"})
	s.mix = append(s.mix, slices.Repeat(harsh, 1+len(s.mix)/20)...)
	for _, c := range s.chains[1:] {
		size := keyCount * (len(keyName(0)) + app.CounterBytes)
		c.dense.SetStateSize(keyCount, size)
		c.sparse.SetStateSize(keyCount, size)
		c.configure(func(config *resolve.Config) {
			config.App, config.Versions, config.StateLimit = harshApps[0], harshApps, pick[uint64](rng, 0, 4000, 20_000)
		})
	}
	s.before = func() {
		for _, c := range s.chains[1:] {
			if rng.IntN(70) == 0 {
				c.configure(func(config *resolve.Config) { config.App, config.Upgraded = pick(rng, harshApps...), s.slot })
			}
		}
		s.under(rules(s.slot))
	}
	return s
}

func always(rules wire.Rules) func(wire.Slot) wire.Rules {
	return func(wire.Slot) wire.Rules { return rules }
}
