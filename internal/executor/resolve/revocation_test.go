package resolve_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// In these stories a thief has the first key of sender 1's account, and this sender has its recovery key.
const rescuer = 9

func (s *submission) changingKeeper(change app.KeyChange) *submission {
	edit := s.changing(change).edit
	s.edit = func(l *wire.Leg) {
		if edit(l); l.Signer != keeper {
			l.Account = &keeper
		}
	}
	return s
}

func newOwner(key byte) app.KeyChange {
	return app.KeyChange{Add: []app.Grant{{Key: app.Account{key}, Role: app.OwnerKey}}}
}

func (s *story) replaceOwners(sender byte) *submission {
	return s.tx(sender).changingKeeper(app.KeyChange{RemoveAll: true, Add: newOwner(8).Add})
}

func (s *story) nameRescuer() {
	s.bundle(1, 2).changing(app.KeyChange{Add: []app.Grant{{Key: app.Account{rescuer}, Role: app.RecoveryKey}}})
	s.run(2)
}

// outrun has the thief go on to a new owner key again and again, and open a bundle with each that lasts until its deadline.
func (s *story) outrun(send func(key byte) *submission) (replacement *submission) {
	s.nameRescuer()
	s.cutOff = 3
	for key, next := byte(1), byte(20); next < 40; key, next = next, next+1 {
		if leg := s.bundle(key, 3, add(0, 1)); key != 1 {
			leg.forKeeper()
		}
		s.run(1)
		if send(key).changingKeeper(newOwner(next)); replacement == nil {
			replacement = s.replaceOwners(rescuer)
		}
		s.run(10)
	}
	return replacement
}

func (s *story) fillState() { s.chains[1].configure(func(c *resolve.Config) { c.StateLimit = 1 }) }

func TestAThiefCannotStopTheReplacementOfHisKeys(t *testing.T) {
	for name, play := range map[string]func(*story) *submission{
		"new keys by transactions": func(s *story) *submission {
			return s.outrun(func(key byte) *submission { return s.tx(key) })
		},
		"new keys by bundles": func(s *story) *submission {
			return s.outrun(func(key byte) *submission { return s.bundle(key, 2) })
		},
		"a full queue": func(s *story) *submission {
			s.nameRescuer()
			s.limit(resolve.CallsPerKey, 1)
			s.bundle(1, 2).changing(newOwner(20))
			s.tx(1).changing(newOwner(21))
			return s.replaceOwners(rescuer)
		},
		"a full entry": func(s *story) *submission {
			s.nameRescuer()
			change, caps := app.KeyChange{RemoveAll: true}, map[string]uint64{}
			for asset := range 8 {
				caps[fmt.Sprintf("%064d", asset)] = 0
			}
			for key := range byte(8) {
				change.Add = append(change.Add, app.Grant{
					Key: app.Account{20 + key}, Role: app.SessionKey, Methods: []string{"x"}, Expires: timeOf(100_000).Std().Unix(), SpendAssets: caps,
				})
			}
			change.Add[0].SpendAssets = map[string]uint64{fmt.Sprintf("%064d", 0): 0}
			s.tx(1).changing(change)
			return s.replaceOwners(rescuer)
		},
		"a full state": func(s *story) *submission {
			s.fillState()
			return s.replaceOwners(1)
		},
		"no reserve and no owner": func(s *story) *submission {
			s.nameRescuer()
			s.tx(1).changing(app.KeyChange{RemoveAll: true})
			s.run(1)
			s.useUpReserve()
			return s.replaceOwners(rescuer)
		},
		"a full state and no owner": func(s *story) *submission {
			s.nameRescuer()
			s.fillState()
			s.tx(1).changing(app.KeyChange{RemoveAll: true})
			return s.replaceOwners(rescuer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			mendedSinceFourth(t, func(s *story) bool {
				replacement := play(s)
				s.run(5)
				return s.committed(replacement)
			})
		})
	}
}

func (s *story) useUpReserve() {
	s.fillState()
	s.chains[1].dense.SetStateSize(0, 2*app.StateReserveBytes)
	s.chains[1].sparse.SetStateSize(0, 2*app.StateReserveBytes)
	require.NoError(s.t, s.chains[1].endFork())
}

