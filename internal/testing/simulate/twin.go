package simulate

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/ingest"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/frozen"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// program is what every executor runs.
var program = replica.Program{tokens, nextTokens}

func noGenesisData() ([]byte, error) { return nil, nil }

// finalLog rebuilds the log from the messages that pass, and has a twin run each honest chain on it.
type finalLog struct {
	*run
	state        *ledger.State // after the newest final block
	proposed     map[sig.Hash]*wire.Proposal
	everProposed map[sig.Hash]*wire.Proposal      // only in a run with disasters
	overviews    map[wire.Slot]*wire.ProvenSlice  // likewise
	finalAt      []time.Duration                  // when each slot, from the first, became final
	undecided    map[wire.Slot][]sig.Hash         // the proposed blocks past state
	shards       map[sig.Hash][]wire.IndexedShard // that storage nodes were sent, by their section's root
	twins        map[wire.ChainID]*twin
	values       map[ballot][]uint64    // in the first verdict that counts
	placesOnLiar map[wire.ID]wire.Place // of the first well-formed entries of the lying chain
	lastReports  map[wire.ChainID]admitted
	packed       packedLog
}

// ballot is one chain's say on one copy of a bundle.
type ballot struct {
	id    wire.ID
	place wire.Place
	chain wire.ChainID
}

func newFinalLog(r *run) *finalLog {
	return &finalLog{
		run: r, state: ledger.Genesis(r.Network), proposed: map[sig.Hash]*wire.Proposal{},
		undecided: map[wire.Slot][]sig.Hash{}, shards: map[sig.Hash][]wire.IndexedShard{}, twins: map[wire.ChainID]*twin{},
		values: map[ballot][]uint64{}, everProposed: map[sig.Hash]*wire.Proposal{}, overviews: map[wire.Slot]*wire.ProvenSlice{},
		placesOnLiar: map[wire.ID]wire.Place{}, lastReports: map[wire.ChainID]admitted{}, packed: packedLog{through: map[uint8]wire.Slot{}},
	}
}

// overhear takes a message as its receiver would get it.
func (l *finalLog) overhear(to wire.NodeID, m wire.Message) {
	if store, ok := m.(*wire.Store); ok {
		_, index := l.registry.Position(to.Index)
		for i, section := range store.Header.Sections {
			if own, sound := dispersal.AppendOwn(nil, store, i, index); sound {
				l.shards[section.Root] = append(l.shards[section.Root], own...)
			}
		}
	}
}

func (l *finalLog) propose(p *wire.Proposal) {
	if hash, slot := p.Block.Header.Hash(), p.Block.Header.Slot; l.proposed[hash] == nil && slot > l.state.Slot {
		l.proposed[hash], l.undecided[slot] = copyOf(p), append(l.undecided[slot], hash)
		if hasDisasters(l.result.Seed) {
			l.everProposed[hash] = l.proposed[hash]
		}
	}
}

func copyOf[M wire.Message](m M) M {
	again, _ := wire.DecodeMessage(wire.AppendMessage(nil, m)) // the world fails on a message that does not decode
	return again.(M)
}

// finalize runs a final block, after those of its ancestors that are new.
func (l *finalLog) finalize(slot wire.Slot, hash sig.Hash) {
	if slot <= l.state.Slot || l.broken() {
		return
	}
	proposal := l.proposed[hash]
	if proposal == nil {
		l.fail(oneLog, "nobody proposed the block of slot %d", slot)
		return
	}
	block := &proposal.Block
	l.finalize(slot-1, block.Header.Parent)
	entry, next, err := ledger.Apply(l.registry, l.state, block)
	if l.holds(logRules, err == nil, "slot %d: %v", slot, err); err != nil {
		return
	}
	if slot > 1 {
		l.witness.longestPause = max(l.witness.longestPause, next.Time.Std().Sub(l.state.Time.Std()))
	}
	l.state, l.finalAt = next, append(l.finalAt, l.Elapsed())
	l.notePacks(block)
	l.checkCasts(entry)
	if l.noteValues(block); l.rollout != nil {
		l.rollout.checkSwitches(block)
	}
	for _, rival := range l.undecided[slot] {
		if rival != hash {
			l.drops.count(rival, &l.proposed[rival].Block)
		}
		delete(l.proposed, rival)
	}
	delete(l.undecided, slot)
	if l.followLoss(block) {
		return
	} else if hasDisasters(l.result.Seed) {
		l.overviews[slot] = entry.Prove(wire.Overview)
	}
	if l.forged != 0 && entry.Touches(l.forged) {
		for _, batch := range l.inputOf(entry, l.forged).Batches {
			for _, e := range batch.Entries {
				l.placesOnLiar[e.ID] = cmp.Or(l.placesOnLiar[e.ID], wire.Place{Slot: slot, Batch: batch.Index})
			}
		}
	}
	for _, chain := range l.honestChains {
		l.twin(chain).follow(entry, proposal.Evidence.Bases)
		l.twin(chain).checkEarly()
	}
	l.checkErrands()
}

