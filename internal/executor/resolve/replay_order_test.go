package resolve_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// Only strangers set priceKey, and only one sender uses the other keys. No price makes a hop set priceKey.
const priceKey = 1

var (
	ownKeys = []int{0, 0, 0, 0, 2, 3}
	prices  = []uint64{0, 0, 2, 3, 4, 6}
)

// ownOps reads the price first, if at all, and may go by it in its keys and amounts.
func ownOps(r *rand.Rand) (ops []op) {
	key := func() int { return pick(r, ownKeys...) }
	switch r.IntN(7) {
	case 0:
		ops = []op{{"hop", priceKey, 4}}
	case 1, 2:
		ops = []op{get(priceKey), {Do: pick(r, "pay", "trade"), Key: key()}}
	case 4, 5: // which may pass the others
		return []op{take(key(), 1+r.Uint64N(firstCount+3))}
	case 3:
		ops = []op{get(priceKey)}
	}
	for len(ops) == 0 || (len(ops) < 3 && r.IntN(3) == 0) {
		n := 1 + r.Uint64N(6)
		ops = append(ops, pick(r, take(key(), n), take(key(), 2*n), add(key(), n), get(key()), set(key(), n)))
	}
	return ops
}

// debtor is an oracle for a call that has committed. A later Add may have funded its Take, so a count may wrap for a while.
type debtor struct {
	oracle
	committed bool
}

func (d *debtor) Add(key string, n uint64) error {
	d.counts[key] += n
	return nil
}

func (d *debtor) Take(key string, n uint64) error {
	if !d.committed && int64(d.counts[key]) < int64(n) {
		return app.ErrInsufficient
	}
	d.counts[key] -= n
	return nil
}

// checkOwnOrder replays a sender's calls in the order of the log, each with the price that it saw. One that committed must
// see the same, and one that failed must fail. Any other ending has no effect, and is worth a retry.
func (s *story) checkOwnOrder(subs []*submission) error {
	history, counts := s.chains[1].history, map[string]uint64{}
	for _, key := range ownKeys {
		counts[keyName(key)] = firstCount
	}
	var told []string
	for _, sub := range subs {
		end, call := history[slices.IndexFunc(history, func(f final) bool { return f.ID == sub.id })], sub.scripts[1]
		committed, saw := end.Reason.Cause == wire.Committed, strings.Trim(string(end.Result), `"`)+end.Reason.Detail
		told = append(told, fmt.Sprintf("%v, %d legs, decider %d: %v %s in slot %d",
			call.Ops, len(sub.scripts), sub.header.Decider, end.Reason.Cause, saw, end.slot))
		if !committed && end.Reason.Cause != wire.Failed {
			continue
		}
		run := &debtor{oracle{counts: maps.Clone(counts)}, committed}
		if call.Ops[0].Key == priceKey {
			run.counts[keyName(priceKey)], _ = strconv.ParseUint(strings.Fields(strings.Trim(saw, "[]"))[0], 10, 64)
		}
		seen, err := call.run(run)
		if (err == nil) != committed || (committed && fmt.Sprint(seen) != saw) {
			return fmt.Errorf("in its sender's order the last of these sees %v, and succeeds: %t\n%s", seen, err == nil, strings.Join(told, "\n"))
		}
		if committed {
			counts = run.counts
		}
	}
	for _, key := range ownKeys {
		if want := counts[keyName(key)]; s.count(key) != want {
			return fmt.Errorf("in the sender's order key %d ends at %d:\n%s", key, want, strings.Join(told, "\n"))
		}
	}
	return nil
}

// playOwnOrder mixes a sender's calls with changes of the price, late reports and a missed one. On a contended chain it sends
// only bundles or only transactions, since the latter may overtake the former.
func playOwnOrder(t *testing.T, seed uint64) error {
	r, hot := rand.New(rand.NewPCG(seed, 0)), seed%3 == 0
	s := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = hot, []wire.ChainID{1, 2, 3, 4} })
	other := func() wire.ChainID { return pick[wire.ChainID](r, 2, 3, 4) }
	s.tx(2, set(priceKey, pick(r, prices...)))
	var subs []*submission
	for i := range 3 + r.IntN(5) {
		if price := set(priceKey, pick(r, prices...)); r.IntN(2) == 0 {
			s.bundle(byte(2+i), other(), price)
		} else if r.IntN(2) == 0 {
			s.tx(byte(2+i), price)
		}
		if with := other(); (hot && seed%2 == 0) || (!hot && r.IntN(2) == 0) {
			subs = append(subs, s.send(1, pick(r, 0, 1, with), legs{1: ownOps(r), with: nil}))
		} else {
			subs = append(subs, s.tx(1, ownOps(r)...))
		}
		if price := set(priceKey, pick(r, prices...)); r.IntN(3) == 0 {
			s.tx(byte(20+i), price)
		}
		if r.IntN(8) == 0 {
			s.late(pick(r, 1, other()), 2+r.IntN(3))
		}
	}
	if r.IntN(8) == 0 {
		s.cutOff = 1
		s.run(int(s.params.ReportAge))
		s.cutOff = 0
	}
	for s.late(other(), 2+r.IntN(3)); s.first().Unresolved(); {
		s.run(1)
	}
	return s.checkOwnOrder(subs)
}

func TestEveryEndingIsThatOfItsSendersOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		require.NoError(t, playOwnOrder(t, seed), "seed %d", seed)
	}
	require.NoError(t, playOwnOrder(t, 24505), "an overtaken holder comes to add what a later call has lacked")
}
