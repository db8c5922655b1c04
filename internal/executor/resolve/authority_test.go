package resolve_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// In these stories sender 1 has an account, and sender 7 is a further key of it.
var keeper, furtherKey = app.Account{1}, app.Account{7}

func (s *submission) forKeeper() *submission {
	s.edit = func(l *wire.Leg) { l.Account = &keeper }
	return s
}

func (s *submission) changing(change app.KeyChange) *submission {
	args, _ := json.Marshal(change)
	s.edit = func(l *wire.Leg) { l.Method, l.Args = app.SetKeysCall, args }
	return s
}

// newKeyStory has granted a session on chains 1 and 2 by slot 2.
func newKeyStory(t *testing.T, edits ...func(*resolve.Config)) *story {
	s := newStory(t, edits...)
	granted := s.bundle(1, 2).changing(app.KeyChange{Add: []app.Grant{
		{Key: furtherKey, Role: app.SessionKey, Methods: []string{"run"}, Expires: timeOf(100_000).Std().Unix()},
	}})
	s.run(2)
	s.expect(granted, wire.Committed, 2)
	return s
}

func TestARevocationIsFinalAfterAllCallsOfItsKeyAndStopsWhatHasYetToRun(t *testing.T) {
	s := newKeyStory(t, limit(resolve.CallsPerSender, 1), limit(resolve.WaitingCalls, 1))
	saidYes := s.bundle(7, 2, set(0, 5)).forKeeper()
	waiting, parked := s.tx(7, set(0, 6)).forKeeper(), s.send(7, 1, legs{1: {set(1, 6)}, 2: nil}).forKeeper()
	crowdedOut := s.tx(1, set(0, 7))
	revocation := s.tx(1).changing(app.KeyChange{Remove: []app.Account{furtherKey}})
	after, owners := s.tx(7, set(2, 6)).forKeeper(), s.tx(1, add(3, 1))
	s.run(1)
	s.expect(crowdedOut, wire.Busy, 3)
	s.expect(after, wire.Conflict, 3)
	s.expect(owners, wire.Committed, 3)
	require.NoError(t, s.chains[1].restore(s.slot))
	s.run(2)
	s.expect(saidYes, wire.Committed, 4)
	s.expect(revocation, wire.Committed, 4)
	s.expect(waiting, wire.Conflict, 4)
	require.Equal(t, app.ErrNotAuthorized.Code, s.expect(parked, wire.Failed, 5).Reason.Name)
}

func TestARevocationInABundleSaysYesOnlyAfterTheCallsOfItsKey(t *testing.T) {
	s := newKeyStory(t)
	saidYes := s.bundle(1, 2, set(0, 5))
	revocation := s.bundle(1, 2).changing(app.KeyChange{RemoveAll: true, Add: []app.Grant{{Key: app.Account{8}, Role: app.OwnerKey}}})
	s.run(1)
	bySession, byFirstKey := s.bundle(7, 2, set(1, 5)).forKeeper(), s.tx(1, set(2, 5))
	s.run(3)
	s.expect(saidYes, wire.Committed, 4)
	s.expect(byFirstKey, wire.Conflict, 4)
	s.expect(bySession, wire.Conflict, 5)
	s.expect(revocation, wire.Committed, 5)
}

func TestALongerGrantStopsNothing(t *testing.T) {
	s := newKeyStory(t)
	renewal := s.bundle(1, 2).changing(app.KeyChange{Add: []app.Grant{
		{Key: furtherKey, Role: app.SessionKey, Methods: []string{"more", "run"}, Expires: timeOf(200_000).Std().Unix()},
	}})
	meanwhile := s.tx(7, set(0, 5)).forKeeper()
	s.run(2)
	s.expect(meanwhile, wire.Committed, 3)
	s.expect(renewal, wire.Committed, 4)
}

func TestAStrangersLegCountsAgainstItsKeyAlone(t *testing.T) {
	s := newKeyStory(t, limit(resolve.CallsPerSender, 1))
	s.bundle(3, 2, set(0, 5))
	stranger := s.tx(8, set(0, 6)).forKeeper().numbered(9)
	own := s.tx(1, set(0, 7)).numbered(1)
	s.run(2)
	s.expect(stranger, wire.Failed, 3)
	s.expect(own, wire.Committed, 4)
}

func TestTheKeysOfOneAccountKeepItsOrder(t *testing.T) {
	s := newKeyStory(t)
	s.bundle(3, 2, set(0, 5))
	first, second := s.tx(1, set(0, 6), set(1, 6)), s.tx(7, set(1, 7)).forKeeper()
	s.run(2)
	s.expect(first, wire.Committed, 4)
	s.expect(second, wire.Committed, 4)
	require.EqualValues(t, 7, s.count(1))
}

func TestAWaitingCallIsNotRefusedForAWiderGrant(t *testing.T) {
	s := newKeyStory(t)
	s.bundle(2, 2, set(0, 5))
	waiting := s.tx(7, set(0, 6)).forKeeper()
	s.requireCommit(s.tx(1).changing(newOwner(7)))
	s.run(3)
	require.Contains(t, []wire.Cause{wire.Committed, wire.Conflict}, s.reasonOf(waiting).Cause)
}
