package packing

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// keptOffers of each lot are remembered: those of the latest turns.
const keptOffers = 3

// Receipts are renewed only in the first renewedLots, since the log orders no later one soon.
const renewedLots = openRanges

// offer is a pack that may be ordered. A node takes one for each lot and turn, which bounds what liars can have it verify and store.
type offer struct {
	pack     wire.Pack
	turn     uint32
	age      int // in ticks, since it was first heard of, and then since it had its vouchers
	vouchers wire.Tally
	receipts []wire.PackReceipt // by member; each is true, or expired from the start
	drafters wire.MemberSet     // who say that they serve every stripe

	// The rest is this node's own part.
	draft            *draft
	unsound, shelved bool
	copied           bool // it has begun to build the same pack for its zone
	tries, restUntil int
	switches         int // to another source, since one has failed
	heldAt           int // the last tick in which its lot had it
}

func newOffer(p wire.Pack, turn uint32) *offer {
	return &offer{pack: p, turn: turn, receipts: make([]wire.PackReceipt, p.Coding.Shards)}
}

// offers yields those of the earliest lot first, and in each lot the newest.
func (c *Core) offers() iter.Seq[*offer] {
	return func(yield func(*offer) bool) {
		for _, r := range c.turns.lots {
			for _, o := range slices.Backward(r.offers) {
				if !yield(o) {
					return
				}
			}
		}
	}
}

func (c *Core) isVouched(o *offer) bool { return len(o.vouchers) > c.members().Liars }

// signers counts the members that have ever given a receipt.
func (o *offer) signers() (count int) {
	for i := range o.receipts {
		if o.receipts[i].Until != 0 {
			count++
		}
	}
	return count
}

// isOpen reports whether an offer may yet be ordered.
func (c *Core) isOpen(o *offer) bool {
	r := c.lotAt(o.pack.First)
	return r != nil && slices.Contains(r.offers, o)
}

// add puts an offer in the place of any other of its turn.
func (r *lot) add(o *offer, tick int) {
	r.movedAt, o.heldAt = tick, tick
	r.offers = append(slices.DeleteFunc(r.offers, func(other *offer) bool { return other.turn == o.turn }), o)
	slices.SortFunc(r.offers, func(a, b *offer) int { return cmp.Compare(a.turn, b.turn) })
	r.offers = r.offers[max(len(r.offers)-keptOffers, 0):]
}

func (c *Core) tellOffers() {
	m := &wire.PackOffers{Signs: c.signs(), Zone: c.cfg.Zone, Lacks: c.lacks(), Holds: c.holds()}
	for o := range c.offers() {
		told := wire.PackOffer{Pack: o.pack, Turn: o.turn, Vouchers: o.vouchers, Drafted: o.draft != nil}
		if o.shelved {
			told.Receipt = &o.receipts[c.position]
		}
		if len(o.vouchers) > 0 && len(m.Offers) < wire.MaxPackOffers {
			m.Offers = append(m.Offers, told)
		}
	}
	if len(m.Offers) == 0 {
		c.cfg.SendLazy(m, c.members().Nodes...)
	} else {
		c.cfg.Send(m, c.members().Nodes...)
	}
}

func (c *Core) hearOffers(from uint8, m *wire.PackOffers) {
	c.reviewEpoch()
	c.noteLacks(from, m.Lacks)
	p := &c.turns.peers[from]
	if isTellable(m.Holds) {
		p.holds = m.Holds
	}
	if p.heardAt, p.zone = max(c.ticks, 1), m.Zone; m.Signs {
		p.signedAt = p.heardAt
	}
	for i := 0; i < len(m.Offers) && p.forgedAt != p.heardAt; i++ { // a false signature costs its sender the rest of the tick
		if !c.hearOffer(from, &m.Offers[i]) {
			p.forgedAt = p.heardAt
		}
	}
}

// hearOffer reports whether each signature that it has checked was true.
func (c *Core) hearOffer(from uint8, told *wire.PackOffer) bool {
	r, n, members := c.lotAt(told.Pack.First), c.cfg.Network, c.members()
	if r == nil || !c.fits(&told.Pack) {
		return true
	}
	o := r.offerOf(told.Turn)
	switch {
	case o != nil && (o.pack == told.Pack || c.isVouched(o)):
	case len(r.offers) == keptOffers && told.Turn < r.offers[0].turn:
	case len(told.Vouchers) > members.Liars: // an honest member has come to that turn
		if pack.CheckVouchers(n, &told.Pack, told.Turn, told.Vouchers) != nil {
			return false
		}
		o = newOffer(told.Pack, told.Turn)
		r.add(o, c.ticks)
	case o == nil && told.Turn <= r.turn && from == c.builderOf(r.first, told.Turn) && r.mayEnd(&told.Pack):
		o = newOffer(told.Pack, told.Turn)
		r.add(o, c.ticks)
	}
	if o == nil || o.pack != told.Pack {
		return true
	}
	if c.turns.due = true; told.Drafted {
		o.drafters.Add(from)
	} else {
		o.drafters.Remove(from)
	}
	for _, v := range told.Vouchers {
		if c.isVouched(o) || o.vouchers.Has(v.Index) {
			continue
		} else if !c.signedBy(v, o.pack.VoucherDigest(n, o.turn)) {
			return false
		}
		c.addVoucher(o, v)
	}
	if receipt := told.Receipt; receipt != nil && receipt.Index == from && receipt.Until > o.receipts[from].Until {
		if !c.signedBy(receipt.Endorsement, o.pack.ReceiptDigest(n, receipt.Until)) {
			return false
		}
		first := o.receipts[from].Until == 0
		if o.receipts[from] = *receipt; first {
			c.noteSigner(r, o)
		}
	}
	return true
}

