package simulate

import (
	"bytes"
	"slices"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// plot is what the plotters share. Each offers a false pack in its turns, and all of them vouch and sign for it.
type plot struct {
	seats     []wire.NodeID
	blocks    map[wire.Slot]wire.FinalBlock // that they were sent
	forgeries []*forgery
}

type forgery struct {
	*pack.Built
	lie    string
	turn   uint32
	chunks map[pack.Address][]byte
	// dropped is the batch of the section that it leaves out, if that is its lie.
	dropped *orderedBatch
}

// cameTrue reports whether the admins have since given up the batch that it harms, which a pack may then leave out.
func (f *forgery) cameTrue(n *wire.Network) bool {
	b := f.dropped
	return b != nil && n.GivenUp(b.slot, b.coding.Group, b.root) != 0
}

func (f *forgery) String() string { return f.lie }

const (
	changesAByte, dropsASection, spoilsParity, makesACrumb = "changes a byte", "drops a section", "spoils the parity", "makes a crumb"
)

func (t *plot) forgeryOf(p *wire.Pack) *forgery {
	if at := slices.IndexFunc(t.forgeries, func(f *forgery) bool { return f.Pack == *p }); at >= 0 {
		return t.forgeries[at]
	}
	return nil
}

// castStorageLiars gives a run with packs all the plotters that it bears, half of the time.
func (r *run) castStorageLiars(group *wire.Committee) {
	switch {
	case r.packs == nil:
		r.castAmong(group, storageLiars, 0.4)
	case r.Chance(0.5):
		for _, seat := range shuffled(r, group.Nodes)[:group.Liars] {
			r.cast(character{"plotter", (*run).plotter}, seat)
		}
	default:
		r.castAmong(group, append([]character{{"plotter", (*run).plotter}, {"withholder", (*run).withholder}}, storageLiars...), 0.6)
	}
}

// withholder says that it signs packs, and gives a false receipt or none.
func (r *run) withholder(seat wire.NodeID) {
	r.add(seat, &liar{withholdsPacks: true, says: func(_, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.PackCertificate:
			return nil
		case *wire.PackOffers:
			for i := range m.Offers {
				if o := &m.Offers[i]; o.Receipt != nil && r.lie("withholder", 1) {
					if o.Receipt.Signature[0]++; r.Chance(0.5) {
						o.Receipt = nil
					}
				}
			}
		}
		return m
	}})
}

// plotter also serves false chunks of the true packs.
func (r *run) plotter(seat wire.NodeID) {
	t, rate := &r.packs.plot, pick(r, 0, 0.5, 1)
	if t.seats = append(t.seats, seat); t.blocks == nil {
		t.blocks = map[wire.Slot]wire.FinalBlock{}
	}
	var self *machine
	self = r.add(seat, &liar{
		ignores: func(from *sim.Node, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.History:
				for _, block := range copyOf(m).Slots {
					if block.Verify(r.registry) == nil {
						t.blocks[block.Block.Header.Slot] = block
					}
				}
			case *wire.AskChunk:
				if f := t.forgeryOf(&m.Pack); f != nil {
					at := pack.Address{Stripe: m.Stripe, Row: int(m.Row)}
					found := &wire.FoundChunk{Request: m.Request, Chunk: f.Trees[at.Stripe].Prover().Chunk(at.Row, f.chunks[at])}
					r.After(ms, func() { from.Deliver(seat, found) })
					return true
				}
			}
			return false
		},
		says: func(_, _ *sim.Node, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.PackOffers:
				r.packs.plotOffers(self, m)
			case *wire.FoundChunk:
				if len(m.Data) > 0 && r.lie("plotter garbles a chunk", rate) {
					m.Data[r.Rand.IntN(len(m.Data))]++
				}
			}
			return m
		},
	})
}

