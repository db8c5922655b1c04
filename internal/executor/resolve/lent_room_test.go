package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
)

// There is room for 12. In their sender's order, her 8 come before her 4, and fit wherever a stranger's 1 stands.
func TestACallNeverFailsForRoomThatItsSendersLaterCallTook(t *testing.T) {
	waits := map[string]func(*story, op) *submission{
		"a transaction for a key": func(s *story, use op) *submission { return s.tx(1, add(1, 1), use) },
		"a leg for its turn":      func(s *story, use op) *submission { return s.send(1, 1, legs{1: {use}, 3: nil}) },
	}
	uses := map[string]struct {
		start uint64
		use   func(int, uint64) op
	}{"takes": {12, take}, "adds": {app.MaxCounter - 12, add}}
	for waiter, wait := range waits {
		for name, u := range uses {
			t.Run(waiter+" "+name, func(t *testing.T) {
				mendedSinceFourth(t, func(s *story) bool {
					s.tx(2, add(50, u.start))
					s.bundle(2, 2, set(1, 1))
					first, later, strangers := wait(s, u.use(50, 8)), s.tx(1, u.use(50, 4)), s.tx(3, u.use(50, 1))
					s.run(10)
					require.True(t, s.committed(later) && s.committed(strangers))
					return s.endings([]*submission{first})["conflict"] == 1
				})
			})
		}
	}
}

// The later call takes effect twice: when it is stacked, and when it is final.
func TestACallThatWouldHaveLackedRoomAnywayFails(t *testing.T) {
	s := newStory(t)
	s.tx(2, add(50, 12))
	s.run(1)
	s.cutOff = 2
	s.bundle(2, 2, set(1, 1))
	s.run(1)
	first, later := s.tx(1, add(1, 1), take(50, 8)), s.send(1, 1, legs{1: {take(50, 4)}, 3: nil})
	s.run(5)
	strangers := s.tx(3, take(50, 5))
	s.run(int(s.params.Deadline))
	require.True(t, s.committed(later) && s.committed(strangers))
	require.Equal(t, map[string]int{"failed": 1}, s.endings([]*submission{first}))
}
