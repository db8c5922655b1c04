package resolve_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/inherit"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/pinned"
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

func TestAnOpenChainTookItsOwnersWordUnderVersion6(t *testing.T) {
	s := newStory(t, ownedByFounder)
	s.under(6)
	s.digests = pinned.Sum(t, 6)
	s.requireCommit(s.tx(2).changing(newOwner(6)))
	s.requireCommit(s.tx(1, set(0, 5)))
	s.tx(founder).bequeathing(9, 0, 2, 1, 7)
	s.tx(founder).bequeathing(9, 1, 2, 2, 7)
	s.requireRefusal(s.tx(1, set(0, 6)), app.ErrNotAuthorized)
	s.requireCommit(s.tx(7, set(0, 7)).forKeeper())
	s.requireCommit(s.tx(2, set(0, 8)))
	s.replaceOn(witness, 3, 3, 7)
	require.NotEmpty(t, s.ends(s.confirming(witness, ownedBy(3, 7))))
}

// witness is the older chain.
const witness = 2

func ownedBy(account, owner byte) authority.Heirs {
	return authority.Heirs{Account: app.Account{account}, Owners: []app.Account{{owner}}}
}

// newOpenStory has a chain 1 that is open, and whose genesis data has given keys.
func newOpenStory(t *testing.T, edit func(*resolve.Config), first ...authority.Heirs) *story {
	s := newStory(t, ownedByFounder, func(c *resolve.Config) {
		if c.Chain != 1 {
			return
		}
		c.Witness, c.GenesisHeirs = witness, func() (map[app.Account]authority.Heirs, error) {
			all := map[app.Account]authority.Heirs{}
			for _, heirs := range first {
				all[heirs.Account] = heirs
			}
			return all, nil
		}
		if edit != nil {
			edit(c)
		}
	})
	s.under(wire.NewestRules)
	writes, err := resolve.Genesis(app.New("empty", 1), 1, authority.WithHeirs(nil, first))
	require.NoError(t, err)
	s.chains[1].dense.state.Apply(writes)
	s.chains[1].sparse.state.Apply(writes)
	return s
}

// replaceOn makes a key the only owner of an account on one chain.
func (s *story) replaceOn(chain wire.ChainID, account, signer, owner byte) {
	args, _ := json.Marshal(app.KeyChange{RemoveAll: true, Add: newOwner(owner).Add})
	s.send(signer, 0, legs{chain: nil}).edit = func(l *wire.Leg) { l.Method, l.Args, l.Account = app.SetKeysCall, args, &app.Account{account} }
	s.run(1)
}

// confirming sends the founder's bundle in which a chain is to confirm an account's keys.
func (s *story) confirming(from wire.ChainID, heirs authority.Heirs) *submission {
	return s.claiming(from, heirs, heirs)
}

// inherits has the witness confirm keys twice, as the command does.
func (s *story) inherits(heirs authority.Heirs) {
	s.t.Helper()
	for range 2 {
		require.Empty(s.t, s.ends(s.confirming(witness, heirs)))
	}
}

// claiming asks for one list of keys to be confirmed, and sends another.
func (s *story) claiming(from wire.ChainID, confirmed, sent authority.Heirs) *submission {
	return s.asking(from, confirmed.Account, confirmed.Digest(), sent)
}

func (s *story) asking(from wire.ChainID, account app.Account, answer sig.Hash, sent authority.Heirs) *submission {
	sub := s.send(founder, from, legs{1: nil, from: nil})
	sub.header.Messages = []wire.LegMessage{{From: from, To: 1, Data: inherit.Answer(account, answer)}}
	sub.id, sub.scripts[from] = sub.header.ID(), script{Ops: []op{set(0, 1)}} // which tells the legs apart
	asking, _ := json.Marshal(sub.scripts[from])
	sub.edit = func(l *wire.Leg) {
		if bytes.Equal(l.Args, asking) {
			l.Signer, l.Method = app.Account{99}, app.AnswerCall
			l.Args, _ = json.Marshal(app.Question{To: 1, Query: authority.HeirsQuery, Args: app.KeyHolder{Account: account}})
		} else {
			l.Method = authority.Inherit
			l.Args, _ = json.Marshal(authority.Bequest{Total: 1, Heirs: []authority.Heirs{sent}})
		}
	}
	return sub
}

func (s *story) reasonOf(sub *submission) wire.Reason {
	s.t.Helper()
	at := slices.IndexFunc(s.chains[1].history, func(f final) bool { return f.ID == sub.id })
	require.NotEqual(s.t, -1, at, "no outcome")
	return s.chains[1].history[at].Reason
}

// ends runs a bundle to its end, and returns the name of its refusal, if any.
func (s *story) ends(sub *submission) string {
	s.t.Helper()
	s.run(4)
	reason := s.reasonOf(sub)
	require.Equal(s.t, reason.Name == "", reason.Cause == wire.Committed, "%+v", reason)
	return reason.Name
}

