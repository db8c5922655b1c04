package simulate

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
	"harborline.example/harborline/internal/testing/sim"
)

// durableShare of the votes and receipts are looked for on their sender's disk, which takes a copy of the disk.
const durableShare = 0.05

// witness checks what honest nodes send, whether or not it arrives.
type witness struct {
	*run
	head, lastBatch wire.Slot // the newest final slot that any node was sent, and the newest with a batch
	headers         map[wire.Slot]wire.BlockHeader
	fastestClock    time.Duration // of any sequencer, ever
	longestPause    time.Duration // between final slots, in whatever order they were sent

	trains   trains
	facts    map[fact]sig.Hash
	votes    map[vote]sig.Hash
	voted    map[wire.NodeID]wire.View // the highest
	complete map[wire.NodeID]wire.Slot // what each storage node last said that it holds

	stored   map[sig.Hash]bool    // the batches that any gateway has sent to storage
	offered  map[wire.ChainID]int // the bytes of each chain's sections in them
	admitted map[fact]bool        // the reports in the log
	verdicts map[wire.ChainID]int // in those

	// What liars build on.
	lastStored map[wire.ChainID]*wire.BatchHeader
	lastShare  map[wire.ChainID]*wire.ReportShare // with verdicts
	signed     []*signedReport
}

// fact is something that must have one value.
type fact struct {
	what   string
	chain  wire.ChainID
	number uint64
}

const outcomeOfSubmission, reportOnBasis, blockOfBatch = "outcome of a submission", "report on the basis ", "block of the batch "

func outcomeFact(chain wire.ChainID, s *submission) fact {
	return fact{outcomeOfSubmission, chain, s.plan.Number}
}

type vote struct {
	voter wire.NodeID
	view  wire.View
	kind  wire.VoteKind
}

func newWitness(r *run) *witness {
	return &witness{
		trains: trains{shares: map[sig.Hash]wire.MemberSet{},
			runs: map[wire.NodeID][]wire.Ballot{}, receipts: map[sig.Hash]wire.MemberSet{}, voted: map[wire.NodeID][]wire.Ballot{}},
		run: r, headers: map[wire.Slot]wire.BlockHeader{}, facts: map[fact]sig.Hash{}, votes: map[vote]sig.Hash{},
		voted: map[wire.NodeID]wire.View{}, complete: map[wire.NodeID]wire.Slot{},
		stored: map[sig.Hash]bool{}, offered: map[wire.ChainID]int{},
		admitted: map[fact]bool{}, verdicts: map[wire.ChainID]int{},
		lastStored: map[wire.ChainID]*wire.BatchHeader{}, lastShare: map[wire.ChainID]*wire.ReportShare{},
	}
}

func (w *witness) agree(check string, f fact, value sig.Hash) {
	if first, known := w.facts[f]; known {
		w.holds(check, first == value, "the %s (chain %d, number %d) is both %s and %s",
			f.what, f.chain, f.number, first, value)
	} else {
		w.facts[f] = value
	}
}

