package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/pass"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/protocol/wire/wiretest"
	"harborline.example/harborline/internal/testing/sim"
)

// sponsored is a world whose first chain has a sponsor.
type sponsored struct {
	*world
	stores int // messages that have brought storage a batch
}

func newSponsored(t *testing.T) *sponsored {
	w := &sponsored{world: newWorld(t, func(g *wire.Genesis) {
		g.Chains[0].Options = wire.ChainOptions{Sponsors: []sig.PublicKey{wiretest.Sponsor.Public()}, MaxLegBytes: 8000}
	})}
	w.sender = wiretest.Key
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Store); ok {
			w.stores++
		}
		return m
	}
	return w
}

// withPass allows three calls and 4,000 bytes in 30 seconds.
func (w *sponsored) withPass(lasts time.Duration, calls ...call) *wire.Submission {
	p := wire.Pass{Expiry: wire.TimeOf(w.Now().Add(lasts)), Calls: 3, Bytes: 4000, PeriodSeconds: 30}
	return wiretest.GivePass(w.Network, w.sign(time.Minute, calls...), 0, p)
}

func (w *sponsored) refuses(code refusal.Code, s *wire.Submission) (retryAfter time.Duration) {
	w.t.Helper()
	no := w.await(3*time.Second, w.submit(0, s)).Refusal
	require.NotNil(w.t, no)
	require.Equal(w.t, []any{code, w.Network.Chain(1).Name}, []any{no.Code, no.Chain}, no)
	return no.RetryAfter
}

func TestALegWithoutAValidPassIsNeverStored(t *testing.T) {
	w := newSponsored(t)
	first := w.withPass(time.Hour, add(1))
	w.commits(time.Second, w.submit(0, first))
	w.stores = 0
	spoilt := func(spoil func(*wire.Pass)) *wire.Submission {
		s := w.sign(time.Minute, add(1))
		s.Legs[0].Pass = new(*first.Legs[0].Pass)
		spoil(s.Legs[0].Pass)
		return s
	}
	w.refuses(refusal.NoPass, w.sign(time.Minute, add(1)))
	w.refuses(refusal.NoPass, w.sign(time.Minute, add(2), add(1)))
	w.refuses(refusal.NoPass, w.withPass(-time.Second, add(1)))
	w.refuses(refusal.NoPass, spoilt(func(p *wire.Pass) { p.Sponsor = wiretest.Key.Public() }))
	w.refuses(refusal.NoPass, spoilt(func(p *wire.Pass) { p.PeriodSeconds = 0 }))
	w.refuses(refusal.BadSignature, spoilt(func(p *wire.Pass) { p.Expiry++ }))
	w.refuses(refusal.BadSignature, spoilt(func(p *wire.Pass) { p.Signature[3] ^= 1 }))
	w.refuses(refusal.TooLarge, w.withPass(time.Hour, call{1, "add", 4000}))
	w.sender = sig.NewKey(sig.Seed{9})
	w.refuses(refusal.BadSignature, spoilt(func(*wire.Pass) {}))
	w.sender = wiretest.Sponsor
	w.refuses(refusal.TooLarge, w.sign(time.Minute, call{1, "add", 8000}))
	require.Zero(t, w.stores)
	w.commits(time.Second, w.send(add(1)))
}

func TestAPassCountsAbortsAndOutlastsItsRenewal(t *testing.T) {
	w := newSponsored(t)
	for range 5 { // a stranger who has seen the pass cannot spend it
		forged := w.withPass(time.Hour, add(1))
		forged.Legs[0].Signature[0] ^= 1
		w.refuses(refusal.BadSignature, forged)
	}
	var burst []*attempt
	for range 8 {
		burst = append(burst, w.submit(0, w.withPass(time.Hour, call{chain: 1, method: "fail"})))
	}
	for i, a := range burst {
		require.Equal(t, i < 3, w.await(time.Second, a).Stage == gateway.Final, i)
	}
	w.Run(w.refuses(refusal.PassUsedUp, w.withPass(2*time.Hour, add(1))))
	w.commits(time.Second, w.submit(0, w.withPass(time.Hour, add(1), add(2))))
	w.refuses(refusal.PassUsedUp, w.withPass(time.Hour, add(1)))

	w.sender = sig.NewKey(sig.Seed{9})
	w.commits(time.Second, w.submit(0, w.withPass(time.Hour, call{1, "add", 2000})))
	w.refuses(refusal.PassUsedUp, w.withPass(time.Hour, call{1, "add", 2000}))
}

func TestACopyCostsItsPassNothingAndNeedsNone(t *testing.T) {
	w := newSponsored(t)
	s := w.withPass(2*time.Second, add(1))
	w.commits(time.Second, w.submit(0, s))
	w.stores = 0
	for range 5 {
		w.commits(time.Second, w.submit(0, s))
	}
	w.Run(3 * time.Second)
	w.commits(time.Second, w.submit(1, s))
	require.Zero(t, w.stores)
	w.commits(time.Second, w.submit(0, w.withPass(time.Hour, add(1))), w.submit(0, w.withPass(time.Hour, add(1))))
	require.Equal(t, gateway.Expired, w.await(3*time.Second, w.submit(0, w.sign(-time.Second, add(1)))).Stage)
}

