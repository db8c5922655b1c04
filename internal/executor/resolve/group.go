package resolve

import (
	"cmp"
	"fmt"
	"slices"
)

// groupTrial decides whether a few legs can hold the same keys at once. They can if each succeeds whichever of the others
// commit before it, in any order. Each then holds all that it touched in any of those runs, and is run once more when
// it commits. So its yes is as unconditional as any other, and no other chain needs to know of the group.
type groupTrial struct {
	*Chain
	permutations
	legs     []*member
	newcomer *item
	uses     map[*cell]usage
	other    *cell // a key on which the legs met a holder that is not among them
}

// member is a leg in a trial, and the keys that it would hold.
type member struct {
	*item
	setting setting
	touches []touch // without values
	index   map[*cell]int
	most    int // output, in any order
	// own is what it does to the keys that are not contested, or nil before its first run in the present scenes.
	own  []touch
	told []byte // in that run
}

func (m *member) uses(k *cell) bool {
	_, uses := m.index[k]
	return uses
}

// usage is how a trial's legs use one key.
type usage struct {
	mode      Mode // Exclusive if they differ
	legs      int
	contested bool
}

func (t *groupTrial) widen(m *member, use *touch) {
	k := use.cell
	at, known := m.index[k]
	if !known {
		at, m.index[k] = len(m.touches), len(m.touches)
		m.touches = append(m.touches, touch{key: use.key, cell: k, mode: use.mode})
	}
	wide := &m.touches[at]
	wide.dip, wide.peak = min(wide.dip, use.dip), max(wide.peak, use.peak)
	if known && (wide.mode == use.mode || wide.mode == Exclusive) {
		return
	}
	u := t.uses[k]
	if known {
		wide.mode = Exclusive
	} else {
		u.legs++
	}
	u.mode = cmp.Or(u.mode, wide.mode)
	if u.mode != wide.mode {
		u.mode = Exclusive
	}
	if u.legs > 1 && u.mode == Exclusive && !u.contested {
		u.contested, t.stale, t.contested = true, true, append(t.contested, k)
	}
	t.uses[k] = u
}

// joinGroup prepares a leg next to the holders that block it on a key, or returns false and changes nothing.
func (c *Chain) joinGroup(it *item, k *cell) bool {
	if c.reached(BacklogBytes, c.backlogBytes-it.size) || !c.mayJoin(it, k) || c.tooLongToTry(it) ||
		(c.draining() && !c.roundBegins(it, k)) {
		return false
	}
	if k.sharesSigner(it) && !c.cfg.runsEVM() { // which spares the trial
		return false
	}
	t := c.trialFor(k)
	if c.reached(LegsPerGroup, len(t.legs)) {
		c.counts.Refusals[LegsPerGroup]++
		return false
	}
	c.forgetTrial(t) // unless it passes again
	t.newcomer, t.other = it, k
	t.enlist(it, c.setting())
	for passed := false; !passed; passed = t.passes() {
		if t.other == nil || !t.enlistHolders() {
			return false
		}
	}
	if !t.fits() || t.mixesOrder() {
		return false
	}
	if slices.ContainsFunc(t.legs, func(m *member) bool {
		return c.tooLarge(m.item, m.most) || (m.item == it && c.lacksTime(it, m.setting.readTime))
	}) {
		return false
	}
	for _, m := range t.legs {
		if m.item != it {
			c.dropHolds(m.item)
		}
	}
	c.leaveLine(it)
	for _, m := range t.legs {
		c.squeeze(m.item, m.touches)
		m.shared, m.ran, m.effect, c.trials[m.item] = true, m.setting, effect{touches: t.holdsOf(m)}, t
		m.output = uint64(m.most)
		c.narrowToHolds(m.item)
		c.keep(m.item, voted)
		c.takeHolds(m.item)
	}
	c.counts.SharedLegs++
	c.announce(it)
	return true
}

// trialFor goes on with the trial that a key's holders passed in this slot, if there is one. They have held all that
// its runs depend on since.
func (c *Chain) trialFor(k *cell) *groupTrial {
	if t := c.trials[k.holders[0].item]; t != nil {
		return t
	}
	return &groupTrial{Chain: c, permutations: permutations{stale: true}, uses: map[*cell]usage{}}
}

func (c *Chain) forgetTrial(t *groupTrial) {
	for _, m := range t.legs {
		delete(c.trials, m.item)
	}
}