func (w *witness) watch(from *sim.Node, m wire.Message) {
	sender, chain := w.byNode[from], from.ID.Chain
	if w.inEarlierEra(sender) {
		w.watchEarlierEra(sender, m)
		return
	}
	// A lying sequencer's messages are changed only later, so the slots that it sends here are true.
	switch m := m.(type) {
	case *wire.ProvenSlices:
		w.saw("path/slices in one message")
		for i := range m.Parts {
			slice, err := m.Open(&m.Parts[i])
			w.holds(logRules, err == nil, "%s sent a slice that does not decode: %v", sender, err)
			w.slice(slice)
		}
	case *wire.ProvenSlice:
		w.slice(m)
	case *wire.FoundSlice:
		w.slice(&m.ProvenSlice)
	case *wire.PackOffers:
		w.packs.noteLacks(from.ID, m)
	case *wire.Store:
		w.store(&m.Header)
	case *wire.Proposal:
		w.log.propose(m)
		w.noteTrain(m)
	case *wire.Receipt:
		w.noteReceipt(from.ID, m.Root)
	case *wire.ReportShare:
		w.noteShare(&m.Report, m.Endorsement.Index)
	case *wire.ReportShares:
		for i, cover := range m.Warrants[0].Covers {
			w.noteShare(&m.Reports[i], cover.Index)
		}
	}
	if sender.liar != nil || w.lacksLoss(sender) {
		return
	}
	if from.ID.Role == wire.RoleExecutor {
		w.log.twin(chain).watch(sender, m)
		if w.drops.checkReady(sender); w.rollout != nil {
			w.rollout.watch(sender, m)
		}
	}
	switch m := m.(type) {
	case *wire.Vote:
		w.voteOnTrain(sender, m.Ballot)
		w.vote(sender, m.Ballot)
		w.durable(sender, "vote", m.Endorsement.Signature[:])
	case *wire.Proposal:
		if m.Block.Header.Slot == 0 {
			w.saw("path/filler after a hand-over")
		}
	case *wire.Receipt:
		w.durable(sender, "receipt", m.Root[:])
	case *wire.Holdings:
		w.complete[from.ID] = m.Complete
		w.packs.checkHoldings(sender, m)
	case *wire.SignedRoot:
		w.agree(sameWord, fact{"root of a slot", chain, uint64(m.Slot)}, m.Root)
	case *wire.Results:
		if a := &m.Attestation; a.Ahead() {
			w.agree(sameWord, fact{"attestation of the block " + a.Block.String(), chain, uint64(a.First)}, a.Digest(w.Network))
			if w.swindler != nil {
				w.swindler.overhear(m)
			}
		} else if len(m.Outcomes) > 0 {
			w.agree(sameWord, fact{"root of a slot", chain, uint64(a.Slot)}, a.Root)
			w.agree(sameWord, fact{"attestation of a slot", chain, uint64(a.Slot)}, a.Digest(w.Network))
		}
	case *wire.ReportShare:
		w.report(m)
	case *wire.ReportShares:
		for i, cover := range m.Warrants[0].Covers {
			signature := wire.Endorsement{Index: cover.Index, Signature: m.Warrants[0].Signature}
			w.report(&wire.ReportShare{Report: m.Reports[i], Basis: m.Bases[i], Endorsement: signature})
		}
	case *wire.ProposedSlice:
		w.drops.shown[m.Header.Hash()] = true
	}
}

func (w *witness) report(share *wire.ReportShare) {
	// An executor may repeat its last report in the event that tells it of a give-up. The log refuses that (ledger.ErrRedone).
	if len(w.registry.Redos(share.Report.Chain, share.Report.Slot)) > 0 {
		return
	}
	share = copyOf(share)
	r, digest := &share.Report, share.Digest(w.Network)
	w.agree(sameWord, fact{fmt.Sprint(reportOnBasis, share.Basis), r.Chain, uint64(r.Slot)}, digest)
	w.log.twin(r.Chain).checkShare(share)
	if len(r.Verdicts) > 0 {
		w.lastShare[r.Chain] = share
	}
	if !share.Basis.Final() {
		w.collect(share)
	}
}

// collect keeps the signatures of the reports that the log could still take.
func (w *witness) collect(share *wire.ReportShare) {
	w.signed = slices.DeleteFunc(w.signed, func(s *signedReport) bool {
		return s.Report.Slot+w.Network.Params.ReportAge < w.head || s.Report.Prev < w.log.state.LastReport(s.Report.Chain)
	})
	at := slices.IndexFunc(w.signed, func(s *signedReport) bool {
		return s.Report.Chain == share.Report.Chain && s.Report.Slot == share.Report.Slot && s.Basis == share.Basis
	})
	if at < 0 {
		at, w.signed = len(w.signed), append(w.signed, &signedReport{ReportShare: share})
	}
	w.signed[at].signatures.Add(share.Endorsement)
}

func (w *witness) durable(m *machine, what string, content []byte) {
	if (m.loss == nil || !m.loss.rot) && w.Chance(durableShare) {
		w.holds(durableBeforeSent, m.Disk.Durable(content), "%s sent a %s that a crash would take from its disk",
			m, what)
	}
}

var opposite = map[wire.VoteKind]wire.VoteKind{wire.Nullify: wire.Finalize, wire.Finalize: wire.Nullify}

func (w *witness) vote(m *machine, b wire.Ballot) {
	if w.abandons(m, b) {
		return
	}
	block, again := w.votes[vote{m.ID, b.View, b.Kind}]
	_, opposed := w.votes[vote{m.ID, b.View, opposite[b.Kind]}]
	conflict := opposed || (again && block != b.Block)
	if conflict && m.mayHaveForgotten(b.View) {
		w.saw("path/lost disk counted as a fault")
	} else if conflict && w.isVoid(m, b, block) {
		w.saw("path/a lost vote that can never count")
	} else {
		w.holds(noConflictingVotes, !conflict, "%s contradicts itself with a vote of kind %d in view %d",
			m, b.Kind, b.View)
	}
	w.votes[vote{m.ID, b.View, b.Kind}], w.voted[m.ID] = b.Block, max(w.voted[m.ID], b.View)
}

