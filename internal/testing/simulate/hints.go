package simulate

import (
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// maxInvented is how many submissions a run makes up for forged sections.
const maxInvented = 12

// fabricator forges the proposed slices that executors are shown. All replicas of a chain get the same forgeries, so
// that a quorum of them signs reports on those.
type fabricator struct {
	*run
	rate     float64
	swapped  map[hint]*wire.ProposedSlice   // what is shown in place of a true slice, or nil if it is left alone
	branches map[hint][]*wire.ProposedSlice // what is made up to follow a final slice
	pushes   map[sig.Hash]*wire.Push        // of the made-up sections
}

// hint names a chain's slice of a block.
type hint struct {
	block sig.Hash
	chain wire.ChainID
}

func (r *run) newFabricator() *fabricator {
	return &fabricator{
		run: r, rate: pick(r, 0.03, 0.15, 0.5), swapped: map[hint]*wire.ProposedSlice{},
		branches: map[hint][]*wire.ProposedSlice{}, pushes: map[sig.Hash]*wire.Push{},
	}
}

// fabricator is a sequencer that forges what it shows.
func (r *run) fabricator(seat wire.NodeID) { r.add(seat, &liar{says: r.newFabricator().says}) }

// forgeHints has all sequencers do so. That is within the fault model, since no promise rests on a proposal.
func (r *run) forgeHints(time.Duration) func() {
	f := r.newFabricator()
	return r.weather.add(&link{
		name: "forged proposals",
		hits: func(from, to *sim.Node, _ wire.Message) bool {
			return from.ID.Role == wire.RoleSequencer && to.ID.Role == wire.RoleExecutor
		},
		also: func(from, to *sim.Node, m wire.Message) { f.says(from, to, m) },
	})
}

// says changes a message in place.
func (f *fabricator) says(from, to *sim.Node, m wire.Message) wire.Message {
	if to.ID.Role != wire.RoleExecutor || to.ID.Chain == f.forged {
		return m
	}
	switch m := m.(type) {
	case *wire.ProposedSlice:
		if forgery := f.replace(m); forgery != nil {
			f.push(to, forgery)
			*m = *copyOf(forgery)
		}
	case *wire.ProvenSlice:
		at := f.Conditions.Delay + f.Conditions.Jitter + f.Upto(5*ms)
		if f.Apart != nil {
			at += f.Apart(from.ID, to.ID)
		}
		for _, forgery := range f.branchAfter(m) {
			f.push(to, forgery)
			f.After(at, func() { to.Deliver(from.ID, copyOf(forgery)) })
		}
	}
	return m
}

// replace decides once what becomes of a true slice. The child of a forgery is either linked to that, or left as it is.
func (f *fabricator) replace(p *wire.ProposedSlice) *wire.ProposedSlice {
	name := hint{p.Header.Hash(), p.Topic}
	if forgery, decided := f.swapped[name]; decided {
		return forgery
	}
	var forgery *wire.ProposedSlice
	switch parent := f.swapped[hint{p.Header.Parent, p.Topic}]; {
	case parent == nil && f.Chance(f.rate):
		forgery = copyOf(p)
		f.falsify(forgery)
	case parent != nil && !f.lie("a true slice after a forged one", 0.5):
		forgery = copyOf(p)
		forgery.Header.Parent = parent.Header.Hash()
	}
	f.swapped[name] = forgery
	return forgery
}

// branchAfter may make up the blocks that follow a final one. Most are empty, so that the chain's timers fire in them,
// and they hide any amendment of the true ones.
func (f *fabricator) branchAfter(final *wire.ProvenSlice) []*wire.ProposedSlice {
	name := hint{final.Header.Hash(), final.Topic}
	branch, decided := f.branches[name]
	if !decided && f.lie("made-up branch", f.rate/2) {
		h := final.Header
		for range 1 + f.Rand.IntN(pick(f.run, 3, 20, 80)) {
			h.Parent, h.Slot, h.View = h.Hash(), h.Slot+1, h.View+1
			h.Time = h.Time.Add(f.Network.Params.SlotInterval())
			p := &wire.ProposedSlice{ProvenSlice: wire.ProvenSlice{Header: h, Topic: final.Topic}}
			if seal(p); f.Chance(0.2) {
				f.falsify(p)
			}
			branch, h = append(branch, p), p.Header
		}
	}
	f.branches[name] = branch
	return branch
}

// seal makes a header commit to its slice.
func seal(p *wire.ProposedSlice) {
	leaves := make([]sig.Hash, p.Header.Topics)
	leaves[p.Topic] = p.Slice.Digest()
	tree := merkle.New(leaves)
	p.Header.Slices, p.Proof = tree.Root(), tree.Proof(int(p.Topic))
}

var falsehoods = []struct {
	name string
	tell func(*fabricator, *wire.ProposedSlice)
}{
	{"made-up section", (*fabricator).inventSection}, {"data that cannot be had", (*fabricator).loseSection},
	{"other batches", (*fabricator).shuffleBatches}, {"forged verdict of the chain itself", (*fabricator).forgeOwnReport},
	{"forged verdict of another chain", (*fabricator).forgeOtherReport}, {"wild time", (*fabricator).wildTime},
	{"wild slot", (*fabricator).wildSlot}, {"wild flags", (*fabricator).wildFlags},
	{"unknown amendment", (*fabricator).inventAmendment},
}

func (f *fabricator) falsify(p *wire.ProposedSlice) {
	for range pick(f.run, 1, 1, 2) {
		lie := pick(f.run, falsehoods...)
		f.saw("lie/" + lie.name)
		lie.tell(f, p)
	}
	if !f.lie("a slice that its header does not have", 0.25) {
		seal(p)
	}
}

// inventSection adds a valid submission that no gateway has ordered. Its call may never return.
func (f *fabricator) inventSection(p *wire.ProposedSlice) {
	if f.invented++; f.invented > maxInvented || f.calm() {
		f.shuffleBatches(p)
		return
	}
	steps := []step{{Op: opAdd, Amount: firstSum}, f.traffic.drawStep()}
	if f.lie("a call that never returns", 0.1) {
		steps = append(steps, step{Op: opHang})
	}
	s := f.traffic.invent(p.Topic, steps)
	data, coding := s.AppendEntry(nil, 0), f.registry.CodingFor(0)
	ref := wire.SectionRef{Chain: p.Topic, Length: uint32(len(data)), Root: dispersal.SectionRoot(coding, data)}
	f.pushes[ref.Root] = wire.NewPush(ref, 1, data)
	f.addBatch(p, wire.BatchHeader{Coding: coding, Sections: []wire.SectionRef{ref}})
}

// push has a gateway's copy of each made-up section reach the executor in time.
func (f *fabricator) push(to *sim.Node, p *wire.ProposedSlice) {
	for _, batch := range p.Slice.Batches {
		for _, ref := range batch.Header.Sections {
			if push := f.pushes[ref.Root]; push != nil {
				f.After(0, func() { to.Deliver(wire.NodeID{Role: wire.RoleGateway}, copyOf(push)) })
			}
		}
	}
}

func (f *fabricator) addBatch(p *wire.ProposedSlice, h wire.BatchHeader) {
	batch := wire.OrderedBatch{Index: pick[uint16](f.run, 0, 1, math.MaxUint16), Root: h.Root(), Header: h}
	p.Slice.Batches = slices.Insert(p.Slice.Batches, f.Rand.IntN(len(p.Slice.Batches)+1), batch)
}

func (f *fabricator) loseSection(p *wire.ProposedSlice) {
	ref := wire.SectionRef{
		Chain: pick(f.run, p.Topic, p.Topic, 0, 99), Length: pick[uint32](f.run, 0, 500, math.MaxUint32), Root: p.Header.Parent,
	}
	f.addBatch(p, wire.BatchHeader{
		Lane:     wire.Lane{Gateway: pick[uint8](f.run, 0, 255)},
		Coding:   pick(f.run, f.registry.CodingFor(0), wire.Coding{}, wire.Coding{Needed: 9, Shards: 2, Group: 200}),
		Sections: slices.Repeat([]wire.SectionRef{ref}, pick(f.run, 0, 1, 1, 2)),
	})
}

// shuffleBatches repeats, reorders and leaves out batches, and adds the latest that a gateway has stored.
func (f *fabricator) shuffleBatches(p *wire.ProposedSlice) {
	all := shuffled(f.run, slices.Repeat(p.Slice.Batches, 2))
	p.Slice.Batches = all[:f.Rand.IntN(len(all)+1)]
	if h := f.witness.lastStored[p.Topic]; h != nil && f.Chance(0.7) {
		f.addBatch(p, *h)
	}
}

func (f *fabricator) forgeOwnReport(p *wire.ProposedSlice) { f.forgeReport(p, p.Topic) }

func (f *fabricator) forgeOtherReport(p *wire.ProposedSlice) {
	f.forgeReport(p, pick(f.run, append(f.traffic.chains(), 0, 99)...))
}

// forgeReport admits a report that was signed lately, as it is or with other verdicts, in a chain's name.
func (f *fabricator) forgeReport(p *wire.ProposedSlice, chain wire.ChainID) {
	report := wire.Report{Slot: p.Header.Slot - 1}
	if share := f.witness.lastShare[pick(f.run, chain, p.Topic)]; share != nil {
		report = copyOf(share).Report
	}
	report.Chain = chain
	for i := range report.Verdicts {
		if v := &report.Verdicts[i]; f.Chance(0.5) {
			pick(f.run, func() { flip(&v.Reason) }, func() { flip(&v.Reason) }, func() { v.Chains = nil })()
		}
	}
	p.Slice.Reports = append(p.Slice.Reports[:f.Rand.IntN(len(p.Slice.Reports)+1)], report)
}

func (f *fabricator) wildTime(p *wire.ProposedSlice) {
	t := p.Header.Time
	p.Header.Time = pick(f.run, 0, t.Add(-time.Minute), t.Add(time.Minute), t.Add(24*time.Hour), math.MaxInt64)
}

func (f *fabricator) wildSlot(p *wire.ProposedSlice) {
	h := &p.Header
	h.Slot, h.View = pick(f.run, 0, h.Slot-1, h.Slot+1, h.Slot+60, math.MaxUint64), pick(f.run, h.View, 0, math.MaxUint64)
	p.Slice.Prev = pick(f.run, p.Slice.Prev, 0, math.MaxUint64)
}

func (f *fabricator) wildFlags(p *wire.ProposedSlice) {
	p.Header.Lagging = some(f.run, append(f.traffic.chains(), 0, p.Topic, math.MaxUint16))
}

// inventAmendment brings a change of the chain that no block has, with or without a header that counts it.
func (f *fabricator) inventAmendment(p *wire.ProposedSlice) {
	change := wire.Change{Revision: f.registry.Revision(p.Topic) + 1, Chain: *f.registry.Chain(p.Topic)}
	change.Chain.Upgrades = []wire.Upgrade{{Slot: p.Header.Slot, Version: 99}}
	p.Amendments = []wire.Amendment{{Slot: p.Header.Slot, Change: change}}
	p.Header.Registry.Changes += pick[uint32](f.run, 0, 1, 1000)
}
