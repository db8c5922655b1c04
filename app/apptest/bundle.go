package apptest

import (
	"encoding/binary"
	"errors"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// Leg is a call that is ready to be submitted.
type Leg struct {
	chain *Chain
	leg   wire.Leg
}

// Call makes a leg. args is written as JSON, unless it is a []byte already or nil.
func (c *Chain) Call(signer app.Account, method string, args any) Leg {
	c.net.t.Helper()
	return Leg{c, wire.Leg{Signer: signer, Method: method, Args: c.net.encode(args)}}
}

// Then adds a further call to the leg. They take effect together or not at all, and the leg's result lists theirs.
func (l Leg) Then(method string, args any) Leg {
	n := l.chain.net
	if n.t.Helper(); len(l.leg.MoreCalls) == wire.MaxLegCalls-1 {
		n.t.Fatalf("a leg has at most %d calls", wire.MaxLegCalls)
	}
	l.leg.MoreCalls = append(slices.Clip(l.leg.MoreCalls), wire.LegCall{Method: method, Args: n.encode(args)})
	return l
}

// Message makes a message from this chain's leg to another's. value is as the args of Call.
func (c *Chain) Message(to *Chain, value any) app.Message {
	c.net.t.Helper()
	return app.Message{From: c.ID, To: to.ID, Data: c.net.encode(value)}
}

// Sets declares an open amount that this chain's leg sets.
func (c *Chain) Sets(name string, least, most uint64) app.OpenAmount {
	return app.OpenAmount{Name: name, Setter: c.ID, Min: least, Max: most}
}

// Bundle is legs on different chains that take effect together or not at all.
type Bundle struct {
	Legs     []Leg
	Decider  *Chain // the chain whose leg runs last and holds nothing, or nil for none; Prepare chooses one
	Messages []app.Message
	Amounts  []app.OpenAmount

	tried []app.Tried // by the dry run that found its messages
}

// Outcome is how a submission ended.
type Outcome struct {
	// Err is nil if it committed, and otherwise an *app.Error. Where the application did not refuse, its code is
	// the network's cause, such as "no_hold".
	Err     error
	Culprit *Chain       // the chain that refused, or nil
	Legs    []LegOutcome // in the order that they were given
	Panic   string       // with its stack, if a call panicked
	Slots   int          // from its place to its outcome. Without a wait that is 0 for a transaction, 1 for a bundle, 2 with a deciding leg

	t T
}

// LegOutcome is one leg's part of an Outcome.
type LegOutcome struct {
	Result []byte // JSON, if the submission committed
	Events []app.Event
	Holds  []Hold // what it held until the bundle resolved; a transaction or a deciding leg holds nothing
}

// MustCommit fails the test unless the submission committed.
func (o *Outcome) MustCommit() *Outcome {
	o.t.Helper()
	if o.Err != nil {
		o.t.Fatalf("%s refused: %v\n%s", o.Culprit.Name, o.Err, o.Panic)
	}
	return o
}

// MustFail fails the test unless the submission was refused with want's code.
func (o *Outcome) MustFail(want *app.Error) *Outcome {
	o.t.Helper()
	if !errors.Is(o.Err, want) {
		o.t.Fatalf("want the refusal %q, but got %v\n%s", want.Code, o.Err, o.Panic)
	}
	return o
}

// Result decodes the result of one leg of a submission that must have committed.
func Result[R any](o *Outcome, leg int) R {
	o.t.Helper()
	return decode[R](o.t, o.MustCommit().Legs[leg].Result)
}

// Submit takes a transaction, or a bundle without a deciding leg or messages, to its outcome.
func (n *Network) Submit(legs ...Leg) *Outcome {
	n.t.Helper()
	return n.Run(Bundle{Legs: legs})
}

// Run takes a bundle to its outcome.
func (n *Network) Run(b Bundle) *Outcome {
	n.t.Helper()
	return n.RunTogether(b)[0]
}

// RunTogether orders bundles in one slot, and takes them all to their outcomes. They wait for each other's holds, and
// meet the limits on waiting, as on a network whose reports take one slot, and that has been idle until then.
func (n *Network) RunTogether(bundles ...Bundle) []*Outcome {
	n.t.Helper()
	var outcomes []*Outcome
	byID, entries, open := map[wire.ID]int{}, map[*Chain][]resolve.Entry{}, 0
	for i, b := range bundles {
		header := n.header(b, i)
		if refused := n.chargePasses(b, &header); refused != nil {
			refused.Legs, outcomes = make([]LegOutcome, len(b.Legs)), append(outcomes, refused)
			continue
		}
		id := header.ID()
		byID[id], open = i, open+len(b.Legs)
		outcomes = append(outcomes, &Outcome{Legs: make([]LegOutcome, len(b.Legs)), t: n.t})
		for _, leg := range b.Legs {
			entries[leg.chain] = append(entries[leg.chain], resolve.Entry{ID: id, Entry: &wire.Entry{Header: header, Leg: leg.leg}})
		}
	}
	for _, c := range n.chains {
		for _, r := range c.replicas {
			r.core.Rest()
		}
	}
	for slots := 0; open > 0; slots++ {
		n.slot++
		in := resolve.Input{Slot: n.slot, Time: n.now, Reports: n.reports}
		n.reports = nil
		for _, c := range n.chains {
			if in.Batches = nil; slots == 0 && entries[c] != nil {
				in.Batches = []resolve.Batch{{Entries: entries[c]}}
			}
			out := c.step(in)
			legOf := func(id wire.ID) (*Outcome, *LegOutcome, *wire.Leg) {
				outcome, legs := outcomes[byID[id]], bundles[byID[id]].Legs
				at := slices.IndexFunc(legs, func(leg Leg) bool { return leg.chain == c })
				return outcome, &outcome.Legs[at], &legs[at].leg
			}
			for _, ran := range out.Provisional {
				if _, submitted := byID[ran.ID]; submitted {
					_, leg, call := legOf(ran.ID)
					leg.Holds = c.holds(ran.ID, call)
				}
			}
			for _, final := range out.Outcomes {
				if final.Place.Batch == wire.ScheduledBatch {
					continue
				}
				open--
				outcome, leg, _ := legOf(final.ID)
				outcome.Slots, leg.Result, leg.Events = slots, final.Result, final.Events
				if outcome.Err = errorOf(final.Reason); outcome.Err != nil {
					outcome.Culprit = n.chains[final.Culprit-1]
				}
			}
			for _, outcome := range outcomes {
				outcome.Panic += out.Panic
			}
		}
	}
	for i, b := range bundles {
		b.traceBlame(outcomes[i])
	}
	return outcomes
}

func (n *Network) header(b Bundle, number int) wire.Header {
	n.t.Helper()
	h := wire.Header{Expiry: n.now, Messages: b.Messages, Amounts: b.Amounts}
	binary.BigEndian.PutUint64(h.Salt[:], uint64(n.slot)<<32|uint64(number))
	for _, leg := range b.Legs {
		if leg.chain.net != n || h.LegOn(leg.chain.ID) >= 0 {
			n.t.Fatalf("each leg must be on a chain of its own, and of this network")
		}
		h.Legs = append(h.Legs, wire.LegRef{Chain: leg.chain.ID, Digest: leg.leg.Digest()})
	}
	if len(h.Legs) == 0 || len(h.Legs) > wire.MaxLegs || len(h.Messages) > wire.MaxMessages {
		n.t.Fatalf("a submission has 1 to %d legs, and at most %d messages", wire.MaxLegs, wire.MaxMessages)
	}
	if b.Decider != nil {
		if h.Decider = b.Decider.ID; len(h.Legs) == 1 || h.LegOn(h.Decider) < 0 {
			n.t.Fatalf("the deciding leg must be one of several legs")
		}
	}
	if slices.ContainsFunc(h.Messages, func(m app.Message) bool {
		return m.From == m.To || h.LegOn(m.From) < 0 || h.LegOn(m.To) < 0 || len(m.Data) > wire.MaxMessageBytes
	}) {
		n.t.Fatalf("a message goes from one of the bundle's legs to another, in at most %d bytes", wire.MaxMessageBytes)
	}
	if err := h.CheckAmounts(); err != nil {
		n.t.Fatalf("%v", err)
	}
	return h
}

// step runs a slot on both replicas. The input has all chains' reports, of which it picks this chain's slice.
func (c *Chain) step(in resolve.Input) *resolve.Output {
	c.net.t.Helper()
	in.Reports = slices.DeleteFunc(slices.Clone(in.Reports), func(r wire.Report) bool {
		return r.Chain != c.ID && !slices.ContainsFunc(r.Verdicts, func(v wire.Verdict) bool {
			return slices.Contains(v.Chains, c.ID)
		})
	})
	var outs [len(c.replicas)]*resolve.Output
	for i, r := range c.replicas {
		var err error
		if outs[i], err = r.core.Step(r.state, in); err != nil {
			c.net.t.Fatalf("%s: %v", c.Name, err)
		}
		r.state.Apply(outs[i].Writes)
	}
	c.requireSame("a call", []any{outs[0].Digest, outs[0].Writes}, []any{outs[1].Digest, outs[1].Writes})
	if outs[0].Report != nil {
		c.net.reports = append(c.net.reports, *outs[0].Report)
	}
	c.followErrands(outs[0])
	return outs[0]
}
