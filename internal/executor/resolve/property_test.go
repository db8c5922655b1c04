package resolve_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

var errNotAtomic = errors.New("a bundle committed on some of its chains only")

// schedule is a random run with late and lost reports, outages, a lying gateway and perhaps a lying chain.
type schedule struct {
	*world
	rng         *rand.Rand
	amounts     *rand.Rand // draws all that concerns open amounts
	openShare   float64    // of the bundles
	mix         []string   // of operations; with mostly counters, more bundles get as far as their deciding leg
	mostPerSlot int
	senders     int
	brisk       bool  // calls are short and nothing is lost, so that many stack up and share keys
	legs        []int // of a submission
	all         map[wire.ID]*submission
	recent      []*submission
	expected    [chainCount + 1]map[wire.ID]final // each id's first live entry, with its place and gateway
	copies      [chainCount + 1][]resolve.Copy
}

// drawnLimits are those that plain scripts can reach. Harsh schedules have the others.
const drawnLimits = resolve.HeavyCalls

func pick[T any](rng *rand.Rand, options ...T) T { return options[rng.IntN(len(options))] }

func newSchedule(seed uint64) *schedule {
	rng := rand.New(rand.NewPCG(seed, 0))
	params := wire.Params{
		Deadline: 20, ReportAge: wire.Slot(3 + rng.IntN(6)), Patience: 3, Heartbeat: 2, LifetimeSeconds: 3,
		StorageGroups: 1,
	}
	tight, brisk := rng.IntN(3) == 0, rng.IntN(3) == 0
	if brisk {
		tight, params.ReportAge, params.Deadline = false, 12, 60
	}
	s := &schedule{rng: rng, amounts: rand.New(rand.NewPCG(seed, 1)), all: map[wire.ID]*submission{}, senders: 12}
	s.openShare = pick(s.amounts, 0, 0.2, 0.8)
	s.world = newWorld(params, func(c *resolve.Config) {
		c.Contended, c.HoldsFor = rng.IntN(4) == 0, []wire.ChainID{1, 2, 3}[:2+rng.IntN(2)]
		for limit := range drawnLimits {
			if tight && rng.IntN(3) == 0 {
				c.Limits[limit] = 1 + rng.IntN(4)
			}
		}
		if c.Chain == 1 { // one limit that no other hides
			limit := resolve.Limit(seed % uint64(drawnLimits))
			if c.Limits[limit] = 1; limit == resolve.LegsPerKey { // groups hide it, and on a contended chain it is wider
				c.Limits[resolve.LegsPerGroup], c.Contended = 1, false
			}
		}
		if c.Limits[resolve.BacklogBytes] < 100 {
			c.Limits[resolve.BacklogBytes] *= 300
		}
	})
	s.casts = true
	s.lagFlag, s.liar = rng.IntN(2) == 0, pick[wire.ChainID](rng, 0, 0, chainCount)
	s.mix = []string{"get", "set", "hop", "add", "add", "take", "take"}
	s.mix = append(s.mix, slices.Repeat([]string{"add", "add", "take"}, pick(rng, 0, 0, 3, 20))...)
	s.mostPerSlot, s.legs = pick(rng, 3, 3, 1), []int{1, 1, 2, 2, 3, 4}
	if rng.IntN(3) == 0 { // with few transactions waiting, more legs form groups
		s.legs = []int{1, 2, 2, 2, 2, 2, 2, 2, 2, 3}
	}
	if s.brisk = brisk; brisk {
		s.mostPerSlot, s.liar, s.legs = 6, 0, pick(rng, []int{1, 2}, []int{1, 2, 2, 2, 2})
		s.mix = append([]string{"get", "set"}, slices.Repeat([]string{"add", "take"}, pick(rng, 1, 10, 30))...)
	}
	for id := range s.expected {
		s.expected[id] = map[wire.ID]final{}
	}
	return s
}

// newCurrentSchedule is newSchedule, whose draws are pinned, for the newest rules. Under those a sender's legs wait for
// each other before they wait for a key, so it takes more senders and more writes to fill a key's queue.
func newCurrentSchedule(seed uint64) *schedule {
	s := newSchedule(seed)
	if resolve.Limit(seed%uint64(drawnLimits)) == resolve.LegsPerKey {
		s.senders, s.mix = 100, append(s.mix, slices.Repeat([]string{"set"}, len(s.mix))...)
		s.casts = false // withdrawals would empty the queue
	}
	return s
}

