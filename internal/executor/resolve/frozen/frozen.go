// Package frozen replays the slots that were ordered under versions 1 to 3 of the rules. It is package resolve as release 0.3.0
// had it, without forks, queries, prefetching and most statistics.
//
// Nothing here may ever change a result, so it is not tidied up, and fixes to package resolve are not repeated in it. It takes
// from that package only the types in which a slot comes and goes, and a test sees to that. The recorded digests that hold it
// are in that package's tests, whose schedules run under every version.
package frozen

import (
	"maps"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// LastRules is the newest version that this package replays.
const LastRules wire.Rules = 3

// These are the values that packages app and wire had, and are free to change.
const (
	maxFuel          = 4 << 20
	fuelPerAccess    = 256
	fuelPerByteSaved = 2
	maxKeyBytes      = 256
	maxDetailBytes   = 256
	stateBytesPerKey = 64
)

// maxStored is the decoders' limit where only the input's size bounds a length.
const maxStored = 1<<31 - 1

// Reads reports whether a snapshot is in one of this package's formats.
func Reads(snapshot []byte) bool { return len(snapshot) > 0 && snapshot[0] <= snapshotVersion }

// HandOver gives all that the chain has to the live rules. It must not be used again.
func (c *Chain) HandOver() resolve.Inheritance {
	reports, items := c.Unconfirmed(), slices.SortedFunc(maps.Values(c.items), byPosition)
	unresolved := codec.Encode(codec.Func(func(coder *codec.Coder) {
		for _, part := range []codec.Value{&c.progress, &c.growth, &c.migration} {
			part.Code(coder)
		}
		codePointers(coder, &reports, wire.CodeOwnReport)
		codePointers(coder, &items, handOverItem)
	}))
	return resolve.Inheritance{Slot: c.slot, Unresolved: unresolved, IDs: c.ids, StateBytes: c.keys.stateBytes, Counts: c.counts}
}

func handOverItem(c *codec.Coder, it *item) {
	rules := max(it.ran.rules, wire.LegacyRules) // as a snapshot has it, so that a restored replica hands over the same
	it.Code(c)
	codec.Uint(c, &rules)
	c.Bool(&it.ran.readTime)
	it.standing.Code(c)
	codec.Optional(c, &it.amounts)
	(*itemMarks)(it).Code(c)
}
