package resolve_test

// These cases end differently under different versions of the rules. Their digests under version 2 are pinned, so they
// must not be changed.

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func newHarshStory(t *testing.T, rules wire.Rules) *story {
	return newStory(t, func(c *resolve.Config) { c.App, c.Versions = harshApps[0].MachineUnder(rules), harshApps })
}

// late runs some slots in which a chain's reports are kept back. They reach the log in the slot after those.
func (s *story) late(chain wire.ChainID, slots int) {
	var kept []wire.Report
	for ; slots > 0; slots-- {
		kept = append(kept, s.keepBack(chain)...)
		s.run(1)
	}
	s.mail = append(kept, s.mail...)
}

func (s *story) keepBack(chain wire.ChainID) (kept []wire.Report) {
	s.mail = slices.DeleteFunc(s.mail, func(r wire.Report) bool {
		if r.Chain == chain {
			kept = append(kept, r)
		}
		return r.Chain == chain
	})
	return kept
}

// padded gives a call some bytes of steps that do nothing.
func padded(bytes int, ops ...op) []op { return append(ops, op{Do: strings.Repeat("x", bytes)}) }

// The first bundle's other chain is slower.
func twoLegsOnOneKey(s *story) []*submission {
	subs := []*submission{s.bundle(1, 2, set(0, 1)), s.bundle(1, 3, set(0, 2))}
	s.late(2, 4)
	s.run(4)
	return subs
}

// The funds cover only one of the two.
func aDecidingLegAndATransaction(s *story) []*submission {
	subs := []*submission{s.send(1, 1, legs{1: {take(0, 8)}, 2: nil}), s.tx(1, take(0, 5))}
	s.run(5)
	return subs
}

// The leg lacks funds, and its no misses the log. Its sender adds them meanwhile.
func aNoThatMissesTheLog(s *story) []*submission {
	subs := []*submission{s.bundle(1, 2, take(1, 10), set(0, 1)), s.tx(1, add(1, 5), set(0, 2))}
	s.cutOff = 1
	s.run(int(s.params.ReportAge))
	s.cutOff = 0
	s.run(5)
	return subs
}

// A Take waits for a bundle that leaves it too little. A younger one, whose credit would cover it, commits while a
// deciding leg on the same counter is unconfirmed.
func aTakeAndALaterCredit(s *story) []*submission {
	subs := []*submission{
		s.bundle(1, 2, take(0, 8)), s.tx(2, take(0, 5)), s.bundle(3, 3, add(0, 10)), s.send(4, 1, legs{1: {add(0, 1)}, 4: nil}),
	}
	s.run(1)
	second, third := s.keepBack(2), s.keepBack(3)
	s.run(1)
	own := s.keepBack(1)
	for _, s.mail = range [][]wire.Report{second, third, own} {
		s.run(1)
	}
	s.run(3)
	return subs
}

// Chain 2's yes comes before the deadline, but after the deciding leg's last turn.
func aYesTooLateForTheDecider(s *story) []*submission {
	subs := []*submission{s.send(1, 1, legs{1: nil, 2: nil})}
	s.cutOff = 2
	s.run(int(2 * s.params.ReportAge))
	s.cutOff = 0
	s.run(int(s.params.Deadline))
	return subs
}

// Transactions that emit much wait for one bundle, and so could all end in one slot.
func manyEventsAtOnce(s *story) (subs []*submission) {
	s.bundle(0, 2, set(0, 1))
	for i := range 400 {
		subs = append(subs, s.tx(byte(1+i%200), get(0), op{"emit", 0, 6}))
	}
	s.run(12)
	return subs
}

func heavyCallsThatFail(s *story) (subs []*submission) {
	for i := range 60 {
		subs = append(subs, s.tx(byte(i), op{"spray and fail", 0, 8}), s.tx(byte(i), op{"scan", 0, 8}))
	}
	subs = append(subs, s.tx(100, op{"spray", 0, 8}))
	s.run(3)
	return subs
}

func heavyCallsThatSucceed(s *story) (subs []*submission) {
	for i := range 12 {
		subs = append(subs, s.tx(byte(i), op{"spray", 0, 8}), s.bundle(byte(i), 2, op{"spray", i, 8}))
		s.run(i % 2)
	}
	s.run(10)
	return subs
}

// Each order of these legs leaves other values.
func aGroupWithLongArguments(s *story) (subs []*submission) {
	for i := range 6 {
		subs = append(subs, s.bundle(byte(i), 2, padded(100_000, get(0), set(0, uint64(i)))...))
	}
	s.run(12)
	return subs
}

// Transactions with long arguments wait for a counter whose holders end one slot after another.
func longCallsThatWaitForManyHolders(s *story) (subs []*submission) {
	s.cutOff = 2
	for range 8 {
		s.bundle(0, 2, add(0, 100))
		s.run(1)
	}
	for i := range 24 {
		subs = append(subs, s.tx(byte(1+i), padded(200_000, take(0, 50))...))
	}
	s.run(int(s.params.Deadline) + 10)
	return subs
}

// Each leg would store 2,800 bytes, and its effect is not known before it commits.
func openAmountsAtTheStatesLimit(s *story) (subs []*submission) {
	s.chains[1].configure(func(c *resolve.Config) { c.StateLimit = 10_000 })
	for i := range 40 {
		subs = append(subs, s.sendOpen(byte(i), 0, 0, 12, op{addAmount, 1, 0}, op{"store", 0, 8}))
	}
	s.run(3)
	return subs
}

// versions takes chain 1 through some versions of its application, with a call under each.
func versions(list ...int) func(*story) []*submission {
	return func(s *story) (subs []*submission) {
		for i, version := range list {
			s.chains[1].configure(func(c *resolve.Config) {
				c.App, c.Upgraded = harshApps[version-1].MachineUnder(c.App.Rules()), s.slot+1
				c.Returned = i > 0 && version <= slices.Max(list[:i])
			})
			subs = append(subs, s.tx(1))
			s.run(2)
		}
		return subs
	}
}

// aLongErrorText has a call go on after an error with a long text, until the meter stops it.
func aLongErrorText(t *testing.T, rules wire.Rules) *lone {
	a := app.New("wordy", 1)
	app.Call(a, "run", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		_ = ctx.ReceiveJSON(2, &app.None{})
		ctx.Get("")
		return app.None{}, nil
	})
	l := newLone(t, a.Under(rules), resolve.Map{})
	h := wire.Header{Expiry: timeOf(500), Legs: []wire.LegRef{{Chain: 1}, {Chain: 2}}, Messages: []wire.LegMessage{
		{From: 2, To: 1, Data: fmt.Appendf(nil, `{"%s":1}`, strings.Repeat("x", 400))},
	}}
	l.step(resolve.Input{Batches: []resolve.Batch{{Entries: []resolve.Entry{
		{ID: h.ID(), Entry: &wire.Entry{Header: h, Leg: wire.Leg{Method: "run", Args: []byte("{}")}}},
	}}}})
	return l
}