func (s *schedule) unlessBrisk(usual, brisk int) int {
	if s.brisk {
		return brisk
	}
	return usual
}

func (s *schedule) script() script {
	call := script{Careless: s.rng.IntN(10) == 0}
	for range 1 + s.rng.IntN(s.unlessBrisk(3, 2)) {
		o := op{pick(s.rng, s.mix...), s.rng.IntN(keyCount), 1 + s.rng.Uint64N(8)}
		if (o.Do == "add" || o.Do == "take") && s.rng.IntN(len(s.mix)) == 0 && !s.brisk {
			o.N += app.MaxCounter/2 - 8
		}
		call.Ops = append(call.Ops, o)
	}
	return call
}

func (s *schedule) submission() *submission {
	header := wire.Header{Expiry: timeOf(s.slot + wire.Slot(s.rng.IntN(33)))} // a few are past, or too far ahead
	scripts := map[wire.ChainID]script{}
	for _, i := range s.rng.Perm(chainCount)[:pick(s.rng, s.legs...)] {
		header.Legs = append(header.Legs, wire.LegRef{Chain: wire.ChainID(i + 1)})
		scripts[wire.ChainID(i+1)] = s.script()
	}
	if chains := header.Chains(); len(chains) > 1 {
		header.Decider = pick(s.rng, 0, slices.Min(chains), pick(s.rng, chains...))
		for range pick(s.rng, 0, 0, 1, 2) {
			m := wire.LegMessage{From: chains[0], To: chains[1], Data: []byte{byte(s.rng.IntN(9))}}
			header.Messages = append(header.Messages, m)
			for _, end := range []struct {
				chain wire.ChainID
				op    op
			}{
				{m.From, op{"send", int(m.To), uint64(m.Data[0]) + uint64(s.rng.IntN(20)/19)}},
				{m.To, op{"receive", int(m.From), 0}},
			} {
				if call := scripts[end.chain]; s.rng.IntN(20) > 0 {
					call.Ops = append(call.Ops, end.op)
					scripts[end.chain] = call
				}
			}
		}
	}
	if len(scripts) > 1 && s.amounts.Float64() < s.openShare {
		openAmounts(s.amounts, &header, scripts)
	}
	sub := s.make(header, byte(s.rng.IntN(s.senders)), scripts)
	s.all[sub.id], s.recent = sub, append(s.recent, sub)
	return sub
}

func (s *schedule) deliveries() (list []delivery) {
	for range s.rng.IntN(s.mostPerSlot + 1) {
		d := delivery{gateway: uint8(s.rng.IntN(4))}
		if len(s.recent) > 0 && s.rng.IntN(8) == 0 {
			d.submission = pick(s.rng, s.recent[max(0, len(s.recent)-pick(s.rng, 1, 5, 50)):]...)
		} else {
			d.submission = s.submission()
		}
		switch s.rng.IntN(s.unlessBrisk(40, 4000)) {
		case 0:
			d.leftOut = pick(s.rng, d.header.Chains()...)
		case 1:
			d.garbled = pick(s.rng, d.header.Chains()...)
		}
		s.expect(d, wire.Place{Slot: s.slot + 1, Batch: uint16(len(list))})
		list = append(list, d)
	}
	return list
}

func (s *schedule) expect(d delivery, place wire.Place) {
	for _, id := range d.header.Chains() {
		switch _, used := s.expected[id][d.id]; {
		case id == d.leftOut || id == d.garbled || !d.header.Live(timeOf(place.Slot), s.params):
		case used:
			s.copies[id] = append(s.copies[id], resolve.Copy{ID: d.id, Expiry: d.header.Expiry, Gateway: d.gateway})
		default:
			s.expected[id][d.id] = final{Outcome: wire.Outcome{Place: place}, gateway: d.gateway}
		}
	}
}

