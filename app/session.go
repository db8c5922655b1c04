package app

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/quirk"
)

// A session's calls spend from its allowances, which are counters. One that is limited by payee or by period also reads its limits each
// time. Any spending that is not declared as a payment to one of its payees is refused, so a call that knows nothing of payees cannot leak.

// ErrNotPayee refuses a session that may pay only some accounts.
var ErrNotPayee = NewError("not_payee", "the session may spend only by paying the accounts that its grant lists")

// Payee is an account that a session may pay.
type Payee struct {
	Account Account `json:"account"`
	Chain   ChainID `json:"chain,omitempty" doc:"on which it is paid, if not on this one"`
}

// spend follows a session's change of a counter. If it takes from one whose key has the account in it, its allowance falls too.
func (c *Context) spend(key string, a Amount, sign int64) {
	if sign < 0 && strings.Contains(key, string(c.signer[:])) {
		c.lowerAllowance(authority.AllowanceKey(c.signer, c.Key()), a)
	}
}

// CountSpending counts value that the signer's account gives up other than by a Take, as from a table, against a session's cap.
// Past the cap the call ends with ErrOverCap. It does nothing if another kind of key has signed.
func (c *Context) CountSpending(amount uint64) {
	if c.session && amount > 0 {
		c.lowerAllowance(authority.AllowanceKey(c.signer, c.Key()), Fixed(amount))
	}
}

// CountSpendingOf is CountSpending against the session's cap for an asset, by the name that Grant.SpendAssets has for it.
func (c *Context) CountSpendingOf(asset string, amount Amount) {
	if c.session && amount.Max() > 0 {
		c.lowerAllowance(authority.AssetAllowanceKey(c.signer, c.Key(), authority.Asset(asset)), amount)
	}
}

// NameUnit tells which asset, if any, the chain's counters hold, by the name that Grant.SpendAssets has for it. A session's cap for
// that asset then bounds its Spend. Package bank calls it.
func (a *Application) NameUnit(unit func(*View) string) { a.unit = unit }

// withOneCapForUnit keeps the lower of a grant's two caps for the chain's unit, as its Spend.
func (p *program) withOneCapForUnit(ctx *Context, g Grant) Grant {
	if p.unit == nil || g.Role != SessionKey || len(g.SpendAssets) == 0 || quirk.Of(ctx).IdleUnitCaps {
		return g
	}
	unit := p.unit(&ctx.View)
	if most, has := g.SpendAssets[unit]; has && unit != "" {
		g.Spend, g.SpendAssets = min(cmp.Or(g.Spend, most), most), maps.Clone(g.SpendAssets)
		delete(g.SpendAssets, unit)
	}
	return g
}

// PayTo runs spend, and says that all which that spends goes to an account on a chain. A session with payees can spend in no other way.
func (c *Context) PayTo(chain ChainID, account Account, spend func() error) error {
	if !c.session {
		return spend()
	}
	defer func(before authority.Payee) { c.payee, c.counted = before, false }(c.payee)
	c.payee, c.counted = authority.Payee{Chain: chain, Account: account}, false
	return spend()
}

// useCount reports whether a session has counted the spending of an errand or a scheduled call. One count serves one.
func (c *Context) useCount() bool {
	counted := c.counted || quirk.Of(c).UncountedErrands
	c.counted = false
	return counted
}

// TakeUncapped is a Take that does not count against a session's cap. It is for counters that hold no value, such as a debt, and for
// value that stays with its account.
func (c Counters[K]) TakeUncapped(ctx *Context, key K, amount uint64) error {
	return c.TakeAmountUncapped(ctx, key, Fixed(amount))
}

// TakeAmountUncapped is TakeUncapped for an Amount.
func (c Counters[K]) TakeAmountUncapped(ctx *Context, key K, a Amount) error {
	return ctx.changeUncapped(c.keyIn(&ctx.View, key), a, -1, ErrInsufficient)
}

func (c *Context) lowerAllowance(allowance string, a Amount) {
	if c.limited && a.Max() > 0 {
		c.keepLimits()
	}
	c.counted = c.payee != authority.Payee{} && a.Max() > 0
	c.burn(FuelPerAccess + len(allowance))
	if c.move(allowance, a, -1, ErrOverCap) != nil {
		c.stop(ErrOverCap) // so that no application calls it a low balance
	}
}

