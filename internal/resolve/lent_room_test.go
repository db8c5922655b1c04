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