// inputOf rebuilds a chain's part of the newest slot from the shards.
func (l *finalLog) inputOf(entry *ledger.Entry, chain wire.ChainID) resolve.Input {
	slot, registry := entry.Slot(), l.state.Registry()
	rules, _ := program.Require(registry, chain, slot) // it has every version
	var sections [][]byte
	in := ingest.InputOf(entry.Prove(chain), chain, func(batch *wire.OrderedBatch, ref wire.SectionRef) {
		var data []byte
		if !l.registry.TakesAsEmpty(chain, slot, batch) {
			data = dispersal.Rebuild(batch.Header.Coding, ref, slices.Clone(l.shards[ref.Root])).Data
		}
		sections = append(sections, data)
	})
	for i, entries := range ingest.Entries(registry, chain, slot, rules.App, sections) {
		in.Batches[i].Entries = entries
	}
	return in
}

// reachedAll reports whether the log has given each of a submission's chains a well-formed entry of it.
func (l *finalLog) reachedAll(s *submission) bool {
	return !slices.ContainsFunc(s.Header.Chains(), func(chain wire.ChainID) bool {
		if chain == l.forged {
			return l.placesOnLiar[s.id].Slot == 0
		}
		return len(l.twin(chain).places[s.id]) == 0
	})
}

func (l *finalLog) noteValues(block *wire.Block) {
	for _, r := range block.Body.Reports {
		for _, v := range r.Verdicts {
			s, key := l.traffic.byID[v.ID], ballot{v.ID, v.Place, r.Chain}
			if _, voted := l.values[key]; !voted && s != nil && slices.Equal(v.Chains, s.Header.Chains()) &&
				v.Place.Slot < block.Header.Slot {
				l.values[key] = v.Values
			}
		}
	}
}

// stateAfter returns the state after the last final block or one of its proposed descendants, or else nil.
func (l *finalLog) stateAfter(hash sig.Hash) *ledger.State {
	if hash == l.state.Hash {
		return l.state
	}
	if l.proposed[hash] == nil {
		return nil
	}
	block := &l.proposed[hash].Block
	parent := l.stateAfter(block.Header.Parent)
	if parent == nil {
		return nil
	}
	_, state, _ := ledger.Apply(parent.Registry(), parent, block)
	return state
}

func (l *finalLog) twin(chain wire.ChainID) *twin {
	if l.twins[chain] == nil {
		origin := replica.Origin{
			Rules: versioned.ConfigFor(l.Network, chain, 0, tokens), Entry: l.Network.Chain(chain), Data: noGenesisData,
		}
		start, _ := origin.FromGenesis(nil) // the executors would stop as well
		l.twins[chain] = &twin{
			finalLog: l, chain: chain, origin: origin, replica: start, roots: []wire.SlotRoot{start.Last.SlotRoot},
			records: map[wire.Slot]*history.Record{}, reports: map[wire.Slot]*wire.Report{}, places: map[wire.ID][]wire.Place{},
			bases: make([]wire.Basis, 1), migrating: map[wire.Slot]bool{}, errands: map[uint32]*errandFate{}, tokens: map[sig.Hash]uint32{},
			senders: senders{ranks: map[firstCopy]ranked{}, commits: map[sig.PublicKey][]ranked{}},
		}
	}
	return l.twins[chain]
}

