// Package authority is the table in which each chain lists the keys that may act for an account, and what each may do.
//
// An account is named by its first key. Without an entry in the table, that key is its one owner. The table's keys in the state
// are too long for an application, so no call but SetKeys and Inherit can reach them, and no earlier state can hold one.
package authority

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// SetKeys is the call that changes an account's entry.
const SetKeys = "_set_keys"

// Limits of one account's entry. It is read, unmetered, for each leg that names the account.
const (
	MaxKeys       = 32
	MaxAssets     = 8 // that a session has caps for
	MaxEntryBytes = 4 << 10
)

const entryVersion = 1

// prefix makes each key longer than an application's 256 bytes.
var prefix = strings.Repeat("\x02", 256)

// EntryKey is where an account's Entry is stored.
func EntryKey(account sig.PublicKey) string { return prefix + string(account[:]) + "e" }

// AccountOfEntry undoes EntryKey.
func AccountOfEntry(key string) (account sig.PublicKey, is bool) {
	copy(account[:], strings.TrimPrefix(key, prefix))
	return account, IsKey(key) && key == EntryKey(account)
}

// AllowanceKey is the counter of what a session key may still spend.
func AllowanceKey(account, key sig.PublicKey) string {
	return prefix + string(account[:]) + string(key[:]) + "a"
}

// Asset names a kind of value that has a cap of its own.
type Asset string

// Code implements codec.Value.
func (a *Asset) Code(c *codec.Coder) { c.String((*string)(a), wire.MaxNameBytes) }

// AssetAllowanceKey is AllowanceKey for an asset.
func AssetAllowanceKey(account, key sig.PublicKey, asset Asset) string {
	both := sig.DigestBytes("harborline/allowance/1", append(key[:], asset...))
	return prefix + string(account[:]) + string(both[:]) + "s"
}

// RetiredKey counts how often a first key has ceased to be an owner, among the accounts that start with some bytes: none, or
// BucketBytes. It never falls. While it is zero, those accounts' own legs need no look at the table.
func RetiredKey(start []byte) string { return prefix + string(start) + "r" }

// BucketBytes is the length of the longer start.
const BucketBytes = 2

// IsKey reports whether a key of the state is one of this package's.
func IsKey(key string) bool { return len(key) > len(prefix) && strings.HasPrefix(key, prefix) }

// Role is what a key may do for an account.
type Role uint8

// The roles.
const (
	Owner          Role = iota + 1 // any call
	Session                        // some calls, for some time, and up to an allowance
	Recovery                       // only SetKeys
	LimitedSession                 // a Session with Limits
)

// IsSession reports whether the role is one of either kind.
func (r Role) IsSession() bool { return r == Session || r == LimitedSession }

// Grant is one key's part of an Entry.
type Grant struct {
	Key  sig.PublicKey
	Role Role

	// Of a session:
	Methods []byte   // each followed by a zero byte
	Expires uint64   // the first second since 1970 in which it does not count
	Spends  bool     // it was given an allowance
	Assets  []Asset  // for which it has further allowances
	Terms   sig.Hash // of a LimitedSession: the digest of its Limits as they were granted
}

// Expired reports whether a session has ended.
func (g *Grant) Expired(now wire.Time) bool {
	return g.Role.IsSession() && uint64(now.Std().Unix()) >= g.Expires
}

func (g *Grant) lists(method string) bool {
	for rest := g.Methods; len(rest) > 0; {
		var listed []byte
		if listed, rest, _ = bytes.Cut(rest, []byte{0}); string(listed) == method {
			return true
		}
	}
	return false
}

// Entry is an account's keys.
type Entry struct {
	Grants []Grant
	// Ended are the sessions whose allowances have yet to be deleted. Their legs may hold those, so a revocation that deleted one
	// would have to wait for the key that it revokes. An owner among them is only padding.
	Ended []Grant
	// Inherited says that Inherit has named its owners and recovery keys, and the account has not changed them since.
	Inherited bool
}

// Decode reads what is stored at an account's EntryKey, which may be nothing. The entry shares its bytes.
func Decode(account sig.PublicKey, stored []byte) (e Entry) {
	if stored == nil {
		return Entry{Grants: []Grant{{Key: account, Role: Owner}}}
	}
	if err := codec.Decode(stored, &e); err != nil {
		panic("authority: an account's keys are damaged: " + err.Error())
	}
	return e
}

// Find returns a key's grant, whose role is zero if it has none.
func (e *Entry) Find(key sig.PublicKey) Grant {
	if at := slices.IndexFunc(e.Grants, func(g Grant) bool { return g.Key == key }); at >= 0 {
		return e.Grants[at]
	}
	return Grant{}
}

// RevokedBy lists the keys that may do less under another entry, or have another role there.
func (e *Entry) RevokedBy(after *Entry) (keys []sig.PublicKey) {
	for _, g := range e.Grants {
		next := after.Find(g.Key)
		kept := next.Role == g.Role && next.Terms == g.Terms && next.Expires >= g.Expires
		for method := range bytes.SplitSeq(g.Methods, []byte{0}) {
			kept = kept && (len(method) == 0 || next.lists(string(method)))
		}
		if !kept {
			keys = append(keys, g.Key)
		}
	}
	return keys
}

// Judge returns the role in which a key may make a leg's calls at a time, or else why it may not.
func (e *Entry) Judge(key sig.PublicKey, calls []wire.LegCall, now wire.Time) (Role, error) {
	g := e.Find(key)
	switch {
	case g.Role == 0:
		return 0, errors.New("the signer is not one of the account's keys on this chain")
	case g.Expired(now):
		return 0, fmt.Errorf("the session ended at %s", time.Unix(int64(g.Expires), 0).UTC().Format(time.RFC3339))
	}
	for _, call := range calls {
		if g.Role.IsSession() && !g.lists(call.Method) {
			return 0, fmt.Errorf("the session may not call %+.20q", call.Method)
		}
		if g.Role == Recovery && call.Method != SetKeys {
			return 0, errors.New("a recovery key may only change the account's keys")
		}
	}
	return g.Role, nil
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	c.Version(entryVersion)
	codec.List(c, &e.Grants, MaxKeys)
	codec.List(c, &e.Ended, MaxKeys)
	c.Mark(1, &e.Inherited)
}

// Code implements codec.Value.
func (g *Grant) Code(c *codec.Coder) {
	g.Key.Code(c)
	if codec.Uint(c, &g.Role); g.Role.IsSession() {
		c.Bytes(&g.Methods, wire.MaxSubmissionBytes)
		codec.Uint(c, &g.Expires)
		c.Bool(&g.Spends)
		codec.List(c, &g.Assets, MaxAssets)
	}
	if g.Role == LimitedSession {
		c.Fixed(g.Terms[:])
	}
}
