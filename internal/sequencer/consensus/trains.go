package consensus

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// Blocks follow events. Gateways seal together once a beat, and a block leaves when their batches have come. The next leaves
// when the verdicts on those have come, and a third with the decisions that the verdicts allow. That is a train. Each wait is
// bounded, and whatever misses its block calls for another.
//
// One vote for a whole train spares every chain a second final slice, with its root, sync and signature. But where trains are slow,
// a block with batches has a vote of its own, so transactions wait for no verdict. What runs ahead of the votes, and how long a block
// waits, depends on the mode (mode.go).
const (
	// maxTrain leaves room for one late verdict.
	maxTrain = 4
	// A chain is not waited for once it has missed maxMisses blocks in a row, until it answers in time again.
	maxMisses = 2
	// A block may be dated up to mostAhead past its leader's clock, so a train can leave sooner than LeastGap would let it.
	mostAhead = ClockMargin / 4
)

type trains struct {
	bundles  openBundles
	supply   [3]wire.MemberSet         // the gateways in the last blocks with batches, newest first
	supplied time.Time                 // when the newest of those was seen
	misses   map[wire.ChainID]int      // in a row, while this node led
	ran      map[wire.ChainID]wire.Ran // each chain's last word
	opened   time.Time                 // when the first block of the last final train was seen
	slow     bool                      // that train took longer than its batches could wait
	waiting  bool                      // this node's block has been called for, and waits for more
}

// HearRan takes the word of one of a chain's executors. A liar only makes its own chain miss a block.
func (e *Engine) HearRan(chain wire.ChainID, m *wire.Ran) {
	e.pace.trains.ran[chain] = *m
	e.Answered(chain, m.Slot)
}

// Answered says that an executor has sent a report of a slot, or word that it has none.
func (e *Engine) Answered(chain wire.ChainID, slot wire.Slot) {
	if e.pace.trains.misses[chain] == 0 {
		return
	}
	for c := e.blocks[e.backed]; c != nil && c.entry != nil; c = e.blocks[c.block.Header.Parent] {
		if c.state.Slot == slot && e.cfg.Now().Sub(c.seen) < e.pace.answerTime(c, chain) {
			delete(e.pace.trains.misses, chain)
		}
	}
}

// Waiting reports whether this node's block has been called for, and waits for a batch or a report.
func (e *Engine) Waiting() bool { return e.pace.trains.waiting }

// gatherTime is how long the first batch of a beat waits for the others.
func (p *pacemaker) gatherTime() time.Duration { return p.mode.gather.of(p.beat()) }

// verdictTime is how long a block waits for the verdicts on its parent.
func (p *pacemaker) verdictTime() time.Duration {
	return p.interval()*3/8 + p.leaders.reach
}

// answerTime is how long the next block waits for a chain's verdicts on a block.
func (p *pacemaker) answerTime(c *candidate, chain wire.ChainID) time.Duration {
	if slices.Contains(c.train.Ahead, chain) {
		return p.verdictTime()
	}
	return p.interval() + p.leaders.reach
}

// opensTrain reports whether a block begins a train under load.
func (p *pacemaker) opensTrain(c *candidate) bool {
	return p.mode.paced && len(c.block.Body.Batches) > 0
}

// leavesTrain reports whether a block's batches wait no longer for the rest of their train.
func (p *pacemaker) leavesTrain(c *candidate, now time.Time) bool {
	return p.opensTrain(c) && (p.trains.slow || p.reached(now, c.seen.Add(p.mode.verdicts.of(p.beat()))))
}

// timeTrain takes each slot.
func (p *pacemaker) timeTrain(c, parent *candidate) {
	t := &p.trains
	if parent.train.More && (!c.train.More || p.opensTrain(c)) {
		t.slow = c.seen.Sub(t.opened) > p.mode.verdicts.of(p.beat())
	}
	if c.place == 0 {
		t.opened = c.seen
	}
}

