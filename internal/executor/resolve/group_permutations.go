package resolve

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// fuelPerStep is what a trial is charged, besides its runs, for following a step that it knows.
const fuelPerStep = 32

// permutations follows a trial's legs through every order in which they could commit, without making n! runs.
//
// A leg can learn what went before it only from the contested keys: those that several of the legs use, unless all
// read them or all count on them. Any other key is as it was, or is a counter, which can only fail the leg, and for
// which fits makes room. So each leg runs once for each scene, a set of values of the contested keys, that it can
// meet. Trades on one book mostly leave a scene that depends only on how many lots were bought and sold.
type permutations struct {
	contested []*cell
	stale     bool // a key has become contested since the scenes were made
	first     *scene
	byValues  map[string]*scene
	values    [][]byte
	valueIDs  map[string]uint32

	after        map[uint64]*scene // the first that each set of legs has left
	orderMatters bool              // two orders of the same legs have left different states, or told different things
}

type scene struct {
	values string   // an id of four bytes for each contested key
	next   []*scene // by leg, if it has run here
}

// visit is a scene, and a bit for each leg that has committed on the way there.
type visit struct {
	scene  *scene
	placed uint64
}

// passes reports whether each leg succeeds in every order. If not, it may have set other.
func (t *groupTrial) passes() bool {
	for {
		if t.stale {
			t.restart()
		}
		if passed := t.explore(visit{scene: t.first}, map[visit]struct{}{}); passed || !t.stale || t.other != nil {
			return passed
		}
	}
}

// restart forgets the scenes, which do not tell all the contested keys apart.
func (t *groupTrial) restart() {
	t.permutations = permutations{
		contested: t.contested, byValues: map[string]*scene{}, valueIDs: map[string]uint32{},
		after: map[uint64]*scene{},
	}
	for _, m := range t.legs {
		m.own = nil
	}
	var values []byte
	for _, k := range t.contested {
		values = binary.BigEndian.AppendUint32(values, t.valueID(t.tentative(k)))
	}
	t.first, t.stale = t.sceneOf(values), false
}

func (t *groupTrial) explore(at visit, seen map[visit]struct{}) bool {
	for i := range t.legs {
		if at.placed&(1<<i) != 0 {
			continue
		}
		next := visit{t.step(at.scene, i), at.placed | 1<<i}
		if next.scene == nil {
			return false
		}
		if _, ok := seen[next]; !ok {
			seen[next] = struct{}{}
			t.after[next.placed] = cmp.Or(t.after[next.placed], next.scene)
			t.orderMatters = t.orderMatters || t.after[next.placed] != next.scene
			if !t.explore(next, seen) {
				return false
			}
		}
	}
	return true
}

// step returns the scene that a leg leaves, or nil if the trial cannot go on.
func (t *groupTrial) step(from *scene, leg int) *scene {
	t.trialFuel += fuelPerStep
	if t.reached(TrialFuel, t.trialFuel) {
		t.counts.Refusals[TrialFuel]++
		return nil
	}
	for len(from.next) <= leg {
		from.next = append(from.next, nil)
	}
	if from.next[leg] == nil {
		from.next[leg] = t.attempt(from, t.legs[leg])
	}
	return from.next[leg]
}

func (t *groupTrial) attempt(from *scene, m *member) *scene {
	values := []byte(from.values)
	valueAt := func(i int) []byte { return t.values[binary.BigEndian.Uint32(values[4*i:])] }
	for i, k := range t.contested {
		k.supposed, k.value = true, valueAt(i)
	}
	result := t.invoke(m.item, terms{setting: m.setting, sees: supposedState})
	// A leg that writes much, or too much, waits for a run of its own.
	outsize := m.item == t.newcomer && t.growth.inForce() && (t.call.weight > lightWeight || t.overfills(&t.call))
	for _, k := range t.contested {
		k.supposed, k.value = false, nil
	}
	t.trialFuel += t.call.fuel + fuelPerStep*len(t.contested)
	if result.Err != nil || outsize {
		return nil
	}
	m.most = max(m.most, t.outputOf(&effect{result: result.Value, events: result.Events, touches: t.call.touches}, voted))
	if t.call.asideBefore(false) != nil || t.call.meetsLaterCall(false) {
		return nil
	}
	if len(result.Values) > 0 || result.Partial { // another order could give other values, or other scenes
		return nil
	}
	m.setting.note(&t.call)
	if m.setting.outdated(t.setting()) { // it may read the time in some scenes only
		return nil
	}
	for i := range t.call.touches {
		use := &t.call.touches[i]
		if k := use.cell; k.excludes(use.mode) && slices.ContainsFunc(k.holders, t.isStranger) {
			t.other = k
			return nil
		}
		if m.strays(use) {
			return nil
		}
		t.widen(m, use)
	}
	if t.stale {
		return nil
	}
	for i, k := range t.contested {
		if at := t.call.indexOf(k.key, k.hash); at >= 0 && t.call.touches[at].changes() {
			binary.BigEndian.PutUint32(values[4*i:], t.valueID(t.call.touches[at].apply(valueAt(i), nil)))
		}
	}
	if t.cfg.runsEVM() {
		t.compareOwnChanges(m, result.Told)
	}
	return t.sceneOf(values)
}

func (t *groupTrial) compareOwnChanges(m *member, told []byte) {
	own := []touch{}
	for _, use := range t.call.touches {
		if use.changes() && !t.uses[use.cell].contested {
			own = append(own, use)
		}
	}
	if m.own == nil {
		m.own, m.told = own, told
	}
	t.orderMatters = t.orderMatters || !bytes.Equal(m.told, told) || !slices.EqualFunc(m.own, own, func(a, b touch) bool {
		return a.cell == b.cell && a.written == b.written && a.delta == b.delta && bytes.Equal(a.value, b.value)
	})
}

func (t *groupTrial) valueID(value []byte) uint32 {
	id, ok := t.valueIDs[string(value)]
	t.trialFuel += len(value)
	if !ok {
		id = uint32(len(t.values))
		t.valueIDs[string(value)], t.values = id, append(t.values, value)
	}
	return id
}

func (t *groupTrial) sceneOf(values []byte) *scene {
	s := t.byValues[string(values)]
	if s == nil {
		s = &scene{values: string(values)}
		t.byValues[s.values] = s
	}
	return s
}