func TestACopyOfASponsorsOwnLegIsNotStored(t *testing.T) {
	w := newSponsored(t)
	w.sender = wiretest.Sponsor
	for _, s := range []*wire.Submission{w.sign(time.Minute, add(1)), w.sign(time.Minute, add(2), add(1))} {
		w.commits(time.Second, w.submit(0, s))
		w.stores = 0
		w.commits(time.Second, w.submit(0, s))
		require.Zero(t, w.stores)
	}
}

func TestAResendIsNotRefusedForItsPassWhileItsChainIsDown(t *testing.T) {
	w := newSponsored(t)
	s := w.withPass(2*time.Second, add(1))
	w.commits(time.Second, w.submit(0, s))
	w.Run(3 * time.Second)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role == wire.RoleExecutor {
			return nil
		}
		return m
	}
	here, elsewhere := w.submit(0, s), w.submit(1, s)
	no := w.await(20*time.Second, elsewhere).Refusal
	require.True(t, no.Retryable(), no)
	w.Filter = nil
	w.commits(10*time.Second, here, w.submit(1, s))
}

func TestWhatWaitsAsAChainGetsSponsorsIsHeldToThem(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	w.sender = wiretest.Key
	w.commits(3*time.Second, w.send(add(late)))
	w.isolate(w.Network.Executors(late), true)
	var burst []*attempt
	for range 3000 {
		burst = append(burst, w.send(call{late, "add", 4000}))
	}
	p := wire.Pass{Expiry: wire.TimeOf(w.Now().Add(time.Hour)), Calls: 3, Bytes: 4000, PeriodSeconds: 30}
	holder := wiretest.GivePass(w.Network, w.sign(time.Minute, add(late)), 0, p)
	held := w.submit(0, holder)
	w.Run(100 * time.Millisecond)
	changed := w.revise(func(c *wire.Chain) { c.Options.Sponsors = []sig.PublicKey{wiretest.Sponsor.Public()} })
	w.isolate(w.Network.Executors(late), false)
	for _, a := range burst {
		require.LessOrEqual(t, w.await(10*time.Second, a).Place.Slot, changed)
	}
	require.Equal(t, refusal.NoPass, burst[len(burst)-1].last().Refusal.Code)
	require.True(t, w.await(10*time.Second, held).Refusal.Retryable())
	w.commits(3*time.Second, w.submit(0, holder))
}

func TestAPassHasOneRateAtAllGateways(t *testing.T) {
	w := newSponsored(t)
	for range 3 {
		w.commits(time.Second, w.submit(0, w.withPass(time.Hour, add(1))))
	}
	w.refuses(refusal.PassUsedUp, w.withPass(time.Hour, add(1)))
	require.NotNil(t, w.await(time.Second, w.submit(1, w.withPass(time.Hour, add(1)))).Refusal)
}

func TestGatewaysAndTheirRestartsAddNothingToAPassesRate(t *testing.T) {
	w := newSponsored(t)
	p := wire.Pass{Expiry: wire.TimeOf(w.Now().Add(time.Hour)), Calls: 10, Bytes: 1 << 20, PeriodSeconds: 5}
	began, committed := w.Elapsed(), 0
	for round := range 100 {
		if round%25 == 24 {
			restarted := w.Node(w.Network.Gateways().Nodes[0])
			restarted.Kill()
			require.NoError(t, restarted.Start())
			w.Run(time.Second)
		}
		var both []*attempt
		for at := range 2 {
			both = append(both, w.submit(at, wiretest.GivePass(w.Network, w.sign(time.Minute, add(1)), 0, p)))
		}
		for _, a := range both {
			if w.await(3*time.Second, a).Stage == gateway.Final {
				committed++
			}
		}
		w.Run(100 * time.Millisecond)
	}
	require.InDelta(t, 10+2*(w.Elapsed()-began).Seconds(), committed, 2)
}

func TestNeitherCopiesNorALyingExecutorUseUpAPass(t *testing.T) {
	w := newSponsored(t)
	s := w.withPass(time.Hour, add(1))
	for at := range 2 {
		w.submit(at, s)
	}
	for range 3 {
		w.Run(time.Second)
		forgetful := w.Node(w.Network.Gateways().Nodes[1])
		forgetful.Kill()
		require.NoError(t, forgetful.Start())
		w.Run(time.Second)
		w.commits(time.Second, w.submit(1, s))
	}
	charge := pass.ChargeOf(w.Network, 1, "", 0, &s.Legs[0], 4000)
	lie, _ := new(pass.Tally).Add(&charge, wire.TimeOf(w.Now().Add(time.Hour)), 1)
	tell := func(executor int) {
		w.Node(w.Network.Executors(1).Nodes[executor]).Send(&wire.SpentPasses{Passes: []wire.SpentPass{lie, lie}}, w.Network.Gateways().Nodes...)
		w.Run(100 * time.Millisecond)
	}
	tell(2)
	w.commits(time.Second, w.submit(0, w.withPass(time.Hour, add(1))))
	tell(0)
	w.refuses(refusal.PassUsedUp, w.withPass(time.Hour, add(1)))
}
