package recovery

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Cut is an end of the log before a lost batch.
type Cut struct {
	*End
	// Chains can run all up to it, and not all of the log. There are none if they would need its lost batch only after going back.
	Chains []wire.ChainID
	// Reopens says that it keeps given-up batches, and loses the change that gave them up. A chain may need those to come back to it.
	Reopens bool

	undoesWork bool // of a chain that has run further
}

func (s *Survey) findCuts(nodes Nodes, saved *savedStates) []Cut {
	cuts := append(s.cutsForStuck(nodes, saved), s.cutsForGoingBack(nodes, saved)...)
	slices.SortStableFunc(cuts, func(a, b Cut) int { return cmp.Compare(a.Last().Slot, b.Last().Slot) })
	for i := len(cuts) - 1; i > 0; i-- { // of two at one slot, the first stays, since it names its chains
		if cuts[i-1].Last().Slot == cuts[i].Last().Slot {
			cuts[i-1].undoesWork = cuts[i-1].undoesWork && cuts[i].undoesWork
		}
	}
	return slices.CompactFunc(cuts, func(a, b Cut) bool { return a.Last().Slot == b.Last().Slot })
}

// cutsForStuck returns the end that every chain can reach. If that undoes work, it also returns the first at which a chain is stuck and
// which undoes none. If the earliest of those reopens a loss, an end before that loss comes first. If another chain cannot come back
// to it, an end to which all can is offered too.
func (s *Survey) cutsForStuck(nodes Nodes, saved *savedStates) (cuts []Cut) {
	stuck, gaps := s.Stuck(), s.Gaps()
	for i, c := range stuck {
		if !s.hasGivenUp(c.After + 1) { // it will come as far as storage is complete
			stuck[i].After = max(c.After, slices.MinFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.After, b.After) }).After)
		}
	}
	stuck = slices.DeleteFunc(append(stuck, s.stuckInTail(nodes, saved)...), func(c Stuck) bool { return c.After == 0 })
	if len(stuck) == 0 {
		return nil
	}
	slices.SortStableFunc(stuck, func(a, b Stuck) int { return cmp.Compare(a.After, b.After) })
	worked := s.lastWork(nodes, stuck[0].After, s.reached(nodes, saved, stuck[0].After))
	// The bundles from before a cut are still decided in the slots after it.
	undoes := func(slot wire.Slot) bool { return worked > slot+s.End.Network.Params.Deadline }
	spared := max(slices.IndexFunc(stuck, func(c Stuck) bool { return !undoes(c.After) }), 0)
	cutAt := func(slot wire.Slot, chains []wire.ChainID) []Cut {
		end := s.endAt(nodes, slot)
		if end == nil {
			return nil
		}
		last := end.Last().Slot
		inDoubt := slices.ContainsFunc(gaps, func(g Gap) bool { return g.Lacking && g.After <= last && s.silentMayClose(g) })
		return []Cut{{end, chains, s.Reopens(last), undoes(last) || inDoubt || saved.dropsAny(end)}}
	}
	for _, some := range [][]Stuck{stuck[:spared], stuck[spared:]} {
		if len(some) > 0 {
			cuts = append(cuts, cutAt(some[0].After, chainsOf(some))...)
		}
	}
	var earlier []Cut
	if len(cuts) > 0 && saved.dropsAny(cuts[0].End) {
		for _, cut := range s.cutForSaved(nodes, saved, cuts[0].End) {
			cut.undoesWork = true
			earlier = append(earlier, cut)
		}
	}
	if len(cuts) > 0 && cuts[0].Reopens {
		if slot := s.beforeReopened(cuts[0].Last().Slot); slot > 0 {
			cuts = append(cutAt(slot, nil), cuts...)
		}
	}
	return append(cuts, earlier...)
}

func chainsOf(stuck []Stuck) (chains []wire.ChainID) {
	for _, c := range stuck {
		chains = append(chains, c.Chain)
	}
	slices.Sort(chains)
	return slices.Compact(chains)
}

// endAt returns the last end up to a slot that a running sequencer proves, or nil.
func (s *Survey) endAt(nodes Nodes, slot wire.Slot) *End {
	return s.best(slices.DeleteFunc(askLogStates(nodes, s.running(wire.RoleSequencer), slot), func(v Survivor) bool {
		return v.Tip == nil || v.Tip.Last().Slot > slot
	}))
}

// reached returns, for each chain, a final slot after which it has run no work. It is given the first cut.
func (s *Survey) reached(nodes Nodes, saved *savedStates, cut wire.Slot) map[wire.ChainID]wire.Slot {
	told := map[wire.ChainID]wire.Slot{}
	for _, v := range askLogStates(nodes, s.running(wire.RoleExecutor), cut) {
		if v.Era == (sig.Hash{}) { // it has not answered this time, so any slot that it has run may have had work
			v = s.Survivors[slices.IndexFunc(s.Survivors, func(was Survivor) bool { return was.Node == v.Node })]
		}
		told[v.ID.Chain] = max(told[v.ID.Chain], min(v.Slot, v.Complete, s.FinalSlot()))
	}
	for chain := wire.ChainID(1); s.End.Network.HasChain(chain); chain++ {
		if slices.Contains(saved.executors(chain), nil) { // a silent executor may have saved what its peers have lost
			told[chain] = s.FinalSlot()
		}
	}
	return told
}

// lastWork is the last slot with a batch for a chain that has reached it. It looks no further back than a cut.
func (s *Survey) lastWork(nodes Nodes, cut wire.Slot, reached map[wire.ChainID]wire.Slot) (last wire.Slot) {
	for _, chain := range slices.Sorted(maps.Keys(reached)) {
		last = max(last, s.lastBatch(nodes, chain, max(last, cut), reached[chain]))
	}
	return last
}

// lastBatch returns a slot after which the log has no batch for a chain, up to another. It looks no further back than floor.
// A restarted executor cannot tell that, since its saved state may be that of a timer.
func (s *Survey) lastBatch(nodes Nodes, chain wire.ChainID, floor, upTo wire.Slot) wire.Slot {
	const maxPages = 3000 // about a minute's questions, so that a liar cannot hold up the survey
	asked := s.running(wire.RoleSequencer)
	for page := 0; page < maxPages && upTo > floor; page++ {
		var latest wire.LastBatch
		var answering []Node
		for i, answer := range nodes.Ask(asked, &wire.AskLastBatch{Chain: chain, UpTo: upTo}) {
			if told, ok := answer.(*wire.LastBatch); ok {
				if answering = append(answering, asked[i]); told.Slot > latest.Slot || (told.Slot == latest.Slot && told.Found) {
					latest = *told
				}
			}
		}
		if len(answering) == 0 || latest.Slot >= upTo {
			return upTo
		} else if latest.Found {
			return latest.Slot
		}
		asked, upTo = answering, latest.Slot
	}
	return upTo
}
