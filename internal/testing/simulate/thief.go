package simulate

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/sim"
)

// An account names a recovery key on each chain, and then loses its first key. The thief uses it, and keys that he adds, to keep the
// account from its recovery key. That sends each chain one transaction, which must commit.

var (
	// robbed has the stolen key, and the session that the thief grants himself.
	robbed = keyringOf(3)
	heir   = keyringOf(4).first
	gang   = []*sig.Key{robbed.first, keyringOf(5).first, keyringOf(6).first}
)

const maxThefts = 300

// robbery is how far that has come on one chain.
type robbery struct {
	guarded, recovered bool
	owners             *call // the last of the true owner
}

func (r *run) hasThief() bool {
	return hasIntrigues(r.result.Seed) && r.result.Seed%3 != 0 && !r.drops.uncontended
}

// scheduleRobbery has the thief begin just before the rescue, and go on until that is done.
func (r *run) scheduleRobbery() {
	if !r.hasThief() {
		return
	}
	notBefore, lead, burst, left := r.Upto(r.calmAt), r.Upto(300*ms), pick(r, 1, 4, 40), maxThefts
	var rescueAt time.Duration
	var turn func()
	turn = func() {
		unguarded := r.chainsWhere(func(c *robbery) bool { return !c.guarded })
		lost := r.chainsWhere(func(c *robbery) bool { return !c.recovered })
		switch {
		case len(lost) == 0:
			return
		case quirk.Of(quirk.Under(min(r.registry.RulesAt(r.log.state.Slot), thisRelease))).UnrankedChanges:
		case len(unguarded) > 0:
			r.insistOn(unguarded, robbed.first, app.KeyChange{Add: []app.Grant{{Key: robbed.recovery.Public(), Role: app.RecoveryKey}}})
		case r.Elapsed() >= notBefore:
			if rescueAt == 0 {
				rescueAt = r.Elapsed() + lead
			}
			for range min(r.Rand.IntN(burst+1), left) {
				left--
				r.offer(r.traffic.drawTheft())
			}
			if r.Elapsed() >= rescueAt {
				r.insistOn(lost, robbed.recovery, app.KeyChange{RemoveAll: true, Add: owners(heir)})
			}
		}
		r.After(20*ms, turn)
	}
	r.After(100*ms, turn)
}

func (r *run) chainsWhere(holds func(*robbery) bool) []wire.ChainID {
	return slices.DeleteFunc(slices.Clone(r.honestChains), func(chain wire.ChainID) bool { return !holds(&r.log.twin(chain).robbery) })
}

// insistOn sends a change to each of some chains, unless the last is still open there.
func (r *run) insistOn(chains []wire.ChainID, key *sig.Key, change app.KeyChange) {
	for _, chain := range chains {
		if c := &r.log.twin(chain).robbery; c.owners == nil || c.owners.over {
			c.owners = r.call(r.traffic.sign(new(traffic.Plan), []wire.ChainID{chain}, make([][]step, 1), time.Minute, changing(robbed, key, change)))
		}
	}
}

func owners(keys ...*sig.Key) (list []app.Grant) {
	for _, key := range keys {
		list = append(list, app.Grant{Key: key.Public(), Role: app.OwnerKey})
	}
	return list
}

// drawTheft makes a transaction or a bundle, perhaps with the lying chain. Each leg changes the account's keys or uses hot ones.
func (s *source) drawTheft() *submission {
	plan, chains := new(traffic.Plan), []wire.ChainID{pick(s.run, s.honestChains...)}
	if s.Chance(0.7) {
		chains = shuffled(s.run, s.chains())[:2+s.Rand.IntN(s.Network.ChainCount()-1)]
		plan.Decider = pick(s.run, 0, chains[0])
	}
	steps := make([][]step, len(chains))
	for i := range steps {
		steps[i] = pick(s.run, nil, []step{{Op: opStir, Amount: 1}}, []step{{Op: opStamp}})
	}
	s.saw("lie/thief")
	return s.sign(plan, chains, steps, time.Minute, func(leg *wire.Leg, steps []step) *sig.Key {
		key := pick(s.run, robbed.first, pick(s.run, gang...))
		if s.Chance(0.6) {
			return changing(robbed, key, s.drawHostileChange())(leg, steps)
		}
		return actFor(leg, robbed, pick(s.run, key, key, robbed.session))
	})
}

