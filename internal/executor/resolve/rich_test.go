package resolve_test

// These random schedules run the bundled applications and a wild one. They have what property_test.go leaves out:
// several entries and copies in one section; changes of the version, the rules, Contended and HoldsFor while bundles
// are open; the time; deletes; values that are no counters; events; and 8 legs.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

var richSeeds = flag.Uint64("rich-seeds", 240, "how many schedules TestSafetyRichSchedules runs")

type wildResult struct {
	Version uint32
	Legacy  bool
	Rules   wire.Rules `json:"-"` // not in the result, whose bytes are pinned
	Time    wire.Time  // or 0 if the call did not read it
	Seen    []string
}

func underFirstRules(ctx *app.Context) bool {
	return quirk.Of(ctx) == quirk.Of(quirk.Under(wire.LegacyRules))
}

func wildApp(version uint32) *app.Application {
	a := app.New("wild", version)
	app.Call(a, "run", "", func(ctx *app.Context, s script) (wildResult, error) {
		r, sum := wildResult{Version: version, Legacy: underFirstRules(ctx)}, uint64(version)
		if r.Legacy {
			sum++
		}
		for _, o := range s.Ops {
			var err error
			switch key := keyName(o.Key); o.Do {
			case "get":
				v := ctx.Get(key)
				r.Seen = append(r.Seen, fmt.Sprintf("%d:%x:%v", len(v), v[:min(len(v), 8)], v == nil))
				for _, b := range v[:min(len(v), 8)] {
					sum += uint64(b)
				}
				if sum%3 == 0 {
					ctx.Emit("e", sum)
				}
			case "time", "hoptime": // whether the second reads it depends on what the call has read
				if o.Do == "time" || sum%2 == 0 {
					r.Time = wire.TimeOf(ctx.Time())
					sum += uint64(r.Time/slotMicros) % 2
				}
			case "set":
				ctx.Set(key, app.EncodeCounter((sum+o.N)%17))
			case "junk":
				ctx.Set(key, bytes.Repeat([]byte{byte(sum)}, int(1+o.N%3*150)))
			case "del":
				ctx.Delete(key)
			case "hop":
				err = ctx.Add(keyName(int(sum+o.N)%wildKeys), o.N)
			case "hoptake":
				err = ctx.Take(keyName(int(sum+o.N)%wildKeys), o.N%3)
			case "hopget":
				r.Seen = append(r.Seen, fmt.Sprint(len(ctx.Get(keyName(int(sum+o.N)%wildKeys)))))
			case "add":
				err = ctx.Add(key, o.N)
			case "take":
				err = ctx.Take(key, o.N)
			}
			if err != nil {
				return r, err
			}
		}
		return r, nil
	})
	return a
}

const (
	wildKeys = 6
	never    = wire.Slot(math.MaxUint64)
)

var wilds = []app.Machine{wildApp(1), wildApp(2), wildApp(3)}

type richSub struct {
	header wire.Header
	legs   map[wire.ChainID]wire.Leg
}

type richWorld struct {
	rng     *rand.Rand
	params  wire.Params
	chains  []*chain // from 1
	first   []resolve.Map
	users   []app.Account
	all     map[wire.ID]*richSub
	recent  []*richSub
	slot    wire.Slot
	wild    bool
	mix     []string
	markets int

	garbleEvery int
	switchAt    wire.Slot  // the first slot that is not under the legacy rules
	modern      wire.Rules // those that come last
	secondFor   wire.Slot  // how many slots have version 2 before those
	digests     hash.Hash  // if not nil, it takes each chain's digest after each slot
}

