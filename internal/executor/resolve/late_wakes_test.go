package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAWaitingTransactionAbortsIfItsChainIsSuspended(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.bundle(1, 2, set(0, 5))
	waiting := s.tx(2, set(0, 6))
	s.run(1)
	s.chains[1].configure(func(c *resolve.Config) { c.Suspended = true })
	s.cutOff = 0
	s.run(int(2 * s.params.Deadline))
	require.Equal(t, wire.Lagging, s.reasonOf(waiting).Cause)
}

// The second leg fails for the first one's take. If the credit became final under that, no final balance would explain the failure.
func TestACreditDoesNotPassATakeThatALegHasFailedFor(t *testing.T) {
	s := newStory(t)
	first, second := s.send(1, 1, legs{1: {take(0, firstCount-1)}, 2: nil}), s.send(2, 1, legs{1: {take(0, 5)}, 2: nil})
	s.run(2)
	own := s.keepBack(1)
	require.NoError(t, s.chains[1].restore(s.slot))
	credit := s.tx(3, add(0, 10))
	s.run(1)
	s.mail = append(s.mail, own...)
	s.run(3)
	require.Equal(t, wire.Failed, s.reasonOf(second).Cause)
	require.True(t, s.committed(first) && s.committed(credit))
	require.Less(t, s.rank(first), s.rank(credit))

	s.send(1, 1, legs{1: {take(0, 1)}, 2: nil})
	s.run(2)
	s.keepBack(1)
	s.requireCommit(s.tx(3, add(0, 10))) // which passes a take again
}
