package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
)

var bundlesPlace = wire.Place{Slot: 1}

func headerOf(decider wire.ChainID, chains ...wire.ChainID) []byte {
	h := wire.Header{Decider: decider}
	for _, chain := range chains {
		h.Legs = append(h.Legs, wire.LegRef{Chain: chain})
	}
	return codec.Encode(&h)
}

// withdraw has chain 1 withdraw in the next block.
func withdraw(l *pooltest.Log, headers ...[]byte) *ledger.Entry {
	r := wire.Report{Chain: 1, Slot: l.State.Slot, Prev: l.State.LastReport(1)}
	for _, header := range headers {
		r.Withdrawals = append(r.Withdrawals, wire.Withdrawal{Place: bundlesPlace, Header: header})
	}
	l.Report(r)
	return l.Next()
}

// castIn lists the chains for which a topic's slice has a cast no.
func castIn(t *testing.T, e *ledger.Entry, topic wire.ChainID) (chains []wire.ChainID) {
	for _, r := range e.Prove(topic).Slice.Reports {
		require.Empty(t, r.Withdrawals, "installed clients could not decode them")
		if r.Cast() {
			require.Len(t, r.Verdicts, 1)
			require.Equal(t, wire.Withdrawn, r.Verdicts[0].Reason)
			chains = append(chains, r.Chain)
		}
	}
	return chains
}

func TestAWithdrawalCastsANoForEachOverdueChainThatDoesNotDecide(t *testing.T) {
	turns := pooltest.New(t).Network.Params.TurnsToWithdraw(bundlesPlace, 3, 0)
	for name, c := range map[string]struct {
		header   []byte
		after    wire.Slot
		reported bool // chain 2 has
		want     []wire.ChainID
	}{
		"silent chains":                 {headerOf(0, 1, 2, 3), turns.Silent, false, []wire.ChainID{2, 3}},
		"too soon":                      {headerOf(0, 1, 2, 3), turns.Silent - 1, false, nil},
		"a deciding leg":                {headerOf(3, 1, 2, 3), turns.Stalled, false, []wire.ChainID{2}},
		"a chain that reports":          {headerOf(0, 1, 2, 3), turns.Stalled - 1, true, []wire.ChainID{3}},
		"a chain that only reports":     {headerOf(0, 1, 2, 3), turns.Stalled, true, []wire.ChainID{2, 3}},
		"a leg that may wait longer":    {headerOf(1, 1, 2), turns.Stalled, true, nil},
		"another chain's bundle":        {headerOf(0, 2, 3), turns.Stalled, false, nil},
		"chains that do not exist":      {headerOf(0, 0, 1, 99), turns.Stalled, false, nil},
		"a header that does not decode": {[]byte("header"), turns.Stalled, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			l := pooltest.New(t)
			if l.Next(); c.reported {
				l.Report(wire.Report{Chain: 2, Slot: 1})
			}
			for l.State.Slot < c.after {
				l.Submit(l.Certificate(wire.Lane{Nonce: uint64(l.State.Slot)}, 0, ledger.LeastLegBytes, 1))
				l.Next()
			}
			e := withdraw(l, c.header)
			require.Len(t, e.Block.Body.Reports, 1)
			for chain := range wire.ChainID(3) {
				require.Equal(t, c.want, castIn(t, e, chain+1), "all the bundle's chains are shown the same")
			}
			require.Empty(t, castIn(t, e, wire.Overview))
			require.Zero(t, l.State.LastReport(3))
		})
	}
}

func TestWithdrawalsHaveACreditOfTheirOwn(t *testing.T) {
	l, header := pooltest.New(t), headerOf(0, 1, 2)
	admitted := func(headers ...[]byte) bool { return len(withdraw(l, headers...).Block.Body.Reports) == 1 }
	earn := func() {
		l.Submit(l.Certificate(wire.Lane{Nonce: uint64(l.State.Slot)}, 0, ledger.LeastLegBytes, 1))
		l.Next()
	}
	earn()
	require.False(t, admitted(header, header, header))
	require.False(t, admitted(make([]byte, 3*ledger.LeastLegBytes)))
	require.True(t, admitted(header, header))
	require.False(t, admitted(header))
	require.True(t, admits(l, 1), "the verdict is still to be had")
	earn()
	for range 2 * ledger.CreditPeriod(l.Network.Params) {
		l.Next()
	}
	require.False(t, admitted(header), "it has lapsed")
}