func (c *Core) signedBy(e wire.Endorsement, digest sig.Hash) bool {
	members := c.members()
	return int(e.Index) < members.Size() && !members.Members[e.Index].Vacant() && members.Members[e.Index].Key.Verify(digest, e.Signature)
}

// fits holds a pack to what an honest builder makes, so that a liar cannot choose a costly rate.
func (c *Core) fits(p *wire.Pack) bool {
	members := c.members()
	signers := int(p.Coding.Needed) + pack.Margin(members)
	return p.Check() == nil && p.Coding.Group == c.group && int(p.Coding.Shards) == members.Size() &&
		signers >= c.fewestSigners() && signers <= members.Size() && p.Last <= c.rangeEnd(p.First) && p.Bytes <= mostBytes
}

// mayEnd keeps a builder from cutting the log into crumbs. An offer with its vouchers has passed it at an honest member.
func (r *lot) mayEnd(p *wire.Pack) bool {
	return p.Last == r.last || (p.Last < r.last && p.Bytes >= largeBytes)
}

// addVoucher gives the signers a whole turn once the offer has enough.
func (c *Core) addVoucher(o *offer, v wire.Endorsement) {
	r := c.lotAt(o.pack.First)
	if r == nil || c.isVouched(o) || !o.vouchers.Add(v) {
		return
	} else if r.movedAt = c.ticks; !c.isVouched(o) {
		return
	}
	if o.turn >= r.turn {
		r.begin(o.turn)
	}
	o.age, c.turns.due = 0, true
}

// ReceiptLife is how far past the newest slot a receipt expires. A report lands within that. It is well under a batch's life, since a
// node must wait it out after each start, however slow the log is.
func ReceiptLife(p wire.Params) wire.Slot {
	granted := wire.GrantedLife(p)
	return min(granted, max(p.ReportAge, granted/4))
}

// A receipt is renewed after a quarter of its life, and no longer used in the last quarter.
func (c *Core) receiptLife() (newest, life wire.Slot) {
	_, newest = c.host.Slots()
	return newest, ReceiptLife(c.cfg.Network.Params)
}

// renewReceipts is the only place where a receipt is signed.
func (c *Core) renewReceipts() {
	newest, life := c.receiptLife()
	for o := range c.offers() {
		r, own := c.lotAt(o.pack.First), &o.receipts[c.position]
		if from := c.signedFrom(r.first, cmp.Or(r.last, c.rangeEnd(r.first))); o.shelved && newest < from {
			c.host.Wake(from)
			continue
		} else if own.Until != 0 && slices.Index(c.turns.lots, r) >= renewedLots {
			continue
		}
		if o.shelved && own.Until < newest+life-life/4 && c.signs() {
			first := own.Until == 0
			own.Index, own.Until = c.position, newest+life
			own.Signature = c.cfg.Key.Sign(o.pack.ReceiptDigest(c.cfg.Network, own.Until))
			if c.turns.news, c.turns.due = true, true; first {
				c.noteSigner(r, o)
			}
		}
		if o.shelved && own.Until != 0 { // or a log without batches could outrun every receipt
			c.host.Wake(own.Until - (life - life/4) + 1)
		}
	}
}

func (c *Core) isFresh(r wire.PackReceipt) bool {
	newest, life := c.receiptLife()
	return r.Until > newest+life/4
}

// certificate returns nil unless enough receipts have time left.
func (c *Core) certificate(o *offer) *wire.PackCertificate {
	fresh := slices.DeleteFunc(slices.Clone(o.receipts), func(r wire.PackReceipt) bool { return !c.isFresh(r) })
	if len(fresh) < pack.Signers(c.members(), o.pack.Coding.Needed) {
		return nil
	}
	return &wire.PackCertificate{Pack: o.pack, Receipts: fresh}
}

// certify sends the next pack's certificate, once a tick until it is ordered.
func (c *Core) certify() {
	t := &c.turns
	if len(t.lots) == 0 || (t.certifiedAt == c.ticks && t.certified == t.lots[0].first) {
		return
	}
	for _, o := range t.lots[0].offers {
		if cert := c.certificate(o); cert != nil {
			t.certifiedAt, t.certified = c.ticks, o.pack.First
			c.cfg.Send(cert, c.cfg.Network.Sequencers().Nodes...)
			return
		}
	}
}

// sources lists the members that say they serve an offer's draft.
func (c *Core) sources(o *offer) []uint8 {
	return slices.DeleteFunc(slices.Collect(o.drafters.All()), c.isSilent)
}

// source picks the member to ask for an offer's next chunks: this node or one of its zone at first, and another after each failure. A liar
// may send them slowly, so time moves the choice on too. No chunk is lost by that.
func (c *Core) source(o *offer) (member uint8, found bool) {
	all, switches := c.sources(o), o.switches+o.age/max(c.patience/2, 1)
	if o.draft != nil {
		return c.position, true
	} else if len(all) == 0 {
		return 0, false
	} else if near := c.inZone(all, c.position); len(near) > 0 && switches == 0 {
		all = near
	}
	return all[(int(c.position)+switches)%len(all)], true
}

func (c *Core) isSilent(member uint8) bool {
	return member != c.position && c.ticks-c.turns.peers[member].heardAt > silentTicks
}

// failedOn follows a job on an offer that has failed.
func (c *Core) failedOn(o *offer, job string, err error) {
	o.tries, o.restUntil = o.tries+1, c.ticks+restTicks
	if c.isOpen(o) && !errors.Is(err, errNeedless) { // or else its drafts are gone for a good reason
		c.failed(job, o.pack.First, err)
	}
}
