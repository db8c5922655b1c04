package sim

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// A turn stays open after an event with this chance, for up to longestTurn, so that cores meet every way of grouping
// their events.
const (
	openTurnChance = 0.25
	longestTurn    = 200 * time.Microsecond
)

// A core whose deadline has already passed at the end of so many turns in a row would keep a real processor busy.
const mostOverdueTurns = 1000

var errSpins = errors.New("it spins: every turn asks for another at once")

// turn is the state of a node's loop.
type turn struct {
	open     bool
	deadline time.Duration // of the core, in the world's elapsed time; zero for none
	overdue  int           // the turns in a row whose deadline had passed
	lazy     []func()      // the messages that wait for the next turn
}

// arrive takes a message from a link.
func (n *Node) arrive(from wire.NodeID, m wire.Message, lazy bool) {
	l, event := n.life, n.receipt(from, m)
	if l == nil {
		return
	}
	if !lazy {
		l.wake(event)
		return
	}
	l.lazy = append(l.lazy, event)
	if len(l.lazy) == 1 {
		n.world.After(n.world.Upto(node.LazyDelay(n.ID.Role)), func() {
			if len(l.lazy) > 0 {
				l.wake(func() {})
			}
		})
	}
}

// wake runs an event behind the lazy messages, and sees to it that the turn ends.
func (l *life) wake(event func()) {
	lazy := l.lazy
	l.lazy = nil
	for _, receipt := range lazy {
		l.run(receipt)
	}
	l.run(event)
	switch w := l.node.world; {
	case l.open:
	case w.Chance(openTurnChance):
		l.open = true
		w.After(w.Upto(longestTurn), l.endTurn)
	default:
		l.endTurn()
	}
}

func (l *life) endTurn() {
	l.open = false
	if l.over() || l.paused || l.node.Core == nil {
		return
	}
	w, deadline := l.node.world, l.node.Core.EndTurn()
	if deadline.IsZero() || deadline.After(l.Now()) {
		l.overdue = 0
	} else if l.overdue++; l.overdue > mostOverdueTurns {
		l.Stop(errSpins)
		return
	}
	if deadline.IsZero() {
		l.deadline = 0
		return
	}
	// A real turn takes time too, so a core that always wants another cannot stop the clock.
	at := w.elapsed + max(deadline.Sub(l.Now()), time.Microsecond)
	if at != l.deadline {
		l.deadline = at
		w.After(at-w.elapsed, func() {
			if l.deadline == at {
				l.wake(func() {})
			}
		})
	}
}
