package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// refusedTo gives a callback that passes on only the refusal.
func refusedTo[T any](done func(*refusal.Error)) func(T, *refusal.Error) {
	return func(_ T, no *refusal.Error) { done(no) }
}

// No answer comes meanwhile, since all calls are made in one event.
func TestOneCallerLeavesOthersRoomForEachKindOfCallAndGivesItBack(t *testing.T) {
	w := newChanging(t)
	a := w.send(add(1))
	w.commits(time.Second, a)
	place, ghost := a.last().Place, &w.sign(time.Minute, add(1)).Header
	change := &wire.SignedChange{Change: wire.Change{Chain: *w.Network.Chain(1)}}
	for _, kind := range []struct {
		name string
		call func(g *gateway.Gateway, caller string, done func(*refusal.Error)) gateway.Cancel
	}{
		{"Fetch", func(g *gateway.Gateway, caller string, done func(*refusal.Error)) gateway.Cancel {
			return g.Fetch(caller, place, nil, refusedTo[*gateway.FetchReply](done))
		}},
		{"FetchSlot", func(g *gateway.Gateway, caller string, done func(*refusal.Error)) gateway.Cancel {
			return g.FetchSlot(caller, place.Slot, refusedTo[*gateway.FetchReply](done))
		}},
		{"Roots", func(g *gateway.Gateway, caller string, done func(*refusal.Error)) gateway.Cancel {
			return g.Roots(caller, 1, 0, 1, refusedTo[[]*wire.Roots](done))
		}},
		{"Change", func(g *gateway.Gateway, caller string, done func(*refusal.Error)) gateway.Cancel {
			return g.Change(caller, change, refusedTo[wire.Slot](done))
		}},
		{"Ending", func(g *gateway.Gateway, caller string, done func(*refusal.Error)) gateway.Cancel {
			return g.Ending(caller, ghost, refusedTo[*gateway.Update](done))
		}},
	} {
		if kind.name == "Ending" && testing.Short() {
			continue
		}
		w.on(0, func(g *gateway.Gateway) {
			var cancels []gateway.Cancel
			fill := func(caller string, most int) (taken int) {
				for full := false; !full && taken < most; taken++ {
					cancels = append(cancels, kind.call(g, caller, func(no *refusal.Error) { full = no != nil }))
				}
				return taken
			}
			require.Greater(t, fill("hog", 1<<20), 30, kind.name)
			require.Equal(t, 8, fill("another", 8), kind.name)
			for _, cancel := range cancels {
				cancel()
			}
			require.Equal(t, 30, fill("hog", 30), kind.name)
		})
		w.Run(time.Second)
	}
}

func TestOneCallerLeavesOthersRoomForSlices(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	refused := map[string]int{}
	w.on(0, func(g *gateway.Gateway) {
		for _, caller := range []string{"hog", "another"} {
			for range map[string]int{"hog": 2000, "another": 8}[caller] {
				g.Slices(caller, 1, 1, func(_ *wire.FoundSlices, no *refusal.Error) {
					if no != nil {
						refused[caller]++
					}
				})
			}
		}
	})
	require.Positive(t, refused["hog"])
	require.Zero(t, refused["another"])
}

func TestOneCallersRootsDoNotCrowdOutAnothersAtTheExecutors(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	all, no := ask(w, 0, func(g *gateway.Gateway, done func([]*wire.Roots, *refusal.Error)) {
		for range 100 {
			g.Roots("hog", 1, 0, wire.MaxRoots, func([]*wire.Roots, *refusal.Error) {})
		}
		g.Roots("another", 1, 0, wire.MaxRoots, done)
	})
	require.Nil(t, no)
	require.NotContains(t, all, (*wire.Roots)(nil))
}

func TestAnOwnerAtManyAddressesKeepsNoSuspensionOut(t *testing.T) {
	w := newChanging(t)
	for _, n := range w.register(stepping(1)) {
		n.Kill()
	}
	chain := *w.Network.Chain(late)
	chain.Upgrades = []wire.Upgrade{{Slot: 100_000, Version: 2}}
	upgrade := &wire.SignedChange{Change: wire.Change{
		Revision: w.Network.Revision(late) + 1, Expiry: wire.TimeOf(sim.Epoch.Add(time.Hour)), Chain: chain,
	}}
	upgrade.Approve(w.Network, owner)
	w.on(0, func(g *gateway.Gateway) {
		for address := range 100 {
			g.Change(string(rune(address)), upgrade, func(wire.Slot, *refusal.Error) {})
		}
	})
	_, no := w.change(0, "admins", w.suspension(true))
	require.Nil(t, no)
}

func TestAnExpiryOfZeroIsRefused(t *testing.T) {
	w := newWorld(t)
	s := w.sign(time.Unix(0, 0).Sub(w.Now()), add(1))
	require.Zero(t, s.Header.Expiry)
	require.Equal(t, refusal.Malformed, w.await(time.Second, w.submit(0, s)).Refusal.Code)
	_, no := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.Update, *refusal.Error)) { g.Ending("", &s.Header, done) })
	require.Equal(t, refusal.Malformed, no.Code)
}
