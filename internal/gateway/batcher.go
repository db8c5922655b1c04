package gateway

import (
	"time"

	"harborline.example/harborline/internal/dispersal"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	// retryTick is how often a gateway with unsaved work looks for losses.
	retryTick = 25 * time.Millisecond
	// The pause before a resend. The longest sets how soon the end of an outage is noticed.
	leastResendPause = 50 * time.Millisecond
	mostResendPause  = 400 * time.Millisecond
	// resendBytes bounds what one storage node is sent again in a tick, to 40 MB/s.
	resendBytes = 1 << 20
	// resendCertificates bounds those of one lane in a tick.
	resendCertificates = 32
	// fullLasts is how long a node's word that its disk is full counts. The node renews it each second.
	fullLasts = 5 * mostResendPause
)

// batcher takes batches through storage and into the log.
type batcher struct {
	*Gateway
	lanes   [classes]*lane
	storing map[sig.Hash]*batch // by root: those without a certificate
	group   uint8               // of storage
	links   []storageLink       // by position in the group
	// sequencerFull is when each last refused a certificate for lack of room.
	sequencerFull [wire.MaxMembers]time.Time
	slotAt        time.Time // when the newest slot arrived
	handovers     handovers
	tick          alarm

	toCertify, toOrder delay
}

// storageLink is what we know of the way to one storage node.
type storageLink struct {
	reached time.Time // the latest sending of a batch that the node has answered
	active  time.Time // its last receipt, or our last probe
	probes  int       // since its last receipt
	full    time.Time // when it last said that its disk is full; zero after a receipt
}

func newBatcher(g *Gateway) *batcher {
	b := &batcher{Gateway: g, group: g.net.CodingFor(g.cfg.Self.Index).Group, storing: map[sig.Hash]*batch{}}
	b.handovers.bySeat = map[uint8]time.Duration{}
	b.tick = alarm{env: g.cfg.Env, event: b.retry}
	for class := range b.lanes {
		b.lanes[class] = newLane(b)
	}
	return b
}

func (s *batcher) add(f *flight) {
	s.lanes[f.class()].add(f)
	s.tick.set(retryTick)
}

func (s *batcher) disperse(b *batch, sections []dispersal.Section) {
	storage, now := s.storage(), s.cfg.Now()
	s.storing[b.root], b.sections = b, sections
	b.receipts = s.verifier.Collect(storage, wire.ReceiptDigest(s.net, b.root),
		func(quorum []wire.Endorsement) { s.certify(b, quorum) })
	b.storedAt, b.macs = make([]time.Time, storage.Size()), make([]sig.MACs, storage.Size())
	if s.follower.Wide() {
		s.cfg.Send(&wire.Announcement{BatchHeader: b.header}, s.net.Sequencers().Nodes...)
	}
	for i, to := range storage.Nodes {
		s.cfg.Send(&b.stores[i], to)
		b.storedAt[i] = now
	}
	s.courier.push(sections)
}

// storage is the group that keeps this gateway's batches.
func (s *batcher) storage() *wire.Committee { return s.net.Group(s.group) }

func (s *batcher) receive(seat uint8, r *wire.Receipt) {
	group, from := s.net.Params.Position(seat)
	if group != s.group {
		return
	}
	link := &s.links[from]
	link.active, link.probes, link.full = s.cfg.Now(), 0, time.Time{}
	if b := s.storing[r.Root]; b != nil && int(from) < len(b.storedAt) {
		if b.storedAt[from].After(link.reached) {
			link.reached = b.storedAt[from]
		}
		s.courier.stored()
		b.macs[from] = r.MACs.Trim(s.net.Sequencers().Size())
		b.receipts.Offer(wire.Endorsement{Index: from, Signature: r.Signature})
	}
}

// refused notes a full disk. Whatever the cause, the node is then probed like a silent one.
func (s *batcher) refused(seat uint8, r *wire.StoreRefused) {
	if group, from := s.net.Params.Position(seat); group == s.group && r.Cause == wire.StorageDiskFull {
		s.links[from].full = s.cfg.Now()
	}
}

// storageFull reports whether too many disks are full for any batch to be certified.
func (s *batcher) storageFull(now time.Time) bool {
	room := len(s.links)
	for i := range s.links {
		if now.Sub(s.links[i].full) < fullLasts {
			room--
		}
	}
	return room < s.storage().Quorum
}

