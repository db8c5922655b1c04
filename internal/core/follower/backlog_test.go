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

func TestTheLastOfConsecutiveOldSlicesProvesTheOthers(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.FullShape))
	for _, id := range w.Network.Sequencers().Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	var read []wire.ProvenSlice
	follow := func(after wire.Slot, signed bool) (n *sim.Node, r reader) {
		n = w.Add(w.Network.Storage().Nodes[0], func(cfg node.Config) (node.Core, error) {
			r.Follower = follower.New(cfg, follower.Options{
				After: after, Signed: signed, EverySlot: true, Deliver: func(p *wire.ProvenSlice) { read = append(read, *p) },
			})
			return r, nil
		})
		require.NoError(t, n.Start())
		return n, r
	}
	follow(0, false)
	w.Run(3 * time.Second)
	old := read[len(read)-4:]
	w.Filter = func(_, _ *sim.Node, _ wire.Message) wire.Message { return nil }
	w.Run(time.Second)

	for name, c := range map[string]struct {
		signed bool
		change func(run []wire.ProvenSlice) []wire.ProvenSlice
		taken  []int
	}{
		"as they are":      {false, nil, []int{0, 1, 2, 3}},
		"to be passed on":  {true, nil, []int{3}},
		"none is signed":   {false, func(run []wire.ProvenSlice) []wire.ProvenSlice { return run[:3] }, nil},
		"one is left out":  {false, func(run []wire.ProvenSlice) []wire.ProvenSlice { return slices.Delete(run, 1, 2) }, []int{2, 3}},
		"another header":   {false, func(run []wire.ProvenSlice) []wire.ProvenSlice { run[1].Header.Time++; return run }, []int{2, 3}},
		"a false last one": {false, func(run []wire.ProvenSlice) []wire.ProvenSlice { run[3].Header.Time++; return run }, nil},
		"another slice": {false, func(run []wire.ProvenSlice) []wire.ProvenSlice {
			run[1].Slice.Reports = []wire.Report{{Chain: 1}}
			return run
		}, []int{0, 2, 3}},
		"a made-up descendant": {false, func(run []wire.ProvenSlice) []wire.ProvenSlice {
			run[1].Finality.Descendants = []wire.BlockHeader{{Parent: run[1].Header.Hash(), View: run[1].Header.View + 99}}
			return run
		}, []int{0, 2, 3}},
	} {
		run := slices.Clone(old)
		for i := range run {
			if run[i].MACs = nil; i < len(run)-1 {
				run[i].Finality = wire.Finality{}
			}
		}
		if c.change != nil {
			run = c.change(run)
		}
		read = nil
		n, r := follow(old[0].Header.Slot-1, c.signed)
		n.Do(func() {
			for i := range run {
				r.Receive(r.Source(), &run[i])
			}
		})
		w.Run(time.Millisecond)
		var taken []int
		for i := range read {
			taken = append(taken, int(read[i].Header.Slot-old[0].Header.Slot))
		}
		require.Equal(t, c.taken, taken, name)
	}
}
