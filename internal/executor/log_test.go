package executor_test

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// fakeLog stands in for the sequencers: one log, which every sequencer's seat serves.
type fakeLog struct {
	w       *sim.World
	slots   [][]*wire.ProvenSlice // from slot 1, by topic
	batches []*wire.BatchHeader
	shares  []*pooled
	follows []*subscription

	lastSlice, lastReport []wire.Slot
	busyUntil             wire.Slot
	halted                bool
	flags                 bool         // its headers name the chains that lag
	censored              wire.ChainID // its reports are not admitted
	sharesSeen            int
	registry              wire.RegistryRef
	amendments            []wire.Amendment
}

type pooled struct {
	report wire.Report
	digest sig.Hash
	by     wire.Tally
}

type subscription struct {
	wire.Follow
	sequencer, executor wire.NodeID
	sent                wire.Slot
	unacked             int
}

func newFakeLog(w *sim.World) *fakeLog {
	topics := w.Network.ChainCount() + 1
	l := &fakeLog{w: w, lastSlice: make([]wire.Slot, topics), lastReport: make([]wire.Slot, topics)}
	var tick func()
	ticks := 0
	tick = func() {
		if ticks++; !l.halted && (len(l.batches) > 0 || l.head() < l.busyUntil || ticks%25 == 1) {
			l.cut()
		}
		w.After(10*time.Millisecond, tick)
	}
	w.After(0, tick)
	return l
}

func (l *fakeLog) head() wire.Slot { return wire.Slot(len(l.slots)) }

func (l *fakeLog) order(h *wire.BatchHeader) {
	l.batches, l.busyUntil = append(l.batches, h), l.head()+l.w.Network.Params.Deadline+20
}

// switchRules makes the next slot the last under the old rules.
func (l *fakeLog) switchRules(rules wire.Rules) { l.amend(wire.Change{Rules: rules}) }

func (l *fakeLog) amend(change wire.Change) {
	l.amendments = append(l.amendments, wire.Amendment{Slot: l.head() + 1, Change: change})
	l.registry = l.w.Network.After(0).Amended(l.amendments...).Registry()
	l.cut()
}

func (l *fakeLog) receive(self, from wire.NodeID, m wire.Message) {
	mine := func(s *subscription) bool { return s.sequencer == self && s.executor == from }
	switch m := m.(type) {
	case *wire.Unfollow:
		l.follows = slices.DeleteFunc(l.follows, mine)
	case *wire.Follow:
		if !slices.ContainsFunc(l.follows, mine) {
			l.follows = append(l.follows, &subscription{sequencer: self, executor: from})
		}
		s := l.follows[slices.IndexFunc(l.follows, mine)]
		if s.Follow, s.unacked = *m, 0; m.Restart || s.sent < m.After {
			s.sent = m.After
		}
		l.serve(s)
	case *wire.AskSlice:
		if slot := cmp.Or(m.Slot, l.head()); slot > 0 && slot <= l.head() {
			l.w.Node(self).Send(&wire.FoundSlice{ProvenSlice: *l.slots[slot-1][m.Topic]}, from)
		}
	case *wire.ReportShare:
		l.sharesSeen++
		digest := m.Digest(l.w.Network)
		same := func(p *pooled) bool { return p.digest == digest }
		if !slices.ContainsFunc(l.shares, same) {
			l.shares = append(l.shares, &pooled{report: m.Report, digest: digest})
		}
		if l.w.Network.Executors(from.Chain).Key(from.Index).Verify(digest, m.Endorsement.Signature) {
			l.shares[slices.IndexFunc(l.shares, same)].by.Add(m.Endorsement)
		}
	}
}

func (l *fakeLog) serve(s *subscription) {
	sequencer := l.w.Node(s.sequencer)
	for slot := s.sent + 1; slot <= l.head() && s.unacked < wire.FollowWindow/2 && sequencer.Up(); slot++ {
		p := l.slots[slot-1][s.Topic]
		if !p.Slice.Empty() || (slot == l.head() && s.Wake > s.After && s.Wake <= slot) {
			sequencer.Send(p, s.executor)
			if s.sent, s.unacked = slot, s.unacked+1; s.Wake <= slot {
				s.Wake = 0
			}
		}
	}
}

