package resolve_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// The steps of a script that use an open amount. N%2 picks the amount, and N/2 a multiple of it.
const (
	setAmount  = "set amount" // to what the script has read last, which may be out of bounds
	addAmount  = "add amount"
	takeAmount = "take amount"
	readAmount = "read amount"
)

var amountNames = [...]string{"a", "b"}

func (o op) usesAmount() bool {
	return o.Do == setAmount || o.Do == addAmount || o.Do == takeAmount || o.Do == readAmount
}

// openMachine takes those steps, and returns what it has seen.
type openMachine interface {
	takeStep(o op, last uint64) ([]uint64, error)
}

// contextMachine keeps its amounts, so that taking a multiple can cancel adding it.
type contextMachine struct {
	*app.Context
	multiples map[uint64]app.Amount
}

func (m contextMachine) takeStep(o op, last uint64) ([]uint64, error) {
	name := amountNames[o.N%2]
	if o.Do == setAmount {
		_, err := m.SetAmount(name, last%13)
		return nil, err
	}
	amount, err := m.Amount(name)
	if err != nil {
		return nil, err
	}
	if _, ok := m.multiples[o.N]; !ok {
		m.multiples[o.N] = []app.Amount{amount, amount.Scale(2, 3), amount.ScaleUp(1, 2)}[o.N/2]
	}
	switch amount = m.multiples[o.N]; o.Do {
	case addAmount:
		m.Emit("added", amount)
		return nil, m.AddAmount(keyName(o.Key), amount)
	case takeAmount:
		return nil, m.TakeAmount(keyName(o.Key), amount)
	}
	value, err := amount.Value()
	return []uint64{value}, err
}

// takeStep knows every value, and fails the call if it sets another than the log has.
func (o *oracle) takeStep(step op, last uint64) ([]uint64, error) {
	value := o.values[step.N%2]
	if step.Do == setAmount {
		if a := o.amounts[step.N%2]; value != last%13 || value < a.Min || value > a.Max {
			return nil, o.fail(app.ErrOutOfBounds)
		}
		o.events = append(o.events, fmt.Sprintf(`{"name":%q,"value":%d}`, amountNames[step.N%2], value))
		return nil, nil
	}
	switch value = []uint64{value, value * 2 / 3, (value + 1) / 2}[step.N/2]; step.Do {
	case addAmount:
		o.events = append(o.events, fmt.Sprint(value))
		return nil, o.Add(keyName(step.Key), value)
	case takeAmount:
		return nil, o.Take(keyName(step.Key), value)
	}
	return []uint64{value}, nil
}

// openAmounts gives a bundle one or two amounts, and its scripts steps that set and use them.
func openAmounts(rng *rand.Rand, header *wire.Header, scripts map[wire.ChainID]script) {
	chains := header.Chains()
	insert := func(chain wire.ChainID, from int, o op) int {
		call := scripts[chain]
		at := from + rng.IntN(len(call.Ops)+1-from)
		call.Ops = slices.Insert(call.Ops, at, o)
		scripts[chain] = call
		return at + 1
	}
	for n := range uint64(pick(rng, 1, 1, 2)) {
		a := wire.OpenAmount{
			Name: amountNames[n], Setter: pick(rng, chains...), Min: pick[uint64](rng, 0, 0, 2),
			Max: pick[uint64](rng, 2, 5, 9, 12, 12, app.MaxCounter/2, app.MaxCounter),
		}
		header.Amounts = append(header.Amounts, a)
		for _, chain := range chains {
			from, multiple := 0, n+2*pick[uint64](rng, 0, 0, 1, 2)
			if chain == a.Setter && rng.IntN(30) > 0 {
				if rng.IntN(4) > 0 {
					from = insert(chain, 0, get(rng.IntN(keyCount)))
				}
				from = insert(chain, from, op{setAmount, 0, n})
			}
			key := rng.IntN(keyCount)
			for _, do := range pick(rng, nil, []string{addAmount}, []string{addAmount}, []string{takeAmount},
				[]string{addAmount, takeAmount}, []string{takeAmount, addAmount, addAmount}) {
				from = insert(chain, from, op{do, key, multiple})
			}
			if rng.IntN(20) == 0 || (chain == header.Decider && rng.IntN(2) == 0) {
				insert(chain, from, op{readAmount, 0, multiple})
			}
		}
	}
}