func newRich(seed uint64, modern wire.Rules) *richWorld {
	rng := rand.New(rand.NewPCG(seed, 77))
	w := &richWorld{rng: rng, all: map[wire.ID]*richSub{}, chains: []*chain{nil}, first: []resolve.Map{nil}}
	w.modern = modern
	age := wire.Slot(4 + rng.IntN(12))
	w.params = wire.Params{
		Deadline: age + 1 + wire.Slot(rng.IntN(40)), ReportAge: age, Patience: wire.Slot(1 + rng.IntN(8)),
		Heartbeat: 1 + wire.Slot(rng.IntN(3)), LifetimeSeconds: 3,
	}
	for i := range pick(rng, 3, 6, 30) {
		w.users = append(w.users, app.Account{byte(i + 1)})
	}
	w.switchAt = pick(rng, 0, 1+wire.Slot(rng.IntN(100)))
	names := []string{"exchange", "exchange", "payments", "cards"}
	if w.wild, w.markets = seed%4 != 0, pick(rng, 1, 2); w.wild {
		names = make([]string, pick(rng, 2, 3, 8))
		w.mix = []string{"get", "set", "junk", "del", "hop", "hoptake", "hopget", "add", "take"}
		w.mix = append(w.mix, slices.Repeat([]string{"add", "add", "take"}, pick(rng, 0, 1, 5, 20))...)
		w.mix = append(w.mix, slices.Repeat([]string{"get", "set", "hop", "hoptake"}, pick(rng, 0, 1, 5))...)
		w.mix = append(w.mix, slices.Repeat([]string{"time", "hoptime", "hoptime"}, pick(rng, 0, 1, 4))...)
	}
	for i, name := range names {
		id := wire.ChainID(i + 1)
		config := resolve.Config{Chain: id, Params: w.params, Limits: resolve.DefaultLimits()}
		state := resolve.Map{}
		if w.wild {
			config.App, config.Versions = wilds[0], wilds
			for key := range wildKeys {
				state[keyName(key)] = app.EncodeCounter(firstCount)
			}
		} else {
			config.App, _ = apps.Named(name)
			data, _ := apps.Genesis(name, []app.ChainID{1, 2, 3}, w.users, pick[uint64](rng, 2000, 50_000))
			writes, _ := resolve.Genesis(config.App.MachineUnder(w.rules()), id, data)
			state.Apply(writes)
		}
		if rng.IntN(5) == 0 {
			config.Limits[rng.IntN(int(resolve.BacklogBytes))] = 1 + rng.IntN(4)
		}
		w.first = append(w.first, state)
		w.chains = append(w.chains, &chain{
			config: config,
			dense:  replica{Chain: versioned.New(config), state: maps.Clone(state)},
			sparse: replica{Chain: versioned.New(config), state: maps.Clone(state)},
		})
		w.reconfigure(w.chains[id])
	}
	return w
}

func (w *richWorld) rules() wire.Rules { return w.rulesAt(w.slot) }

func (w *richWorld) rulesAt(slot wire.Slot) wire.Rules {
	if slot < w.switchAt {
		return wire.LegacyRules
	} else if slot < w.switchAt+w.secondFor {
		return secondRules
	}
	return w.modern
}

func (w *richWorld) reconfigure(c *chain) {
	c.config.Contended, c.config.HoldsFor = w.rng.IntN(3) == 0, []wire.ChainID{1, 2, 3, 4}[:w.rng.IntN(5)]
	if version := int(c.config.App.Version()); w.wild && w.slot > 0 && version < len(wilds) {
		c.config.App = wilds[version-w.rng.IntN(2)]
	}
}

