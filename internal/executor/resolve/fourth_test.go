package resolve_test

import (
	"encoding/json"
	"fmt"
	"hash"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

const fourthRules wire.Rules = 4

func pinSeeds(t *testing.T, rules wire.Rules, name string, seeds uint64, run func(t *testing.T, seed uint64, sum hash.Hash)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		sum := pinned.Sum(t, rules)
		for seed := range seeds {
			run(t, seed, sum)
		}
	})
}

func TestFourthRulesKeepTheirDigests(t *testing.T) {
	t.Parallel()
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		pinSeeds(t, rules, "rich", 12, func(t *testing.T, seed uint64, sum hash.Hash) {
			w := newRich(seed, rules)
			w.digests = sum
			require.NoError(t, w.run(map[string]uint64{}))
		})
		pinSeeds(t, rules, "plain", 15, func(t *testing.T, seed uint64, sum hash.Hash) {
			s := newSchedule(seed)
			s.under(rules)
			s.digests = sum
			require.NoError(t, s.play())
		})
		pinSeeds(t, rules, "harsh", 8, func(t *testing.T, seed uint64, sum hash.Hash) {
			s := newHarsh(seed, func(slot wire.Slot) wire.Rules {
				if slot < 40 {
					return wire.Rules(1 + seed%4)
				}
				return rules
			})
			s.digests = sum
			require.NoError(t, s.play())
		})
		pinSeeds(t, rules, "keys, lanes and scheduled calls", 6, func(t *testing.T, seed uint64, sum hash.Hash) {
			playWhatTheFourthRulesAdd(t, rules, seed, sum)
		})
		pinSeeds(t, rules, "limits", 1, func(_ *testing.T, _ uint64, sum hash.Hash) {
			_, _ = fmt.Fprintln(sum, resolve.DefaultLimits(), app.MaxFuel, app.MaxKeysPerCall, app.LargeStateBytes, app.MaxValueBytes,
				app.MaxDecodedBytes, app.MaxScheduledArgsBytes, app.StateReserveBytes, wire.DefaultStateLimit, wire.MaxScaledState)
		})
		for name, play := range map[string]func(*story) []*submission{
			"group": twoLegsOnOneKey, "decider": aDecidingLegAndATransaction, "rollback": aNoThatMissesTheLog, "credit": aTakeAndALaterCredit,
			"blame": aYesTooLateForTheDecider, "events": manyEventsAtOnce, "heavy": heavyCallsThatFail, "paced": heavyCallsThatSucceed,
			"trial": aGroupWithLongArguments, "waiting": longCallsThatWaitForManyHolders, "amounts": openAmountsAtTheStatesLimit,
			"back": versions(2, 3, 2, 1, 2), "skip": versions(3),
		} {
			pinSeeds(t, rules, name, 1, func(t *testing.T, _ uint64, sum hash.Hash) {
				s := newHarshStory(t, rules)
				s.digests = sum
				play(s)
			})
		}
	})
}

func playWhatTheFourthRulesAdd(t *testing.T, rules wire.Rules, seed uint64, sum hash.Hash) {
	w, r := newPlanning(t, 8), rand.New(rand.NewPCG(seed, 4))
	w.under(rules)
	w.digests = sum
	for w.slot < 260 {
		var deliveries []delivery
		for w.slot < 200 && r.IntN(3) > 0 {
			deliveries = append(deliveries, w.drawFourth(r))
		}
		if r.IntN(25) == 0 {
			w.arrived = nil
		}
		if seed == 0 && w.slot == 100 {
			w.chains[1].configure(func(c *resolve.Config) { c.Forfeit = 140 })
		}
		w.next(deliveries...)
	}
	seen := map[string]bool{"scheduled": len(w.rung()) > 0}
	for _, f := range w.chains[1].history {
		seen[f.Reason.Cause.String()], seen[f.Reason.Name] = true, true
	}
	for _, want := range []string{"scheduled", "overtaken", app.ErrNotAuthorized.Code} {
		require.True(t, seen[want], "seed %d: %s", seed, want)
	}
}

// drawFourth has sender 1 change its keys, which senders 2 and 3 may have.
func (w *planning) drawFourth(r *rand.Rand) delivery {
	account := func(sender byte) app.Account { return app.Scheduler{sender}.Signer(wire.ID{sender}) }
	ops := func() script {
		return script{Ops: []op{[]op{get(0), set(0, r.Uint64N(9)), take(1, 2), add(1, 3)}[r.IntN(4)]}}
	}
	sender, method, args := byte(1+r.IntN(4)), "run", any(ops())
	switch further := account(byte(2 + r.IntN(2))); r.IntN(10) {
	case 0:
		grant := app.Grant{Key: further, Role: []app.Role{app.OwnerKey, app.RecoveryKey, app.SessionKey, app.SessionKey}[r.IntN(4)]}
		if grant.Role == app.SessionKey {
			grant.Methods, grant.Expires, grant.Spend = []string{"run"}, timeOf(w.slot+40).Std().Unix(), 5
		}
		sender, method, args = 1, app.SetKeysCall, app.KeyChange{Add: []app.Grant{grant}}
	case 1:
		method, args = app.SetKeysCall, app.KeyChange{Remove: []app.Account{further}}
	case 2, 3:
		method, args = "plan", plan{
			Name: r.IntN(60), Count: r.IntN(12), At: timeOf(w.slot - w.slot%20).Add(time.Duration(r.IntN(3)) * time.Second),
			Ring: ring{Key: r.IntN(2) - 1, Burn: 1100 * (r.IntN(4) / 3)},
		}
	}
	d := w.submit(sender, method, args, [][]wire.ChainID{nil, {2}}[r.IntN(2)]...)
	forFirst, number, call := sender > 1 && r.IntN(2) == 0, uint32(w.made+r.IntN(6)), d.edit
	var more []wire.LegCall
	if second, _ := json.Marshal(ops()); method == "run" && r.IntN(3) == 0 {
		more = []wire.LegCall{{Method: method, Args: second}}
	}
	d.edit = func(leg *wire.Leg) {
		if call(leg); string(leg.Args) != emptyScript {
			if leg.Lane, leg.Number, leg.MoreCalls = 7, number, more; forFirst {
				leg.Account = new(account(1))
			}
		}
	}
	return d
}
