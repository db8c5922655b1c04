package simulate

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// crook is a lying gateway. It orders the submissions that it is given in every wrong way, until the calm.
type crook struct {
	*run
	machine *machine
	storing map[sig.Hash]*wire.Certificate
	lies    map[sig.Hash]string // what is wrong with each batch
	kept    []*submission       // to be reordered
}

func (r *run) castCrook(seat wire.NodeID) {
	r.crook = &crook{run: r, storing: map[sig.Hash]*wire.Certificate{}, lies: map[sig.Hash]string{}}
	r.crook.machine = r.add(seat,
		&liar{start: func(node.Config) (node.Core, error) { return sim.Receiver(r.crook.receive), nil }})
}

func (c *crook) take(s *submission) {
	if c.Chance(0.3) {
		c.bluff(s)
	}
	if s.Legs[0].Lane != 0 && c.Chance(0.6) {
		c.reorder(s)
		return
	}
	pick(c.run, c.miscode, c.split, c.garble, c.replay, c.smuggle)(s)
}

// later does something at any moment up to the calm.
func (c *crook) later(do func()) {
	c.After(c.Upto(min(pick(c.run, 0, 50*ms, 3*time.Second), max(c.calmAt-c.Elapsed(), 0))), do)
}

// sections gives each leg a section of its own, in the order that a batch needs.
func sections(s *wire.Submission) (list []dispersal.Section) {
	for i, leg := range s.Header.Legs {
		list = append(list, dispersal.Section{Chain: leg.Chain, Data: s.AppendEntry(nil, i)})
	}
	slices.SortFunc(list, func(a, b dispersal.Section) int { return int(a.Chain) - int(b.Chain) })
	return list
}

// spoil notes that every leg of a submission but one is about to be ordered.
func (s *submission) spoil(chain wire.ChainID) {
	s.mangled = true
	s.sound = append(s.sound,
		slices.DeleteFunc(s.Header.Chains(), func(other wire.ChainID) bool { return other == chain })...)
}

// replay orders an old or new submission again: twice in a section, in rival batches, and later.
func (c *crook) replay(s *submission) {
	for _, s := range []*submission{s, s, pick(c.run, c.traffic.submissions...)} {
		c.later(func() {
			s.replayed, s.sound = true, s.Header.Chains()
			list := sections(s.Submission)
			for i := range list {
				list[i].Data = slices.Repeat(list[i].Data, pick(c.run, 1, 2))
			}
			c.order("replays", list, nil)
		})
	}
}

// split puts the legs in two batches, and may never send the second.
func (c *crook) split(s *submission) {
	s.spoil(0)
	list := sections(s.Submission)
	cut := max(c.Rand.IntN(len(list)), 1)
	if c.order("splits", list[:cut], nil); cut < len(list) && c.Chance(0.7) {
		c.later(func() { c.order("splits", list[cut:], nil) })
	}
}

// garble breaks one leg's signature, its content or its encoding.
func (c *crook) garble(s *submission) {
	body, at := wire.Submission{Header: s.Header, Legs: slices.Clone(s.Legs)}, c.Rand.IntN(len(s.Legs))
	s.spoil(s.Header.Legs[at].Chain)
	leg := &body.Legs[at]
	pick(c.run, func() {
		leg.Signature[0]++
	}, func() { leg.Args = append(slices.Clip(leg.Args), ' ') }, func() { leg.Method = string(make([]byte, 99)) })()
	c.order("garbles", sections(&body), nil)
}

// smuggle repeats legs until their sections are large enough for replicas to check them in each other's place: first
// sound ones, and then one with a broken signature. Each size has another root, and so other replicas to check it.
func (c *crook) smuggle(s *submission) {
	repeat := func(body *wire.Submission) {
		for copies := 10; copies < 13; copies++ {
			list := sections(body)
			for i := range list {
				list[i].Data = slices.Repeat(list[i].Data, copies)
				root := dispersal.SectionRoot(c.Network.CodingFor(c.machine.ID.Index), list[i].Data)
				c.machine.Send(&wire.Push{Root: root, Section: list[i].Data}, c.Network.Executors(list[i].Chain).Nodes...)
			}
			c.order("smuggles", list, nil)
		}
	}
	body, at := wire.Submission{Header: s.Header, Legs: slices.Clone(s.Legs)}, c.Rand.IntN(len(s.Legs))
	s.spoil(s.Header.Legs[at].Chain)
	body.Legs[at].Signature[0]++
	c.After(50*ms, func() { repeat(&body) })
	for _, old := range slices.Backward(c.traffic.submissions) {
		if old != s && slices.Contains(old.Header.Chains(), s.Header.Legs[at].Chain) {
			old.replayed, old.sound = true, old.Header.Chains()
			repeat(old.Submission)
			return
		}
	}
}

