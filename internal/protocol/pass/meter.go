package pass

import (
	"math/bits"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// A Meter remembers at least the newest maxRemembered signers, and as many saved ids, in equal shares for the chains that have
// any. Twice as many of both take about 180 MB.
const maxRemembered = 1 << 19

// longestRetry keeps a time to retry within the API's 32 bits of milliseconds.
const longestRetry = 24 * time.Hour

// short is half of a digest.
type short [16]byte

// Charge is what one leg takes from its pass.
type Charge struct {
	Leg int // its position in the submission
	// Signed is the sponsor's signature, which must hold before the charge is made.
	Signed wire.SignedDigest

	chain wire.ChainID
	name  string // of the chain
	// count names the pass without its expiry, so that a renewed pass goes on from where the last one was.
	count short
	pass  short // names all of the pass, with its signature
	// The rates turn a call and its bytes into time. A pass may be spent up to a period ahead.
	calls, bytes, period time.Duration
	made                 count // the Meter's, just after it made this charge
}

// ChargeOf takes a leg that needs a pass, and that Check has accepted.
func ChargeOf(n *wire.Network, chain wire.ChainID, name string, position int, leg *wire.Leg, bytes int) Charge {
	p, period := *leg.Pass, time.Duration(leg.Pass.PeriodSeconds)*time.Second
	signed := wire.SignedDigest{Key: p.Sponsor, Digest: p.Digest(n, chain, leg.Signer), Signature: p.Signature}
	p.Expiry = 0
	count, whole := p.Digest(n, chain, leg.Signer), sig.Digest("harborline/signed-pass/1", &signed.Digest, &signed.Signature)
	return Charge{
		Leg: position, Signed: signed, chain: chain, name: name, count: short(count[:]), pass: short(whole[:]),
		calls: shareOf(period, 1, p.Calls), bytes: shareOf(period, uint64(bytes), p.Bytes), period: period,
	}
}

// shareOf needs a part that is no larger than the whole.
func shareOf(period time.Duration, part, whole uint64) time.Duration {
	high, low := bits.Mul64(uint64(period), part)
	share, _ := bits.Div64(high, low, whole)
	return time.Duration(share)
}

// count is how far ahead a pass was spent at a time.
type count struct {
	at           wire.Time
	calls, bytes time.Duration
	verified     short // the last Charge.pass
	// Until these times it is spent by the executors' word, which no refund undoes.
	callsHeard, bytesHeard wire.Time
}

// after returns the count with one more charge.
func (c count) after(charge *Charge, now wire.Time) count {
	passed := now.Std().Sub(c.at.Std())
	c.at, c.verified = now, charge.pass
	c.calls, c.bytes = max(c.calls-passed, 0)+charge.calls, max(c.bytes-passed, 0)+charge.bytes
	return c
}

// Meter is one gateway's count of each pass. The zero value is ready for use.
type Meter struct{ chains map[wire.ChainID]*chainMeter }

type chainMeter struct {
	counts newest[count]
	saved  newest[wire.Place]       // by id
	heard  []newest[wire.SpentPass] // by executor
	copies copies
}

func (m *Meter) of(chain wire.ChainID) *chainMeter {
	if m.chains == nil {
		m.chains = map[wire.ChainID]*chainMeter{}
	}
	if m.chains[chain] == nil {
		m.chains[chain] = new(chainMeter)
	}
	return m.chains[chain]
}

func (m *Meter) share() int { return maxRemembered / len(m.chains) }

// Verified reports whether the same pass has been charged before, so that its signature needs no further check.
func (m *Meter) Verified(c *Charge) bool { return m.of(c.chain).counts.get(c.count).verified == c.pass }

// countAt moves a count back with the clock, so that a step back earns a pass nothing and costs it nothing.
func (m *Meter) countAt(c *Charge, now wire.Time) count {
	counts := &m.of(c.chain).counts
	found := counts.get(c.count)
	if found.at > now {
		found.at = now
		counts.set(c.count, found, m.share())
	}
	return found
}

// Refusal returns that of a submission whose passes have no room for it now, or nil.
func (m *Meter) Refusal(charges []Charge, now wire.Time) *refusal.Error {
	for i := range charges {
		c := &charges[i]
		next := m.countAt(c, now).after(c, now)
		if excess := max(next.calls, next.bytes) - c.period; excess > 0 {
			return refusal.New(refusal.PassUsedUp, "the signer has sent all that its pass allows for now").
				On(c.name).After(min(excess.Truncate(time.Millisecond)+time.Millisecond, longestRetry))
		}
	}
	return nil
}

// Charge counts a submission whose signatures hold against all its passes, or else returns its Refusal. An abort costs as
// much as a commit.
func (m *Meter) Charge(charges []Charge, now wire.Time) *refusal.Error {
	if no := m.Refusal(charges, now); no != nil {
		return no
	}
	for i := range charges {
		c := &charges[i]
		counts := &m.of(c.chain).counts
		c.made = counts.get(c.count).after(c, now)
		counts.set(c.count, c.made, m.share())
	}
	return nil
}

// NoteSaved remembers the place of a submission, for those of its chains that have sponsors. Anyone can fetch it from there. If
// copies were stored too, they would use up its passes, or fill the disks if a sponsor has signed it.
func (m *Meter) NoteSaved(chains []wire.ChainID, id wire.ID, place wire.Place) {
	for _, chain := range chains {
		m.of(chain).saved.set(short(id[:]), place, m.share())
	}
}

// Saved returns that place, or zero.
func (m *Meter) Saved(chains []wire.ChainID, id wire.ID) (place wire.Place) {
	for i := 0; i < len(chains) && place.Slot == 0; i++ {
		place = m.of(chains[i]).saved.get(short(id[:]))
	}
	return place
}

// newest is a map that forgets the entries that were set longest ago.
type newest[V any] struct{ recent, older map[short]V }

func (n *newest[V]) get(key short) V {
	if value, found := n.recent[key]; found {
		return value
	}
	return n.older[key]
}

// set keeps at least so many entries, and at most twice as many.
func (n *newest[V]) set(key short, value V, keep int) {
	if n.recent == nil || len(n.recent) >= keep {
		n.recent, n.older = map[short]V{}, n.recent
	}
	n.recent[key] = value
}
