package gateway_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// trainMode is what a sequencer must observe to be in a mode.
type trainMode struct {
	name              string
	loaded, busy, far bool
	lean              bool // its proposals are those of a lean train of release 0.6.0
}

var trainModes = []trainMode{
	{name: "light"}, {name: "sparing", busy: true}, {name: "whole", loaded: true}, {name: "thrifty", loaded: true, busy: true},
	{name: "far", far: true}, {name: "whole", loaded: true, lean: true},
}

func (m trainMode) String() string {
	if m.lean {
		return "lean"
	}
	return m.name
}

// observeModes has each sequencer observe what leads to its mode.
func (w *world) observeModes(of func(seat uint8) trainMode) {
	for _, id := range w.Network.Sequencers().Nodes {
		n, mode := w.Node(id), of(id.Index)
		if n.Learnt().Params.SteadySlots = mode.loaded; mode.far {
			n.Detour = 2 * w.Network.Params.SlotInterval()
		}
	}
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if to.ID.Role != wire.RoleSequencer {
			return m
		}
		slack := !of(to.ID.Index).busy
		told := func(warrants []wire.Warrant) []wire.Warrant {
			warrants = slices.Clone(warrants)
			for i := range warrants {
				warrants[i].Slack = slack
			}
			return warrants
		}
		switch m := m.(type) {
		case *wire.ReportShare:
			changed := *m
			changed.Slack = slack
			return &changed
		case *wire.RelayedShares:
			changed := *m
			changed.Warrants = told(m.Warrants)
			return &changed
		case *wire.Proposal:
			changed := *m
			if changed.Evidence.Warrants = told(m.Evidence.Warrants); of(from.ID.Index).lean && len(m.Block.Body.Batches) > 0 {
				changed.Train.Ahead = nil
			}
			return &changed
		}
		return m
	}
}

// Sequencers lead in turn, so with a minority in each other mode, every mode leads, follows and votes for every other.
func TestSequencersInDifferentModesKeepThePace(t *testing.T) {
	t.Parallel()
	for _, most := range trainModes {
		for _, few := range trainModes {
			if few == most {
				continue
			}
			t.Run(fmt.Sprintf("%v among %v", few, most), func(t *testing.T) {
				t.Parallel()
				shape := sim.SmallShape
				shape.Sequencers, shape.Gateways = 7, 2
				w := startShaped(t, shape, func(*sim.Node) {}, shippedSlots)
				of := func(seat uint8) trainMode {
					if seat == 1 || seat == 2 {
						return few
					}
					return most
				}
				w.observeModes(of)
				send := func(count int) (slowest time.Duration) {
					for range count {
						began := w.Elapsed()
						w.commits(time.Second, w.sendDecided())
						slowest = max(slowest, w.Elapsed()-began)
					}
					return slowest
				}
				send(40)
				l := w.logTrains()
				slowest := send(30)
				for _, id := range w.Network.Sequencers().Nodes {
					require.Equal(t, of(id.Index).name, w.modeOf(id))
				}
				require.Less(t, slowest, 6*w.Network.Params.SlotInterval())
				views := slices.Sorted(maps.Keys(l.blocks))
				first, last := l.blocks[views[0]].Block.Header, l.blocks[views[len(views)-1]].Block.Header
				if failed := int(last.View-first.View) - int(last.Slot-first.Slot); few.far {
					require.Less(t, 20*failed, len(views), "the others refuse a far leader's successor, and then pass it over")
				} else {
					require.Zero(t, failed)
				}
			})
		}
	}
}

func (w *world) modeOf(sequencer wire.NodeID) (mode string) {
	families, err := w.Node(sequencer).Metrics.Gather()
	require.NoError(w.t, err)
	for _, family := range families {
		for _, m := range family.GetMetric() {
			if family.GetName() == "harborline_sequencer_train_mode" && m.GetGauge().GetValue() == 1 {
				mode += m.GetLabel()[0].GetValue()
			}
		}
	}
	return mode
}
