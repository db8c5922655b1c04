package simulate

import (
	"iter"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// trains is what the witness keeps to check votes that stand for several blocks, and that wait for certificates.
type trains struct {
	receipts map[sig.Hash]wire.MemberSet   // the storage seats that have signed for each batch
	shares   map[sig.Hash]wire.MemberSet   // the executors that have signed each report, on any basis
	runs     map[wire.NodeID][]wire.Ballot // each sequencer's votes to abandon views
	voted    map[wire.NodeID][]wire.Ballot // each sequencer's votes to notarize, as far as their blocks may be undecided
}

func (w *witness) noteReceipt(from wire.NodeID, root sig.Hash) {
	signers := w.trains.receipts[root]
	signers.Add(from.Index)
	w.trains.receipts[root] = signers
}

func reportKey(r *wire.Report) sig.Hash { return sig.Digest("report", r) }

func (w *witness) noteShare(r *wire.Report, seat uint8) {
	key := reportKey(r)
	signers := w.trains.shares[key]
	signers.Add(seat)
	w.trains.shares[key] = signers
}

// mayBeProven counts each liar as a signer.
func (w *witness) mayBeProven(r *wire.Report) bool {
	signers := w.trains.shares[reportKey(r)]
	for _, m := range w.machines {
		if m.ID.Role == wire.RoleExecutor && m.ID.Chain == r.Chain && (m.liar != nil || r.Chain == w.forged) {
			signers.Add(m.ID.Index)
		}
	}
	return !w.registry.HasChain(r.Chain) || signers.Count() >= w.registry.ExecutorsAt(r.Chain, r.Slot).Quorum
}

func (w *witness) noteTrain(p *wire.Proposal) {
	if len(p.Evidence.Warrants) == 1 && len(p.Block.Body.Reports) == 1 && !w.mayBeProven(&p.Block.Body.Reports[0]) {
		w.saw("path/report proposed on a hint")
	}
	if p.Train.More {
		w.saw("path/block without votes of its own")
	}
	if slices.ContainsFunc(p.Block.Body.Batches, func(b wire.CertifiedBatch) bool { return len(b.Signers) == 0 }) {
		w.saw("path/batch proposed on a hint")
	}
}

// undecidedFrom yields a proposed block and its ancestors, up to the last final one.
func (l *finalLog) undecidedFrom(hash sig.Hash) iter.Seq2[sig.Hash, *wire.Block] {
	return func(yield func(sig.Hash, *wire.Block) bool) {
		for p := l.proposed[hash]; p != nil && yield(hash, &p.Block); p = l.proposed[hash] {
			hash = p.Block.Header.Parent
		}
	}
}

// voteOnTrain takes an honest sequencer's vote, before the witness notes it.
func (w *witness) voteOnTrain(m *machine, b wire.Ballot) {
	if _, again := w.votes[vote{m.ID, b.View, b.Kind}]; again || b.Kind != wire.Notarize {
		return
	}
	for _, block := range w.log.undecidedFrom(b.Block) {
		for i := range block.Body.Batches {
			h := &block.Body.Batches[i].Header
			w.holds(votesOnProofs, w.mayBeCertified(h), "%s votes in view %d, though storage has not signed for batch %d of slot %d",
				m, b.View, i, block.Header.Slot)
		}
		for i := range block.Body.Reports {
			w.holds(votesOnProofs, w.mayBeProven(&block.Body.Reports[i]), "%s votes in view %d, though no quorum has signed report %d of slot %d",
				m, b.View, i, block.Header.Slot)
		}
	}
	earlier := slices.DeleteFunc(w.trains.voted[m.ID], func(v wire.Ballot) bool { return w.log.proposed[v.Block] == nil })
	var spent, covered bool
	for _, v := range earlier {
		if v.View > b.View && !m.mayHaveForgotten(v.View) && !w.isVoid(m, v, v.Block) {
			spent = true
			for ancestor := range w.log.undecidedFrom(v.Block) {
				covered = covered || ancestor == b.Block
			}
		}
	}
	if spent && w.log.proposed[b.Block] != nil {
		w.saw("path/vote for an earlier block of a train")
		w.holds(noConflictingVotes, covered, "%s votes in view %d, which a later vote has spent on another block", m, b.View)
	}
	w.trains.voted[m.ID] = append(earlier, b)
}

// abandons checks that an honest sequencer finalizes none of the views that it abandons, and reports whether this is a vote to abandon.
// One that was lost with its disk is void if the log has a final view in its run.
func (w *witness) abandons(m *machine, b wire.Ballot) bool {
	for _, run := range w.trains.runs[m.ID] {
		if b.Kind == wire.Finalize && run.From <= b.View && b.View <= run.View {
			void := m.loss != nil && run.View <= m.loss.view && run.From <= w.headers[w.head].View
			w.holds(noConflictingVotes, void || m.mayHaveForgotten(b.View), "%s finalizes view %d, which it has abandoned", m, b.View)
		}
	}
	if b.Kind != wire.Abandon {
		return false
	}
	w.saw("path/views abandoned at once")
	for view := b.From; view <= b.View; view++ {
		_, finalized := w.votes[vote{m.ID, view, wire.Finalize}]
		w.holds(noConflictingVotes, !finalized || m.mayHaveForgotten(view), "%s abandons view %d, which it has finalized", m, view)
	}
	if !slices.Contains(w.trains.runs[m.ID], b) {
		w.trains.runs[m.ID], w.voted[m.ID] = append(w.trains.runs[m.ID], b), max(w.voted[m.ID], b.View)
	}
	return true
}

// mayBeCertified counts each liar as a signer.
func (w *witness) mayBeCertified(h *wire.BatchHeader) bool {
	signers := w.trains.receipts[h.Root()]
	for _, m := range w.machines {
		if m.ID.Role == wire.RoleStorage && m.liar != nil {
			signers.Add(m.ID.Index)
		}
	}
	return signers.Count() >= w.registry.GroupThresholds(int(h.Coding.Shards)).Quorum
}

// bluff announces a batch, and pushes it to executors, but never stores it.
func (c *crook) bluff(s *submission) {
	n := c.registry
	header := wire.BatchHeader{
		Lane:     wire.Lane{Gateway: c.machine.ID.Index, Nonce: 64 + c.Rand.Uint64N(64)},
		LastSlot: c.witness.head + wire.GrantedLife(n.Params), Coding: n.CodingFor(c.machine.ID.Index), StorageEpoch: n.StorageEpoch(),
	}
	list := sections(s.Submission)
	dispersal.Seal(&header, list)
	c.saw("lie/crook bluffs")
	c.machine.Send(&wire.Announcement{BatchHeader: header, Legs: c.anyLegs()}, n.Sequencers().Nodes...)
	for i, section := range list {
		c.machine.Send(wire.NewPush(header.Sections[i], 1, section.Data), n.Executors(section.Chain).Nodes...)
	}
}

// anyLegs also names chains that there are not, in any order.
func (r *run) anyLegs() wire.Legs {
	draw := func() []wire.ChainID { return some(r, shuffled(r, append(r.traffic.chains(), 0, 999))) }
	return wire.Legs{Voting: draw(), Deciding: draw()}
}

// bluffer is a sequencer whose hints are all false: what follows its blocks, which batches are certified, whose certificates
// are late, and what the pace is.
func (r *run) bluffer(seat wire.NodeID) {
	rate := pick(r, 0.1, 0.5, 1)
	r.add(seat, &liar{says: func(_, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Proposal:
			if r.lie("bluffer", rate) {
				m.Train = wire.Train{Legs: r.anyLegs(), Ahead: r.anyLegs().Voting, More: r.Chance(0.8)}
				m.IntervalMicros = r.Rand.Uint32()
			}
		case *wire.ProposedSlice:
			if r.lie("bluffer", rate) {
				m.Next, m.Awaited, m.Answer = uint8(r.Rand.Uint32()), r.Chance(0.5), r.Chance(0.5)
			}
		case *wire.Pace:
			*m = wire.Pace{BeatMicros: pick[uint32](r, 1, 1<<31), Thrifty: r.Chance(0.5), Skipped: wire.MemberSet{r.Rand.Uint64()}}
		case *wire.VoteMACs:
			if r.lie("bluffer", rate/100) {
				return &wire.Unproven{Hinter: pick(r, wire.Hinter{}, wire.Hinter{Gateway: 1}, wire.Hinter{Gateway: 255}, wire.Hinter{Chain: 1}, wire.Hinter{Chain: 999})}
			}
		}
		return m
	}})
}
