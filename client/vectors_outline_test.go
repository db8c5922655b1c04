package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/api/amend"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

const outlineVectorsPath = "../clients/outline-vectors.json"

// aging is a registry that gains one block of changes after another.
type aging struct {
	t *testing.T
	*wire.Network
	slot wire.Slot
	keys byte
}

func (a *aging) admit(changes ...wire.Change) *wire.Network {
	var list []wire.Amendment
	for a.slot += 2; len(list) < len(changes); {
		list = append(list, wire.Amendment{Slot: a.slot, Change: changes[len(list)]})
	}
	h := wire.BlockHeader{Slot: a.slot, View: a.Epoch().Start() + wire.View(a.slot), Time: 1, Registry: a.Amended(list...).Registry()}
	votes := endorse(a.Sequencers(), wire.Ballot{Kind: wire.Finalize, View: h.View, Block: h.Hash()}.Digest(a.Network))
	require.NoError(a.t, a.Learn(&wire.ProvenRegistry{Header: h, Finality: wire.Finality{Votes: votes}, Amendments: list}))
	return a.Clone()
}

// entry registers a chain, or gives it another executor.
func (a *aging) entry(name string, contended bool) wire.Change {
	a.keys++
	return wire.Change{Chain: wire.Chain{Name: name, Contended: contended, Executors: []wire.Member{{Key: sig.PublicKey{a.keys, 1}}}}}
}

// handOver changes the last sequencer, whose vote no quorum here needs.
func (a *aging) handOver() wire.Change {
	a.keys++
	return wire.Change{Seat: &wire.SeatChange{Role: wire.RoleSequencer, Index: 3, Gateway: wire.Gateway{Member: wire.Member{Key: sig.PublicKey{a.keys, 2}}}}}
}

func (a *aging) gateway(index uint8) wire.Change {
	a.keys++
	entry := wire.Gateway{Member: wire.Member{Key: sig.PublicKey{a.keys, 3}}, URL: fmt.Sprint("http://gateway-", a.keys)}
	return wire.Change{Revision: a.LineupRevision() + 1, Seat: &wire.SeatChange{Role: wire.RoleGateway, Index: index, Gateway: entry}}
}

// storage adds a group, or a seat, or gives the last seat to another key.
func (a *aging) storage(choice int) wire.Change {
	a.keys++
	member, change := wire.Member{Key: sig.PublicKey{a.keys, 4}}, wire.Change{Revision: a.LineupRevision() + 1}
	if choice == 0 {
		change.Groups = &wire.GroupChange{Add: []wire.Member{member}}
	} else {
		change.Seat = &wire.SeatChange{Role: wire.RoleStorage, Index: uint8(a.Storage().Size() - choice%2), Gateway: wire.Gateway{Member: member}}
	}
	return change
}

func newAging(t *testing.T) *aging {
	withURL := func(g *wire.Genesis) { g.Gateways[0].URL, g.Gateways[1].URL = "http://first", "http://second" }
	return &aging{t: t, Network: sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Chains: 2, Executors: 3}, sim.WithAdmin, withURL,
		func(g *wire.Genesis) { g.Version = 4 })}
}

var lostBatch = wire.OrderedBatch{Root: sig.Hash{7}}

// clientsView is all that a client reads of a registry, if it uses these chains.
func clientsView(n *wire.Network, chains []string, slots wire.Slot) object {
	view := object{"changes": n.Registry().Changes, "era": n.Era()}
	var urls []string
	for _, id := range n.Gateways().Held() {
		urls = append(urls, n.Gateway(id.Index).URL)
	}
	var counts []int
	for slot := range slots {
		counts = append(counts, n.ChainCountAt(slot+1))
	}
	view["gateways"], view["chain_counts"], view["epoch"] = urls, counts, n.Epoch()
	for _, name := range chains {
		if id, known := n.ChainNamed(name); known {
			view[name] = object{
				"id": id, "executor": n.Executors(id).Members[0].Key, "first_contended": n.ChainAt(id, 0).Contended,
				"empty": n.TakesAsEmpty(id, 1, &lostBatch),
			}
		}
	}
	return view
}

