package resolve

import (
	"encoding/json"
	"math"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// A forfeit runs a leg at its commit, so what follows from the leg's time comes later than at first. An errand may then be placed
// under another id, and after the bundle that carried it. Two facts put such a twin in doubt:
//
//   - The log has that bundle, and so the errand's terms. The chain counts it as unmatched, until an errand with the same terms,
//     but for their end, has ended as forfeited.
//   - The bundle may be lost, or the terms may name a time. But the chain knows by how much its legs were late, and so how early a
//     scheduled call may have placed its errand at first.

// lagKey has, as a counter, the most that a forfeit has added to the time that a leg saw.
var lagKey = app.DoubtKey + "l"

// overdueKey has, as a counter, when the chain last started a scheduled call that may have been due by its last loss at first.
var overdueKey = app.DoubtKey + "o"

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

// noteOverdue precedes a scheduled call. The log tells the time when the call was due at first, and may then be silent for long.
func (c *Chain) noteOverdue(due wire.Time) {
	if lag := wire.Time(c.finalCount(lagKey)); lag != 0 && due <= c.doubted()+lag {
		c.setCount(overdueKey, uint64(c.time))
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
		var lag uint64
		if it.isScheduled() { // any other call has its place in the log
			lag = c.finalCount(lagKey)
		}
		for _, news := range errand.Read(c.cfg.Chain, events) {
			if e := news.Placed; e != nil {
				c.keys.write(c.keys.get(noteKey(e.ID)), slices.Concat(likenessOf(e.Bytes), app.EncodeCounter(lag)))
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
	if lag, _ := app.DecodeCounter(note[likenessBytes:]); lag != 0 {
		return max(doubted+wire.Time(lag), wire.Time(c.finalCount(overdueKey)))
	}
	return doubted
}