// endsTrain is when a voter stops waiting for the block that was to follow another.
func (p *pacemaker) endsTrain(last *candidate) time.Time {
	return last.seen.Add(p.verdictTime() + p.interval()/4 + p.leaders.reach)
}

// hasRoom reports whether a beat has room for a further slot. Far apart, a bundle stays open for so many slots that it has not,
// or the bundle's patience would shrink.
func (p *pacemaker) hasRoom(s *ledger.State) bool {
	return p.mode != far && 2*p.trains.bundles.Gap(s, p.leaders.reach) <= p.cfg.Network.Params.SlotInterval()
}

// owes reports whether the block after parent still lacks a verdict that a chain is about to give.
func (p *pacemaker) owes(parent *candidate, chain wire.ChainID) bool {
	wanted := parent.state.Slot
	if !slices.Contains(parent.train.Ahead, chain) {
		wanted = min(wanted, parent.state.LastSlice(chain))
		if word := p.trains.ran[chain]; word.Slot >= wanted {
			wanted = min(wanted, word.Reported)
		}
		wanted = min(wanted, parent.state.LastReport(chain)+1)
	} else if word := p.trains.ran[chain]; word.Slot == wanted {
		wanted = min(wanted, word.Reported)
	}
	return p.pool.Reported(parent.state, chain) < wanted
}

func (p *pacemaker) missing(chain wire.ChainID) bool { return p.trains.misses[chain] >= maxMisses }

// lacks reports whether any of some chains owes such a verdict, among those that run ahead or among the others.
func (p *pacemaker) lacks(parent *candidate, chains []wire.ChainID, ahead bool) bool {
	return slices.ContainsFunc(chains, func(chain wire.ChainID) bool {
		return slices.Contains(parent.train.Ahead, chain) == ahead && !p.missing(chain) && p.owes(parent, chain)
	})
}

// gather reports whether the block after parent could order any batch, and whether it lacks one of a gateway that has had
// one in most of the last beats. Under a light load, batches come when they will.
func (p *pacemaker) gather(parent *candidate, now time.Time) (has, expected bool) {
	t, beat := &p.trains, p.beat()
	flowing := 2*beat >= p.interval() && now.Sub(t.supplied) < 2*beat
	for gateway := range uint8(parent.state.Registry().Gateways().Size()) {
		count := 0
		for i := range t.supply {
			if t.supply[i].Has(gateway) {
				count++
			}
		}
		here := p.pool.HasBatch(parent.state, gateway)
		has, expected = has || here, expected || (!here && flowing && 2*count > len(t.supply))
	}
	return has, expected
}

// call is what events say of the block after a parent.
type call struct {
	by       time.Time // it leaves then unless all that it waits for comes sooner; zero if no event calls for it
	verdicts bool      // it leaves the batches to a later block
}

// called works that out. Only a leader is sent the reports, so a voter counts on the longest wait.
func (p *pacemaker) called(r *round, parent *candidate, leads bool, now time.Time) call {
	if parent.block == nil {
		return call{}
	}
	train, m, beat := &parent.train, p.mode, p.beat()
	c := call{by: parent.seen}
	wait := func(lacking bool, until time.Time) {
		if lacking || !leads {
			c.by = latest(c.by, until)
		}
	}
	has, expected := p.gather(parent, now)
	if r.batched = cmp.Or(r.batched, now); !has {
		r.batched = time.Time{}
	}
	first := r.batched
	// A batch that has missed its beat goes with the next. If every gateway's is here, a block that was late delays them less.
	if rest := m.restIfAll; m.paced && has {
		if expected {
			rest = m.rest
		}
		first = latest(first, p.trains.supplied.Add(rest.of(beat)))
	}
	switch {
	case train.More:
		wait(leads && p.lacks(parent, train.Voting, true), parent.seen.Add(p.verdictTime()))
		// The next beat's batches wait for a slow train, but no longer than they would for each other.
		c.verdicts = m.paced && (!has || now.Before(first.Add(p.gatherTime())))
	case has:
		c.by = latest(c.by, first)
		wait(leads && m.paced && p.lacks(parent, train.Voting, false), first.Add(p.gatherTime()))
		wait(expected, first.Add(m.gatherLate.of(beat)))
	case leads && !m.paced && p.hasRoom(parent.state) && p.pool.HasVerdicts(parent.state): // under load they go with the next batches
		wait(p.lacks(parent, train.Voting, true), parent.seen.Add(p.verdictTime()))
	default:
		return call{}
	}
	return c
}

