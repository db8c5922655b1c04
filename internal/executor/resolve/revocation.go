package resolve

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

// No call becomes final after a change that takes its key's authority away. A yes cannot be taken back, so the change waits for
// the calls of those keys that have said yes or are stacked. From its first run until its end, those keys' other calls are refused.
// So the holder of a key cannot prolong the wait.
//
// No change of keys is waited for, since it judges its signer on an entry that it holds. It is refused only for the sake of one
// that outranks it, so that of two which revoke each other one goes on: a recovery key's wins, and otherwise the older.
//
// A bequest to an open chain takes keys from one account, and waits in the same way.

var keyBeingRevoked = wire.Reason{Cause: wire.Conflict, Detail: "a change of the account's keys that revokes its signer is under way"}

// grantee is a key of an account.
type grantee struct{ account, key app.Account }

func (it *item) grantee() grantee {
	a := it.actor()
	return grantee{a.account, a.key}
}

// revokesFor is the account of the keys that an item revokes.
func (it *item) revokesFor() app.Account {
	if it.heir != nil {
		return *it.heir
	}
	return it.account()
}

// revocations are the indexes for all this.
type revocations struct {
	pending    lines[grantee] // the open changes that revoke each
	recovering lines[grantee] // those of them that a recovery key has signed
	// changed has the accounts of which a change of keys has ended in this slot.
	changed map[app.Account]bool
	// bound lists the calls that have said yes or been stacked, and may have ended since. It is nil until a slot needs it.
	bound map[grantee][]*item
}

func (c *Chain) beingRevoked(it *item, a agent) bool {
	r, g := &c.revocations, grantee{a.account, a.key}
	switch {
	case !it.changesKeys():
		return len(r.pending[g]) > 0
	case c.quirks().UnrankedChanges:
		return false
	case a.role == authority.Recovery:
		return r.recovering[g].hasOlder(it)
	}
	return len(r.recovering[g]) > 0 || r.pending[g].hasOlder(it)
}

// noteRevoked takes from the run in c.call which keys a change revokes.
func (c *Chain) noteRevoked(it *item) {
	if c.bequestRevokes(it) {
		c.noteDisinherited(it)
		return
	} else if it.agent == nil || !it.changesKeys() {
		return
	}
	account := it.account()
	key := authority.EntryKey(account)
	if at := c.call.indexOf(key, c.keys.hash(key)); at >= 0 && c.call.touches[at].written && c.call.result.Err == nil {
		t := &c.call.touches[at]
		before, after := authority.Decode(account, c.tentative(t.cell)), authority.Decode(account, t.value)
		revoked := before.RevokedBy(&after)
		addSessions := func(counts func(before, after uint64) bool) {
			for _, g := range before.Grants {
				if !c.quirks().UnguardedCaps && !slices.Contains(revoked, g.Key) && c.setsCap(account, g, counts) {
					revoked = append(revoked, g.Key)
				}
			}
		}
		addSessions(func(before, after uint64) bool { return after < before })
		if len(revoked) > 0 { // it must also wait for a session that it only renews, whose further calls would prolong that
			addSessions(func(_, _ uint64) bool { return true })
		}
		c.setRevoked(it, revoked)
	}
}

// bequestRevokes marks a bequest that may find calls under way. A closed chain has none, and an open one takes only legs.
func (c *Chain) bequestRevokes(it *item) bool {
	return c.bequeaths(it) && it.isLeg() && !c.quirks().OwnersBequeath
}

// noteDisinherited is noteRevoked for a bequest.
func (c *Chain) noteDisinherited(it *item) {
	if c.call.result.Err != nil || c.call.blockedOn != nil {
		return
	}
	c.setRevoked(it, nil)
	for i := range c.call.touches {
		t := &c.call.touches[i]
		if account, isEntry := authority.AccountOfEntry(t.key); isEntry && t.written {
			before, after := authority.Decode(account, c.tentative(t.cell)), authority.Decode(account, t.value)
			it.heir = &account
			c.setRevoked(it, before.RevokedBy(&after))
			return
		}
	}
}

