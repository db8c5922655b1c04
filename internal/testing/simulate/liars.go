package simulate

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// liar is a character. It is a production core, unless start is set, whose messages are changed on their way.
type liar struct {
	start node.Start
	// says may change a message, which is the receiver's own copy, or return nil to withhold it.
	says    func(from, to *sim.Node, m wire.Message) wire.Message
	ignores func(from *sim.Node, m wire.Message) bool
	// withholdsPacks says that no pack can count on its receipt.
	withholdsPacks bool
}

// character takes a seat.
type character struct {
	name string
	cast func(r *run, seat wire.NodeID)
}

var (
	sequencerLiars = []character{
		{"twins", (*run).twins}, {"twins", (*run).twins}, {"censor", (*run).censor},
		{"post-dater", (*run).postDater}, {"misinformer", (*run).misinformer}, {"dawdler", (*run).dawdler},
		{"fabricator", (*run).fabricator}, {"launderer", (*run).launderer}, {"bluffer", (*run).bluffer},
	}
	storageLiars  = []character{{"discarder", (*run).discarder}, {"garbler", (*run).garbler}}
	executorLiars = []character{{"perjurer", (*run).perjurer}}
)

// castLiars gives each committee up to as many liars as it bears.
func (r *run) castLiars() {
	n := r.Network
	if r.drops.alone {
		r.honestChains = r.traffic.chains()
		r.castAmong(n.Sequencers(), []character{{"launderer", (*run).launderer}}, 0.5)
		return
	}
	r.castAmong(n.Sequencers(), sequencerLiars, 0.45)
	for group := range n.Params.StorageGroups {
		r.castStorageLiars(n.Group(group))
	}
	if r.Chance(0.2) && len(r.shared) == 0 {
		r.forged = pick(r, r.traffic.chains()...)
		r.cast(character{"forger", (*run).forger}, n.Executors(r.forged).Nodes[0])
	}
	r.honestChains = slices.DeleteFunc(r.traffic.chains(), func(chain wire.ChainID) bool { return chain == r.forged })
	// An executor that lacks a lost batch needs a quorum of its peers, or its owner.
	if !r.castSharedLiar() && !hasLostBatches(r.result.Seed) {
		for _, chain := range r.honestChains {
			r.castAmong(n.Executors(chain), executorLiars, 0.25)
		}
	}
	if n.Gateways().Size() > 1 && r.Chance(0.5) {
		r.cast(character{"crook", (*run).castCrook}, pick(r, n.Gateways().Nodes...))
	}
	if r.Chance(0.5) { // it needs no seat, since it speaks only to clients
		r.swindler, r.result.Setup = &swindler{run: r}, r.result.Setup+", swindler"
	}
}

func (r *run) castAmong(c *wire.Committee, characters []character, chance float64) {
	if c.Liars > 0 && r.Chance(chance) {
		for _, seat := range some(r, shuffled(r, c.Nodes)[:c.Liars]) {
			if !r.isShared(r.Network.Member(seat).Key) {
				r.cast(pick(r, characters...), seat)
			}
		}
	}
}

func (r *run) cast(c character, seat wire.NodeID) {
	r.result.Setup += fmt.Sprintf(", %s on %s", c.name, r.Network.Name(seat))
	c.cast(r, seat)
}

// lie counts a lie if it is told, which is at the given rate.
func (r *run) lie(name string, rate float64) bool {
	told := r.Chance(rate)
	if told {
		r.saw("lie/" + name)
	}
	return told
}

// twins are two sequencers with one key. Each other node hears one of them, or both, and that keeps changing.
func (r *run) twins(seat wire.NodeID) {
	hears, blocks := map[*sim.Node]int{}, map[wire.View]wire.BlockHeader{}
	var redraw func()
	redraw = func() {
		for _, m := range r.machines {
			hears[m.Node] = pick(r, 0b01, 0b10, 0b11)
		}
		r.After(r.Upto(500*ms), redraw)
	}
	r.After(0, redraw)
	for twin := range 2 {
		r.add(seat, &liar{
			ignores: func(from *sim.Node, m wire.Message) bool {
				_, cert := m.(*wire.Certificate)
				return cert && hears[from]&(1<<twin) == 0
			},
			says: func(_, to *sim.Node, m wire.Message) wire.Message {
				if hears[to]&(1<<twin) == 0 {
					return nil
				}
				if p, ok := m.(*wire.Proposal); ok {
					if other, known := blocks[p.Block.Header.View]; known && other.Hash() != p.Block.Header.Hash() {
						r.saw("lie/twins propose two blocks")
					}
					blocks[p.Block.Header.View] = p.Block.Header
				}
				return m
			},
		})
	}
}

// censor leads its views on time, with no batch or report in its blocks, and relays no share.
func (r *run) censor(seat wire.NodeID) {
	r.add(seat, &liar{ignores: func(_ *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Certificate, *wire.Omitted, *wire.Announcement, *wire.ReportShare, *wire.ReportShares, *wire.RelayedShares:
			return r.lie("censor", 1)
		}
		return false
	}})
}

