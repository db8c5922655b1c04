package simulate

import (
	"encoding/json"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/sim"
)

// Two seeds in keysEvery have legs of several calls, and accounts whose keys change while they are in use.
const keysEvery = 13

// keyring is an account's first key, and two that it may grant.
type keyring struct{ first, session, recovery *sig.Key }

var keyrings = []keyring{keyringOf(1), keyringOf(2)}

func keyringOf(account byte) keyring {
	key := func(role byte) *sig.Key { return sig.NewKey(sig.Seed{account, role, 'k'}) }
	return keyring{key(0), key(1), key(2)}
}

func (s *source) hasKeys() bool {
	return (s.result.Seed%keysEvery == 1 || s.result.Seed%keysEvery == 2) && s.Network.Rules().Since4() && !s.drops.uncontended
}

// legEdit changes a leg that makes one call with some steps. It returns the key that is to sign, or nil for the leg's own.
type legEdit func(leg *wire.Leg, steps []step) *sig.Key

// vary may cut a leg's steps into two calls, and give it to an account with further keys.
func (s *source) vary(leg *wire.Leg, steps []step) (signer *sig.Key) {
	if !s.hasKeys() {
		return nil
	}
	if s.Chance(0.5) {
		ring := pick(s.run, keyrings...)
		signer, steps = actFor(leg, ring, pick(s.run, ring.first, ring.session)), append(slices.Clip(steps), step{Op: opSpend, Amount: 1})
	}
	cut := len(steps)
	if s.Chance(0.4) {
		cut = s.Rand.IntN(len(steps) + 1)
		leg.MoreCalls = []wire.LegCall{{Method: callDo, Args: asJSON(steps[cut:])}}
	}
	leg.Args = asJSON(steps[:cut])
	return signer
}

func actFor(leg *wire.Leg, ring keyring, key *sig.Key) *sig.Key {
	if key != ring.first {
		leg.Account = new(ring.first.Public())
	}
	return key
}

func asJSON(value any) []byte {
	data, _ := json.Marshal(value) // arguments hold only numbers and strings
	return data
}

// offerKeyChange changes an account's keys on one or more chains.
func (s *source) offerKeyChange() {
	ring := pick(s.run, keyrings...)
	session := app.Grant{
		Key: ring.session.Public(), Role: app.SessionKey, Methods: []string{callDo}, Expires: sim.Epoch.AddDate(0, 6, 0).Unix(), Spend: 4,
	}
	recovery, first := app.Grant{Key: ring.recovery.Public(), Role: app.RecoveryKey}, app.Grant{Key: ring.first.Public(), Role: app.OwnerKey}
	all := app.KeyChange{Add: []app.Grant{session, recovery, first}}
	change := pick(s.run, all, all, all,
		app.KeyChange{Remove: []app.Account{session.Key}}, app.KeyChange{RemoveAll: true, Add: []app.Grant{recovery}})
	signer, chains, plan := pick(s.run, ring.first, ring.first, ring.recovery), some(s.run, s.honestChains), new(traffic.Plan)
	if len(chains) > 1 && s.Chance(0.3) {
		plan.Decider = pick(s.run, chains...)
	}
	s.offer(s.sign(plan, chains, make([][]step, len(chains)), time.Minute, changing(ring, signer, change)))
}

func changing(ring keyring, signer *sig.Key, change app.KeyChange) legEdit {
	return func(leg *wire.Leg, _ []step) *sig.Key {
		leg.Method, leg.Args = app.SetKeysCall, asJSON(change)
		return actFor(leg, ring, signer)
	}
}

// planned is a leg as the serial model runs it.
func planned(chain wire.ChainID, user int, leg *wire.Leg) traffic.Leg {
	method, args := leg.AsOneCall()
	session := slices.ContainsFunc(keyrings, func(ring keyring) bool { return ring.session.Public() == leg.Signer })
	p := traffic.Leg{Chain: chain, User: user, Signer: leg.ActsFor(), Key: leg.Signer, Session: session, Method: method, Args: args}
	if method == app.SetKeysCall {
		p.Time = wire.TimeOf(sim.Epoch)
	}
	return p
}

// keyChange is one that has committed on a chain.
type keyChange struct {
	slot    wire.Slot
	account sig.PublicKey
	app.KeyChange
}

// checkAuthority holds each outcome of a slot to the changes of keys so far. A call that commits has its authority at that point of
// the serial order, and one that is refused for it lacked it at some time since its place.
func (t *twin) checkAuthority(out *resolve.Output) {
	for i, o := range out.Outcomes {
		s := t.traffic.byID[o.ID]
		if s == nil || (!t.traffic.hasKeys() && !t.hasThief()) {
			continue
		}
		leg := &s.Legs[s.Header.LegOn(t.chain)]
		if o.Reason.Name == app.ErrNotAuthorized.Code && o.Culprit == t.chain && !attacksRecovery(leg) {
			t.holds(keysAuthority, t.everListed(leg, o.Place.Slot, out.Slot, false),
				"chain %d refuses submission %d, whose key was listed all along", t.chain, s.plan.Number)
		}
		if o.Reason.Cause == wire.Committed {
			t.holds(keysAuthority, t.everListed(leg, out.Slot+1, out.Slot, true),
				"chain %d commits submission %d after its key's removal", t.chain, s.plan.Number)
		}
		forParty := o.Reason.Cause == wire.Committed && leg.Method == errand.Call // which checkShape judges
		if !forParty && (o.Reason.Cause == wire.Committed || out.Calls[i].Signer != leg.Signer) {
			t.holds(keysAuthority, t.everListed(leg, o.Place.Slot, o.Place.Slot, true) && out.Calls[i].Signer == leg.ActsFor(),
				"chain %d counts submission %d for %s, though its key was not listed", t.chain, s.plan.Number, out.Calls[i].Signer)
		}
		if change := (keyChange{slot: out.Slot, account: leg.ActsFor()}); o.Reason.Cause == wire.Committed && leg.Method == app.SetKeysCall {
			_ = json.Unmarshal(leg.Args, &change.KeyChange) // the chain has decoded it too
			t.keyChanges = append(t.keyChanges, change)
		} else if o.Reason.Cause == wire.Committed && leg.Account != nil {
			t.saw("path/session")
		}
	}
}

// everListed reports whether a leg's key was listed for its account, or was not, at some time from one slot through another.
func (t *twin) everListed(leg *wire.Leg, from, through wire.Slot, want bool) bool {
	listed := leg.Account == nil
	for _, c := range t.keyChanges {
		if c.slot > through || (c.slot >= from && listed == want) {
			break
		}
		if c.account == leg.ActsFor() {
			recovers := slices.ContainsFunc(append([]keyring{robbed}, keyrings...), func(ring keyring) bool { return ring.recovery.Public() == leg.Signer })
			removed := slices.Contains(c.Remove, leg.Signer) || (c.RemoveAll && !recovers)
			listed = (listed && !removed) || slices.ContainsFunc(c.Add, func(g app.Grant) bool { return g.Key == leg.Signer })
		}
	}
	return listed == want
}