// setsCap reports whether the run in c.call sets what a session may spend, in a way that counts.
func (c *Chain) setsCap(account app.Account, g authority.Grant, counts func(before, after uint64) bool) bool {
	sets := func(key string) bool {
		at := c.call.indexOf(key, c.keys.hash(key))
		if at < 0 || !c.call.touches[at].written {
			return false
		}
		t := &c.call.touches[at]
		before, _ := app.DecodeCounter(c.tentative(t.cell))
		after, _ := app.DecodeCounter(t.value)
		return counts(before, after)
	}
	return (g.Spends && sets(authority.AllowanceKey(account, g.Key))) || slices.ContainsFunc(g.Assets, func(a authority.Asset) bool {
		return sets(authority.AssetAllowanceKey(account, g.Key, a))
	})
}

func (c *Chain) setRevoked(it *item, keys []app.Account) {
	c.indexRevoked(it, lines[grantee].remove)
	it.revoked = keys
	c.indexRevoked(it, lines[grantee].add)
}

func (c *Chain) indexRevoked(it *item, change func(lines[grantee], grantee, *item)) {
	for _, key := range it.revoked {
		g := grantee{it.revokesFor(), key}
		if change(c.revocations.pending, g, it); it.actor().role == authority.Recovery {
			change(c.revocations.recovering, g, it)
		}
	}
}

// isBound reports whether a call can commit without its key being judged again.
func (it *item) isBound() bool {
	return (it.stage == voted || it.stage == stacked) && it.effect.reason.Cause == wire.Committed && !it.changesKeys() && it.heir == nil
}

func (r *revocations) note(it *item) {
	if r.bound != nil && it.isBound() {
		r.bound[it.grantee()] = append(r.bound[it.grantee()], it)
	}
}

// outlasted reports whether a call of a key that a change revokes could become final after it.
func (c *Chain) outlasted(it *item) bool {
	r := &c.revocations
	if len(it.revoked) > 0 && r.bound == nil {
		r.bound = map[grantee][]*item{}
		for other := range c.items.all() { // their order does not matter
			r.note(other)
		}
	}
	return slices.ContainsFunc(it.revoked, func(key app.Account) bool {
		return slices.ContainsFunc(r.bound[grantee{it.revokesFor(), key}], (*item).isBound)
	})
}

// stillOutlasted spares a waiting change a run, unless another may just have added a key that this one has to revoke too.
func (c *Chain) stillOutlasted(it *item) bool {
	return c.outlasted(it) && (!c.revocations.changed[it.revokesFor()] || c.quirks().UnrankedChanges)
}

// awaitRevoked has a change tried again in the next slot.
func (c *Chain) awaitRevoked(it *item) {
	if c.wait(it, deferred) {
		c.setTimer(it, c.slot+1)
	}
}

// outwaitsHolders marks a transaction that changes keys, which no open bundle may defeat. It holds nothing, and the legs behind it
// give up by themselves, so its wait makes no lasting deadlock.
func (c *Chain) outwaitsHolders(it *item) bool {
	return !it.isLeg() && it.changesKeys() && !c.quirks().ImpatientChanges
}

// mustGetInLine marks a key's oldest revocation, which no flood of waiting calls may crowd out. Each waits for an open call of its
// account, so the limits on those bound them.
func (c *Chain) mustGetInLine(it *item) bool {
	return len(it.revoked) > 0 && len(it.args) <= lightBytes && len(it.sender.waiting) == 0
}

// mustGetInQueue marks a key's oldest change, for which other keys' changes cannot fill the queue at their account's entry.
func (c *Chain) mustGetInQueue(it *item) bool {
	return it.changesKeys() && !it.sender.waiting.hasOlder(it) && !c.quirks().UnrankedChanges
}