// goesOn reports whether this node's block can be followed at once.
func (p *pacemaker) goesOn(c *candidate) bool {
	view := c.block.Header.View
	return p.hasRoom(c.state) && view < p.lastAhead() && !p.skips(p.leaderAfter(c, view+1), p.cfg.Now())
}

// plan completes this node's proposal with what it expects to follow. The pool has listed the legs of its batches.
func (p *pacemaker) plan(c, parent *candidate, proposal *wire.Proposal) {
	train := &proposal.Train
	proposal.IntervalMicros = uint32(p.wish().Microseconds())
	last := p.follow(c, parent, proposal)
	// After a failed view or a wait in vain, the bundles in flight have waited enough, and the next verdicts may be as late.
	late := parent.state.View+1 != c.block.Header.View
	for _, chain := range parent.train.Voting {
		if parent.train.More && p.owes(parent, chain) {
			if slices.Contains(parent.train.Ahead, chain) && !p.missing(chain) {
				late = late || !p.mode.paced
				p.trains.misses[chain]++
			}
			train.Voting = wire.WithChains(train.Voting, chain)
		}
	}
	p.expectLate(parent, train)
	train.Voting = wire.WithChains(train.Voting, last...)
	if p.mode.ahead {
		train.Ahead = wire.WithChains(slices.Clone(train.Voting), train.Deciding...)
	}
	follows := p.mode.ahead && slices.ContainsFunc(train.Voting, func(chain wire.ChainID) bool { return !p.missing(chain) })
	train.More = follows && !late && c.place+1 < maxTrain && (p.mode.paced || len(c.ends) == 0) && len(c.block.Body.Changes) == 0 && p.goesOn(c)
	c.train = *train
}

// expectLate notes the chains that a train still waits for. A chain whose legs were only copies has said so by then.
func (p *pacemaker) expectLate(parent *candidate, next *wire.Train) {
	if parent.train.More {
		p.trains.bundles.Expect(parent.state, slices.DeleteFunc(slices.Clone(next.Voting), func(chain wire.ChainID) bool {
			return !slices.Contains(parent.train.Voting, chain)
		}))
	}
}

// follow takes a block that this node proposes or backs, and returns the chains whose verdict is now a bundle's last.
func (p *pacemaker) follow(c, parent *candidate, proposal *wire.Proposal) (last []wire.ChainID) {
	if c.train, c.place = proposal.Train, 0; parent.train.More && !p.opensTrain(c) {
		c.place = parent.place + 1
	}
	known := func(chains []wire.ChainID) []wire.ChainID {
		chains = slices.DeleteFunc(slices.Clone(chains), func(chain wire.ChainID) bool { return !parent.state.Registry().HasChain(chain) })
		slices.Sort(chains)
		return slices.Compact(chains)
	}
	c.train = wire.Train{
		Legs:  wire.Legs{Voting: known(c.train.Voting), Deciding: known(c.train.Deciding)},
		Ahead: known(c.train.Ahead), More: c.train.More && c.place+1 < maxTrain,
	}
	c.ends, last = p.trains.bundles.Observe(parent.state, c.block)
	if p.expectLate(parent, &c.train); !c.train.More {
		p.trains.bundles.Expect(c.state, c.train.Voting)
	}
	p.crowding.hear(&proposal.Evidence)
	if t, batches := &p.trains, c.block.Body.Batches; len(batches) > 0 {
		t.supply, t.supplied = [...]wire.MemberSet{{}, t.supply[0], t.supply[1]}, p.cfg.Now()
		for i := range batches {
			t.supply[0].Add(batches[i].Header.Lane.Gateway)
		}
	}
	return known(last)
}