// No rule can find room for every free account in a bounded state, so this is a stated limit.
func TestAFirstChangeOfKeysWaitsForRoomOnceTheReserveIsUsedUp(t *testing.T) {
	s := newStory(t)
	s.under(wire.NewestRules)
	s.useUpReserve()
	refused := s.replaceOwners(1)
	s.run(1)
	s.expect(refused, wire.StateFull, s.slot)
	s.requireCommit(s.tx(1)) // the first key is still the owner

	s.chains[1].configure(func(c *resolve.Config) { c.StateLimit = wire.MaxStateLimit })
	s.requireCommit(s.replaceOwners(1))
	s.requireRefusal(s.tx(1), app.ErrNotAuthorized)
}

// spending has every call count against its session's cap. No change can go ahead of one that holds its cap and has read the time.
func spending(readsTime bool) func(*resolve.Config) {
	a := app.New("scripted", 1)
	app.Call(a, "run", "", func(ctx *app.Context, _ script) (app.None, error) {
		if ctx.CountSpending(5); readsTime {
			ctx.Time()
		}
		return app.None{}, nil
	})
	return func(c *resolve.Config) { c.App = a }
}

func capAt(spend uint64) app.KeyChange {
	return app.KeyChange{Add: []app.Grant{
		{Key: furtherKey, Role: app.SessionKey, Methods: []string{"run"}, Expires: timeOf(100_000).Std().Unix(), Spend: spend},
	}}
}

func TestARevocationThatAlsoSetsACapOutwaitsThatSessionsBundle(t *testing.T) {
	replacement := app.KeyChange{RemoveAll: true, Add: append(newOwner(8).Add, capAt(100).Add...)}
	for name, revoke := range map[string]func(*story) *submission{
		"a lower cap": func(s *story) *submission { return s.tx(1).changing(capAt(1)) },
		"a recovery":  func(s *story) *submission { return s.tx(rescuer).changingKeeper(replacement) },
		"a removal with a renewal": func(s *story) *submission {
			return s.tx(1).changing(app.KeyChange{Remove: []app.Account{{6}}, Add: capAt(200).Add})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, contended, spending(true))
			s.under(wire.NewestRules)
			s.nameRescuer()
			s.tx(1).changing(app.KeyChange{Add: append(newOwner(6).Add, capAt(100).Add...)})
			s.cutOff = 2
			s.bundle(7, 2).forKeeper()
			s.run(1)
			revocation := revoke(s)
			for range s.params.Deadline / 10 { // each change that ends has the revocation run again
				s.bundle(6, 3).changingKeeper(app.KeyChange{})
				s.run(10)
			}
			s.run(1)
			require.True(t, s.committed(revocation), s.endings([]*submission{revocation}))
		})
	}
}

func TestARemovalThatRenewsABusySessionIsNotOutlastedByIt(t *testing.T) {
	for _, edits := range [][]func(*resolve.Config){{spending(true)}, {spending(true), contended}} {
		s := newStory(t, edits...)
		s.under(wire.NewestRules)
		s.tx(1).changing(app.KeyChange{Add: append(newOwner(6).Add, capAt(1000).Add...)})
		s.cutOff = 2
		s.bundle(7, 2).forKeeper()
		s.run(1)
		removal := s.tx(1).changing(app.KeyChange{Remove: []app.Account{{6}}, Add: capAt(2000).Add})
		for range s.params.Deadline/10 + 1 {
			s.run(10)
			s.bundle(7, 2).forKeeper()
		}
		require.True(t, s.committed(removal), s.endings([]*submission{removal}))
	}
}

func TestASessionCannotStopTheLoweringOfItsCap(t *testing.T) {
	mendedSinceFourth(t, func(s *story) bool {
		s.tx(1).changing(capAt(100))
		s.cutOff = 2
		s.bundle(7, 2).forKeeper()
		lowering := s.tx(1).changing(capAt(1))
		s.run(1 + int(s.params.Deadline))
		return s.committed(lowering)
	}, contended, spending(false))
}
