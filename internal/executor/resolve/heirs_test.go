package resolve_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

// In these stories this sender owns the chain.
const founder = 5

func ownedByFounder(c *resolve.Config) { c.Owner = app.Account{founder} }

func inheriting(c *resolve.Config) { c.Inherits = true }

// bequeathing sends the part of a list that gives one account a new owner.
func (s *submission) bequeathing(slot, before, total uint64, account, owner byte) *submission {
	heirs := []authority.Heirs{{Account: app.Account{account}, Owners: []app.Account{{owner}}}}
	args, _ := json.Marshal(authority.Bequest{Slot: slot, Before: before, Total: total, Heirs: heirs})
	s.edit = func(l *wire.Leg) { l.Method, l.Args = authority.Inherit, args }
	return s
}

// requireRefusal runs a slot, and wants the call to have failed in it.
func (s *story) requireRefusal(call *submission, want *app.Error) {
	s.run(1)
	require.Equal(s.t, want.Code, s.expect(call, wire.Failed, s.slot).Reason.Name)
}

func (s *story) requireCommit(call *submission) {
	s.run(1)
	s.expect(call, wire.Committed, s.slot)
}

func TestAClosedChainOpensOnlyWithItsOwnersWholeList(t *testing.T) {
	s := newStory(t, ownedByFounder, inheriting)
	s.under(wire.NewestRules)
	s.requireRefusal(s.tx(1, set(0, 5)), app.ErrClosed)
	s.requireRefusal(s.tx(1).changing(newOwner(2)), app.ErrClosed)
	s.requireRefusal(s.tx(1).bequeathing(9, 0, 1, 1, 2), app.ErrNotAuthorized)
	s.requireRefusal(s.tx(founder).bequeathing(9, 1, 2, 3, 4), app.ErrBadArguments)

	// One list is left unfinished, and a later one takes its place. It also retires the founder's first key.
	s.requireCommit(s.tx(founder).bequeathing(9, 0, 3, 1, 8))
	s.requireCommit(s.tx(founder).bequeathing(10, 0, 3, 1, 7))
	s.requireRefusal(s.tx(founder).bequeathing(9, 1, 3, 3, 4), app.ErrBadArguments)
	s.requireCommit(s.tx(founder).bequeathing(10, 1, 3, founder, 4))
	require.NoError(t, s.chains[1].restore(s.slot))
	s.requireRefusal(s.tx(2, set(0, 5)), app.ErrClosed)
	s.tx(founder).bequeathing(10, 2, 3, 3, 4)
	s.requireCommit(s.tx(7, set(0, 5)).forKeeper())

	s.requireRefusal(s.tx(1, set(0, 6)), app.ErrNotAuthorized)
	s.requireRefusal(s.tx(8, set(0, 6)).forKeeper(), app.ErrNotAuthorized)
	s.requireCommit(s.tx(2, set(0, 7)))
}

func TestAnOpenChainInheritsOnlyForAccountsThatNeverChangedTheirKeys(t *testing.T) {
	s := newStory(t, ownedByFounder)
	s.under(wire.NewestRules)
	s.requireCommit(s.tx(2).changing(newOwner(6)))
	s.requireCommit(s.tx(1, set(0, 5)))
	s.tx(founder).bequeathing(9, 0, 2, 1, 7)
	s.tx(founder).bequeathing(9, 1, 2, 2, 7)
	s.requireRefusal(s.tx(1, set(0, 6)), app.ErrNotAuthorized)
	s.requireCommit(s.tx(7, set(0, 7)).forKeeper())
	s.requireCommit(s.tx(2, set(0, 8)))
}

func TestOldSlotsKnowNoInheritedKeys(t *testing.T) {
	s := newStory(t, ownedByFounder)
	s.under(5)
	s.requireRefusal(s.tx(founder).bequeathing(9, 0, 1, 1, 7), app.ErrUnknownMethod)
	s.requireRefusal(s.tx(1).bequeathing(9, 0, 1, 1, 7), app.ErrUnknownMethod)
}