func (w *richWorld) call(id wire.ChainID, signer *app.Account, flow bank.Flow) (string, any) {
	rng, flowing := w.rng, len(flow.Send)+len(flow.Receive) > 0
	if w.wild {
		var s script
		for range 1 + rng.IntN(3) {
			s.Ops = append(s.Ops, op{pick(rng, w.mix...), rng.IntN(wildKeys), rng.Uint64N(6)})
		}
		return "run", s
	}
	market, other := uint8(rng.IntN(w.markets)), pick(rng, w.users...)
	ticket := exchange.Ticket{
		Market: market, Side: pick(rng, exchange.Buy, exchange.Sell), ID: rng.Uint64N(2),
		Price: exchange.FirstMark(market) + pick[int64](rng, -200, -20, -5, 0, 5, 20, 200),
	}
	card := cards.Card{Edition: pick(rng, w.users[:2]...), Number: rng.Uint64N(2)}
	switch name, roll := w.chains[id].config.App.Name(), rng.IntN(20); {
	case name == "exchange" && (flowing || roll < 13):
		return "order", exchange.Order{Ticket: ticket, Size: 1 + rng.Int64N(6), FillOrKill: rng.IntN(3) == 0, Flow: flow}
	case name == "exchange" && roll < 15:
		return "cancel", ticket
	case name == "exchange" && roll < 18:
		return "liquidate", exchange.Liquidation{Market: market, Account: other}
	case name == "exchange" && roll < 19:
		*signer = w.users[0]
		return "set_mark", exchange.Mark{Market: market, Price: exchange.FirstMark(market) + rng.Int64N(400) - 200}
	case name == "cards" && roll < 5:
		return "sell", cards.Sale{Card: card, Buyer: other, Flow: flow}
	case name == "cards" && roll < 8:
		return "buy", cards.Purchase{Card: card, Price: 7, Flow: flow}
	case name == "cards" && roll < 13:
		return pick(rng, "buy_in", "cash_out"), cards.BuyIn{Amount: rng.Uint64N(50), Flow: flow}
	case name == "cards" && !flowing && roll < 15:
		return "offer", cards.Offer{Card: card, Price: 7}
	case name == "cards" && !flowing:
		secret := cards.Bytes32{byte(1 + rng.IntN(2))}
		return "move", cards.Move{Commitment: cards.Commit(*signer, secret), Reveal: secret, BuyIn: cards.TurnCost}
	case flowing:
		return "send", flow
	}
	return "transfer", bank.Payment{To: other, Amount: rng.Uint64N(900)}
}

func (w *richWorld) submission() *richSub {
	rng, count := w.rng, len(w.chains)-1
	s := &richSub{legs: map[wire.ChainID]wire.Leg{}, header: wire.Header{Expiry: timeOf(w.slot + wire.Slot(rng.IntN(32)))}}
	binary.BigEndian.PutUint64(s.header.Salt[:], uint64(len(w.all)))
	for _, i := range rng.Perm(count)[:min(pick(rng, 1, 2, 2, 2, 2, 2, 3, 8), count)] {
		s.header.Legs = append(s.header.Legs, wire.LegRef{Chain: wire.ChainID(i + 1)})
	}
	chains, flows := s.header.Chains(), map[wire.ChainID]bank.Flow{}
	if len(chains) > 1 {
		s.header.Decider = pick(rng, 0, slices.Min(chains), pick(rng, chains...))
		if !w.wild && rng.IntN(2) == 0 {
			from, to := chains[0], chains[1]
			p := bank.Payment{To: pick(rng, w.users...), Amount: pick(rng, 1, 300, rng.Uint64N(3000))}
			s.header.Messages = []app.Message{bank.Message(from, to, p)}
			if rng.IntN(20) > 0 { // or else a message that no leg sends
				flows[from] = bank.Flow{Send: []bank.Remittance{{Chain: to, To: p.To, Amount: p.Amount}}}
			}
			flows[to] = bank.Flow{Receive: []bank.Remittance{{Chain: from, To: p.To, Amount: p.Amount}}}
		}
	}
	for _, id := range chains {
		signer := pick(rng, w.users...)
		method, value := w.call(id, &signer, flows[id])
		args, _ := json.Marshal(value)
		s.legs[id] = wire.Leg{Signer: signer, Method: method, Args: args}
	}
	w.all[s.header.ID()], w.recent = s, append(w.recent, s)
	return s
}

