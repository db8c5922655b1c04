package authority

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// MaxPayees bounds those of one session.
const MaxPayees = 16

// LimitsKey is where the Limits of a LimitedSession are stored. Its calls hold that key, so it is apart from the account's entry, which a
// revocation must be free to write.
func LimitsKey(account, key sig.PublicKey) string {
	return prefix + string(account[:]) + string(key[:]) + "l"
}

// Limits bind a session's spending beyond its allowances.
type Limits struct {
	Payees []Payee // unless there are none, the only ones whom it may pay
	// Unless Period is zero, the allowances are set to the caps again in each. All are in seconds, and Began is when the latest one with
	// any spending did.
	Period, Began uint64
	Cap           uint64
	AssetCaps     []AssetCap
}

// Payee is an account on a chain.
type Payee struct {
	Chain   wire.ChainID
	Account sig.PublicKey
}

// AssetCap is what a session may spend of an asset in each period.
type AssetCap struct {
	Asset Asset
	Cap   uint64
}

// Advance moves Began to the period that has a time in it, and reports whether that is a later one.
func (l *Limits) Advance(now uint64) bool {
	if l.Period == 0 || now < l.Began+l.Period {
		return false
	}
	l.Began = now - (now-l.Began)%l.Period
	return true
}

// DecodeLimits reads what is stored at a LimitsKey.
func DecodeLimits(stored []byte) (l Limits) {
	if err := codec.Decode(stored, &l); err != nil {
		panic("authority: a session's limits are damaged: " + err.Error())
	}
	return l
}

// Code implements codec.Value.
func (l *Limits) Code(c *codec.Coder) {
	c.Version(1)
	codec.Each(c, &l.Payees, MaxPayees, func(c *codec.Coder, p *Payee) {
		codec.Uint(c, &p.Chain)
		p.Account.Code(c)
	})
	codec.Uint(c, &l.Period)
	codec.Uint(c, &l.Began)
	codec.Uint(c, &l.Cap)
	codec.Each(c, &l.AssetCaps, MaxAssets, func(c *codec.Coder, a *AssetCap) {
		a.Asset.Code(c)
		codec.Uint(c, &a.Cap)
	})
}