// loggedValues are those in each setter's first verdict on a bundle at its place.
func (w *world) loggedValues(sub *submission, place wire.Place) (values []uint64, err error) {
	for i, a := range sub.header.Amounts {
		own := slices.DeleteFunc(slices.Clone(sub.header.Amounts[:i]), func(b wire.OpenAmount) bool {
			return b.Setter != a.Setter
		})
		verdicts := w.verdicts[a.Setter]
		v := verdicts[slices.IndexFunc(verdicts, func(v wire.Verdict) bool {
			return v.ID == sub.id && v.Place == place && slices.Equal(v.Chains, sub.header.Chains())
		})]
		if len(v.Values) <= len(own) || v.Values[len(own)] < a.Min || v.Values[len(own)] > a.Max {
			return nil, fmt.Errorf("%+v committed with the values %v", a, v.Values)
		}
		values = append(values, v.Values[len(own)])
	}
	return values, nil
}

// sendOpen sends a bundle whose amount chain 2 sets to its key 0, which is 9 at first.
func (s *story) sendOpen(sender byte, decider wire.ChainID, least, most uint64, ops ...op) *submission {
	sub := s.send(sender, decider, legs{1: ops, 2: {get(0), {setAmount, 0, 0}}})
	sub.header.Amounts = wire.OpenAmounts{{Name: "a", Setter: 2, Min: least, Max: most}}
	sub.id = sub.header.ID()
	return sub
}

func (s *story) count(key int) uint64 {
	count, _ := app.DecodeCounter(s.first().state[keyName(key)])
	return count
}

func TestAPreparedLegReservesTheWorstCaseAndCommitsTheValue(t *testing.T) {
	s := newStory(t)
	s.tx(1, add(0, 3))
	open := s.sendOpen(2, 2, 1, 11, op{takeAmount, 0, 0}, op{addAmount, 1, 0})
	fits, waits := s.tx(3, take(0, 1)), s.tx(4, take(0, 2))
	s.run(3)
	s.expect(fits, wire.Committed, 1)
	require.Equal(t, "9", string(s.expect(open, wire.Committed, 3).Events[0].Data))
	s.expect(waits, wire.Committed, 3)
	require.Equal(t, []uint64{0, 18}, []uint64{s.count(0), s.count(1)})
}

func TestOnlyTheDecidingLegKnowsAnAmount(t *testing.T) {
	for name, c := range map[string]struct {
		ops  []op
		code string
	}{
		"reads it":                    {[]op{{readAmount, 0, 0}}, app.ErrUnknownAmount.Code},
		"reads a counter that has it": {[]op{{addAmount, 0, 0}, get(0)}, app.ErrUnknownAmount.Code},
		"lacks the most":              {[]op{{takeAmount, 0, 0}}, app.ErrInsufficient.Code},
		"passes it on":                {[]op{take(0, 9), {addAmount, 0, 0}, {takeAmount, 0, 0}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			for _, decider := range []wire.ChainID{0, 1} {
				s := newStory(t)
				s.sendOpen(1, decider, 0, 100, c.ops...)
				s.run(3)
				if reason := s.chains[1].history[0].Reason; decider == 1 {
					require.Zero(t, reason)
				} else {
					require.Equal(t, c.code, reason.Name)
				}
			}
		})
	}
}

func TestAYesWithoutValuesWithinBoundsIsANo(t *testing.T) {
	for _, values := range [][]uint64{nil, {0}, {11}, {5, 5}} {
		s := newStory(t)
		s.liar = 2
		open := s.sendOpen(1, 0, 1, 10, op{addAmount, 0, 0})
		s.run(1)
		s.mail[1].Verdicts = []wire.Verdict{s.mail[1].Verdicts[0]}
		s.mail[1].Verdicts[0].Values = values
		s.run(1)
		f := s.expect(open, wire.Failed, 2)
		require.Equal(t, []any{wire.OutOfBounds, wire.ChainID(2)}, []any{f.Reason.Name, f.Culprit})
	}
}

func TestASetterJoinsNoGroup(t *testing.T) {
	s := newStory(t)
	for sender := range byte(3) {
		sub := s.send(sender, 0, legs{1: {get(0), {setAmount, 0, 0}, set(0, 4)}, 2: nil})
		sub.header.Amounts = wire.OpenAmounts{{Name: "a", Setter: 1, Max: 12}}
		sub.id = sub.header.ID()
	}
	s.run(4)
	require.Len(t, s.chains[1].history, 3)
	require.Zero(t, s.first().Stats().SharedLegs)
}

func TestLegsWithUnknownAmountsShareAContendedChainsCounters(t *testing.T) {
	s := newStory(t, func(c *resolve.Config) { c.Contended = true })
	var all []*submission
	for sender := range byte(200) {
		all = append(all, s.sendOpen(sender, 2, 0, 1000, op{addAmount, 0, 2}))
	}
	s.run(3)
	for _, sub := range all {
		s.expect(sub, wire.Committed, 3)
	}
	require.EqualValues(t, firstCount+200*6, s.count(0))
}
