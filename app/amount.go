package app

import (
	"math"
	"math/bits"
	"strconv"

	"harborline.example/harborline/internal/protocol/wire"
)

// OpenAmount is a bundle's declaration of an amount that follows the run: its name, the chain whose leg sets it, and
// the bounds that all the signers accept.
//
// Its definition:
//
//	type OpenAmount struct {
//		Name     string // lower-case letters, digits and underscores
//		Setter   ChainID
//		Min, Max uint64
//	}
type OpenAmount = wire.OpenAmount

// Amount is a number that a call may not know yet: one of its bundle's open amounts, or a plain number from Fixed. It is
// valid only until the call returns.
//
// The leg that sets an open amount knows its value, and so does the deciding leg. Any other leg runs before it is known.
// That one can scale it, add it to counters and take it from them, and put it in its events and result, where it is
// written as a number. The counters must have room for every value within the bounds.
type Amount struct {
	open  *openValue
	fixed uint64
}

// Fixed makes an Amount of a plain number.
func Fixed(n uint64) Amount { return Amount{fixed: n} }

// openValue is an open amount, or a multiple of one, in one run.
type openValue struct {
	run      *openRun
	name     string // empty for a multiple
	min, max uint64
	value    uint64 // max while it is unknown, since no other value takes more room in JSON
	readable bool
}

// Name is that of the open amount, by which a message can refer to it. It is empty for a fixed or a scaled one.
func (a Amount) Name() string {
	if a.open == nil {
		return ""
	}
	return a.open.name
}

// Min is the signed lower bound, even once the value is known.
func (a Amount) Min() uint64 {
	if a.open == nil {
		return a.fixed
	}
	return a.open.min
}

// Max is the signed upper bound, even once the value is known. Apply any cap to this.
func (a Amount) Max() uint64 {
	if a.open == nil {
		return a.fixed
	}
	return a.open.max
}

// Value returns the number. It fails the call with ErrUnknownAmount in a leg that neither sets it nor decides.
func (a Amount) Value() (uint64, error) {
	switch {
	case a.open == nil:
		return a.fixed, nil
	case !a.open.readable:
		return 0, a.open.run.ctx.fail(ErrUnknownAmount)
	}
	return a.open.value, nil
}

// Scale is the amount times num over den, rounded down. No counter takes a result past MaxCounter.
func (a Amount) Scale(num, den uint64) Amount { return a.scale(num, den, 0) }

// ScaleUp is Scale, rounded up.
func (a Amount) ScaleUp(num, den uint64) Amount { return a.scale(num, den, den-1) }

func (a Amount) scale(num, den, rounding uint64) Amount {
	if den == 0 {
		panic("app: an amount is divided by zero")
	}
	scale := func(n uint64) uint64 {
		high, low := bits.Mul64(n, num)
		low, carry := bits.Add64(low, rounding, 0)
		if high += carry; high >= den || n > MaxCounter {
			return math.MaxUint64
		}
		n, _ = bits.Div64(high, low, den)
		return n
	}
	if a.open == nil {
		return Fixed(scale(a.fixed))
	}
	scaled := *a.open
	scaled.name = ""
	scaled.min, scaled.max, scaled.value = scale(scaled.min), scale(scaled.max), scale(scaled.value)
	return Amount{open: &scaled}
}

// MarshalJSON writes a number. Outside an event or a result it needs the value, as Value does.
func (a Amount) MarshalJSON() ([]byte, error) {
	if a.open != nil && a.open.run.announcing {
		a.open.run.used(a.open)
		return strconv.AppendUint(nil, a.open.value, 10), nil
	}
	value, err := a.Value()
	return strconv.AppendUint(nil, value, 10), err
}

// String gives the bounds.
func (a Amount) String() string {
	if a.Min() == a.Max() {
		return strconv.FormatUint(a.Min(), 10)
	}
	return strconv.FormatUint(a.Min(), 10) + " to " + strconv.FormatUint(a.Max(), 10)
}

// AmountEvent is the name of the event in which a leg announces an AmountValue that it has set.
const AmountEvent = "amount"

// AmountValue is the value of an open amount.
type AmountValue struct {
	Name  string `json:"name"`
	Value uint64 `json:"value"`
}

// Amount returns one of the bundle's open amounts. If this leg is to set it, it must have done so.
//
// Anyone can declare any amount. What shows that another chain has paid it, or vouches for it, is a message from that
// chain that names it.
func (c *Context) Amount(name string) (Amount, error) {
	at, err := c.findAmount(name)
	if err != nil {
		return Amount{}, err
	}
	if c.open.values[at] == nil {
		return Amount{}, c.fail(ErrAmounts.Withf("this leg uses the open amount %s before it sets it", name))
	}
	return Amount{open: c.open.values[at]}, nil
}

// SetAmount gives its value to an open amount that the bundle has this leg set, and emits an AmountEvent. It fails with
// ErrOutOfBounds unless the signers accept the value. A leg must set each of its amounts once.
func (c *Context) SetAmount(name string, value uint64) (Amount, error) {
	at, err := c.findAmount(name)
	if err != nil {
		return Amount{}, err
	}
	switch a := c.open.declared[at]; {
	case a.Setter != c.chain:
		err = c.fail(ErrAmounts.Withf("the header has chain %d set the open amount %s", a.Setter, name))
	case c.open.values[at] != nil:
		err = c.fail(ErrAmounts.Withf("this leg sets the open amount %s twice", name))
	case value < a.Min || value > a.Max:
		err = c.fail(ErrOutOfBounds.Withf("%s would be %d, and must be from %d to %d", name, value, a.Min, a.Max))
	default:
		c.open.values[at] = &openValue{run: c.open, name: name, min: a.Min, max: a.Max, value: value, readable: true}
		c.Emit(AmountEvent, AmountValue{name, value})
	}
	return Amount{open: c.open.values[at]}, err
}

func (c *Context) findAmount(name string) (int, error) {
	if c.open != nil {
		if at := c.open.declared.Named(name); at >= 0 {
			return at, nil
		}
	}
	return 0, c.fail(ErrAmounts.Withf("the header declares no open amount %+q", clip(name, wire.MaxAmountNameBytes)))
}

// AddAmount is Add for an Amount. If its value is unknown, the call may not read the counter afterwards.
func (c *Context) AddAmount(key string, a Amount) error {
	return c.changeBy(c.raw(key), a, 1, ErrOverflow)
}

// TakeAmount is Take for an Amount, in the manner of AddAmount. Taking what the call has added needs no other funds.
func (c *Context) TakeAmount(key string, a Amount) error {
	return c.changeBy(c.raw(key), a, -1, ErrInsufficient)
}

// AddAmount is Context.AddAmount.
func (c Counters[K]) AddAmount(ctx *Context, key K, a Amount) error {
	return ctx.changeBy(c.keyIn(&ctx.View, key), a, 1, ErrOverflow)
}

// TakeAmount is Context.TakeAmount.
func (c Counters[K]) TakeAmount(ctx *Context, key K, a Amount) error {
	return ctx.changeBy(c.keyIn(&ctx.View, key), a, -1, ErrInsufficient)
}
