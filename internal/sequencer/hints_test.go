package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// watcher follows chain 2 with hints, and holds the follower to its promises.
type watcher struct {
	standIn
	id                      wire.NodeID
	last                    wire.BlockHeader
	hints                   []wire.BlockHeader
	confirmed, missed, lost int // slices that were shown first, slices that were not, and withdrawals
}

func (c *cluster) watch() *watcher {
	w := &watcher{id: c.Network.Executors(2).Nodes[0]}
	c.start(c.Add(w.id, func(cfg node.Config) (node.Core, error) {
		w.follower = follower.New(cfg, follower.Options{
			Topic:   2,
			Show:    func(p *wire.ProposedSlice) { w.show(c.t, &p.ProvenSlice) },
			Deliver: func(p *wire.ProvenSlice) { w.deliver(c.t, p) },
			Drop: func(after wire.Slot) {
				w.hints = slices.DeleteFunc(w.hints, func(h wire.BlockHeader) bool { return h.Slot > after })
				w.lost++
			},
		})
		w.follower.SetAhead(true)
		return w, nil
	}))
	return w
}

func (w *watcher) show(t *testing.T, p *wire.ProvenSlice) {
	parent := w.last
	if len(w.hints) > 0 {
		parent = w.hints[len(w.hints)-1]
	}
	require.Equal(t, parent.Hash(), p.Header.Parent)
	require.True(t, p.InHeader())
	w.hints = append(w.hints, p.Header)
}

func (w *watcher) deliver(t *testing.T, p *wire.ProvenSlice) {
	w.last = p.Header
	if len(w.hints) == 0 {
		w.missed += len(p.Slice.Batches)
		return
	}
	at := p.Header.Slot - w.hints[0].Slot
	require.Equal(t, p.Header.Hash(), w.hints[at].Hash())
	w.hints, w.confirmed = w.hints[at+1:], w.confirmed+len(p.Slice.Batches)
}

func (w *watcher) Receive(from wire.NodeID, m wire.Message) {
	if p, ok := m.(*wire.ProposedSlice); ok {
		w.follower.ReceiveProposed(from, p)
	}
	w.standIn.Receive(from, m)
}

// watched returns nodes 40 ms apart under load, and a follower near all of them that has been getting hints.
func watched(t *testing.T) (*cluster, *watcher) {
	c := loaded(t)
	c.Apart = func(a, b wire.NodeID) time.Duration {
		if a.Chain == 2 || b.Chain == 2 {
			return 0
		}
		return 40 * ms
	}
	w := c.watch()
	c.Run(3 * time.Second)
	w.confirmed, w.missed, w.lost = 0, 0, 0
	return c, w
}

func TestEverySliceIsShownBeforeItIsFinalOnlyToThoseWhoAsk(t *testing.T) {
	c, w := watched(t)
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
		_, hint := m.(*wire.ProposedSlice)
		require.True(t, !hint || to.ID == w.id)
		return m
	}
	c.Run(2 * time.Second)
	require.Greater(t, w.confirmed, 70)
	require.Zero(t, w.missed+w.lost)

	c.gateway.sending = false
	c.Run(2 * time.Second)
	require.Empty(t, w.hints)
	c.gateway.sending = true
	c.Run(time.Second)
	require.Zero(t, w.missed+w.lost, "a chain that was idle")
}

func TestHintsGoOnAfterOneIsLost(t *testing.T) {
	c, w := watched(t)
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, hint := m.(*wire.ProposedSlice); hint {
			c.tamper = nil
			return nil
		}
		return m
	}
	c.Run(2 * time.Second)
	require.LessOrEqual(t, w.missed, 1)
	require.Greater(t, w.confirmed, 70)
}

func TestDroppedBlocksAreWithdrawnAndTheirHonestSourceIsKept(t *testing.T) {
	c, w := watched(t)
	source, until := w.follower.Source(), c.Elapsed()+100*ms
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, proposal := m.(*wire.Proposal); proposal && to.ID != source && c.Elapsed() < until {
			return nil
		} else if _, views := m.(*wire.Views); views && c.Elapsed() < until+400*ms {
			return nil
		}
		return m
	}
	c.Run(3 * time.Second)
	require.Positive(t, w.lost)
	require.Equal(t, source, w.follower.Source())
	w.missed = 0
	c.Run(time.Second)
	require.Zero(t, w.missed)
}

func TestASourceOfMadeUpHintsIsLeftAndDelaysNoSlot(t *testing.T) {
	for name, forge := range map[string]func(*wire.ProposedSlice){
		"header": func(p *wire.ProposedSlice) { p.Header.Time += wire.Time(time.Hour) },
		"slice":  func(p *wire.ProposedSlice) { p.Slice.Reports = append(p.Slice.Reports, wire.Report{Chain: 2}) },
	} {
		t.Run(name, func(t *testing.T) {
			c, w := watched(t)
			liar := w.follower.Source()
			c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
				if p, hint := m.(*wire.ProposedSlice); hint && from.ID == liar {
					forge(p)
				}
				return m
			}
			for range 100 {
				c.Run(10 * ms)
				require.GreaterOrEqual(t, w.follower.Head()+2, c.gateway.follower.Head())
				require.True(t, w.follower.Time().Std().Before(c.Now()))
			}
			require.NotEqual(t, liar, w.follower.Source())
		})
	}
}