func (s *source) drawHostileChange() (change app.KeyChange) {
	session := app.Grant{Key: robbed.session.Public(), Role: app.SessionKey, Methods: []string{callDo}, Expires: sim.Epoch.AddDate(0, 6, 0).Unix(), Spend: 1}
	switch s.Rand.IntN(6) {
	case 0:
		return app.KeyChange{RemoveAll: true, Add: owners(some(s.run, gang)...)}
	case 1:
		return pick(s.run, app.KeyChange{Remove: []app.Account{robbed.recovery.Public()}}, app.KeyChange{Add: owners(robbed.recovery)})
	case 2: // fills the list
		for i := range authority.MaxKeys - 2 - s.Rand.IntN(len(gang)+1) {
			change.Add = append(change.Add, app.Grant{Key: app.Account{1, byte(i)}, Role: app.OwnerKey})
		}
		return change
	case 3: // fills its bytes
		const length = 32
		session.Methods = append(session.Methods, slices.Repeat([]string{strings.Repeat("m", length-1)}, authority.MaxEntryBytes/length-4-s.Rand.IntN(4))...)
		return app.KeyChange{Add: []app.Grant{session}}
	}
	return app.KeyChange{Add: append(owners(gang...), session)}
}

// attacksRecovery reports whether a leg would take the role of the robbed account's recovery key away.
func attacksRecovery(leg *wire.Leg) bool {
	var change app.KeyChange
	key := robbed.recovery.Public()
	return leg.Method == app.SetKeysCall && json.Unmarshal(leg.Args, &change) == nil && (slices.Contains(change.Remove, key) ||
		slices.ContainsFunc(change.Add, func(g app.Grant) bool { return g.Key == key && g.Role != app.RecoveryKey }))
}

func theftMayFail(s *submission, o wire.Outcome) bool {
	return s.Legs[0].ActsFor() == robbed.first.Public() && (o.Reason.Name == app.ErrNotAuthorized.Code || o.Reason.Name == app.ErrTooLarge.Code)
}

// checkRescue lets a rescue fail only on a chain that is suspended or migrates, or for a later try. checkAuthority sees that the thief's keys end with it.
func (t *twin) checkRescue(out *resolve.Output) {
	for _, o := range out.Outcomes {
		s, cause := t.traffic.byID[o.ID], o.Reason.Cause
		if s == nil {
			continue
		}
		switch leg := &s.Legs[s.Header.LegOn(t.chain)]; {
		case leg.Signer == robbed.recovery.Public():
			migrates := cause.Retryable() && t.replica.Chain.Migrating()
			t.holds(accountReturns, migrates || cause == wire.Committed || cause == wire.Lagging || cause == wire.Overtaken,
				"chain %d ends the recovery key's submission %d as %+v", t.chain, s.plan.Number, o.Reason)
			t.robbery.recovered = t.robbery.recovered || cause == wire.Committed
		case cause == wire.Committed && leg.ActsFor() == robbed.first.Public():
			t.holds(accountReturns, !attacksRecovery(leg), "on chain %d submission %d removes the recovery key", t.chain, s.plan.Number)
			t.robbery.guarded = true
		}
	}
}

func (r *run) lostAccount() string {
	if lost := r.chainsWhere(func(c *robbery) bool { return !c.recovered }); r.hasThief() && len(lost) > 0 {
		return fmt.Sprintf("the thief still has the account on chains %v", lost)
	}
	return ""
}