func defaultParams(g *wire.Genesis) { g.Params = wire.DefaultParams() }

func TestAChainThatIsBehindButReportsIsNotSilent(t *testing.T) {
	const slot = 30
	for name, lastHeard := range map[string]wire.Slot{"it goes on": slot + 10, "it has stopped": slot + 4} {
		t.Run(name, func(t *testing.T) {
			l, place := pooltest.New(t, defaultParams), wire.Place{Slot: slot}
			for l.State.Slot < l.Network.Params.TurnsToWithdraw(place, 2, 0).Silent {
				if l.State.Slot+1 == lastHeard {
					l.Report(wire.Report{Chain: 2, Slot: slot - 1})
				}
				l.Submit(l.Certificate(wire.Lane{Nonce: uint64(l.State.Slot % 2)}, uint64(l.State.Slot/2), ledger.LeastLegBytes, 1))
				l.Next()
			}
			require.EqualValues(t, slot-1, l.State.LastReport(2))
			l.Report(wire.Report{Chain: 1, Slot: l.State.Slot, Withdrawals: []wire.Withdrawal{{Place: place, Header: headerOf(0, 1, 2)}}})
			e := l.Next()
			require.Len(t, e.Block.Body.Reports, 1)
			require.Equal(t, name == "it has stopped", len(castIn(t, e, 1)) > 0)
		})
	}
}

func TestATurnToWithdrawComesNoSoonerInQuickSlots(t *testing.T) {
	l := pooltest.New(t, defaultParams)
	l.Submit(l.Certificate(wire.Lane{}, 0, ledger.LeastLegBytes, 1))
	l.Next()
	var bundles ledger.Bundles
	bundles.Expect(l.State, []wire.ChainID{1})
	params, s := l.Network.Params, l.State
	turn := params.TurnsToWithdraw(wire.Place{Slot: s.Slot}, 2, 2).Silent
	for s.Slot <= turn {
		_, s = ledger.NewDraft(s, s.View+1, s.Time.Add(bundles.Gap(s, 0))).Seal(nil, wire.InTurn)
	}
	require.Greater(t, s.Time.Std().Sub(l.State.Time.Std()), 15*params.SlotInterval(), "though the bundle has no verdict at all")

	l.Report(wire.Report{Chain: 1, Slot: l.State.Slot})
	for l.State.Slot < turn {
		l.Next()
	}
	require.Equal(t, params.LeastGap(), bundles.Gap(l.State, time.Second), "a chain that has reported slows nothing")
}

func TestFarApartEachTurnToWithdrawLeavesAWorkingChainTheTimeToReport(t *testing.T) {
	const reach = 160 * time.Millisecond
	l := pooltest.New(t, defaultParams)
	l.Submit(l.Certificate(wire.Lane{}, 0, ledger.LeastLegBytes, 1, 2))
	l.Next()
	params, place := l.Network.Params, wire.Place{Slot: l.State.Slot}
	turns := params.TurnsToWithdraw(place, 2, 0)
	took := func(bundles *ledger.Bundles, from, to wire.Slot) time.Duration {
		times := map[wire.Slot]wire.Time{l.State.Slot: l.State.Time}
		for s := l.State; s.Slot <= to; times[s.Slot] = s.Time {
			_, s = ledger.NewDraft(s, s.View+1, s.Time.Add(max(bundles.Gap(s, reach), params.SlotInterval()))).Seal(nil, wire.InTurn)
		}
		return times[to+1].Std().Sub(times[from].Std())
	}
	var silent, waiting ledger.Bundles
	silent.Expect(l.State, []wire.ChainID{2})
	require.Greater(t, took(&silent, place.Slot, turns.Silent), 7*reach/2)

	// The second chain reports on the slot, but its leg waits for a key for as long as it may.
	l.Report(wire.Report{Chain: 1, Slot: place.Slot, Verdicts: []wire.Verdict{{Place: place, Chains: []wire.ChainID{1, 2}}}})
	l.Report(wire.Report{Chain: 2, Slot: place.Slot})
	parent := l.State
	waiting.Observe(parent, &l.Next().Block)
	require.Greater(t, took(&waiting, place.Slot+params.LegWait(), turns.Stalled), 4*reach)
}