// miscode commits to shards that are no codeword. Any choice without the last would decode to the true section.
func (c *crook) miscode(s *submission) {
	list := sections(s.Submission)
	at := c.Rand.IntN(len(list))
	s.spoil(list[at].Chain)
	c.order("miscodes", list, func(header *wire.BatchHeader, stores []wire.Store) {
		last, ref := &stores[len(stores)-1].Shards[at], &header.Sections[at]
		last.Data = slices.Clone(last.Data)
		last.Data[len(last.Data)/2]++
		leaves := make([]sig.Hash, len(stores))
		for i := range stores {
			leaves[i] = sig.DigestBytes("harborline/shard/1",
				append(binary.BigEndian.AppendUint32(nil, ref.Length), stores[i].Shards[at].Data...))
		}
		tree := merkle.New(leaves)
		for i := range stores {
			ref.Root, stores[i].Shards[at].Proof = tree.Root(), tree.Proof(i)
		}
		for i := range stores {
			copy(stores[i].Shards[len(list):], stores[(i+1)%len(stores)].Shards)
		}
	})
}

// order has a batch certified. Each begins one of a few lanes, so that some are rivals for one place.
func (c *crook) order(lie string, list []dispersal.Section, tamper func(*wire.BatchHeader, []wire.Store)) {
	n := c.registry
	header := wire.BatchHeader{
		Lane:     wire.Lane{Gateway: c.machine.ID.Index, Nonce: c.Rand.Uint64N(64)},
		LastSlot: c.witness.head + wire.GrantedLife(n.Params), Coding: n.CodingFor(c.machine.ID.Index),
		StorageEpoch: n.StorageEpoch(),
	}
	stores := dispersal.Seal(&header, list)
	if tamper != nil {
		tamper(&header, stores)
	}
	c.storing[header.Root()] = &wire.Certificate{Header: header}
	c.lies[header.Root()] = lie
	if rival := header; c.Chance(0.3) { // for the same place, and never stored
		rival.LastSlot--
		c.saw("lie/crook announces a rival")
		c.machine.Send(&wire.Announcement{BatchHeader: rival}, some(c.run, n.Sequencers().Nodes)...)
	}
	if c.Apart != nil || c.Chance(0.5) {
		c.machine.Send(&wire.Announcement{BatchHeader: header, Legs: c.anyLegs()}, some(c.run, n.Sequencers().Nodes)...)
	}
	for i, to := range n.Group(header.Coding.Group).Nodes {
		if stores[i].Header = header; i == int(header.Lane.Nonce%8) && len(stores[i].Shards) > 0 { // one node gets a section whole
			stores[i].Shards[0] = wire.Shard{Data: list[0].Data}
		}
		c.machine.Send(&stores[i], to)
	}
	for i, section := range list[:min(len(list), len(header.Sections))] {
		push := wire.NewPush(header.Sections[i], c.Rand.IntN(40), section.Data)
		c.machine.Send(push, some(c.run, n.Executors(section.Chain).Nodes)...)
	}
}

func (c *crook) receive(from wire.NodeID, m wire.Message) {
	receipt, ok := m.(*wire.Receipt)
	if !ok || c.calm() {
		return
	}
	group, index := c.registry.Position(from.Index)
	cert, storage := c.storing[receipt.Root], c.registry.Group(group)
	if len(cert.Receipts) == storage.Quorum {
		return
	}
	// Receipts are not checked, so some certificates have a bad one.
	(*wire.Tally)(&cert.Receipts).Add(wire.Endorsement{Index: index, Signature: receipt.Signature})
	if len(cert.Receipts) == storage.Quorum {
		c.machine.Send(cert, some(c.run, c.Network.Sequencers().Nodes)...)
		c.later(func() { c.machine.Send(cert, c.Network.Sequencers().Nodes...) })
	}
}