// keepLimits checks the payee, and fills the allowances at a period's first spending.
func (c *Context) keepLimits() {
	key := authority.LimitsKey(c.signer, c.Key())
	limits := authority.DecodeLimits(c.getOwn(key))
	if len(limits.Payees) > 0 && !slices.Contains(limits.Payees, c.payee) {
		c.stop(ErrNotPayee)
	}
	if limits.Advance(uint64(c.Time().Unix())) {
		c.host.Set(key, codec.Encode(&limits))
		c.setAllowances(c.Key(), &limits)
	}
}

func (c *Context) setAllowances(key Account, l *authority.Limits) {
	for _, a := range l.AssetCaps {
		c.host.Set(authority.AssetAllowanceKey(c.signer, key, a.Asset), EncodeCounter(a.Cap))
	}
	if l.Cap > 0 {
		c.host.Set(authority.AllowanceKey(c.signer, key), EncodeCounter(l.Cap))
	}
}

// limitsOf checks a grant's payees and period. Its assets are in order.
func (c *Context) limitsOf(g *Grant, assets []string) (l authority.Limits, _ error) {
	if len(g.Payees) > authority.MaxPayees || slices.ContainsFunc(g.Payees, func(p Payee) bool { return p.Account == Account{} }) {
		return l, ErrBadArguments.Withf("a session has at most %d payees, each with an account", authority.MaxPayees)
	} else if g.Period < 0 || g.Period > int64(MaxSession/time.Second) {
		return l, ErrBadArguments.Withf("a session's period is at most a year, in seconds")
	}
	l = authority.Limits{Period: uint64(g.Period), Began: uint64(c.Time().Unix()), Cap: g.Spend}
	for _, p := range g.Payees {
		l.Payees = append(l.Payees, authority.Payee{Chain: cmp.Or(p.Chain, c.chain), Account: p.Account})
	}
	for _, name := range assets {
		l.AssetCaps = append(l.AssetCaps, authority.AssetCap{Asset: authority.Asset(name), Cap: g.SpendAssets[name]})
	}
	return l, nil
}

// storeLimits makes a session a limited one.
func (c *Context) storeLimits(g *authority.Grant, l *authority.Limits) {
	g.Role, g.Terms = authority.LimitedSession, sig.Digest("harborline/limits/1", l)
	c.host.Set(authority.LimitsKey(c.signer, g.Key), codec.Encode(l))
}

// showLimits adds them to what a limited session may spend. In a new period that is its caps.
func (v *View) showLimits(account Account, shown *Grant) {
	l := authority.DecodeLimits(v.getOwn(authority.LimitsKey(account, shown.Key)))
	for _, p := range l.Payees {
		shown.Payees = append(shown.Payees, Payee{p.Account, p.Chain})
	}
	if shown.Period = int64(l.Period); l.Advance(uint64(v.time.Std().Unix())) {
		shown.Spend = l.Cap
		for _, a := range l.AssetCaps {
			shown.SpendAssets[string(a.Asset)] = a.Cap
		}
	}
}

// unlimitedKeyChange is a KeyChange as the rules before version 6 read it.
type unlimitedKeyChange struct {
	Add []struct {
		Key         Account           `json:"key"`
		Role        Role              `json:"role"`
		Methods     []string          `json:"methods,omitempty"`
		Expires     int64             `json:"expires,omitempty"`
		Spend       uint64            `json:"spend,omitempty"`
		SpendAssets map[string]uint64 `json:"spend_assets,omitempty"`
	} `json:"add,omitempty"`
	Remove    []Account `json:"remove,omitempty"`
	RemoveAll bool      `json:"remove_all,omitempty"`
}

func (p *program) setKeysWithoutLimits(ctx *Context, old unlimitedKeyChange) (KeysChanged, error) {
	change := KeyChange{Remove: old.Remove, RemoveAll: old.RemoveAll}
	for _, g := range old.Add {
		change.Add = append(change.Add, Grant{Key: g.Key, Role: g.Role, Methods: g.Methods, Expires: g.Expires, Spend: g.Spend, SpendAssets: g.SpendAssets})
	}
	return p.setKeys(ctx, change)
}