// requireOwner wants only one of some keys to act for an account on chain 1.
func (s *story) requireOwner(account, owner byte, others ...byte) {
	s.t.Helper()
	as := func(key byte) *submission {
		sub := s.tx(key, set(0, 5))
		if key != account {
			sub.edit = func(l *wire.Leg) { l.Account = &app.Account{account} }
		}
		return sub
	}
	s.requireCommit(as(owner))
	for _, key := range others {
		s.requireRefusal(as(key), app.ErrNotAuthorized)
	}
}

func TestAnOpenChainsOwnerCannotTakeAnAccount(t *testing.T) {
	s := newOpenStory(t, nil, ownedBy(3, 8))
	s.replaceOn(witness, 1, 1, 7)
	s.replaceOn(3, 1, 1, founder) // as a chain of the founder's own would claim
	for _, account := range []byte{1, 2, 3} {
		s.requireRefusal(s.tx(founder).bequeathing(9, 0, 1, account, founder), app.ErrNotAuthorized)
		require.NotEmpty(t, s.ends(s.confirming(witness, ownedBy(account, founder))))
	}
	require.Equal(t, app.ErrNotAuthorized.Code, s.ends(s.confirming(3, ownedBy(1, founder))))
	require.Equal(t, app.ErrNotAuthorized.Code, s.ends(s.claiming(witness, ownedBy(1, 7), ownedBy(1, founder))))
	require.Equal(t, app.ErrMessages.Code, s.ends(s.claiming(witness, ownedBy(1, 7), ownedBy(2, 7))))
	require.NotEmpty(t, s.ends(s.confirming(witness, ownedBy(3, 3))), "the older chain knows nothing of it, so its first key stays retired")
	require.Equal(t, app.ErrNotAuthorized.Code, s.ends(s.asking(witness, app.Account{2}, sig.Hash{}, ownedBy(2, founder))))
	s.requireOwner(1, 1, founder)
	s.requireOwner(2, 2, founder, 7)
	s.requireOwner(3, 8, founder, 3)
}

func TestAnOpenChainInheritsOnlyForAccountsThatNeverChangedTheirKeys(t *testing.T) {
	for _, contended := range []bool{false, true} {
		s := newOpenStory(t, func(c *resolve.Config) { c.Contended = contended }, ownedBy(3, 8), ownedBy(4, 8), ownedBy(10, 8))
		s.replaceOn(1, 2, 2, 6)
		s.replaceOn(1, 4, 8, 6)
		for _, account := range []byte{1, 2, 3, 4} {
			s.replaceOn(witness, account, account, 7)
			s.inherits(ownedBy(account, 7))
		}
		s.replaceOn(witness, 10, 10, 8)
		s.replaceOn(witness, 10, 8, 10)
		s.inherits(ownedBy(10, 10))
		require.NoError(t, s.chains[1].restore(s.slot))

		s.requireOwner(1, 7, 1)
		s.requireOwner(2, 6, 2, 7)
		s.requireOwner(3, 7, 3, 8) // the key of the genesis data is out
		s.requireOwner(4, 6, 4, 7, 8)
		s.requireOwner(10, 8, 10) // a retired first key never comes back
	}
}

func TestKeysOfTheGenesisDataGiveWayOnceEachPossibleSourceAgrees(t *testing.T) {
	s := newOpenStory(t, func(c *resolve.Config) { c.OtherSources = []wire.ChainID{3, 4} }, ownedBy(3, 8))
	for _, account := range []byte{1, 3} {
		s.replaceOn(witness, account, account, 7)
		s.inherits(ownedBy(account, 7))
	}
	s.requireOwner(1, 7, 1)
	s.requireOwner(3, 8, 3, 7)

	heirs := ownedBy(3, 7)
	s.replaceOn(3, 3, 3, 8) // which is the source
	require.Empty(t, s.ends(s.asking(4, heirs.Account, sig.Hash{}, heirs)))
	require.NotEmpty(t, s.ends(s.asking(3, heirs.Account, sig.Hash{}, heirs)))
	require.NotEmpty(t, s.ends(s.claiming(3, ownedBy(3, 8), heirs)))
	s.inherits(heirs)
	s.requireOwner(3, 8, 3, 7)

	s.replaceOn(3, 3, 8, 7)
	require.Empty(t, s.ends(s.confirming(3, heirs)))
	s.requireOwner(3, 8, 7) // the witness has the last word
	s.inherits(heirs)
	s.requireOwner(3, 7, 3, 8)
}

func TestABequestWaitsForTheOpenCallsOfTheKeysThatItRemoves(t *testing.T) {
	for key, genesis := range map[byte][]authority.Heirs{1: nil, 8: {ownedBy(1, 8)}} {
		s := newOpenStory(t, nil, genesis...)
		signed := func(sub *submission) *submission {
			if key != 1 {
				sub.forKeeper()
			}
			return sub
		}
		s.replaceOn(witness, 1, 1, 7)
		require.Empty(t, s.ends(s.confirming(witness, ownedBy(1, 7))))
		s.replaceOn(3, 1, 1, key) // which signs the leg there too
		s.cutOff = 3
		open := signed(s.bundle(key, 3, add(1, 1)))
		s.run(2)
		bequest := s.confirming(witness, ownedBy(1, 7))
		s.run(6)
		placeOf := func(sub *submission) int {
			return slices.IndexFunc(s.chains[1].history, func(f final) bool { return f.ID == sub.id })
		}
		require.Equal(t, -1, placeOf(bequest), "it has not waited")
		require.NoError(t, s.chains[1].restore(s.slot))
		late := signed(s.tx(key, set(0, 5)))
		s.run(1)
		s.expect(late, wire.Conflict, s.slot)

		s.cutOff = 0
		s.run(int(s.params.Deadline))
		require.Empty(t, s.ends(open))
		require.Empty(t, s.ends(bequest))
		require.Less(t, placeOf(open), placeOf(bequest))
		s.requireOwner(1, 7, key)
	}
}

