package resolve

import (
	"bytes"
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// stage is where an item stands.
type stage uint8

const (
	ready    stage = iota // to be tried in this slot; no item is left so between slots
	parked                // a deciding leg without the others' verdicts, or without the time
	behind                // an older call of its sender is waiting
	blocked               // it waits for the holders of a key
	yielding              // it would hold a key that an older call waits for
	deferred              // the slot's report was full
	voted                 // a leg that has run and holds its keys, or has said no
	stacked               // a deciding leg that said yes, or a transaction that ran after one
	done
)

// item is one chain's part of one submission.
type item struct {
	// What the log said.
	position uint64 // counts the chain's entries; bundles have the same order on all their chains
	id       wire.ID
	place    wire.Place
	gateway  uint8
	signer   app.Account
	method   string
	args     []byte
	chains   []wire.ChainID // nil for a transaction
	decider  wire.ChainID
	messages []wire.LegMessage
	refusal  wire.Reason // of a leg that met a limit on arrival, and only has to say so

	// How far it has come.
	stage     stage
	votes     uint8     // a bit for each of chains whose yes is in the log
	inLine    bool      // it is among its sender's waiting calls
	key       string    // if blocked or yielding
	rival     bool      // it waits to have key to itself, and counts toward LegsPerKey
	due       wire.Slot // when it is tried again in any case, or 0
	waited    wire.Slot // for younger holders, before since
	since     wire.Slot // from when it has been blocked by a younger holder, or 0
	stackedAt uint64    // its order among the stacked
	effect    effect

	// Nothing below is part of the chain's state.
	call    *app.Decoded
	kept    bool // it has outlived its first try, and is in Chain.items
	dirty   bool
	size    int      // its part of Chain.backlogBytes
	logHash sig.Hash // of what the log said, once it is needed
}

func (it *item) isLeg() bool { return it.chains != nil }

func (it *item) refused() bool { return it.refusal.Cause != wire.Committed }

func (it *item) missingVotes() int { return len(it.chains) - bits.OnesCount8(it.votes) }

// awaited yields the chains that keep a bundle open. The decider is one only once it has its turn.
func (it *item) awaited() iter.Seq[wire.ChainID] {
	return func(yield func(wire.ChainID) bool) {
		for i, chain := range it.chains {
			if it.votes&(1<<i) == 0 && (chain != it.decider || it.missingVotes() == 1) && !yield(chain) {
				return
			}
		}
	}
}

// detach copies what the item shares with its section, which has memos and others' entries too.
func (it *item) detach() {
	it.args = bytes.Clone(it.args)
	it.messages = slices.Clone(it.messages)
	for i := range it.messages {
		it.messages[i].Data = bytes.Clone(it.messages[i].Data)
	}
}

func (it *item) measure() int {
	size := len(it.args) + len(it.effect.result)
	for _, m := range it.messages {
		size += len(m.Data)
	}
	for _, event := range it.effect.events {
		size += len(event.Data)
	}
	const perTouch = 80
	for i := range it.effect.touches {
		size += perTouch + len(it.effect.touches[i].key) + len(it.effect.touches[i].value)
	}
	return size
}

// line is a set of items in order of position, or for timers of due slot and then position. Items mostly join
// at the back and leave near the front, where both are cheap.
type line []lineEntry

type lineEntry struct {
	due      wire.Slot
	position uint64
	item     *item
}

func (l line) find(due wire.Slot, it *item) (int, bool) {
	return slices.BinarySearchFunc(l, it.position, func(e lineEntry, position uint64) int {
		if e.due != due {
			return cmp.Compare(e.due, due)
		}
		return cmp.Compare(e.position, position)
	})
}

func (l *line) add(it *item)    { l.addAt(0, it) }
func (l *line) remove(it *item) { l.removeAt(0, it) }

func (l *line) addAt(due wire.Slot, it *item) {
	at, _ := l.find(due, it)
	*l = slices.Insert(*l, at, lineEntry{due, it.position, it})
}

func (l *line) removeAt(due wire.Slot, it *item) {
	at, found := l.find(due, it)
	switch entries := *l; {
	case !found:
	case at > len(entries)/2:
		*l = slices.Delete(entries, at, at+1)
	default:
		copy(entries[1:], entries[:at])
		entries[0] = lineEntry{}
		*l = entries[1:]
	}
}

func (l line) hasOlder(it *item) bool   { return len(l) > 0 && l[0].position < it.position }
func (l line) hasYounger(it *item) bool { return len(l) > 0 && l[len(l)-1].position > it.position }

// lines has a line for each K that has any item.
type lines[K comparable] map[K]line

func (m lines[K]) add(key K, it *item) {
	l := m[key]
	l.add(it)
	m[key] = l
}

func (m lines[K]) remove(key K, it *item) {
	l := m[key]
	if l.remove(it); len(l) == 0 {
		delete(m, key)
	} else {
		m[key] = l
	}
}
