package executor_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/protocol/wire/wiretest"
)

// In these tests the gateway lies: it orders whatever it is given.

func TestNoSpoiltCopyUsesUpAnID(t *testing.T) {
	w := newWorld(t, 1, 1)
	for _, kind := range wiretest.Kinds {
		s := wiretest.Sign(w.Network, w.pay(1), kind)
		for _, spoil := range []func(*wire.Leg){
			func(l *wire.Leg) { l.Signature[40] ^= 1 },
			func(l *wire.Leg) { l.Lane = 1 },
			func(l *wire.Leg) { l.Number = 1 },
			func(l *wire.Leg) { l.Assertion = new(sig.Assertion) },
		} {
			spoilt := &wire.Submission{Header: s.Header, Legs: []wire.Leg{s.Legs[0]}}
			spoil(&spoilt.Legs[0])
			w.requireNoPlace(spoilt)
		}
		s.Legs[0].Pass = new(wire.Pass) // which its signer has not signed, and so changes nothing
		w.submit(0, s)
		require.Equal(t, wire.Committed, w.outcome(0, s).Reason.Cause, kind)
	}
	w.requireSameRoots(1)
}

func TestALegForAnothersAccountNeverRuns(t *testing.T) {
	w := newWorld(t, 1, 1)
	s := w.pay(1)
	wiretest.LongTerms["account"](&s.Legs[0])
	w.submit(0, wiretest.Sign(w.Network, s, sig.Ed25519))
	require.Equal(t, app.ErrNotAuthorized.Code, w.outcome(0, s).Reason.Name)
	w.requireSameRoots(1)
}

func TestWalletsAndPasskeysSignOnlyFromVersion4On(t *testing.T) {
	w := newWorld(t, 1, 1, func(g *wire.Genesis) { g.Version = 3 })
	all := []*wire.Submission{wiretest.Sign(w.Network, w.pay(1), sig.Ethereum), wiretest.Sign(w.Network, w.pay(1), sig.Passkey)}
	for _, s := range all {
		w.requireNoPlace(s)
	}
	w.log.switchRules(4)
	w.submit(0, all...)
	for _, s := range all {
		require.Equal(t, wire.Committed, w.outcome(0, s).Reason.Cause)
	}
	w.requireReplay(1)
}

func TestAPasskeyMaySortItsClientDataOnlyFromVersion5On(t *testing.T) {
	w := newWorld(t, 1, 1, func(g *wire.Genesis) { g.Version = 3 })
	w.log.switchRules(4)
	s := wiretest.SignSorted(w.Network, w.pay(1))
	w.requireNoPlace(s)
	w.log.switchRules(5)
	w.submit(0, s)
	require.Equal(t, wire.Committed, w.outcome(0, s).Reason.Cause)
	w.requireReplay(1)
}

// requireNoPlace orders a transaction, and then another, which must be the only one to end.
func (w *world) requireNoPlace(s *wire.Submission) {
	ended, next := len(w.outcomes), w.pay(1)
	w.submit(0, s)
	w.submit(0, next)
	w.outcome(0, next)
	require.Len(w.t, w.outcomes, ended+1)
}