func TestABequestThatAbortsLeavesTheKeysInUse(t *testing.T) {
	s := newOpenStory(t, nil)
	require.NotEmpty(t, s.ends(s.confirming(witness, ownedBy(1, founder))))
	s.requireOwner(1, 1, founder)
}

func TestAFalseBequestHindersNoCall(t *testing.T) {
	s := newOpenStory(t, nil)
	s.replaceOn(witness, 1, 1, 7)
	require.Empty(t, s.ends(s.confirming(witness, ownedBy(1, 7))))
	s.cutOff = witness
	s.confirming(witness, ownedBy(1, founder))
	s.run(2)
	s.requireOwner(1, 1, founder)
}

func TestInheritedKeysGiveWayToThoseThatReplacedThem(t *testing.T) {
	session := app.KeyChange{Add: []app.Grant{{Key: app.Account{9}, Role: app.SessionKey, Methods: []string{"run"}, Expires: timeOf(1000).Std().Unix()}}}
	for name, c := range map[string]struct {
		closed      bool
		list        uint64
		change      *app.KeyChange
		owner, gone byte
	}{
		"sent to an open chain":     {false, 0, nil, 8, 7},
		"sent to a closed one":      {true, authority.FromRegistered + 9, nil, 8, 7},
		"unless from another chain": {true, 9, nil, 7, 8},
		"with a session":            {false, 0, &session, 8, 9},
		"unless they are changed":   {false, 0, new(newOwner(6)), 7, 8},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOpenStory(t, func(config *resolve.Config) { config.Inherits = c.closed })
			if s.replaceOn(witness, 1, 1, 7); c.closed {
				s.requireCommit(s.tx(founder).bequeathing(c.list, 0, 1, 1, 7))
			} else {
				s.inherits(ownedBy(1, 7))
			}
			if c.change != nil {
				s.requireCommit(s.tx(7).changingKeeper(*c.change))
			}
			s.replaceOn(witness, 1, 7, 8)
			s.inherits(ownedBy(1, 8))
			s.requireOwner(1, c.owner, 1, c.gone)
		})
	}
}

// Version 6 leaves the same state as if the account had named those keys itself.
func TestKeysThatVersion6HasSentGiveWayToThoseThatReplacedThem(t *testing.T) {
	s := newOpenStory(t, nil)
	s.under(6)
	s.requireCommit(s.tx(founder).bequeathing(9, 0, 1, 1, 7))
	s.under(wire.NewestRules)
	s.replaceOn(witness, 1, 1, 8)
	s.inherits(ownedBy(1, 8))
	stolen := s.tx(7, set(0, 5)).forKeeper()
	s.run(1)
	var broken error
	if s.reasonOf(stolen).Cause == wire.Committed {
		broken = errors.New("the replaced key still acts for an account that has never changed its keys on this chain")
	}
	knownbug.Shows(t, broken)
}

func TestAClosedChainsOwnerCannotTakeAnAccount(t *testing.T) {
	s := newOpenStory(t, inheriting)
	s.requireCommit(s.tx(founder).bequeathing(9, 0, 1, 1, founder))
	taken := s.tx(founder, set(0, 5)).forKeeper()
	s.run(1)
	var broken error
	if s.reasonOf(taken).Cause == wire.Committed {
		broken = errors.New("the owner's key acts for an account that the older chain knows nothing of")
	}
	knownbug.Shows(t, broken)
}

func TestAReplicaThatCannotReadItsGenesisDataGivesNoVerdictOnKeys(t *testing.T) {
	s := newOpenStory(t, func(c *resolve.Config) {
		c.GenesisHeirs = func() (map[app.Account]authority.Heirs, error) { return nil, fs.ErrNotExist }
	}, ownedBy(3, 8))
	s.replaceOn(witness, 3, 3, 7)
	s.confirming(witness, ownedBy(3, 7))
	s.run(1)
	require.ErrorIs(t, s.chains[1].stopped, resolve.ErrUnreadable)
}

func TestOldSlotsKnowNoInheritedKeys(t *testing.T) {
	s := newStory(t, ownedByFounder)
	s.under(5)
	s.requireRefusal(s.tx(founder).bequeathing(9, 0, 1, 1, 7), app.ErrUnknownMethod)
	s.requireRefusal(s.tx(1).bequeathing(9, 0, 1, 1, 7), app.ErrUnknownMethod)
}