// sequencersFull reports whether too many disks are full for any batch to be ordered.
func (s *batcher) sequencersFull(now time.Time) bool {
	sequencers := s.net.Sequencers()
	room := sequencers.Size()
	for _, at := range s.sequencerFull[:room] {
		if at.After(s.slotAt) && now.Sub(at) < fullLasts {
			room--
		}
	}
	return room < sequencers.Quorum
}

func (s *batcher) certify(b *batch, quorum []wire.Endorsement) {
	if b.gone {
		return
	}
	delete(s.storing, b.root) // the nodes that missed it repair themselves
	b.stores, b.certified, b.certificate = nil, s.cfg.Now(), &wire.Certificate{Header: b.header, Receipts: quorum}
	for _, receipt := range quorum {
		b.certificate.MACs = append(b.certificate.MACs, b.macs[receipt.Index])
	}
	s.toCertify.observeUnlessOutage(b.certified.Sub(b.sealed))
	s.offer(b)
	// Its pushes may not last until its slot, and executors would then read from a storage that is slow already.
	if b.certified.Sub(b.sealed) > wire.PushLife*2/3 {
		s.courier.push(b.sections)
	}
	s.courier.hurry() // takes the pushes, which lie in the arena too
	arenas.Put(b.arena)
	b.sections, b.arena = nil, nil
	s.expectSlot()
}

func (s *batcher) offer(b *batch) {
	s.cfg.Send(b.certificate, s.net.Sequencers().Nodes...)
	b.offeredAt, b.offers = s.cfg.Now(), b.offers+1
}

func (s *batcher) retire(b *batch) {
	b.gone, b.stores, b.sections, b.arena = true, nil, nil, nil
	delete(s.storing, b.root)
}

func (s *batcher) ordered(p *wire.ProvenSlice, previous wire.Time) {
	s.slotAt = s.cfg.Now()
	for _, l := range s.lanes {
		l.rhythm.slotted(s.net.Params.IntervalOf(p.Header.Time.Std().Sub(previous.Std())))
		for i := range p.Slice.Batches {
			if b := &p.Slice.Batches[i]; b.Header.Lane == l.id {
				l.ordered(b)
			}
		}
		l.advance()
	}
}

func (s *batcher) awaitsSlot() bool {
	for _, l := range s.lanes {
		if len(l.pending) > 0 && l.pending[0].certificate != nil {
			return true
		}
	}
	return false
}

func (s *batcher) retry() {
	for i := range s.links {
		s.resendStores(uint8(i))
	}
	for _, l := range s.lanes {
		s.resendCertificates(l)
	}
	s.admitter.publish()
	if s.admitter.unsaved > 0 {
		s.tick.set(retryTick)
	}
}

// resendStores sends a node again what it has passed over, since a link keeps order. A node that has gone silent
// gets only the oldest batch, as a probe: its receipt then shows that the others were lost.
func (s *batcher) resendStores(node uint8) {
	link, now, budget := &s.links[node], s.cfg.Now(), resendBytes
	pause := s.toCertify.patience(0, leastResendPause, mostResendPause)
	for _, l := range s.lanes {
		for _, b := range l.pending {
			if int(node) >= len(b.stores) || b.receipts.Has(node) || now.Sub(b.storedAt[node]) < pause {
				continue
			}
			silent := now.Sub(link.active) >= s.toCertify.patience(link.probes, leastResendPause, mostResendPause)
			if passed := b.storedAt[node].Before(link.reached); budget <= 0 || (!passed && !silent) {
				continue
			}
			if silent {
				link.active, link.probes = now, link.probes+1
			}
			s.cfg.Send(&b.stores[node], s.storage().Nodes[node])
			b.storedAt[node] = now
			budget -= int(b.header.Length()) / int(b.header.Coding.Needed)
			s.metrics.resentStores.Inc()
		}
	}
}

// resendCertificates repeats those that could have been ordered by now. While no slots come, only the first is.
func (s *batcher) resendCertificates(l *lane) {
	now, budget := s.cfg.Now(), resendCertificates
	for i, b := range l.pending {
		if b.certificate == nil || budget == 0 {
			return
		}
		due := now.Sub(b.offeredAt) >= s.toOrder.patience(b.offers-1, leastResendPause, mostResendPause)
		if due && (i == 0 || s.slotAt.Sub(b.offeredAt) >= s.toOrder.patience(0, leastResendPause, mostResendPause)) {
			s.offer(b)
			budget--
			s.metrics.resentCertificates.Inc()
		}
	}
}