func (w *richWorld) run(seen map[string]uint64) error {
	rng, count := w.rng, len(w.chains)
	mail, last, out := map[wire.Slot][]wire.Report{}, make([]wire.Slot, count), make([]wire.Slot, count)
	var pool []wire.Report
	most, loss, late := pick(rng, 1, 1, 2, 3, 8), pick(rng, 0, 0, 0.02), pick(rng, 1, 2, 3, 6)
	w.garbleEvery = pick(rng, 150, 100_000, 100_000)
	const busy = 100
	for w.slot < busy+w.params.Deadline+w.params.ReportAge {
		w.slot++
		inputs := slices.Repeat([]resolve.Input{{Slot: w.slot, Time: timeOf(w.slot)}}, count)
		candidates := slices.Concat(pool, mail[w.slot])
		slices.SortStableFunc(candidates, func(a, b wire.Report) int { return int(a.Slot) - int(b.Slot) })
		pool = nil
		for _, r := range candidates {
			switch {
			case w.slot-r.Slot > w.params.ReportAge:
			case r.Prev != last[r.Chain]:
				pool = append(pool, r)
			default:
				last[r.Chain] = r.Slot
				for id := 1; id < count; id++ {
					shown := r
					shown.Verdicts = slices.DeleteFunc(slices.Clone(r.Verdicts), func(v wire.Verdict) bool {
						return !slices.Contains(v.Chains, wire.ChainID(id))
					})
					if int(r.Chain) == id || len(shown.Verdicts) > 0 {
						inputs[id].Reports = append(inputs[id].Reports, shown)
					}
				}
			}
		}
		for index := uint16(0); index < 2 && w.slot < busy; index++ {
			sections := map[wire.ChainID][]resolve.Entry{}
			for range rng.IntN(most + 1) {
				s := w.submission()
				if rng.IntN(6) == 0 { // a copy, often in the same section
					s = pick(rng, w.recent[max(0, len(w.recent)-pick(rng, 2, 3, 40)):]...)
				}
				for _, id := range s.header.Chains() {
					if rng.IntN(w.garbleEvery) > 0 {
						sections[id] = append(sections[id],
							resolve.Entry{ID: s.header.ID(), Entry: &wire.Entry{Header: s.header, Leg: s.legs[id]}})
					}
				}
			}
			for id, entries := range sections {
				inputs[id].Batches = append(inputs[id].Batches, resolve.Batch{Index: index, Entries: entries})
			}
		}
		for id, c := range w.chains {
			if id == 0 {
				continue
			}
			if rng.IntN(40) == 0 {
				w.reconfigure(c)
			}
			c.configure(func(config *resolve.Config) { config.App = config.App.MachineUnder(w.rules()) })
			r, err := c.step(inputs[id])
			if digest := c.dense.Digest(); w.digests != nil {
				w.digests.Write(digest[:])
			}
			if err == nil && c.stopped == nil && rng.IntN(8) == 0 {
				err = c.restore(w.slot)
			}
			if err != nil || c.stopped != nil {
				return fmt.Errorf("chain %d, slot %d: %w", id, w.slot, errors.Join(err, c.stopped))
			}
			if rng.IntN(150) == 0 {
				out[id] = w.slot + wire.Slot(rng.IntN(30))
			}
			if r != nil && rng.Float64() >= loss {
				due := max(w.slot+1+wire.Slot(rng.IntN(late)), out[id])
				mail[due] = append(mail[due], *r)
			}
		}
	}
	return w.check(seen)
}

func audit(config resolve.Config, state resolve.Map) *bank.Tally {
	sum := bank.NewTally()
	for first := true; first || sum.Next != 0; first = false {
		answer, _, _ := resolve.Query(config, state, 0,
			wire.Question{Query: "audit", Args: fmt.Appendf(nil, `{"from":%d}`, sum.Next)})
		page := bank.NewTally()
		_ = json.Unmarshal(answer, page)
		sum.Merge(page)
	}
	return sum
}

func TestSafetyRichSchedules(t *testing.T) {
	const workers = 4
	seeds := *richSeeds
	if testing.Short() {
		seeds /= 10
	}
	for worker := range uint64(workers) {
		t.Run(fmt.Sprint(worker), func(t *testing.T) {
			t.Parallel()
			seen := map[string]uint64{}
			for i := range seeds / workers {
				seed := worker<<32 + i
				w := newRich(seed, wire.NewestRules)
				w.secondFor = wire.Slot(seed % 3 * (1 + seed%31))
				require.NoError(t, w.run(seen), "seed %d", seed)
			}
			t.Log(seen)
		})
	}
}

// The sum is what release 0.1.0 gives for these schedules.
func TestLegacyRulesKeepTheirDigests(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	sum := sha256.New()
	for seed := range uint64(24) {
		if w := newRich(seed, 2); w.wild {
			w.switchAt, w.digests = never, sum
			require.NoError(t, w.run(map[string]uint64{}), "seed %d", seed)
		}
	}
	require.Equal(t, "ea83856b8b0e1ef7122dd890d4a72bb08d21f8668d9528eb3aa3967802853324", hex.EncodeToString(sum.Sum(nil)))
}