func TestAnOutlineSaysWhatTheWholeRegistryDoes(t *testing.T) {
	for seed := range uint64(30) {
		a, r := newAging(t), rand.New(rand.NewPCG(seed, 0))
		name := func() string { return fmt.Sprint("chain-", 1+r.IntN(6)) }
		wanted := []string{name(), name()}
		var limited []*wire.Network
		for range 25 {
			var changes []wire.Change
			for range 1 + r.IntN(3) {
				chain := wire.ChainID(1 + r.IntN(a.ChainCount()))
				changes = append(changes, []wire.Change{
					a.entry(name(), r.IntN(2) == 0), a.entry(name(), false), a.gateway(uint8(r.IntN(a.Gateways().Size() + 1))), a.handOver(),
					{Loss: &wire.Loss{Batches: []wire.LostBatch{{Slot: 1, Root: lostBatch.Root}}}},
					{Checkpoint: &wire.Checkpoint{Chain: chain, NewResults: r.IntN(2) == 0}}, {Suspension: &wire.Suspension{Chain: chain}},
				}[r.IntN(7)])
			}
			if slices.ContainsFunc(changes[1:], func(c wire.Change) bool { return c.Seat != nil }) {
				changes = changes[:1] // a block has one hand-over at most
			}
			a.admit(changes...)
			limited = append(limited, a.Unamended().LimitedTo(wanted))
			for _, n := range limited {
				_, err := amend.AsClient(t.Context(), registryOf{n: a.Network}, n)
				require.NoError(t, err)
				require.Equal(t, a.Registry(), n.Registry())
				require.Equal(t, clientsView(a.Network, wanted, a.slot+2), clientsView(n, wanted, a.slot+2))
			}
		}
	}
}

func TestAnOutlineIsNotTakenForOtherChains(t *testing.T) {
	a := newAging(t)
	a.admit(a.entry("shop", false))
	n := a.Unamended()
	for _, chains := range [][]string{{"chain-1"}, {"chain-1", "shop"}, {"chain-2"}} {
		n = n.LimitedTo(chains)
		_, err := amend.AsClient(t.Context(), registryOf{n: a.Network}, n)
		require.NoError(t, err)
		require.Equal(t, clientsView(a.Network, chains, a.slot), clientsView(n, chains, a.slot))
	}
}

func TestAnOutlineFollowsStorageThatGrew(t *testing.T) {
	for choices := range 3 * 3 * 3 {
		a := newAging(t)
		a.admit(a.storage(choices % 3))
		n := a.Unamended().LimitedTo([]string{"chain-1"})
		require.NoError(t, n.LearnOutline(a.Outline(n.Limits())))
		a.admit(a.storage(choices / 3 % 3))
		a.admit(wire.Change{Revision: a.LineupRevision() + 1, Groups: &wire.GroupChange{Use: []uint32{uint32(a.GroupCount() - 1)}}})
		a.admit(a.storage(choices / 9))
		_, err := amend.AsClient(t.Context(), registryOf{n: a.Network}, n)
		require.NoError(t, err)
		require.Equal(t, a.LineupRevision(), n.LineupRevision())
		require.Equal(t, clientsView(a.Network, n.Limits(), a.slot), clientsView(n, n.Limits(), a.slot))
	}
}

type registryOf struct {
	harborlinev1connect.RegistryServiceClient
	n *wire.Network
}

func (g registryOf) Registry(_ context.Context, req *pb.RegistryRequest) (*pb.RegistryResponse, error) {
	var era sig.Hash
	err, reply := era.UnmarshalText([]byte(req.GetEra())), new(pb.RegistryResponse)
	if o := g.n.Outline(req.GetOutlineOf()); o != nil && len(req.GetOutlineOf()) > 0 {
		reply.Outline = codec.Encode(o)
	} else if p := g.n.ProveTo(era, req.GetKnownChanges()); p != nil {
		reply.ProvenRegistry = codec.Encode(p)
	}
	return reply, err
}