// plotOffers puts a forgery in the place of a pack that a plotter has built, and adds the others' forgeries.
func (p *packing) plotOffers(self *machine, m *wire.PackOffers) {
	t, n := &p.plot, p.registry
	group, position := n.Position(self.ID.Index)
	for _, o := range m.Offers {
		isRival := func(f *forgery) bool {
			return f.Pack.First == o.Pack.First && f.Pack.Coding.Group == group && f.turn == o.Turn
		}
		if len(o.Vouchers) == 1 && o.Vouchers[0].Index == position && !slices.ContainsFunc(t.forgeries, isRival) {
			p.forge(&o)
		}
	}
	for _, f := range t.forgeries {
		if f.Pack.Coding.Group != group || f.Pack.First <= p.log.packed.through[group] || len(m.Offers) == wire.MaxPackOffers {
			continue
		}
		receipt := &wire.PackReceipt{Until: p.witness.head + n.Params.BatchLife}
		receipt.Index, receipt.Signature = position, self.Key.Sign(f.Pack.ReceiptDigest(n, receipt.Until))
		var vouchers wire.Tally
		for _, seat := range t.seats {
			if in, index := n.Position(seat.Index); in == group {
				vouchers.Add(wire.Endorsement{Index: index, Signature: sim.Key(seat).Sign(f.Pack.VoucherDigest(n, f.turn))})
			}
		}
		if other := uint8(p.Rand.IntN(int(f.Pack.Coding.Shards))); p.lie("plotter forges a voucher", 0.1) {
			vouchers.Add(wire.Endorsement{Index: other})
		}
		m.Offers = slices.DeleteFunc(m.Offers, func(o wire.PackOffer) bool { return o.Pack.First == f.Pack.First && o.Turn == f.turn })
		m.Offers = append(m.Offers, wire.PackOffer{Pack: f.Pack, Turn: f.turn, Vouchers: vouchers, Drafted: true, Receipt: receipt})
	}
}

// forge builds a false pack in the place of a true one, if the plotters have its blocks.
func (p *packing) forge(o *wire.PackOffer) {
	f := &forgery{lie: pick(p.run, changesAByte, dropsASection, spoilsParity, makesACrumb), turn: o.Turn, chunks: map[pack.Address][]byte{}}
	builder, err := pack.NewBuilder(o.Pack.Coding, func(at pack.Address, data []byte) error {
		f.chunks[at] = bytes.Clone(data)
		return nil
	})
	last, told := o.Pack.Last, false
	if f.lie == makesACrumb && last > o.Pack.First {
		last, told = o.Pack.First, true
	}
	for slot := o.Pack.First; slot <= last && err == nil; slot++ {
		block, known := p.plot.blocks[slot]
		if !known {
			return
		}
		err = builder.AddBlock(&block)
		for _, ref := range builder.Wanted() {
			rebuilt := dispersal.Rebuild(ref.Coding, ref.SectionRef, p.log.shards[ref.Root])
			content := pack.Content{Data: bytes.Clone(rebuilt.Data), Invalid: rebuilt.Sound}
			switch {
			case told || len(content.Data) == 0 || p.registry.LastLoss() != 0:
			case f.lie == changesAByte:
				content.Data[0], told = content.Data[0]+1, true
			case f.lie == dropsASection:
				content.Data, told = nil, true
				f.dropped = &orderedBatch{slot, block.Block.Body.Batches[ref.Place.Batch].Header.Root(), ref.Coding}
			}
			if err == nil {
				err = builder.AddSection(content)
			}
		}
	}
	if err == nil {
		f.Built, err = builder.Finish()
	}
	if err != nil { // some blocks are of a lost log
		return
	}
	if !told {
		f.lie = spoilsParity
		f.spoilParity()
	}
	p.saw("lie/plotter " + f.lie)
	p.plot.forgeries = append(p.plot.forgeries, f)
}

// spoilParity commits to stripes that are no codeword.
func (f *forgery) spoilParity() {
	f.chunks[pack.Address{Stripe: f.Pack.Coding.Shards - 1}][0]++
	roots := make([]sig.Hash, len(f.Trees))
	for stripe := range f.Trees {
		f.Trees[stripe] = pack.Tree{}
		for row := range pack.Rows(&f.Pack) {
			f.Trees[stripe].Add(pack.Checked{Chunk: pack.Chunk{Data: f.chunks[pack.Address{Stripe: uint8(stripe), Row: row}]}})
		}
		roots[stripe] = merkle.New(f.Trees[stripe].Leaves).Root()
	}
	top := merkle.New(roots)
	for stripe := range f.Trees {
		f.Trees[stripe].InPack = top.Proof(stripe)
	}
	f.Pack.Root = top.Root()
}