// lie repeats a report's verdicts, with wrong answers, values, places and lists of chains.
func (s *schedule) lie(r wire.Report) wire.Report {
	r.Prev, r.Verdicts = s.lastReport[r.Chain], slices.Concat(r.Verdicts, r.Verdicts)
	for i := range r.Verdicts {
		v := &r.Verdicts[i]
		v.Reason = wire.Reason{Cause: pick(s.rng, wire.Committed, wire.Committed, wire.Failed)}
		if len(v.Values) > 0 || s.amounts.IntN(20) == 0 {
			v.Values = pick(s.amounts, v.Values, nil, []uint64{s.amounts.Uint64N(14)}, []uint64{1, 1 << 63})
		}
		switch drop := s.rng.IntN(len(v.Chains)); s.rng.IntN(8) {
		case 0, 1:
			v.Chains = slices.Delete(slices.Clone(v.Chains), drop, drop+1)
		case 2:
			v.Place.Batch++
		case 3: // a verdict on a bundle that may not be its own
			other := pick(s.rng, s.recent[max(0, len(s.recent)-5):]...)
			v.ID, v.Chains = other.id, other.header.Chains()
			v.Place = s.expected[v.Chains[0]][v.ID].Place
		}
	}
	return r
}

func (s *schedule) run() error {
	if err := s.play(); err != nil {
		return err
	}
	return s.check()
}

func (s *schedule) play() error {
	const busySlots = 120
	late, loss := pick(s.rng, 0, 0.1, 0.4), pick(s.rng, 0, 0.05)
	mail, outUntil := map[wire.Slot][]wire.Report{}, map[wire.ChainID]wire.Slot{}
	for s.slot < busySlots+s.params.Deadline+s.params.ReportAge {
		var deliveries []delivery
		if s.slot < busySlots {
			deliveries = s.deliveries()
		}
		made, err := s.step(mail[s.slot+1], deliveries)
		if err != nil {
			return err
		}
		for _, c := range s.chains[1:] {
			if s.rng.IntN(s.unlessBrisk(200, 4000)) == 0 {
				outUntil[c.config.Chain] = s.slot + 5 + wire.Slot(s.rng.IntN(35))
			}
			if s.rng.IntN(10) == 0 && c.stopped == nil {
				if err := c.restore(s.slot); err != nil {
					return err
				}
			}
		}
		for _, r := range made {
			due := s.slot + 1
			if s.brisk {
				due += wire.Slot(s.rng.IntN(3))
			} else if s.rng.Float64() < late {
				due += wire.Slot(s.rng.IntN(10))
			}
			if r.Chain == s.liar {
				r = s.lie(r)
			}
			if due = max(due, outUntil[r.Chain]); s.rng.Float64() >= loss || s.brisk {
				mail[due] = append(mail[due], r)
			}
		}
	}
	return s.endForks()
}

func (s *schedule) honest() []*chain {
	return slices.DeleteFunc(slices.Clone(s.chains[1:]), func(c *chain) bool { return c.config.Chain == s.liar })
}

func (s *schedule) check() error {
	errs := []error{s.checkAgreement()}
	for _, c := range s.honest() {
		used := map[wire.ID]map[int]resolve.Mode{}
		if err := errors.Join(c.stopped, s.checkOutcomes(c), s.checkSerial(c, used), s.checkSenderOrder(c, used)); err != nil {
			errs = append(errs, fmt.Errorf("chain %d: %w", c.config.Chain, err))
		}
	}
	return errors.Join(errs...)
}

// dismissed reports whether a chain aborted a leg on arrival, ahead of the other chains.
func dismissed(f final) bool {
	return f.slot == f.Place.Slot && strings.HasSuffix(f.Reason.Detail, resolve.RefusedLegs.String())
}

// checkAgreement compares the chains that saw a bundle at one place. A split bundle may have several places.
func (s *schedule) checkAgreement() error {
	type placed struct {
		id    wire.ID
		place wire.Place
	}
	seen := map[placed][]final{}
	for _, c := range s.honest() {
		for _, f := range c.history {
			seen[placed{f.ID, f.Place}] = append(seen[placed{f.ID, f.Place}], f)
		}
	}
	for at, finals := range seen {
		honest := slices.DeleteFunc(s.all[at.id].header.Chains(), func(id wire.ChainID) bool { return id == s.liar })
		committed := func(f final) bool { return f.Reason.Cause == wire.Committed }
		if slices.ContainsFunc(finals, committed) &&
			(len(finals) != len(honest) || slices.ContainsFunc(finals, dismissed)) {
			return errNotAtomic
		}
		finals = slices.DeleteFunc(finals, dismissed)
		for _, f := range finals {
			if f.slot != finals[0].slot || f.Reason != finals[0].Reason || f.Culprit != finals[0].Culprit {
				return fmt.Errorf("chains disagree on an outcome or its slot: %+v", finals)
			}
		}
	}
	return nil
}

