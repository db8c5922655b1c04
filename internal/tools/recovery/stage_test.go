package recovery_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/recovery"
)

const lastSlot = 1000

// stage is a network of 7 sequencers and 12 storage nodes whose log stands at lastSlot. Its nodes answer what a test
// sets. It implements recovery.Nodes.
type stage struct {
	*testing.T
	network *wire.Network
	nodes   map[wire.Member]*wire.LogState
	now     wire.Time
	onWait  func()
	idle    wire.ChainID         // has never had work
	fed     wire.Slot            // unless zero, the last with a batch for the second chain
	refuses map[wire.NodeID]bool // to renounce
	asked   int                  // to renounce
	tail    *wire.Body           // of the block past the last final one
	unheld  int                  // so many of the first storage nodes lack its batches
	stripes int                  // so many of the last storage nodes have a stripe of a pack of all slots, which has no certificate
	waived  []wire.LostSpan      // were given up, and storage still lacks them

	packed           bool              // storage has ordered packs of the lost log, and so lists nothing as unheld
	earlier          bool              // storage nodes name no stripe, as those of 0.6.0 that could not read theirs
	otherLog, rotten bool              // that pack has other batches, or cannot be read
	failing          int               // so many of the first storage nodes have archives that refuse reads
	listsFail        bool              // and lists
	lacking          wire.StorageCause // unless zero, that of a node which does not find a section
	reading          wire.StorageCause // unless zero, the answer of a node that can read it

	saved map[wire.NodeID][]wire.Slot // the states of the executors that tell of theirs
	busy  wire.Time                   // until when they are about to save another
}

func newStage(t *testing.T) *stage { return newStageOf(t, 1) }

func newStageOf(t *testing.T, chains int) *stage { return newStageWith(t, chains, 12) }

func newStageWith(t *testing.T, chains, storage int) *stage {
	s := &stage{T: t, nodes: map[wire.Member]*wire.LogState{}, now: timeOf(2 * lastSlot), onWait: func() {}, refuses: map[wire.NodeID]bool{}}
	s.saved = map[wire.NodeID][]wire.Slot{}
	s.network = sim.NewNetwork(sim.Shape{Sequencers: 7, Storage: storage, Gateways: 2, Chains: chains, Executors: 3}, sim.WithAdmin)
	for _, id := range s.network.Nodes() {
		s.nodes[s.network.Member(id)] = &wire.LogState{Era: s.network.ID, Slot: lastSlot, Complete: lastSlot}
	}
	s.each(wire.RoleSequencer, 0, 7, func(l *wire.LogState) { s.hold(l, lastSlot); l.Whole = true })
	return s
}

func newAddress(id wire.NodeID) string { return fmt.Sprintf("new-%s-%d:7500", id.Role, id.Index) }

func timeOf(slot wire.Slot) wire.Time { return wire.Time(slot) * 1e6 }

func (s *stage) seats(role wire.Role) []wire.NodeID {
	return map[wire.Role]*wire.Committee{
		wire.RoleSequencer: s.network.Sequencers(), wire.RoleStorage: s.network.Storage(),
		wire.RoleGateway: s.network.Gateways(), wire.RoleExecutor: s.network.Executors(1),
	}[role].Nodes
}

// each edits the answers of a role's nodes, from one index up to another.
func (s *stage) each(role wire.Role, from, to int, edit func(*wire.LogState)) {
	for _, id := range s.seats(role)[from:to] {
		edit(s.nodes[s.network.Member(id)])
	}
}

// lose takes nodes away, and returns their seats with new keys.
func (s *stage) lose(role wire.Role, from, to int) (seats []wire.SeatChange) {
	for _, id := range s.seats(role)[from:to] {
		delete(s.nodes, s.network.Member(id))
		seat := s.network.Entry(id)
		seat.Key, seat.Address = sig.GenerateKey().Public(), newAddress(id)
		seats = append(seats, seat)
	}
	return seats
}

func (s *stage) votes(kind wire.VoteKind, h *wire.BlockHeader) (f wire.Finality) {
	digest := wire.Ballot{Kind: kind, View: h.View, Block: h.Hash()}.Digest(s.network)
	for _, id := range s.seats(wire.RoleSequencer)[:5] {
		f.Votes = append(f.Votes, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)})
	}
	return f
}

func (s *stage) header(slot wire.Slot) wire.BlockHeader {
	return wire.BlockHeader{Slot: slot, View: wire.View(slot), Time: timeOf(slot), Registry: s.network.After(0).Registry()}
}

func (s *stage) end(slot wire.Slot) *wire.LogEnd {
	h := s.header(slot)
	return &wire.LogEnd{Final: wire.FinalHeader{Header: h, Finality: s.votes(wire.Finalize, &h)}}
}

func (s *stage) hold(l *wire.LogState, slot wire.Slot) {
	l.Slot, l.Notarized, l.Tip = slot, wire.View(slot), s.end(slot)
}

// save gives all of a chain's executors states of these slots.
func (s *stage) save(chain wire.ChainID, slots ...wire.Slot) {
	for _, id := range s.network.Executors(chain).Nodes {
		s.saved[id] = slots
	}
}

// restore puts all sequencers back at a slot.
func (s *stage) restore(slot wire.Slot) {
	s.each(wire.RoleSequencer, 0, 7, func(l *wire.LogState) { s.hold(l, slot); l.Whole, l.Restored = false, true })
}

