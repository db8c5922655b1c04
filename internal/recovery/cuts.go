package recovery

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Cut is an end of the log before a lost batch. Only the admins choose one.
type Cut struct {
	*End
	// Chains can run all up to it, and not all of the log. There are none if no chain is known to need its lost batch.
	Chains []wire.ChainID
	// Reopens says that it keeps given-up batches, and loses the change that gave them up. A chain may need those to come back to it.
	Reopens bool
}

func (s *Survey) findCuts(nodes Nodes, saved *savedStates) []Cut {
	forStuck := s.cutsForStuck(nodes, saved)
	cuts := slices.Clone(forStuck)
	if s.End != nil && !s.Runs {
		cuts = append(cuts, s.cutsForGoingBack(nodes, saved, s.End)...)
	}
	for _, cut := range forStuck { // it takes the other chains back
		cuts = append(cuts, s.cutsForGoingBack(nodes, saved, cut.End)...)
	}
	slices.SortStableFunc(cuts, func(a, b Cut) int { return cmp.Compare(a.Last().Slot, b.Last().Slot) })
	// Of two at one slot, the first stays, since it names its chains.
	return slices.CompactFunc(cuts, func(a, b Cut) bool { return a.Last().Slot == b.Last().Slot })
}

// cutsForStuck returns the end that every chain can reach. If that undoes work, it also returns the first at which a chain is stuck and
// which undoes none. If the earliest of those reopens a loss, an end before that loss comes first.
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
	worked := s.lastWork(nodes, stuck[0].After)
	// The bundles from before a cut are still decided in the slots after it.
	undoes := func(slot wire.Slot) bool { return worked > slot+s.End.Network.Params.Deadline }
	spared := max(slices.IndexFunc(stuck, func(c Stuck) bool { return !undoes(c.After) }), 0)
	cutAt := func(slot wire.Slot, chains []wire.ChainID) []Cut {
		end := s.endAt(nodes, slot)
		if end == nil {
			return nil
		}
		return []Cut{{end, chains, s.Reopens(end.Last().Slot)}}
	}
	for _, some := range [][]Stuck{stuck[:spared], stuck[spared:]} {
		if len(some) > 0 {
			cuts = append(cuts, cutAt(some[0].After, chainsOf(some))...)
		}
	}
	if len(cuts) > 0 && cuts[0].Reopens {
		if slot := s.beforeReopened(cuts[0].Last().Slot); slot > 0 {
			cuts = append(cutAt(slot, nil), cuts...)
		}
	}
	return cuts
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

// lastWork is the last of the log's final slots in which an executor may have had work. It is given the first cut.
func (s *Survey) lastWork(nodes Nodes, cut wire.Slot) (last wire.Slot) {
	told := map[wire.ChainID]wire.Slot{}
	for _, v := range askLogStates(nodes, s.running(wire.RoleExecutor), cut) {
		if v.Era == (sig.Hash{}) { // it has not answered this time, so any slot that it has run may have had work
			v = s.Survivors[slices.IndexFunc(s.Survivors, func(was Survivor) bool { return was.Node == v.Node })]
		}
		told[v.ID.Chain] = max(told[v.ID.Chain], min(v.Slot, v.Complete, s.FinalSlot()))
	}
	for _, chain := range slices.Sorted(maps.Keys(told)) {
		last = max(last, s.lastBatch(nodes, chain, max(last, cut), told[chain]))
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