// isVoid reports whether the vote that a ballot contradicts was lost with a disk, and can get no quorum: it is for a block that passes over
// a final one, or to finalize a view that every honest member with a whole disk has voted to nullify.
func (w *witness) isVoid(m *machine, b wire.Ballot, earlier sig.Hash) bool {
	if m.loss == nil || b.View > m.loss.view {
		return false
	}
	if b.Kind == wire.Notarize {
		return w.passesOverFinal(earlier)
	}
	return b.Kind == wire.Nullify && !slices.ContainsFunc(w.honest(wire.RoleSequencer), func(other *machine) bool {
		_, nullified := w.votes[vote{other.ID, b.View, wire.Nullify}]
		return !nullified && other.loss == nil && w.registry.Member(other.ID).Key == other.Key.Public()
	})
}

// passesOverFinal reports whether a block that was proposed does not descend from the last final one.
func (w *witness) passesOverFinal(hash sig.Hash) bool {
	for _, block := range w.log.undecidedFrom(hash) {
		hash = block.Header.Parent
	}
	return hash != w.log.state.Hash
}

func (w *witness) slice(p *wire.ProvenSlice) {
	h := &p.Header
	w.learn(p)
	if _, known := w.headers[h.Slot]; !known {
		w.newSlot(h)
		w.log.finalize(h.Slot, h.Hash())
	}
	if w.swindler != nil {
		w.swindler.follow(p)
	}
	w.agree(oneLog, fact{what: "block of a slot", number: uint64(h.Slot)}, h.Hash())
	for i := range p.Slice.Batches {
		root := p.Slice.Batches[i].Root
		w.lastBatch = max(w.lastBatch, h.Slot)
		w.agree(oneLog, fact{what: blockOfBatch + root.String()}, h.Hash())
		if w.crook != nil && w.crook.lies[root] != "" {
			w.saw("lie/crook " + w.crook.lies[root])
			delete(w.crook.lies, root)
		}
	}
	for _, r := range p.Slice.Reports {
		if r.Cast() {
			continue // checkCasts has seen it
		}
		w.holds(logRules, h.Slot <= r.Slot+w.Network.Params.ReportAge,
			"slot %d admits chain %d's report for slot %d", h.Slot, r.Chain, r.Slot)
		if r.Chain == p.Topic { // other chains see only some of its verdicts
			w.meter(h.Slot, &r)
		}
	}
	if len(p.Slice.Batches) > 0 && w.registry.RulesAt(h.Slot).Legacy() {
		w.saw("path/work under the legacy rules")
	}
}

func (w *witness) store(h *wire.BatchHeader) {
	if root := h.Root(); !w.stored[root] {
		w.stored[root] = true
		for _, section := range h.Sections {
			w.offered[section.Chain] += int(section.Length)
			w.lastStored[section.Chain] = &wire.BatchHeader{Lane: h.Lane, Coding: h.Coding, Sections: []wire.SectionRef{section}}
		}
	}
}

// meter holds a chain's verdicts to what was sent to it. They are free until all legs of the legacy rules have ended.
func (w *witness) meter(slot wire.Slot, r *wire.Report) {
	const bytesPerVerdict = 100 // less than any leg has
	report, p := fact{chain: r.Chain, number: uint64(r.Slot)}, w.Network.Params
	if w.admitted[report] || w.registry.RulesAt(slot-min(slot, p.Deadline+p.ReportAge+1)).Legacy() {
		return
	}
	w.admitted[report] = true
	w.verdicts[r.Chain] += len(r.Verdicts)
	w.holds(logRules, w.verdicts[r.Chain]*bytesPerVerdict <= w.offered[r.Chain],
		"up to slot %d the log has %d verdicts of chain %d, which was sent %d bytes",
		slot, w.verdicts[r.Chain], r.Chain, w.offered[r.Chain])
}

func (w *witness) newSlot(h *wire.BlockHeader) {
	w.headers[h.Slot], w.head = *h, max(w.head, h.Slot)
	ahead := h.Time.Std().Sub(w.Now())
	w.holds(logRules, ahead <= w.fastestClock+consensus.ClockMargin, "slot %d is dated %v ahead", h.Slot, ahead)
	if parent, known := w.headers[h.Slot-1]; known {
		w.holds(logRules, h.Parent == parent.Hash() && h.Time > parent.Time, "slot %d does not follow the last", h.Slot)
		if h.View > parent.View+1 {
			w.saw("path/leader skipped")
		}
	}
	if len(h.Lagging) > 0 {
		w.saw("path/lag flag")
	}
}