// twin is an executor that never runs ahead, restarts or trusts a peer. It runs each slot at the moment when the first
// node is told that it is final, with sections that it rebuilds from their shards. So no honest executor can know more.
type twin struct {
	*finalLog
	chain   wire.ChainID
	origin  replica.Origin
	replica *replica.Replica

	roots      []wire.SlotRoot // at genesis, and after each slot that changed it
	records    map[wire.Slot]*history.Record
	reports    map[wire.Slot]*wire.Report
	places     map[wire.ID][]wire.Place // of all well-formed entries
	bases      []wire.Basis             // by slot
	early      []*wire.ReportShare      // of slots that are not final yet
	missed     uint64                   // reports
	senders    senders
	keyChanges []keyChange
	robbery    robbery
	alarms     []owedAlarm
	errands    map[uint32]*errandFate // by token
	tokens     map[sig.Hash]uint32    // of those that the chain has placed, by id

	migrating     map[wire.Slot]bool // after the slot, in a migration that keeps no values for queries
	earlyOutcomes []wire.Attestation // signed ahead, of slots that are not final yet
}

// follow takes the next slot, and the bases on which its reports were signed.
func (t *twin) follow(entry *ledger.Entry, signedOn []wire.Basis) {
	slot, registry := entry.Slot(), t.state.Registry()
	basis := wire.Basis{Block: t.bases[slot-1].Block, Changes: registry.Registry().Changes}
	if entry.Touches(t.chain) {
		basis.Block = entry.Block.Header.Hash()
	}
	t.bases = append(t.bases, basis)
	for i := range entry.Block.Body.Reports {
		if admitted := &entry.Block.Body.Reports[i]; admitted.Chain == t.chain {
			t.holds(sameAsTwin, t.made(admitted), "slot %d admits %+v, but the twin's report is %+v",
				slot, admitted, t.reports[admitted.Slot])
			t.holds(logRules, signedOn[i].Final() || signedOn[i] == t.bases[admitted.Slot],
				"slot %d admits chain %d's report on %v, but the log gives %v", slot, t.chain, signedOn[i], t.bases[admitted.Slot])
		}
	}
	if t.broken() || (!entry.Touches(t.chain) && t.replica.Chain.NextStep(registry) != slot) {
		return
	}
	rules, _ := program.Require(registry, t.chain, slot) // it has every version
	t.replica.Chain.Configure(rules)
	in := t.inputOf(entry, t.chain)
	for i := range in.Batches {
		for _, e := range in.Batches[i].Entries {
			place := wire.Place{Slot: slot, Batch: in.Batches[i].Index}
			t.places[e.ID] = append(t.places[e.ID], place)
			t.rank(e.ID, place)
			t.checkSponsored(&e.Leg)
		}
	}
	out, changes, _, err := t.replica.Step(in, 0)
	if err != nil {
		t.fail(sameAsTwin, "the twin of chain %d stops: %v", t.chain, err)
		return
	}
	t.checkStateSize(slot)
	t.checkOrder(out)
	t.checkAuthority(out)
	t.checkRescue(out)
	t.checkAlarms(out)
	t.noteErrands(out)
	t.checkWithdrawals(out.Report)
	if record, _ := t.replica.Commitment.Add(out, changes); record != nil { // memory cannot fail
		t.roots, t.records[slot] = append(t.roots, record.SlotRoot), record
	}
	t.reports[slot] = out.Report
	if t.replica.Chain.Migrating() {
		t.migrating[slot] = registry.RulesAt(t.replica.Chain.Migration().Since-1) <= frozen.LastRules
		t.saw("path/migration")
	}
	for ; t.missed < t.replica.Chain.Stats().Rollbacks; t.missed++ {
		t.saw("path/missed report")
	}
	t.drops.judge(t.chain, out, t.missed)
}

func (t *twin) made(r *wire.Report) bool {
	own := t.reports[r.Slot]
	return own != nil && own.Digest(t.Network) == r.Digest(t.Network)
}

func (t *twin) rootAt(slot wire.Slot) sig.Hash {
	return t.roots[sort.Search(len(t.roots), func(i int) bool { return t.roots[i].Slot > slot })-1].Root
}