func (s *schedule) checkOutcomes(c *chain) error {
	owed := maps.Clone(s.expected[c.config.Chain])
	for _, f := range c.history {
		want, ok := owed[f.ID]
		if delete(owed, f.ID); !ok || want.Place != f.Place || want.gateway != f.gateway {
			return fmt.Errorf("an outcome is not the one of its id's first live entry: %+v", f)
		}
		limit := s.params.Deadline
		if len(s.all[f.ID].scripts) == 1 {
			limit += s.params.ReportAge
		}
		if f.slot-f.Place.Slot > limit {
			return fmt.Errorf("final too late: %+v", f)
		}
	}
	stats := c.dense.Stats()
	left := stats.OpenLegs | stats.RefusedLegs | stats.Waiting | stats.Provisional | stats.BacklogBytes | stats.HeldKeys |
		stats.LargeCallBytes
	if len(owed) > 0 || left != 0 {
		return fmt.Errorf("something hangs: %d outcomes are missing, %+v", len(owed), stats)
	}
	if !slices.Equal(c.copies, s.copies[c.config.Chain]) {
		return errors.New("the skipped copies differ from those that were sent")
	}
	return nil
}

func firstCounts() map[string]uint64 {
	counts := map[string]uint64{}
	for key := range keyCount {
		counts[keyName(key)] = firstCount
	}
	return counts
}

// checkSerial replays the committed calls and the refused transactions, one at a time, and notes the keys that each used.
func (s *schedule) checkSerial(c *chain, used map[wire.ID]map[int]resolve.Mode) error {
	counts := firstCounts()
	for _, f := range c.history {
		sub := s.all[f.ID]
		refused := f.Reason.Cause == wire.Failed && len(sub.scripts) == 1
		if f.Reason.Cause != wire.Committed && !refused {
			continue
		}
		call := sub.scripts[c.config.Chain]
		serial := oracle{counts: maps.Clone(counts), chain: c.config.Chain, messages: sub.header.Messages}
		values, err := s.loggedValues(sub, f.Place)
		if err != nil {
			return err
		}
		serial.amounts, serial.values = sub.header.Amounts, values
		seen, err := serial.run(call)
		used[f.ID] = serial.used
		switch {
		case refused != (err != nil), refused && !errors.Is(err, &app.Error{Code: f.Reason.Name}):
			return fmt.Errorf("%+v ended as %+v, but serially as %w", call, f, err)
		case refused && !call.Careless && f.Reason.Detail != fmt.Sprint(seen),
			!refused && string(f.Result) != fmt.Sprintf(`"%v"`, seen):
			return fmt.Errorf("%+v saw values that no serial run shows: %+v, not %v", call, f, seen)
		case !refused && !slices.EqualFunc(f.Events, serial.events, func(e wire.Event, data string) bool {
			return string(e.Data) == data
		}):
			return fmt.Errorf("%+v has the events %s, but serially %v", call, f.Events, serial.events)
		case !refused:
			counts = serial.counts
		}
	}
	for key, want := range counts {
		if got, _ := app.DecodeCounter(c.dense.state[key]); got != want {
			return fmt.Errorf("final %s is %d, but %d after the serial run", key, got, want)
		}
	}
	return nil
}

// uses is how a script that commits uses each key, unless that depends on what it reads.
func (s script) uses() (modes map[int]resolve.Mode, onlyCounters bool) {
	modes, onlyCounters = map[int]resolve.Mode{}, true
	for _, o := range s.Ops {
		mode, usesKey := map[string]resolve.Mode{
			"get": resolve.Read, "set": resolve.Exclusive,
			"add": resolve.Count, "take": resolve.Count, addAmount: resolve.Count, takeAmount: resolve.Count,
		}[o.Do]
		if o.Do == "hop" {
			return nil, false
		}
		if usesKey {
			onlyCounters = onlyCounters && mode == resolve.Count
			noteUse(modes, o.Key, mode)
		}
	}
	return modes, onlyCounters
}

func noteUse(modes map[int]resolve.Mode, key int, mode resolve.Mode) {
	if before, used := modes[key]; used && before != mode {
		mode = resolve.Exclusive
	}
	modes[key] = mode
}

