package follower_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

func TestASliceNeedsAQuorumOfMACsOrOfSignatures(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.FullShape))
	for _, id := range w.Network.Sequencers().Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	follow := func(id wire.NodeID, deliver func(*wire.ProvenSlice)) (r reader) {
		require.NoError(t, w.Add(id, func(cfg node.Config) (node.Core, error) {
			r.Follower = follower.New(cfg, follower.Options{EverySlot: true, Deliver: deliver})
			return r, nil
		}).Start())
		return r
	}
	own, other := w.Network.Storage().Nodes[0], w.Network.Storage().Nodes[1]
	var live wire.ProvenSlice
	follow(own, func(p *wire.ProvenSlice) { live = *p })
	w.Run(2 * time.Second)
	live.MACs = live.MACs[:w.Network.Sequencers().Quorum]

	for name, c := range map[string]struct {
		seat   wire.NodeID
		change func(*wire.ProvenSlice)
		taken  bool
	}{
		"MACs alone":       {own, func(*wire.ProvenSlice) {}, true},
		"signatures alone": {own, func(p *wire.ProvenSlice) { p.MACs, p.Finality = nil, live.Finality }, true},
		"a bad MAC, signed": {own, func(p *wire.ProvenSlice) {
			p.MACs[0].MAC[0]++
			p.Finality = live.Finality
		}, true},
		"a bad MAC":           {own, func(p *wire.ProvenSlice) { p.MACs[0].MAC[0]++ }, false},
		"one MAC twice":       {own, func(p *wire.ProvenSlice) { p.MACs[1] = p.MACs[0] }, false},
		"another node's MACs": {other, func(*wire.ProvenSlice) {}, false},
		"another header":      {own, func(p *wire.ProvenSlice) { p.Header.Time++ }, false},
		"another slice":       {own, func(p *wire.ProvenSlice) { p.Slice.Reports = []wire.Report{{Chain: 1}} }, false},
	} {
		p, taken := live, false
		p.MACs, p.Finality = slices.Clone(live.MACs), wire.Finality{}
		c.change(&p)
		follow(c.seat, func(*wire.ProvenSlice) { taken = true }).Receive(w.Network.Sequencers().Nodes[0], &p)
		require.Equal(t, c.taken, taken, name)
	}
}

// A backup can end with a notarized block that the lost log went on to drop. The block that became final there has true MACs.
func TestTheMACsOfALostBlockDoNotPutItInPlaceOfAKeptOne(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.FullShape, sim.WithAdmin))
	sequencers := w.Network.Sequencers()
	for _, id := range sequencers.Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	var read []wire.ProvenSlice
	follow := func(n *wire.Network) (r reader) {
		added := w.Add(w.Network.Storage().Nodes[0], func(cfg node.Config) (node.Core, error) {
			r.Follower = follower.New(cfg, follower.Options{EverySlot: true, Deliver: func(p *wire.ProvenSlice) { read = append(read, *p) }})
			return r, nil
		})
		added.Network = n
		require.NoError(t, added.Start())
		return r
	}
	follow(w.Network)
	w.Run(2 * time.Second)
	parent, lost := read[len(read)-2], read[len(read)-1]
	require.GreaterOrEqual(t, len(lost.MACs), sequencers.Quorum)

	end := wire.LogEnd{Final: wire.FinalHeader{Header: parent.Header, Finality: parent.Finality}, Tail: []wire.BlockHeader{lost.Header}}
	end.Tail[0].Time++
	digest := wire.Ballot{Kind: wire.Notarize, View: lost.Header.View, Block: end.Tail[0].Hash()}.Digest(w.Network)
	for _, id := range sequencers.Nodes[:sequencers.Quorum] {
		end.Notarization.Votes = append(end.Notarization.Votes, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)})
	}
	read = nil
	follow(sim.Recovered(w.Network, wire.Era{Kept: end})).Receive(sequencers.Nodes[0], &lost)
	require.Empty(t, read)
}

// A kept block may come with the finalization of a lost descendant, whose MACs are true. That proves nothing of the descendant.
func TestAKeptBlockDoesNotBringInALostDescendant(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.FullShape, sim.WithAdmin))
	sequencers := w.Network.Sequencers()
	for _, id := range sequencers.Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	var read []wire.ProvenSlice
	var added *sim.Node
	follow := func(n *wire.Network) (r reader) {
		added = w.Add(w.Network.Storage().Nodes[0], func(cfg node.Config) (node.Core, error) {
			r.Follower = follower.New(cfg, follower.Options{EverySlot: true, Deliver: func(p *wire.ProvenSlice) { read = append(read, *p) }})
			return r, nil
		})
		added.Network = n
		require.NoError(t, added.Start())
		return r
	}
	follow(w.Network)
	w.Run(2 * time.Second)
	kept, lost := read[len(read)-2], read[len(read)-1]
	require.GreaterOrEqual(t, len(lost.MACs), sequencers.Quorum)

	read = nil
	r := follow(sim.Recovered(w.Network, wire.Era{Kept: wire.LogEnd{Final: wire.FinalHeader{Header: kept.Header, Finality: kept.Finality}}}))
	kept.MACs, kept.Finality = lost.MACs, wire.Finality{Descendants: []wire.BlockHeader{lost.Header}, Votes: lost.Finality.Votes}
	r.Receive(sequencers.Nodes[0], &kept)
	require.Len(t, read, 1)
	r.Receive(sequencers.Nodes[0], &lost)
	require.NoError(t, added.Err)
	require.Equal(t, kept.Header.Slot, r.Head())
}
