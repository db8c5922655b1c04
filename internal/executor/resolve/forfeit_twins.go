package resolve

import (
	"encoding/json"
	"math"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// A chain that has strayed runs a leg at its commit, so what follows from the leg's time comes later than at first. An errand may then be placed
// under another id, and after the bundle that carried it. Two facts put such a twin in doubt:
//
//   - The log has that bundle, and so the errand's terms. The chain counts it as unmatched, until an errand with the same terms,
//     but for their end, has ended as forfeited.
//   - The bundle may be lost, or the terms may name a time. But the chain knows by how much its legs were late, and each
//     appointment says how early it may have been due at first.

// lagKey has, as a counter, the most that a forfeit has added to the time that a leg saw.
var lagKey = app.DoubtKey + "l"

const likenessBytes = 24

// noteKey has an open errand's likeness, and then the lag of its placing call as a counter.
func noteKey(id sig.Hash) string { return app.DoubtKey + "n" + string(id[:likenessBytes]) }

func unmatchedKey(likeness []byte) string { return app.DoubtKey + "u" + string(likeness) }

// likenessOf is the same for errands that differ only in their ends.
func likenessOf(data []byte) []byte {
	var terms errand.Terms
	_ = json.Unmarshal(data, &terms) // no errand is like bytes that fail
	terms.Until = 0
	data, _ = json.Marshal(terms)
	hash := errand.IDOf(data)
	return hash[:likenessBytes]
}

func (c *Chain) finalCount(key string) uint64 {
	count, _ := app.DecodeCounter(c.finalValue(key))
	return count
}

func (c *Chain) setCount(key string, count uint64) {
	c.keys.write(c.keys.get(key), app.EncodeCounter(count))
}

// noteLag follows a leg's run at its commit, if that has read the time.
func (c *Chain) noteLag(it *item) {
	if lag := uint64(c.time - it.ran.time); c.heedsErrandsInForfeit() && it.ran.time != 0 && lag > c.finalCount(lagKey) {
		c.setCount(lagKey, lag)
	}
}

// lagOf is the most by which a call that commits now is later than it was at first. A scheduled call waits for a slice that tells the
// time, and an idle log has those only where the chain needed them at first. So each passes on its own wait too, until even the
// earliest of its times is past the last loss.
func (c *Chain) lagOf(it *item) (lag wire.Time) {
	forfeits := c.heedsErrandsInForfeit()
	if forfeits {
		lag = wire.Time(c.finalCount(lagKey))
	}
	if it.earliest != 0 && (forfeits || it.earliest <= c.doubted()) {
		lag = max(lag, c.time-min(it.earliest, c.time))
	}
	return lag
}

// passLagOn follows a commit's writes. Each call of a loop takes a slot, so the earliest times move on even if it asks for no pause.
func (c *Chain) passLagOn(it *item, touches []touch) {
	if it.earliest == 0 && c.strayed == 0 {
		return
	}
	lag := c.lagOf(it)
	for i := range touches {
		if t := &touches[i]; lag != 0 && t.written && t.value != nil && app.IsAppointmentKey(t.key) {
			if a := app.DecodeAppointment(t.value); a.Earliest == 0 { // or the call has only moved it
				a.Earliest = max(a.At-min(lag, a.At), it.earliest.Add(c.cfg.Params.SlotInterval()))
				c.keys.write(t.cell, codec.Encode(&a))
			}
		}
	}
}

// noteUnmatched takes a home's leg that is forfeited. An errand from before the forfeit has kept its id, and has no twin.
func (c *Chain) noteUnmatched(it *item) {
	if !c.heedsErrandsInForfeit() || it.refused() {
		return
	}
	if id := errand.IDOf(it.args); c.finalValue(noteKey(id)) != nil || !app.ErrandInDoubt(c.finalValue, id, c.doubted()) {
		key := unmatchedKey(likenessOf(it.args))
		c.setCount(key, c.finalCount(key)+1)
	}
}

// followErrands keeps the notes as a call commits. A chain that has never forfeited has none.
func (c *Chain) followErrands(it *item, events []wire.Event) {
	has := func(name string) bool {
		return slices.ContainsFunc(events, func(e wire.Event) bool { return e.Name == name })
	}
	if c.isLapse(it) {
		key := noteKey(app.ErrandEndedBy(it.args))
		if note := c.finalValue(key); note != nil {
			if unmatched := unmatchedKey(note[:likenessBytes]); has(errand.EventForfeited) && c.finalCount(unmatched) > 0 {
				c.setCount(unmatched, c.finalCount(unmatched)-1)
			}
			c.keys.write(c.keys.get(key), nil)
		}
	} else if has(errand.EventPlaced) && (c.heedsErrandsInForfeit() || c.doubted() != 0) {
		var lag wire.Time
		if it.isScheduled() { // any other call has its place in the log
			lag = c.lagOf(it)
		}
		for _, news := range errand.Read(c.cfg.Chain, events) {
			if e := news.Placed; e != nil {
				c.keys.write(c.keys.get(noteKey(e.ID)), slices.Concat(likenessOf(e.Bytes), app.EncodeCounter(uint64(lag))))
			}
		}
	}
}

// doubtedFor returns a time, or 0. The errand is in doubt if it was placed by then.
func (c *Chain) doubtedFor(id sig.Hash) wire.Time {
	doubted := c.doubted()
	if doubted == 0 {
		return 0
	}
	note := c.finalValue(noteKey(id))
	if note == nil {
		return doubted
	} else if c.finalCount(unmatchedKey(note[:likenessBytes])) > 0 {
		return math.MaxInt64
	}
	lag, _ := app.DecodeCounter(note[likenessBytes:])
	return doubted + wire.Time(lag)
}
