package resolve

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/authority"
	"harborline.example/harborline/internal/wire"
)

// No call becomes final after a change that takes its key's authority away. A yes cannot be taken back, so the change waits for
// the calls of those keys that have said yes or are stacked. From its first run until its end, those keys' other calls are refused.
// So the holder of a key cannot prolong the wait.
//
// Changes of keys are exempt from both, since they judge their signers on an entry that they hold.

var keyBeingRevoked = wire.Reason{Cause: wire.Conflict, Detail: "a change of the account's keys that revokes its signer is under way"}

// grantee is a key of an account.
type grantee struct{ account, key app.Account }

func (it *item) grantee() grantee {
	a := it.actor()
	return grantee{a.account, a.key}
}

// revocations are the indexes for all this.
type revocations struct {
	pending map[grantee]int // how many open changes revoke each
	// bound lists the calls that have said yes or been stacked, and may have ended since. It is nil until a slot needs it.
	bound map[grantee][]*item
}

func (c *Chain) beingRevoked(it *item, g grantee) bool {
	return c.revocations.pending[g] > 0 && !it.changesKeys()
}

// noteRevoked takes from the run in c.call which keys a change revokes.
func (c *Chain) noteRevoked(it *item) {
	if it.agent == nil || !it.changesKeys() {
		return
	}
	account := it.account()
	key := authority.EntryKey(account)
	if at := c.call.indexOf(key, c.keys.hash(key)); at >= 0 && c.call.touches[at].written && c.call.result.Err == nil {
		t := &c.call.touches[at]
		before, after := authority.Decode(account, c.tentative(t.cell)), authority.Decode(account, t.value)
		c.setRevoked(it, before.RevokedBy(&after))
	}
}

func (c *Chain) setRevoked(it *item, keys []app.Account) {
	c.countRevoked(it, -1)
	it.revoked = keys
	c.countRevoked(it, 1)
}

func (c *Chain) countRevoked(it *item, sign int) {
	for _, key := range it.revoked {
		g := grantee{it.account(), key}
		if c.revocations.pending[g] += sign; c.revocations.pending[g] == 0 {
			delete(c.revocations.pending, g)
		}
	}
}

// isBound reports whether a call can commit without its key being judged again.
func (it *item) isBound() bool {
	return (it.stage == voted || it.stage == stacked) && it.effect.reason.Cause == wire.Committed && !it.changesKeys()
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
		for _, other := range c.items { // their order does not matter
			r.note(other)
		}
	}
	return slices.ContainsFunc(it.revoked, func(key app.Account) bool {
		return slices.ContainsFunc(r.bound[grantee{it.account(), key}], (*item).isBound)
	})
}

// awaitRevoked has a change tried again in the next slot.
func (c *Chain) awaitRevoked(it *item) {
	if c.wait(it, deferred) {
		c.setTimer(it, c.slot+1)
	}
}

// mustGetInLine marks a key's oldest revocation, which no flood of waiting calls may crowd out. Each waits for an open call of its
// account, so the limits on those bound them.
func (c *Chain) mustGetInLine(it *item) bool {
	return len(it.revoked) > 0 && len(it.args) <= lightBytes && len(c.senders[it.signer]) == 0
}