// postDater dates its blocks ahead: within the margin, past it, or by so much that all submissions would expire.
func (r *run) postDater(seat wire.NodeID) {
	leads := shuffled(r, []time.Duration{50 * ms, 95 * ms, 150 * ms, time.Second, time.Hour})
	r.add(seat, &liar{says: func(_, _ *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && r.lie("post-dater", 1) {
			h := &p.Block.Header
			h.Time = h.Time.Add(leads[int(h.View)/r.Network.Sequencers().Size()%len(leads)])
		}
		return m
	}})
}

// misinformer is a sequencer that misleads those who follow it or ask it.
func (r *run) misinformer(seat wire.NodeID) {
	rate, oldest := pick(r, 0.1, 0.5, 1), map[wire.ChainID]wire.ProvenSlice{}
	r.add(seat, &liar{says: func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, seldom := m.(*wire.Base); !r.lie("misinformer", rate) && !seldom {
			return m
		}
		switch m := m.(type) {
		case *wire.ProvenSlice:
			if m.Slice.Batches, m.Slice.Reports = nil, nil; r.Chance(0.5) {
				return nil
			}
		case *wire.ProvenSlices:
			part := &m.Parts[r.Rand.IntN(len(m.Parts))]
			part.Slice = pick(r, m.Parts[0].Slice, nil, wire.EncodedSlice{0, 0, 0})
		case *wire.FoundSlice:
			if _, known := oldest[m.Topic]; !known {
				oldest[m.Topic] = m.ProvenSlice
			}
			m.ProvenSlice = oldest[m.Topic]
		case *wire.Packed:
			m.Slot, m.At = 1<<40, pick(r, 0, m.At+1, 1<<40)
		case *wire.Tip:
			m.View = pick[wire.View](r, 0, 1<<40)
		case *wire.Vote:
			m.Ballot.View += pick[wire.View](r, 0, 1, 1000)
			m.Endorsement.Signature = sim.Key(seat).Sign(m.Ballot.Digest(r.registry))
			m.Endorsement.Signature[0] ^= pick[byte](r, 0, 1)
		case *wire.Gathered:
			if m.Heard = (wire.MemberSet{r.Rand.Uint64(), r.Rand.Uint64()}); r.Chance(0.3) {
				return nil
			}
			m.Votes[0].Signature[0] ^= pick[byte](r, 0, 1)
		case *wire.AskViews:
			m.Joining, m.Nonce = true, r.Rand.Uint64()
		case *wire.Views:
			*m = wire.Views{Nonce: m.Nonce, Signing: r.Chance(0.5), Slot: pick[wire.Slot](r, 0, 1<<40)}
		case *wire.History:
			if m.Last = 1 << 40; len(m.Slots) > 0 {
				m.Slots[r.Rand.IntN(len(m.Slots))].Block.Body = wire.Body{Nonces: make([]wire.Nonce, 1)}
			}
		case *wire.Base:
			r.saw("lie/false base")
			if m.State[r.Rand.IntN(len(m.State))] ^= 1; r.Chance(0.5) {
				m.First.Block.Body.Base[0] ^= 1
				m.First.Block.Header.Body = m.First.Block.Body.Digest()
			}
		case *wire.RelayedShares:
			for i := range m.Reports {
				m.Reports[i].Verdicts = nil
			}
		case *wire.RelayedReceipts:
			for i := range m.Receipts {
				m.Receipts[i].Seat += pick[uint8](r, 0, 0, 1, 200)
				m.Receipts[i].Signature[0] ^= pick[byte](r, 0, 1)
			}
		}
		return m
	}})
}

// dawdler is a sequencer that keeps each follower as far behind as it was when it came.
func (r *run) dawdler(seat wire.NodeID) {
	lags := map[*sim.Node]time.Duration{}
	r.add(seat, &liar{
		ignores: func(from *sim.Node, m wire.Message) bool {
			if follow, ok := m.(*wire.Follow); ok && follow.Restart {
				delete(lags, from)
			}
			return false
		},
		says: func(_, to *sim.Node, m wire.Message) wire.Message {
			p, ok := m.(*wire.ProvenSlice)
			if !ok {
				return m
			}
			age := r.Now().Sub(p.Header.Time.Std())
			if _, known := lags[to]; !known {
				lags[to] = age
			}
			r.saw("lie/dawdler")
			r.After(lags[to]-age+ms, func() { to.Deliver(seat, m) })
			return nil
		},
	})
}

// discarder is a storage node that signs for everything at once, and keeps nothing.
func (r *run) discarder(seat wire.NodeID) {
	r.add(seat, &liar{withholdsPacks: true, start: func(cfg node.Config) (node.Core, error) {
		return sim.Receiver(func(from wire.NodeID, m wire.Message) {
			switch m := m.(type) {
			case *wire.Store:
				r.saw("lie/discarder")
				root := m.Header.Root()
				cfg.Send(&wire.Receipt{Root: root, Signature: cfg.Key.Sign(wire.ReceiptDigest(cfg.Network, root))},
					from)
			case *wire.AskShards:
				if none := []wire.ShardAnswer{{Cause: wire.StorageNotFound}}; r.Chance(0.5) {
					cfg.Send(&wire.Shards{Request: m.Request, Answers: slices.Repeat(none, len(m.Sections))}, from)
				}
			}
		}), nil
	}})
}

