package wire_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// This model tries every short log of one bundle on three chains, with any deciding leg and any one liar. A form of withdrawal says
// what slices show of the log, and whether chains heed the withdrawal itself. Clients are those of release 0.5.0 in every form.

const modelChains, modelSteps = 3, 4

type deed uint8

const (
	saysYes deed = iota
	saysNo
	withdraws
)

// act is one entry of the log.
type act struct {
	chain   wire.ChainID
	deed    deed
	decider wire.ChainID // as its chain claims
}

type form struct {
	show   func(log []act, decider wire.ChainID) []act
	heeded bool // chains abort on a withdrawal while the yes of a leg that does not decide is missing
}

type ending uint8

const (
	stillOpen ending = iota
	commits
	aborts
)

// tally counts each chain's first vote. It also returns whether the deciding leg got its turn before the end.
func tally(shown []act, decider wire.ChainID, heeded bool) (end ending, turnCame bool) {
	voted := map[wire.ChainID]bool{}
	for _, a := range shown {
		switch {
		case a.deed == withdraws:
			if heeded && !turnCame {
				return aborts, false
			}
		case voted[a.chain]:
		case a.deed == saysNo:
			return aborts, turnCame
		default:
			voted[a.chain] = true
			turnCame = turnCame || (decider != 0 && !voted[decider] && len(voted) == modelChains-1)
			if len(voted) == modelChains {
				return commits, true
			}
		}
	}
	return stillOpen, turnCame
}

// flaw returns the shortest log that breaks a promise, or nothing.
func (f form) flaw() string {
	for steps := 1; steps <= modelSteps; steps++ {
		for decider := range wire.ChainID(modelChains + 1) {
			for liar := range wire.ChainID(modelChains + 1) {
				if flaw := f.search(nil, steps, decider, liar); flaw != "" {
					return flaw
				}
			}
		}
	}
	return ""
}

func (f form) search(log []act, steps int, decider, liar wire.ChainID) string {
	shown := f.show(log, decider)
	chains, turnCame := tally(shown, decider, f.heeded)
	client, _ := tally(shown, decider, false)
	// Once it has its turn, an honest deciding leg builds on its yes, which may reach the log at any time.
	undone := decider != 0 && decider != liar && turnCame && chains == aborts && !slices.Contains(log, act{decider, saysNo, decider})
	switch {
	case (chains == commits) != (client == commits):
		return fmt.Sprintf("clients and chains differ: decider %d, liar %d, %v", decider, liar, log)
	case undone:
		return fmt.Sprintf("a deciding yes is undone: decider %d, liar %d, %v", decider, liar, log)
	case steps == 0:
		return ""
	}
	for chain := wire.ChainID(1); chain <= modelChains; chain++ {
		voted := slices.ContainsFunc(log, func(a act) bool { return a.chain == chain && a.deed != withdraws })
		for deed := range withdraws + 1 {
			for claim := range wire.ChainID(modelChains + 1) {
				honest := claim == decider && (deed == withdraws || (!voted && (chain != decider || turnCame)))
				if chain != liar && !honest {
					continue
				}
				if flaw := f.search(append(log, act{chain, deed, claim}), steps-1, decider, liar); flaw != "" {
					return flaw
				}
			}
		}
	}
	return ""
}

// remembering shows a yes after a withdrawal as a no, unless it is spared.
func remembering(spared func(yes, withdrawal act) bool) form {
	return form{heeded: true, show: func(log []act, _ wire.ChainID) []act {
		shown := slices.Clone(log)
		for i, yes := range log {
			if yes.deed == saysYes && slices.ContainsFunc(log[:i], func(w act) bool { return w.deed == withdraws && !spared(yes, w) }) {
				shown[i].deed = saysNo
			}
		}
		return shown
	}}
}

// casting shows a withdrawal as noes of some chains.
func casting(voters func(withdrawal act, decider wire.ChainID) []wire.ChainID) form {
	return form{show: func(log []act, decider wire.ChainID) (shown []act) {
		for _, a := range log {
			if a.deed != withdraws {
				shown = append(shown, a)
				continue
			}
			for _, chain := range voters(a, decider) {
				shown = append(shown, act{chain: chain, deed: saysNo})
			}
		}
		return shown
	}}
}

// castByTheLedger asks the real code, with every chain overdue. A header with a false claim has another id.
func castByTheLedger() func(act, wire.ChainID) []wire.ChainID {
	header := func(decider wire.ChainID) *wire.Header {
		return &wire.Header{Legs: []wire.LegRef{{Chain: 1}, {Chain: 2}, {Chain: 3}}, Decider: decider}
	}
	ledger := wire.Casting{Params: wire.DefaultParams(), Slot: 100, Chains: modelChains, LastReport: neverReported}
	var voters [modelChains + 1][modelChains + 1][modelChains + 1][]wire.ChainID
	for chain := range wire.ChainID(modelChains + 1) {
		for claim := range wire.ChainID(modelChains + 1) {
			withdrawal := wire.Withdrawal{Place: wire.Place{Slot: 1}, Header: codec.Encode(header(claim))}
			for _, r := range ledger.For([]wire.Report{{Chain: chain, Withdrawals: []wire.Withdrawal{withdrawal}}}) {
				for decider := range wire.ChainID(modelChains + 1) {
					if r.Verdicts[0].ID == header(decider).ID() {
						voters[chain][claim][decider] = append(voters[chain][claim][decider], r.Chain)
					}
				}
			}
		}
	}
	return func(w act, decider wire.ChainID) []wire.ChainID { return voters[w.chain][w.decider][decider] }
}

func TestWithdrawalsAreSafeInEveryShortLog(t *testing.T) {
	built := casting(castByTheLedger())
	require.Empty(t, built.flaw())
	end, _ := tally(built.show([]act{{1, saysYes, 3}, {1, withdraws, 3}, {2, saysYes, 3}}, 3), 3, false)
	require.Equal(t, aborts, end, "a form that does nothing would be safe too")
}

func TestTheModelFindsTheFlawOfEachOtherForm(t *testing.T) {
	const differ, undone = "clients and chains differ", "a deciding yes is undone"
	for name, c := range map[string]struct {
		form
		want string
	}{
		"only chains heed it":          {remembering(func(_, _ act) bool { return true }), differ},
		"every later yes is a no":      {remembering(func(_, _ act) bool { return false }), undone},
		"a yes says that it decides":   {remembering(func(yes, _ act) bool { return yes.decider == yes.chain }), differ},
		"it names the deciding leg":    {remembering(func(yes, w act) bool { return w.decider == yes.chain }), differ},
		"noes are cast on a bare word": {casting(othersThanClaimed), undone},
	} {
		t.Run(name, func(t *testing.T) {
			found := c.flaw()
			t.Log(found)
			require.Contains(t, found, c.want)
		})
	}
}

func othersThanClaimed(w act, _ wire.ChainID) []wire.ChainID {
	return slices.DeleteFunc([]wire.ChainID{1, 2, 3}, func(id wire.ChainID) bool { return id == w.chain || id == w.decider })
}

func neverReported(wire.ChainID) (of, in wire.Slot) { return 0, 0 }