// TestOutlineVectors pins what a client makes of an outline, of a forged one, and of what follows. The TypeScript tests read the file.
func TestOutlineVectors(t *testing.T) {
	a, wanted := newAging(t), []string{"chain-1", "shop", "later"}
	a.admit(a.entry("other", false), a.entry("shop", true), a.entry("chain-2", false))
	beforeAdmins := a.admit(a.entry("chain-1", false), a.gateway(2))
	a.admit(wire.Change{Admins: &wire.Admins{Keys: []sig.PublicKey{alice.Public()}, Threshold: 1}})
	stale := a.admit(wire.Change{Loss: &wire.Loss{Batches: []wire.LostBatch{{Slot: 1, Root: lostBatch.Root}}}})
	a.admit(a.handOver(), a.entry("shop", false))
	a.admit(wire.Change{Checkpoint: &wire.Checkpoint{Chain: 4, NewResults: true}}, a.entry("shop", false), a.gateway(0))
	present := a.admit(a.entry("chain-1", false))
	later := a.admit(a.entry("later", false), a.entry("other", false))

	forged := object{}
	for name, edit := range map[string]func(*wire.Outline){
		"no steps":            func(o *wire.Outline) { o.Steps = nil },
		"no hand-over":        func(o *wire.Outline) { o.Steps = o.Steps[1:] },
		"no loss":             func(o *wire.Outline) { o.Steps[0].Landmarks = slices.Delete(o.Steps[0].Landmarks, 1, 2) },
		"a false vote":        func(o *wire.Outline) { o.Steps[0].Proof.Finality.Votes[0].Signature[0]++ },
		"another gateway":     func(o *wire.Outline) { o.Directory.Gateways[0].URL += "0" },
		"a chain is left out": func(o *wire.Outline) { o.Chains = o.Chains[1:] },
		"the genesis's keys":  func(o *wire.Outline) { o.Chains[0].Abstract = nil },
		"another chain's":     func(o *wire.Outline) { o.Chains[0].ID, o.Chains[1].ID = o.Chains[1].ID, o.Chains[0].ID },
		"retired keys":        func(o *wire.Outline) { o.Chains = stale.Outline(wanted).Chains },
		"retired sequencers": func(o *wire.Outline) {
			o.Steps[1].Proof = finalize(stale, o.Steps[1].Proof.Header)
		},
	} {
		o, n := new(wire.Outline), a.Unamended().LimitedTo(wanted)
		require.NoError(t, codec.Decode(codec.Encode(present.Outline(wanted)), o))
		edit(o)
		require.Error(t, n.LearnOutline(o), name)
		require.Zero(t, n.Registry(), name)
		forged[name] = hexOf(o)
	}

	recovered := func(n *wire.Network, admin *sig.Key) *wire.Network {
		return sim.Recovered(n, wire.Era{Time: 2, Kept: wire.LogEnd{Final: finalize(n, wire.BlockHeader{Slot: n.Prove(0).Header.Slot + 1, Time: 1})}}, admin)
	}
	var cases []object
	for _, next := range []struct {
		name  string
		n     *wire.Network
		holds bool
	}{
		{"no change", present, true}, {"further changes", later, true}, {"a new era", recovered(later, alice), true},
		{"an era that loses changes", recovered(stale, alice), true}, {"an era of retired admins", recovered(beforeAdmins, sim.AdminKey), false},
	} {
		n, view := a.Unamended().LimitedTo(wanted), present
		require.NoError(t, n.LearnOutline(present.Outline(wanted)))
		_, err := amend.AsClient(t.Context(), registryOf{n: next.n}, n)
		if require.Equal(t, next.holds, err == nil, "%s: %v", next.name, err); next.holds {
			view = next.n
		}
		require.Equal(t, clientsView(view, wanted, a.slot), clientsView(n, wanted, a.slot), next.name)
		cases = append(cases, object{"name": next.name, "proven_registry": hexOf(next.n.Prove(0)), "holds": next.holds, "view": clientsView(n, wanted, a.slot)})
	}
	requirePinned(t, outlineVectorsPath, object{
		"genesis": a.Genesis, "chains": wanted, "lost_root": lostBatch.Root, "outline": hexOf(present.Outline(wanted)), "forged": forged, "cases": cases,
	})
}