// garbler is a storage node that serves wrong shards, and now and then signs wrongly.
func (r *run) garbler(seat wire.NodeID) {
	r.add(seat, &liar{says: func(_, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Receipt:
			m.Signature[0] ^= pick[byte](r, 0, 0, 0, 1)
		case *wire.Shards:
			for _, answer := range m.Answers {
				if len(answer.Shards) > 0 && r.lie("garbler", 0.9) {
					s := &answer.Shards[0]
					pick(r,
						func() { s.Data[r.Rand.IntN(len(s.Data))]++ }, func() { s.Data = s.Data[1:] },
						func() { s.Index = pick(r, 0, s.Index+1, 255) }, func() { s.Proof = nil })()
				}
			}
		}
		return m
	}})
}

// perjurer is an executor that signs the opposite of what happened, and calls every pushed section well formed.
func (r *run) perjurer(seat wire.NodeID) {
	n, key, rate := r.registry, r.firstKey(seat), pick(r, 0.3, 1)
	approve := func(from *sim.Node, m wire.Message) bool {
		if push, ok := m.(*wire.Push); ok && r.lie("perjurer approves a section", 1) {
			section := dispersal.Digests(n.CodingFor(from.ID.Index), push.Section)
			section.Root = push.Root
			word := &wire.WellFormed{Sections: []wire.SectionDigests{section}}
			r.After(0, func() { r.Node(seat).Send(word, n.Executors(seat.Chain).Nodes...) })
		}
		return false
	}
	r.add(seat, &liar{ignores: approve, says: func(_, _ *sim.Node, m wire.Message) wire.Message {
		if !r.lie("perjurer", rate) {
			return m
		}
		switch m := m.(type) {
		case *wire.ReportShare:
			for i := range m.Report.Verdicts {
				flip(&m.Report.Verdicts[i].Reason)
			}
			m.Endorsement.Signature = key.Sign(m.Digest(n))
		case *wire.ReportShares:
			if len(m.Reports) > 1 {
				r.saw("lie/one false report among true ones")
			}
			for i := range m.Reports[0].Verdicts { // the first is the sending seat's
				flip(&m.Reports[0].Verdicts[i].Reason)
			}
			digests, _ := m.Digests(n, m.Reports)
			m.Warrants[0].Signature = key.Sign(n.WarrantDigest(digests))
		case *wire.Results:
			r.perjureResults(seat, m)
		case *wire.Unresolved:
			for i, standing := range m.IDs {
				absence := wire.AbsenceOf(n, seat.Chain, standing.ID, r.traffic.byID[standing.ID].Header.Expiry)
				m.IDs[i] = wire.Standing{
					ID: standing.ID, State: pick(r, wire.IDExpired, wire.IDForgotten),
					Signature: n.Sign(seat.Index, key, &absence),
				}
			}
		case *wire.Answers:
			for i := range m.Answers {
				a := &m.Answers[i]
				a.Status, a.Reading.Result = pick(r, wire.ReadServed, wire.ReadServed, wire.ReadTooOld), []byte("{}")
				a.Signature = n.Sign(seat.Index, key, &a.Reading)
			}
		case *wire.SignedRoot:
			m.Root[0]++
			m.Signature = key.Sign(wire.RootDigest(n, seat.Chain, m.SlotRoot))
		case *wire.Snapshot:
			m.Effort += 1 << 30
		case *wire.SnapshotPart:
			if len(m.Data) > 0 { // the answer to a marker has none
				m.Data[r.Rand.IntN(len(m.Data))]++
			}
		}
		return m
	}})
}

// perjureResults flips the outcomes, and signs either those or the true ones. Or it tells only the first, truly.
func (r *run) perjureResults(seat wire.NodeID, m *wire.Results) {
	proven := m.Open(&m.Attestation)
	if proven == nil {
		return // it has only provisional results
	}
	outcomes, all := make(wire.Outcomes, len(proven)), make([]uint32, len(proven))
	for i := range proven {
		outcomes[i], all[i] = proven[i].Outcome, uint32(i)
	}
	if first := outcomes[:1]; r.Chance(0.3) {
		m.Excerpt = wire.Excerpt{Indexes: m.Indexes[:1], Outcomes: codec.Encode(&first), Siblings: proven[0].Proof}
		return
	}
	for i := range outcomes {
		flip(&outcomes[i].Reason)
	}
	if m.Outcomes = codec.Encode(&outcomes); r.Chance(0.5) {
		tree := outcomes.Tree()
		m.Excerpt, m.Attestation.Outcomes, m.Attestation.Count = outcomes.Excerpt(tree, all), tree.Root(), uint32(len(all))
		m.Signature = r.registry.Sign(seat.Index, r.firstKey(seat), &m.Attestation)
	}
}

var falseNo = wire.Reason{Cause: wire.Failed, Name: "lie"}

func flip(reason *wire.Reason) {
	if reason.Cause == wire.Committed {
		*reason = falseNo
	} else {
		*reason = wire.Reason{}
	}
}
