package recovery

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// savingLooks is how long a survey waits, in all, for executors that are about to save. They do so within 15 s of their last slot.
const savingLooks = 20

// savedStates asks executors which state they would go on from after an end of the log.
type savedStates struct {
	survey *Survey
	nodes  Nodes
	told   map[chainAtEnd][]*wire.SavedState
	waited int // looks
}

type chainAtEnd struct {
	chain wire.ChainID
	last  sig.Hash
}

func newSavedStates(s *Survey, nodes Nodes) *savedStates {
	return &savedStates{survey: s, nodes: nodes, told: map[chainAtEnd][]*wire.SavedState{}}
}

// executors lists a chain's by seat, with nil for each that has not told its state in the present era.
func (k *savedStates) executors(chain wire.ChainID) (all []*Survivor) {
	n := k.survey.Network
	if !n.HasChain(chain) { // a block that is not final has added it
		n = k.survey.End.Network
	}
	for _, id := range n.Executors(chain).Nodes {
		v := k.survey.Of(n, id)
		if v != nil && v.Era != k.survey.Network.Era() {
			v = nil
		}
		all = append(all, v)
	}
	return all
}

func (k *savedStates) anySilent(chain wire.ChainID) bool {
	return slices.Contains(k.executors(chain), nil)
}

// at returns the answers of a chain's executors by seat, with nil in place of none.
func (k *savedStates) at(end *End, chain wire.ChainID) []*wire.SavedState {
	key := chainAtEnd{chain, end.Last().Hash()}
	if k.told[key] == nil {
		ask := &wire.AskSavedState{Chain: chain, Final: end.Final.Header.Slot}
		for i := range end.Tail {
			ask.Tail = append(ask.Tail, end.Tail[i].Hash())
		}
		k.told[key] = k.ask(k.executors(chain), ask)
	}
	return k.told[key]
}

// ask asks all at once, and again those that are about to save.
func (k *savedStates) ask(executors []*Survivor, ask *wire.AskSavedState) []*wire.SavedState {
	told := make([]*wire.SavedState, len(executors))
	var asked []Node
	for _, v := range executors {
		if v != nil {
			asked = append(asked, v.Node)
		}
	}
	for ; ; k.waited++ {
		var later []Node
		for i, answer := range k.nodes.Ask(asked, ask) {
			if state, _ := answer.(*wire.SavedState); state != nil && state.Later {
				later = append(later, asked[i])
			} else {
				told[slices.IndexFunc(executors, func(v *Survivor) bool { return v != nil && v.Node == asked[i] })] = state
			}
		}
		if asked = later; len(asked) == 0 || k.waited >= savingLooks || k.nodes.Wait(lookEvery) != nil {
			return told
		}
	}
}

// slotOf takes silence for the genesis, and believes no slot past the end.
func slotOf(told *wire.SavedState, end *End) wire.Slot {
	if told == nil {
		return 0
	}
	return min(told.Slot, end.Last().Slot)
}

func (k *savedStates) nthBest(end *End, chain wire.ChainID, nth int) wire.Slot {
	var slots []wire.Slot
	for _, told := range k.at(end, chain) {
		slots = append(slots, slotOf(told, end))
	}
	slices.Sort(slots)
	return slots[max(len(slots)-nth, 0)]
}

func (k *savedStates) ofQuorum(end *End, chain wire.ChainID) wire.Slot {
	return k.nthBest(end, chain, end.Network.Executors(chain).Quorum)
}

// dropped lists the chains of which a cut may take from an executor a state that the survey's End leaves it, while it may lack a batch
// to come back to the cut. That state may be the only one with the effects of the lost batches.
func (k *savedStates) dropped(cut *End) (chains []wire.ChainID) {
	s, last := k.survey, cut.Last().Slot
	if s.Runs || s.isNoCut(cut) || !s.mayHaveLostBy(cut) {
		return nil
	}
	for chain := wire.ChainID(1); cut.Network.HasChain(chain); chain++ {
		from, running := last, 0
		for seat, v := range k.executors(chain) {
			if v == nil {
				continue
			}
			if running++; min(v.Slot, v.Complete) <= last {
				continue
			}
			if kept := k.at(s.End, chain)[seat]; kept == nil || kept.Slot > last {
				from = min(from, slotOf(k.at(cut, chain)[seat], cut))
			}
		}
		if running < cut.Network.Executors(chain).Quorum { // the others may have confirmed more
			from = 0
		}
		if s.hasBatchIn(k.nodes, chain, s.mayBeLost(), from, cut) {
			chains = append(chains, chain)
		}
	}
	return chains
}
