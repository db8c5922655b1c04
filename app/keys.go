package app

import (
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// Every chain but an EVM chain lets an account have further keys. An application needs no code for that.
const (
	// SetKeysCall takes a KeyChange, and returns KeysChanged.
	SetKeysCall = authority.SetKeys
	// KeysQuery takes a KeyHolder, and returns the account's Grants.
	KeysQuery = "_keys"
)

// MaxSession is the longest that a session may last.
const MaxSession = 366 * 24 * time.Hour

// The refusals that concern keys.
var (
	ErrNotAuthorized = NewError("not_authorized", "the signer may not do this for the account")
	ErrOverCap       = NewError("over_cap", "the session may not spend so much")
)

// Role is what a key may do for an account.
type Role string

// The roles. An account's first key begins as its one owner.
const (
	// OwnerKey may make any call. It may change all keys but recovery keys, and name those while the account has none.
	OwnerKey Role = "owner"
	// SessionKey may make some calls, for some time, and spend up to a cap.
	SessionKey Role = "session"
	// RecoveryKey may change all keys, and make no other call.
	RecoveryKey Role = "recovery"
)

var roles = []Role{authority.Owner: OwnerKey, authority.Session: SessionKey, authority.Recovery: RecoveryKey, authority.LimitedSession: SessionKey}

// Grant lets a key act for an account on one chain.
type Grant struct {
	Key     Account  `json:"key"`
	Role    Role     `json:"role" doc:"owner, session or recovery"`
	Methods []string `json:"methods,omitempty" doc:"the calls that a session may make"`
	Expires int64    `json:"expires,omitempty" doc:"when a session ends, in seconds since 1970"`
	Spend   uint64   `json:"spend,omitempty" doc:"how much a session may yet take from the account's counters, such as its balance"`
	// SpendAssets are caps of their own. A session can spend nothing of an asset that is not listed.
	SpendAssets map[string]uint64 `json:"spend_assets,omitempty" doc:"the same for each of up to 8 assets, by its name"`
	Payees      []Payee           `json:"payees,omitempty" doc:"up to 16; with any, a session can spend only by paying them"`
	Period      int64             `json:"period,omitempty" doc:"in seconds from the grant; with one, a session's caps are for each period"`
}

// KeyChange changes the keys of a leg's account. It removes first, and then adds.
type KeyChange struct {
	Add       []Grant   `json:"add,omitempty" doc:"each replaces any grant that its key has"`
	Remove    []Account `json:"remove,omitempty"`
	RemoveAll bool      `json:"remove_all,omitempty" doc:"removes every owner and session, and keeps the recovery keys"`
}

// KeysChanged is the result of a KeyChange.
type KeysChanged struct {
	Added   int `json:"added"`
	Removed int `json:"removed"`
}

// KeyHolder asks about an account.
type KeyHolder struct {
	Account Account `json:"account"`
}

// DescribeKeys lists SetKeysCall and KeysQuery. They are the same on every chain, so its own Description leaves them out.
func DescribeKeys() (d Description) {
	(&program{calls: map[string]binder{}, queries: map[string]binder{}}).declareKeys(&d)
	return d
}

func (p *program) declareKeys(in *Description) {
	declare(origin{}, p.calls, &in.Calls, SetKeysCall, "Changes the keys that may act for the account.", p.setKeys)
	declare(origin{}, p.queries, &in.Queries, KeysQuery, "Lists the keys that may act for an account.", p.listKeys)
	declare(origin{}, p.queries, &new(Description).Queries, authority.RetirementsQuery, "Counts the retired first keys.", countRetirements)
	apart := map[string]binder{}
	declare(origin{}, apart, new([]Method), SetKeysCall, "", p.setKeysWithoutLimits)
	p.setUnlimitedKeys = apart[SetKeysCall]
	declare(origin{}, p.calls, &new(Description).Calls, authority.Inherit, "Gives accounts the keys of an older chain.", takeBequest)
}

func (v *View) keysOf(account Account) authority.Entry {
	return authority.Decode(account, v.getOwn(authority.EntryKey(account)))
}

// getOwn reads a key that no application can name.
func (v *View) getOwn(key string) []byte {
	value := v.host.Get(key)
	v.burn(FuelPerAccess + len(key) + len(value))
	return value
}

func (p *program) listKeys(v *Context, h KeyHolder) ([]Grant, error) {
	if v.closed() {
		return nil, ErrClosed
	}
	list := []Grant{}
	for _, g := range v.keysOf(h.Account).Grants {
		shown := Grant{Key: g.Key, Role: roles[g.Role], Expires: int64(g.Expires)}
		if g.Role.IsSession() {
			shown.Methods = strings.Split(string(g.Methods[:len(g.Methods)-1]), "\x00")
		}
		if g.Spends {
			shown.Spend, _ = DecodeCounter(v.getOwn(authority.AllowanceKey(h.Account, g.Key)))
		}
		if len(g.Assets) > 0 {
			shown.SpendAssets = map[string]uint64{}
		}
		for _, asset := range g.Assets {
			shown.SpendAssets[string(asset)], _ = DecodeCounter(v.getOwn(authority.AssetAllowanceKey(h.Account, g.Key, asset)))
		}
		if g.Role == authority.LimitedSession {
			v.showLimits(h.Account, &shown)
		}
		if len(g.Assets) > 0 && p.unit != nil { // earlier rules have stored such a cap, which binds nothing
			delete(shown.SpendAssets, p.unit(&v.View))
		}
		if !g.Expired(v.time) {
			list = append(list, shown)
		}
	}
	return list, nil
}

// setKeys judges its signer again, on an entry that it holds. So of two changes that remove each other's keys, only one commits.
func (p *program) setKeys(ctx *Context, change KeyChange) (done KeysChanged, _ error) {
	switch {
	case ctx.evm.ChainID != 0:
		return done, errNoKeysOnEVM
	case len(change.Add) > authority.MaxKeys || len(change.Remove) > authority.MaxKeys:
		return done, errManyKeys
	}
	before := ctx.keysOf(ctx.signer)
	actor, err := before.Judge(ctx.Key(), []wire.LegCall{{Method: SetKeysCall}}, 0)
	if err != nil {
		return done, ErrNotAuthorized.Withf("%v", err)
	}
	e := keyEdit{ctx, authority.Entry{Grants: slices.Clone(before.Grants), Ended: before.Ended}}
	done.Added, done.Removed = len(change.Add), e.remove(func(g authority.Grant) bool {
		return slices.Contains(change.Remove, g.Key) || (change.RemoveAll && g.Role != authority.Recovery)
	})
	for _, g := range change.Add {
		if err := e.add(p.withOneCapForUnit(ctx, g)); err != nil {
			return done, err
		}
	}
	if actor != authority.Recovery && !keepsRecovery(&before, &e.Entry) {
		return done, ErrNotAuthorized.Withf("only a recovery key may change the account's recovery keys")
	}
	e.Inherited = before.Inherited && slices.EqualFunc(controlOf(&before), controlOf(&e.Entry), sameGrant)
	grantsSession := slices.ContainsFunc(change.Add, func(g Grant) bool { return g.Role == SessionKey })
	return done, e.store(ctx.signer, &before, !grantsSession && !quirk.Of(ctx).NoRoomForKeys)
}

var errNoKeysOnEVM = ErrUnknownMethod.Withf("an account on an EVM chain has no further keys")

var errManyKeys = ErrTooLarge.Withf("an account has at most %d keys, which take at most %d bytes with their methods",
	authority.MaxKeys, authority.MaxEntryBytes)

// keepsRecovery reports whether an account has the recovery keys that it had, if it had any.
func keepsRecovery(before, after *authority.Entry) bool {
	recovers := func(e *authority.Entry, key Account) bool { return e.Find(key).Role == authority.Recovery }
	had := slices.ContainsFunc(before.Grants, func(g authority.Grant) bool { return g.Role == authority.Recovery })
	return !had || !slices.ContainsFunc(slices.Concat(before.Grants, after.Grants), func(g authority.Grant) bool {
		return recovers(before, g.Key) != recovers(after, g.Key)
	})
}

// keyEdit is an account's entry while a call changes it.
type keyEdit struct {
	ctx *Context
	authority.Entry
}

func (e *keyEdit) remove(matches func(authority.Grant) bool) (count int) {
	for _, g := range e.Grants {
		if matches(g) {
			if count++; g.Spends || len(g.Assets) > 0 || g.Role == authority.LimitedSession {
				g.Methods = nil
				e.Ended = append(e.Ended, g)
			}
		}
	}
	e.Grants = slices.DeleteFunc(e.Grants, matches)
	return count
}

func (e *keyEdit) add(g Grant) error {
	role := slices.Index(roles, g.Role)
	switch {
	case g.Key == Account{} || role <= 0:
		return ErrBadArguments.Withf("a grant needs a key, and the role owner, session or recovery")
	case g.Role != SessionKey && (len(g.Methods) > 0 || g.Expires != 0 || g.Spend != 0 || len(g.SpendAssets)+len(g.Payees) > 0 || g.Period != 0):
		return ErrBadArguments.Withf("only a session has methods, an end and a cap")
	}
	e.remove(func(old authority.Grant) bool { return old.Key == g.Key })
	if g.Role == SessionKey {
		return e.addSession(g)
	}
	e.Grants = append(e.Grants, authority.Grant{Key: g.Key, Role: authority.Role(role)})
	return nil
}

// addSession also clears away the sessions that have ended.
func (e *keyEdit) addSession(g Grant) error {
	ctx, now, assets := e.ctx, e.ctx.Time(), slices.Sorted(maps.Keys(g.SpendAssets))
	unfit := func(method string) bool {
		return method == "" || method == SetKeysCall || len(method) > wire.MaxNameBytes || strings.Contains(method, "\x00")
	}
	switch {
	case len(g.Methods) == 0 || slices.ContainsFunc(g.Methods, unfit):
		return ErrBadArguments.Withf("a session needs the names of its methods, and may not change keys")
	case g.Expires <= now.Unix() || g.Expires > now.Add(MaxSession).Unix():
		return ErrBadArguments.Withf("a session expires within a year from now, which is %d seconds since 1970", now.Unix())
	case slices.Max(append(slices.Collect(maps.Values(g.SpendAssets)), g.Spend)) > MaxCounter:
		return ErrBadArguments.Withf("a session may spend at most %d", uint64(MaxCounter))
	case len(assets) > authority.MaxAssets || slices.ContainsFunc(assets, func(a string) bool { return a == "" || len(a) > wire.MaxNameBytes }):
		return ErrBadArguments.Withf("a session has caps for at most %d assets, each with a name of 1 to %d bytes", authority.MaxAssets, wire.MaxNameBytes)
	}
	limits, err := ctx.limitsOf(&g, assets)
	if err != nil {
		return err
	}
	e.remove(func(old authority.Grant) bool { return old.Expired(ctx.time) })
	for _, old := range e.Ended {
		if old.Role == authority.LimitedSession {
			ctx.host.Set(authority.LimitsKey(ctx.signer, old.Key), nil)
		}
		if old.Spends {
			ctx.host.Set(authority.AllowanceKey(ctx.signer, old.Key), nil)
		}
		for _, asset := range old.Assets {
			ctx.host.Set(authority.AssetAllowanceKey(ctx.signer, old.Key, asset), nil)
		}
	}
	granted := authority.Grant{
		Key: g.Key, Role: authority.Session, Methods: []byte(strings.Join(g.Methods, "\x00") + "\x00"), Expires: uint64(g.Expires), Spends: g.Spend > 0,
	}
	for _, name := range assets {
		granted.Assets = append(granted.Assets, authority.Asset(name))
	}
	if ctx.setAllowances(g.Key, &limits); g.Period > 0 || len(g.Payees) > 0 {
		ctx.storeLimits(&granted, &limits)
	}
	e.Ended, e.Grants = nil, append(e.Grants, granted)
	return nil
}

func isOwner(g authority.Grant) bool { return g.Role == authority.Owner }

// keepRoomForOwner pads an entry that has no owner, so that a recovery key can name one even if the state's reserve is used up.
func (e *keyEdit) keepRoomForOwner() {
	e.Ended = slices.DeleteFunc(e.Ended, isOwner)
	if !slices.ContainsFunc(e.Grants, isOwner) && len(e.Ended) < authority.MaxKeys {
		e.Ended = append(e.Ended, authority.Grant{Role: authority.Owner})
	}
}

// store writes the entry. A change that grants no session is small: MaxKeys bounds what it can add. So neither the sessions
// that a thief has left nor a full state keep it from replacing a key.
func (e *keyEdit) store(account Account, before *authority.Entry, small bool) error {
	ctx := e.ctx
	if !slices.ContainsFunc(e.Grants, func(g authority.Grant) bool { return !g.Role.IsSession() }) {
		return ErrBadArguments.Withf("the account must keep an owner or a recovery key")
	} else if len(e.Grants) > authority.MaxKeys {
		return errManyKeys
	}
	if !small && len(codec.Encode(&e.Entry)) > authority.MaxEntryBytes {
		return errManyKeys
	}
	if !quirk.Of(ctx).NoRoomForKeys {
		e.keepRoomForOwner()
	}
	stored := codec.Encode(&e.Entry)
	if small && (!slices.ContainsFunc(before.Grants, isOwner) || len(before.RevokedBy(&e.Entry)) > 0) {
		ctx.AllowRepeatableGrowth(uint16(len(authority.EntryKey(account)) + len(stored) + StateBytesPerKey)) // accounts are free
	}
	ctx.host.Set(authority.EntryKey(account), stored)
	if before.Find(account).Role != authority.Owner || e.Find(account).Role == authority.Owner {
		return nil
	}
	for _, key := range []string{authority.RetiredKey(nil), authority.RetiredKey(account[:authority.BucketBytes])} {
		ctx.AllowGrowth(uint16(len(key) + CounterBytes + StateBytesPerKey)) // a full state must not keep a stolen key in use
		if err := ctx.host.Change(key, 1); err != nil {
			return err
		}
	}
	return nil
}

// Key is the one that has signed this leg: the Signer itself, or one of that account's further keys.
func (c *Context) Key() Account {
	if c.key == (Account{}) {
		return c.signer
	}
	return c.key
}