// mayJoin reports whether a leg may join a key's holders. It may not while an older leg waits for the key, or any call that would
// hold nothing, since joining makes them wait longer. The exception is the slot in which a round begins. Then it passes the waiters
// that could not join anyway: calls that hold nothing, and legs whose signer is among the holders.
func (c *Chain) mayJoin(it *item, k *cell) bool {
	if len(k.waiters) == k.rivals && !k.waiters.hasOlder(it) {
		return true
	}
	return c.roundBegins(it, k) &&
		!slices.ContainsFunc(k.waiters.before(it), func(e lineEntry) bool { return e.item.rival && !k.sharesSigner(e.item) })
}

// roundBegins reports whether a leg has waited on a contended chain, and a key's holders have got it only in this slot.
func (c *Chain) roundBegins(it *item, k *cell) bool {
	return c.cfg.Contended && it.place.Slot < c.slot && len(k.holders) > 0 && k.mode == Exclusive &&
		!slices.ContainsFunc(k.holders, func(e lineEntry) bool { return e.item.announcedIn != c.slot })
}

func (t *groupTrial) enlist(it *item, in setting) {
	if earlier := t.trials[it]; earlier != nil { // its holds are about to change
		t.forgetTrial(earlier)
	}
	m := &member{item: it, setting: in, index: map[*cell]int{}, most: int(it.output)}
	for i := range it.effect.touches {
		t.widen(m, &it.effect.touches[i])
	}
	t.legs = append(t.legs, m)
}

func (t *groupTrial) isStranger(e lineEntry) bool {
	return !slices.ContainsFunc(t.legs, func(m *member) bool { return m.item == e.item })
}

func (t *groupTrial) enlistHolders() bool {
	for _, holder := range t.other.holders {
		switch {
		case !t.isStranger(holder):
		case t.reached(LegsPerGroup, len(t.legs)):
			t.counts.Refusals[LegsPerGroup]++
			return false
		case !t.holdsAnyKeyFor(holder.item): // its hold on a counter must not grow into more
			return false
		case t.tooLongToTry(holder.item):
			return false
		case holder.item.ran.version != t.cfg.App.Version(), holder.item.ran.outdated(t.setting()):
			return false
		default:
			t.enlist(holder.item, holder.item.ran)
		}
	}
	t.other = nil
	return true
}

// fits checks that the wider holds pass no waiter, and that each counter has room for them whatever becomes of its
// other holders and of the stack.
func (t *groupTrial) fits() bool {
	type room struct{ below, above int64 }
	rooms := map[*cell]room{}
	for _, m := range t.legs {
		for i, wide := range m.touches {
			k := wide.cell
			if i < len(m.effect.touches) { // what it had is reserved already
				wide.dip, wide.peak = wide.dip-m.effect.touches[i].dip, wide.peak-m.effect.touches[i].peak
			}
			if !t.mayJoin(t.newcomer, k) || (k.excludes(wide.mode) && slices.ContainsFunc(k.holders, t.isStranger)) {
				return false
			}
			if wide.mode != Count || wide.dip == wide.peak {
				continue
			}
			r, ok := rooms[k]
			if !ok {
				r.below, r.above = t.slack(k)
			}
			if r.below < -wide.dip || r.above < wide.peak {
				return false
			}
			rooms[k] = room{r.below + wide.dip, r.above - wide.peak}
		}
	}
	return true
}

// holdsOf makes a key exclusive for all the legs if they use it in different ways.
func (t *groupTrial) holdsOf(m *member) []touch {
	for i := range m.touches {
		wide := &m.touches[i]
		wide.mode = t.uses[wide.cell].mode
		if wide.mode == Exclusive {
			wide.dip, wide.peak = 0, 0
		}
	}
	return slices.Clone(m.touches)
}

// rerun gives a leg that has only its holds, and commits now, its effect on final state.
func (c *Chain) rerun(it *item) {
	if c.cfg.application(it.ran) == nil {
		c.failure = fmt.Errorf("%w: this program lacks version %d of the application", ErrUnrepeatable, it.ran.version)
		return
	}
	result := c.invoke(it, terms{setting: it.ran, sees: finalState})
	if result.Err != nil {
		c.failure = fmt.Errorf("%w: %s is not deterministic, and failed with %w",
			ErrUnrepeatable, it.method, result.Err)
	} else if !it.amounts.keepsValues(c.cfg.Chain, result.Values) {
		c.failure = fmt.Errorf("%w: %s is not deterministic, and set another amount", ErrUnrepeatable, it.method)
	}
	it.setEffect(effect{result: result.Value, events: result.Events, touches: c.call.touches})
}