func (l *fakeLog) admit(slot wire.Slot, all []wire.Slice) {
	slices.SortStableFunc(l.shares, func(a, b *pooled) int { return int(a.report.Slot) - int(b.report.Slot) })
	l.shares = slices.DeleteFunc(l.shares, func(p *pooled) bool {
		r := p.report
		redone := slices.ContainsFunc(l.amendments, func(a wire.Amendment) bool { return a.Slot >= r.Slot }) &&
			len(l.w.Network.After(0).Amended(l.amendments...).Redos(r.Chain, r.Slot)) > 0
		if redone || r.Slot <= l.lastReport[r.Chain] || r.Slot+l.w.Network.Params.ReportAge < slot {
			return true
		}
		if len(p.by) < 2 || r.Prev != l.lastReport[r.Chain] || r.Chain == l.censored {
			return false
		}
		l.lastReport[r.Chain] = r.Slot
		for topic := range all {
			shown := r
			shown.Verdicts = slices.DeleteFunc(slices.Clone(r.Verdicts), func(v wire.Verdict) bool {
				return !slices.Contains(v.Chains, wire.ChainID(topic))
			})
			if len(shown.Verdicts) > 0 || wire.ChainID(topic) == r.Chain {
				all[topic].Reports = append(all[topic].Reports, shown)
			}
		}
		return true
	})
}

// lags reports whether a chain has work that is older than ReportAge in a slot, and that no report covers.
func (l *fakeLog) lags(chain wire.ChainID, slot wire.Slot) bool {
	for old := l.lastReport[chain] + 1; old+l.w.Network.Params.ReportAge < slot; old++ {
		if len(l.slots[old-1][chain].Slice.Batches) > 0 {
			return true
		}
	}
	return false
}

func (l *fakeLog) cut() {
	slot, n := l.head()+1, l.w.Network
	all, leaves := make([]wire.Slice, len(l.lastSlice)), make([]sig.Hash, len(l.lastSlice))
	l.admit(slot, all)
	for i, h := range l.batches {
		for _, ref := range h.Sections {
			batch := wire.OrderedBatch{Index: uint16(i), Root: h.Root(), Header: *h}
			batch.Header.Sections = []wire.SectionRef{ref}
			all[ref.Chain].Batches = append(all[ref.Chain].Batches, batch)
		}
	}
	l.batches = nil
	for topic := range all {
		if all[topic].Prev = l.lastSlice[topic]; !all[topic].Empty() {
			l.lastSlice[topic] = slot
		}
		leaves[topic] = all[topic].Digest()
	}
	tree := merkle.New(leaves)
	header := wire.BlockHeader{
		Slot: slot, View: n.Epoch().Start() + wire.View(slot), Time: wire.TimeOf(l.w.Now()), Topics: uint32(len(all)), Slices: tree.Root(),
		Registry: l.registry,
	}
	for chain := wire.ChainID(1); l.flags && n.HasChain(chain); chain++ {
		if l.lags(chain, slot) {
			header.Lagging = append(header.Lagging, chain)
		}
	}
	if slot > 1 {
		header.Parent = l.slots[slot-2][0].Header.Hash()
	}
	var finality wire.Finality
	ballot := wire.Ballot{Kind: wire.Finalize, View: header.View, Block: header.Hash()}.Digest(n)
	for _, id := range n.Sequencers().Nodes[:n.Sequencers().Quorum] {
		finality.Votes = append(finality.Votes, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(ballot)})
	}
	var proven []*wire.ProvenSlice
	for topic, slice := range all {
		proven = append(proven, &wire.ProvenSlice{
			Header: header, Finality: finality, Topic: wire.ChainID(topic), Slice: slice, Proof: tree.Proof(topic),
			Amendments: l.amendments,
		})
	}
	l.slots = append(l.slots, proven)
	for _, s := range l.follows {
		l.serve(s)
	}
}