func (s *stage) Ask(to []recovery.Node, question wire.Message) []wire.Message {
	answers := make([]wire.Message, len(to))
	for i, node := range to {
		if s.nodes[node.Member] == nil {
			continue
		}
		switch q := question.(type) {
		case *wire.AskRegistry:
			answers[i] = &wire.KnownRegistry{Registry: s.network.Prove(0)}
		case *wire.AskLogState:
			state := *s.nodes[node.Member]
			if state.Clock = s.now; q.Slot != 0 && q.Slot <= state.Slot {
				state.Tip = s.end(q.Slot)
			}
			if q.Slot != 0 && s.idle != 0 && node.ID.Chain == s.idle {
				state.Slot = 0
			}
			answers[i] = &state
		case *wire.AskLastBatch:
			if s.fed != 0 && q.Chain == 2 {
				before := (q.UpTo - 1) / 64 * 64
				answers[i] = &wire.LastBatch{Slot: max(before, s.fed), Found: s.fed > before}
			}
			if node.ID.Index == 0 && s.fed != 0 && q.Chain == 2 {
				answers[i] = new(wire.LastBatch) // a lie
			}
		case *wire.AskLacked: // one in each slot past the complete ones and in each that was given up, in short lists
			state, list := s.nodes[node.Member], &wire.Debts{Through: q.From + 49, AllStriped: !s.earlier}
			last := state.Complete + wire.Slot(state.Owed)
			for slot := max(q.From, state.Complete+1); slot <= min(last, list.Through); slot++ {
				list.Batches = append(list.Batches, wire.LostBatch{Slot: slot})
			}
			if int(node.ID.Index) < s.failing && s.listsFail {
				answers[i] = new(wire.Debts)
				continue
			}
			answers[i], list.More = list, state.Owed > 0 && last > list.Through
			if int(node.ID.Index) >= s.network.Storage().Size()-s.stripes && len(list.Batches) > 0 && !s.earlier {
				list.Striped = []wire.Pack{{Coding: wire.Coding{Needed: 7, Shards: 12}, First: 1, Last: lastSlot}}
			}
			for _, span := range s.waived {
				for slot := max(q.From, span.First); slot <= min(span.Last, list.Through); slot++ {
					list.Batches = append(list.Batches, wire.LostBatch{Slot: slot})
				}
				list.More = list.More || span.Last > list.Through
			}
		case *wire.AskSavedState:
			if slots, tells := s.saved[node.ID]; tells {
				kept := slices.DeleteFunc(append([]wire.Slot{0}, slots...), func(slot wire.Slot) bool { return slot > q.Final+wire.Slot(len(q.Tail)) })
				answers[i] = &wire.SavedState{Slot: slices.Max(kept), Later: s.now < s.busy}
			}
		case *wire.AskBody:
			if s.tail != nil {
				answers[i] = s.tail
			}
		case *wire.AskUnheld:
			if s.packed {
				continue
			} else if answers[i] = new(wire.Unheld); int(node.ID.Index) < s.unheld {
				answers[i] = &wire.Unheld{Roots: q.Roots}
			}
		case *wire.AskShards:
			answers[i] = &wire.Shards{Answers: slices.Repeat([]wire.ShardAnswer{s.readPack(node)}, len(q.Sections))}
		case *wire.AskRenounce:
			signature := sim.Key(node.ID).Sign(q.Era.RenunciationDigest(s.network))
			answers[i] = &wire.Renounced{Endorsement: wire.Endorsement{Index: node.ID.Index, Signature: signature}}
			if s.asked++; s.refuses[node.ID] {
				answers[i] = &wire.Renounced{Refusal: "no"}
			}
		}
	}
	return answers
}

// readPack is what a storage node finds of a section that it has no shard of.
func (s *stage) readPack(reader recovery.Node) (a wire.ShardAnswer) {
	all := s.network.Storage().Nodes
	if int(reader.ID.Index) < len(all)-s.stripes || s.otherLog {
		return wire.ShardAnswer{Cause: cmp.Or(s.lacking, wire.StorageNotFound)}
	} else if min(s.stripes, len(all)-s.failing) >= 7 && !s.rotten {
		return wire.ShardAnswer{Cause: cmp.Or(s.reading, wire.StoragePacked)}
	}
	for _, id := range all {
		if s.nodes[s.network.Member(id)] == nil || int(id.Index) < s.failing {
			a.Shards = append(a.Shards, wire.IndexedShard{Index: id.Index})
		}
	}
	a.Cause = wire.StorageUnreadable
	return a
}

func (s *stage) Introduce(to []recovery.Node, n *wire.Network) {
	for _, node := range to {
		s.nodes[node.Member].Era = n.Era()
		s.network.Adopt(n)
	}
}

func (s *stage) Wait(d time.Duration) error {
	if s.now = s.now.Add(d); d > 0 {
		s.onWait()
	}
	return nil
}

func (s *stage) Elapsed() time.Duration { return s.now.Std().Sub(time.Unix(0, 0)) }

func (s *stage) survey(moved ...recovery.Node) *recovery.Survey {
	survey, err := recovery.Take(s.network.After(0), s, recovery.Leads{Moved: moved}, time.Minute)
	require.NoError(s, err)
	return survey
}

// plan returns one that the admin has signed.
func (s *stage) plan(w recovery.Wishes) *recovery.Plan {
	p, err := s.survey().Plan(w)
	require.NoError(s, err)
	p.Approve(s.network, sim.AdminKey)
	return p
}

func (s *stage) begin(p *recovery.Plan) error {
	_, _, err := s.survey().Begin(s, p.Recovery, func(*wire.Network) {})
	return err
}
