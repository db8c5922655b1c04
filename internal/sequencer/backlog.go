package sequencer

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// A follower that is up to date gets a new slot in the turn in which that becomes final, or a little later if it is lazy.
// All else that followers want can wait for
// a vote: old slices, and answers. So each turn has room for only so much of it, and the rest takes further
// turns, between which the node reads its links and votes.

// Room is counted in bytes, each of which takes about a nanosecond to encrypt and send. A slice costs some more, and so does
// the write to a follower.
const turnBytes, sliceBytes, followerBytes = 256 << 10, 1 << 10, 16 << 10

// backlog is the feed's work that waits for a turn with room, oldest first.
type backlog struct {
	spent  int // of this turn's room
	chores []chore
	waits  map[wire.NodeID]int // how many of those are each follower's
}

type chore struct {
	follower wire.NodeID
	do       func()
}

func (b *backlog) hasRoom() bool { return b.spent < turnBytes }

// add queues a chore, whatever its follower has queued.
func (b *backlog) add(follower wire.NodeID, do func()) {
	if b.waits == nil {
		b.waits = map[wire.NodeID]int{}
	}
	b.chores, b.waits[follower] = append(b.chores, chore{follower, do}), b.waits[follower]+1
}

// answer does a chore now or in its turn. It reports false if the asker has too many waiting.
func (b *backlog) answer(asker wire.NodeID, do func()) bool {
	switch {
	case b.hasRoom() && len(b.chores) == 0:
		do()
	case b.waits[asker] < maxWaitsPerNode:
		b.add(asker, do)
	default:
		return false
	}
	return true
}

// endTurn uses up the turn's room, and reports whether chores are left.
func (b *backlog) endTurn() (more bool) {
	done := 0
	for last := (wire.NodeID{}); done < len(b.chores) && b.hasRoom(); done++ {
		next := b.chores[done]
		if b.waits[next.follower]--; b.waits[next.follower] == 0 {
			delete(b.waits, next.follower)
		}
		if next.do(); next.follower != last {
			last, b.spent = next.follower, b.spent+followerBytes
		}
	}
	b.chores, b.spent = slices.Delete(b.chores, 0, done), 0
	return len(b.chores) > 0
}