func conflict(a, b map[int]resolve.Mode) bool {
	for key, mode := range a {
		if b[key] != 0 && (b[key] != mode || mode == resolve.Exclusive) {
			return true
		}
	}
	return false
}

// checkSenderOrder requires that a sender's calls commit in log order if they conflict on a key, and its transactions
// also if both read or set keys. Only on a contended chain under earlier rules may a transaction overtake a leg.
// used has the keys of each commit.
func (s *schedule) checkSenderOrder(c *chain, used map[wire.ID]map[int]resolve.Mode) error {
	commits := map[byte][]final{}
	for _, f := range c.history {
		sub := s.all[f.ID]
		if f.Reason.Cause != wire.Committed {
			continue
		}
		isLeg, mayPass := len(sub.scripts) > 1, c.config.Contended && f.Place.Slot <= c.beforeFifth
		modes, onlyCounters := sub.scripts[c.config.Chain].uses()
		for _, ahead := range commits[sub.sender] {
			if cmp.Or(cmp.Compare(ahead.Place.Slot, f.Place.Slot), cmp.Compare(ahead.Place.Batch, f.Place.Batch)) < 0 ||
				(isLeg && mayPass && len(s.all[ahead.ID].scripts) == 1) {
				continue
			}
			later := s.all[ahead.ID]
			others, othersCount := later.scripts[c.config.Chain].uses()
			if conflict(modes, others) || ((!mayPass || !isLeg) && conflict(used[f.ID], used[ahead.ID])) ||
				(!onlyCounters && !othersCount && (!isLeg || conflict(used[f.ID], used[ahead.ID]))) {
				return fmt.Errorf("%+v overtook %+v: %+v and %+v", later.scripts, sub.scripts, ahead, f)
			}
		}
		commits[sub.sender] = append(commits[sub.sender], f)
	}
	return nil
}

func TestRandomSchedulesKeepThePromises(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) { require.NoError(t, newCurrentSchedule(rapid.Uint64().Draw(t, "seed")).run()) })
}

func TestFewSendersKeepTheirOrder(t *testing.T) {
	t.Parallel()
	seeds := uint64(100)
	if testing.Short() {
		seeds /= 10
	}
	for seed := range seeds {
		s := newSchedule(seed)
		s.senders = 3
		require.NoError(t, s.run(), "seed %d", seed)
	}
}

func TestSchedulesReachEveryCauseAndLimit(t *testing.T) {
	t.Parallel()
	seen := map[string]uint64{}
	for seed := range uint64(80) {
		s := newCurrentSchedule(seed)
		require.NoError(t, s.run(), "seed %d", seed)
		for _, c := range s.honest() {
			for _, f := range c.history {
				seen[f.Reason.Cause.String()]++
				seen[f.Reason.Name]++
				seen[f.Reason.Detail]++
				if h := &s.all[f.ID].header; len(f.Events) > 0 && len(h.Amounts) == 1 && h.Amounts[0].Setter != c.config.Chain &&
					h.Decider != c.config.Chain {
					seen["unknown amount added"]++
				}
			}
			stats := c.dense.Stats()
			seen["rollback"] += stats.Rollbacks
			seen["counted conflict"] += stats.Conflicts
			seen["group"] += stats.SharedLegs
			seen["copy"] += uint64(len(c.copies))
			for limit, n := range stats.Refusals {
				seen[resolve.Limit(limit).String()] += n
			}
		}
	}
	want := []string{"rollback", "copy", "group", app.ErrOverflow.Code, app.ErrInsufficient.Code, app.ErrMessages.Code}
	want = append(want, "counted conflict", "unknown amount added", app.ErrOutOfBounds.Code, app.ErrUnknownAmount.Code,
		app.ErrAmounts.Code, wire.Withdrawn.Detail)
	for cause := range wire.NoHold + 1 {
		want = append(want, cause.String())
	}
	for limit := range drawnLimits {
		want = append(want, limit.String())
	}
	for _, name := range want {
		require.NotZero(t, seen[name], name)
	}
}

func TestAtomicityNeedsChainedReports(t *testing.T) {
	t.Parallel()
	const seeds = 30
	broken := 0
	for seed := range uint64(seeds) {
		s := newSchedule(seed)
		s.unchained = true
		if errors.Is(s.run(), errNotAtomic) {
			broken++
		}
	}
	require.NotZero(t, broken)
	t.Logf("%d of %d schedules break all or none", broken, seeds)
}
