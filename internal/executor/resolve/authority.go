package resolve

import (
	"encoding/binary"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

// A key's authority is judged on final state, without a hold: when its leg takes its place, and again whenever the leg is woken.
// What becomes of a leg that has said yes since is in revocation.go.

// agent is a key that acts for an account, other than as its first owner in an ordinary call.
type agent struct {
	account, key app.Account
	role         authority.Role
}

func (a *agent) Code(c *codec.Coder) {
	a.account.Code(c)
	a.key.Code(c)
	codec.Uint(c, &a.role)
}

// actor is the item's agent, or stands in for it.
func (it *item) actor() agent {
	if it.agent == nil {
		return agent{it.signer, it.signer, authority.Owner}
	}
	return *it.agent
}

// account is the one that the call runs as, and whose history has it.
func (it *item) account() app.Account {
	if it.agent == nil {
		return it.signer
	}
	return it.agent.account
}

// changesKeys marks a call whose holds only other changes of the same account's keys wait for, or a session that it grants.
func (it *item) changesKeys() bool { return it.method == authority.SetKeys }

// bequeaths marks a call that gives accounts the keys of an older chain.
func (c *Chain) bequeaths(it *item) bool {
	return it.method == authority.Inherit && !c.quirks().NoBequests
}

// heirsInGenesis stops the replica if the data cannot be read, as its state would.
func (c *Chain) heirsInGenesis(account app.Account) (heirs authority.Heirs, listed bool) {
	var all map[app.Account]authority.Heirs
	if c.cfg.GenesisHeirs != nil && c.guard.err == nil {
		all, c.guard.err = c.cfg.GenesisHeirs()
	}
	c.guard.haltIfFailed()
	heirs, listed = all[account]
	return heirs, listed
}

var notTheOwner = reasonOf(app.ErrNotAuthorized.Withf("only the owner of a chain that was registered after the genesis sends inherited keys"))

// awaitsKeys reports whether the chain is closed, and waits for the keys that its accounts inherit.
func (c *Chain) awaitsKeys() bool {
	if c.cfg.Inherits && !c.unretired.opened {
		c.unretired.opened = c.finalValue(authority.OpenedKey) != nil
		return !c.unretired.opened
	}
	return false
}

// authorize gives a new item the account that its leg names, or else a refusal. It then stays its key's alone.
func (c *Chain) authorize(it *item, leg *wire.Leg) {
	if c.bequeaths(it) { // the registry names the owner's key, whatever becomes of that key's account here
		if leg.Signer != c.cfg.Owner || leg.Account != nil {
			it.refusal = notTheOwner
		}
		return
	} else if c.awaitsKeys() {
		it.refusal = reasonOf(app.ErrClosed)
		return
	}
	if leg.Account == nil && !it.changesKeys() && c.ownsItself(&it.signer) {
		if len(c.revocations.pending) > 0 && c.beingRevoked(it, it.actor()) {
			it.refusal = keyBeingRevoked
		}
		return
	}
	a := agent{account: leg.ActsFor(), key: leg.Signer}
	var no wire.Reason
	if a.role, no = c.judge(it, &a); a.role == 0 {
		it.refusal = no
		return
	}
	it.agent, it.signer = &a, a.account
	if it.changesKeys() { // in the account's line, a stolen key could crowd it out
		it.signer = app.Account(sig.Digest("harborline/changes-of-keys/1", &a.key))
	}
}

const roleChanged = "the signer's role changed while the call waited"

// reauthorize has a woken item say no if its key has lost its role.
func (c *Chain) reauthorize(it *item) {
	if it.refused() || it.effect.reason.Cause != wire.Committed || c.bequeaths(it) ||
		(it.agent == nil && c.ownsItself(&it.signer) && !c.beingRevoked(it, it.actor())) {
		return
	}
	a := it.actor()
	if role, no := c.judge(it, &a); role == 0 {
		it.effect.reason = no
	} else if role != a.role && c.quirks().RefusedRegrants {
		it.effect.reason = reasonOf(app.ErrNotAuthorized.Withf(roleChanged))
	} else if role != a.role { // its sender's later calls may rely on the keys that it would have used in the old one
		it.effect.reason = wire.Reason{Cause: wire.Conflict, Detail: roleChanged}
	}
}

func (c *Chain) judge(it *item, a *agent) (authority.Role, wire.Reason) {
	entry := authority.Decode(a.account, c.finalValue(authority.EntryKey(a.account)))
	role, err := entry.Judge(a.key, wire.CallsOf(it.methodToRun(), it.args), c.time)
	if err != nil {
		return 0, reasonOf(app.ErrNotAuthorized.Withf("%v", err))
	} else if c.beingRevoked(it, *a) {
		return 0, keyBeingRevoked
	}
	return role, wire.Reason{}
}

// finalValue includes what this slot has made final so far.
func (c *Chain) finalValue(key string) []byte { return c.keys.read(c.keys.get(key)) }

// unretired remembers which of the counters at authority.RetiredKey are zero, and that the chain is open. No result depends on it.
type unretired struct {
	opened  bool
	all     bool
	buckets *[1 << (8 * authority.BucketBytes) / 64]uint64 // a bit for each; nil until some first key is found retired
}

// ownsItself reports whether an account's first key is sure to be an owner.
func (c *Chain) ownsItself(account *app.Account) bool {
	return c.unretired.all || c.bucketIsUnretired(account)
}

func (c *Chain) bucketIsUnretired(account *app.Account) bool {
	u := &c.unretired
	if u.buckets == nil {
		if u.all = c.finalValue(authority.RetiredKey(nil)) == nil; u.all {
			return true
		}
		u.buckets = new([len(u.buckets)]uint64)
	}
	word, bit := u.bitOf(account)
	if *word&bit == 0 && c.finalValue(authority.RetiredKey(account[:authority.BucketBytes])) == nil {
		*word |= bit
	}
	return *word&bit != 0
}

func (u *unretired) bitOf(account *app.Account) (word *uint64, bit uint64) {
	bucket := binary.BigEndian.Uint16(account[:])
	return &u.buckets[bucket/64], 1 << (bucket % 64)
}

// forget follows the end of a change of an account's keys.
func (u *unretired) forget(account app.Account) {
	if u.all = false; u.buckets != nil {
		word, bit := u.bitOf(&account)
		*word &^= bit
	}
}
