package order

import (
	"maps"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Offers gives out the positions that are signed before a client has the call: by wallets and devices, and for bytes that the program
// takes. Such a call may be sent at any time, by anyone, or never. So a signer's offers share one position, and equal numbers do not
// overtake each other. The number rises only if no offer is outstanding, or to keep out a loose call.
//
// Two clients have no order between them, so a rising number of one would overtake the other's calls. So each has lanes of its own, as
// far as offers show whom they are for. A lane that two have used all the same rises only for a loose call.
//
// No call runs late for a mistake here, since a Book judges each position as it leaves. The zero Offers is empty.
type Offers struct {
	lanes   map[signersLane]*offeredLane
	current map[source]uint64 // the lane of each one's next offer
	sweepAt int
}

type source struct {
	signer sig.PublicKey
	client uint64
}

type signersLane struct {
	signer sig.PublicKey
	lane   uint64
}

// offeredLane is what a process has signed in one lane of a signer.
type offeredLane struct {
	offered uint32                  // the highest rank
	sent    map[wire.ChainID]uint32 // the same, of the calls that a client has taken
	expiry  wire.Time               // of all those
	client  uint64                  // the last that has taken one
	mixed   bool                    // so has another

	outstanding map[wire.ID]wire.Time // the expiries of the offers that no client has taken
	lowest      uint32                // at or below their ranks
	outlast     wire.Time             // at or after their expiries
	sweepAt     int
}

// Offer is a signer's part of a call that is signed early.
type Offer struct {
	Signer sig.PublicKey
	ID     wire.ID
	Life
	Chains []wire.ChainID
	// Client names the one that is likely to send it, or is zero.
	Client uint64
}

// Take returns the position for an offer whose chains' lines have one need. It may use the fresh lane. The log has passed the time past.
func (o *Offers) Take(offer Offer, need Need, fresh uint64, past wire.Time) Position {
	from := source{offer.Signer, offer.Client}
	at := Position{o.current[from], 1}
	l := o.lanes[signersLane{offer.Signer, at.Lane}]
	if l != nil {
		at.Number = max(l.offered, 1)
		l.sweep(past)
	}
	switch {
	case need.Bound:
		at = need.At.Raised(at.numberIn(need.At.Lane))
	case l != nil && (l.mixed || need.At.Lane != at.Lane): // it may have to wait for a proof
	case l != nil && (need.At.Rank() <= at.Rank() || len(l.outstanding) == 0):
		at = at.Raised(need.At.Number)
	default:
		if o.sweep(past); o.current == nil {
			o.current = map[source]uint64{}
		}
		at, o.current[from] = Position{fresh, 1}, fresh
	}
	at = o.Lift(offer, at)
	o.Note(offer, at, past)
	return at
}

// Lift raises a position until no call that a client has taken overtakes it, and makes it outlast the lower offers.
func (o *Offers) Lift(offer Offer, at Position) Position {
	if l := o.lanes[signersLane{offer.Signer, at.Lane}]; l != nil {
		for _, chain := range offer.Chains {
			at = at.Raised(l.sent[chain])
		}
	}
	return o.Outlasting(offer.Signer, at, offer.Life)
}

// Outlasting makes a position lasting if an outstanding offer with a lower number may outlive the chain's memory of it.
func (o *Offers) Outlasting(signer sig.PublicKey, at Position, life Life) Position {
	if l := o.lanes[signersLane{signer, at.Lane}]; l != nil && len(l.outstanding) > 0 && at.Rank() > l.lowest && l.outlast > life.KeptUntil {
		return at.Lasting()
	}
	return at
}

// Note takes an offer at any position, such as one that the program has chosen.
func (o *Offers) Note(offer Offer, at Position, past wire.Time) {
	l := o.lane(signersLane{offer.Signer, at.Lane}, past)
	if l.sweep(past); len(l.outstanding) == 0 {
		l.lowest, l.outlast = at.Rank(), 0
	}
	l.outstanding[offer.ID] = offer.Expiry
	l.lowest, l.outlast = min(l.lowest, at.Rank()), max(l.outlast, offer.Expiry)
	l.offered, l.expiry = max(l.offered, at.Rank()), max(l.expiry, offer.Expiry)
}

// Withdraw is for an offer that will not be sent at its position.
func (o *Offers) Withdraw(signer sig.PublicKey, id wire.ID, lane uint64) {
	if l := o.lanes[signersLane{signer, lane}]; l != nil {
		delete(l.outstanding, id)
	}
}

// Passed reports whether a client has taken a call that overtakes a position.
func (o *Offers) Passed(key LineKey, at Position) bool {
	l := o.lanes[signersLane{key.Signer, at.Lane}]
	return l != nil && l.sent[key.Chain] > at.Rank()
}

// Knows reports whether this process has offered or sent a position in a signer's lane.
func (o *Offers) Knows(signer sig.PublicKey, lane uint64) bool {
	return o.lanes[signersLane{signer, lane}] != nil
}

// Shared reports whether a lane has outstanding offers besides one.
func (o *Offers) Shared(signer sig.PublicKey, id wire.ID, lane uint64) bool {
	l := o.lanes[signersLane{signer, lane}]
	if l == nil {
		return false
	}
	_, own := l.outstanding[id]
	return len(l.outstanding) > 1 || (len(l.outstanding) == 1 && !own)
}

// Sent follows a leg that has joined a client's Book. The client's own lane is noted only while it has offers, since its counter does
// the rest.
func (o *Offers) Sent(client uint64, key LineKey, id wire.ID, at Position, expiry wire.Time, ownLane bool, past func() wire.Time) {
	l := o.lanes[signersLane{key.Signer, at.Lane}]
	if at.Lane == 0 || (l == nil && ownLane) {
		return
	} else if l == nil {
		l = o.lane(signersLane{key.Signer, at.Lane}, past())
	}
	delete(l.outstanding, id)
	l.mixed, l.client = l.mixed || (l.client != 0 && l.client != client), client
	l.sent[key.Chain] = max(l.sent[key.Chain], at.Rank())
	if !ownLane {
		l.offered, l.expiry = max(l.offered, at.Rank()), max(l.expiry, expiry)
	}
}

func (o *Offers) lane(key signersLane, past wire.Time) *offeredLane {
	if o.lanes[key] == nil {
		if o.sweep(past); o.lanes == nil {
			o.lanes = map[signersLane]*offeredLane{}
		}
		o.lanes[key] = &offeredLane{sent: map[wire.ChainID]uint32{}, outstanding: map[wire.ID]wire.Time{}}
	}
	return o.lanes[key]
}

// sweep forgets the lanes whose calls have all expired, each time that their count has doubled.
func (o *Offers) sweep(past wire.Time) {
	if len(o.lanes) < o.sweepAt {
		return
	}
	maps.DeleteFunc(o.lanes, func(_ signersLane, l *offeredLane) bool { return l.expiry < past })
	maps.DeleteFunc(o.current, func(from source, lane uint64) bool { return o.lanes[signersLane{from.signer, lane}] == nil })
	o.sweepAt = 2 * (len(o.lanes) + 1)
}

func (l *offeredLane) sweep(past wire.Time) {
	if len(l.outstanding) >= l.sweepAt || l.outlast < past {
		maps.DeleteFunc(l.outstanding, func(_ wire.ID, expiry wire.Time) bool { return expiry < past })
		l.sweepAt = 2 * (len(l.outstanding) + 1)
	}
}
