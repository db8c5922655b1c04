package resolve_test

import (
	"fmt"
	"strconv"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// op is one step of a test call. Every key is a counter, so that all kinds of use can meet on it.
type op struct {
	Do  string
	Key int    // or a chain, for send and receive
	N   uint64 `json:",omitempty"`
}

func get(key int) op            { return op{"get", key, 0} }
func set(key int, n uint64) op  { return op{"set", key, n} }
func add(key int, n uint64) op  { return op{"add", key, n} }
func take(key int, n uint64) op { return op{"take", key, n} }

// script is a test call. A careless one ignores errors and recovers panics.
type script struct {
	Ops      []op
	Careless bool `json:",omitempty"`
}

// machine is what a script runs on: an application's context, or the oracle.
type machine interface {
	openMachine
	Count(key string) uint64
	Set(key string, value []byte)
	Add(key string, n uint64) error
	Take(key string, n uint64) error
	Send(to app.ChainID, data []byte) error
	Receive(from app.ChainID) ([]byte, error)
}

const keyCount = 4

var errUnlucky = app.NewError("unlucky", "")

func keyName(key int) string { return "k" + strconv.Itoa(key) }

// run returns the values that the script saw.
func (s script) run(m machine) (seen []uint64, err error) {
	last := uint64(0)
	read := func(key string) uint64 {
		last = m.Count(key)
		seen = append(seen, last)
		return last
	}
	do := func(o op) (err error) {
		if s.Careless {
			defer func() { _, err = recover(), nil }()
		}
		if o.usesAmount() {
			values, err := m.takeStep(o, last)
			seen = append(seen, values...)
			return err
		}
		switch key := keyName(o.Key); o.Do {
		case "get":
			if read(key)%11 == 10 {
				return errUnlucky
			}
		case "set":
			m.Set(key, app.EncodeCounter((last%23*3+o.N)%23))
		case "hop": // which key it touches depends on what it read
			m.Set(keyName(int((read(key)+o.N)%keyCount)), app.EncodeCounter(o.N))
		case "add":
			return m.Add(key, o.N)
		case "take":
			return m.Take(key, o.N)
		case "pay": // how much it takes depends on what it read
			return m.Take(key, last)
		case "trade": // and so does whether it takes or adds
			if last > 1 {
				return m.Add(key, last)
			}
			return m.Take(key, 1)
		case "send":
			return m.Send(wire.ChainID(o.Key), []byte{byte(o.N)})
		case "receive":
			data, err := m.Receive(wire.ChainID(o.Key))
			if err == nil {
				seen = append(seen, uint64(data[0]))
			}
			return err
		}
		return nil
	}
	for _, o := range s.Ops {
		if err := do(o); err != nil {
			return seen, err
		}
	}
	return seen, nil
}

var scripted = func() *app.Application {
	a := app.New("scripted", 1)
	app.Call(a, "run", "", func(ctx *app.Context, s script) (string, error) {
		seen, err := s.run(contextMachine{ctx, map[uint64]app.Amount{}})
		clear(s.Ops) // a second run must not see this
		if err != nil {
			return "", err.(*app.Error).Withf("%v", seen) //nolint:errorlint // machines return it unwrapped
		}
		return fmt.Sprint(seen), nil
	})
	app.Query(a, "count", "", func(v *app.View, key int) (uint64, error) { return v.Count(keyName(key)), nil })
	return a
}()

// oracle runs one call on a plain map, and knows nothing of bundles.
type oracle struct {
	counts   map[string]uint64
	chain    wire.ChainID
	messages []wire.LegMessage // those not yet handled
	doom     error
	used     map[int]resolve.Mode

	amounts wire.OpenAmounts
	values  []uint64 // of the amounts
	events  []string
}

func (o *oracle) fail(err error) error {
	if o.doom == nil {
		o.doom = err
	}
	return err
}

func (o *oracle) use(key string, mode resolve.Mode) {
	if o.used == nil {
		o.used = map[int]resolve.Mode{}
	}
	number, _ := strconv.Atoi(key[1:])
	noteUse(o.used, number, mode)
}

func (o *oracle) Count(key string) uint64 {
	o.use(key, resolve.Read)
	return o.counts[key]
}

func (o *oracle) Set(key string, value []byte) {
	o.use(key, resolve.Exclusive)
	o.counts[key], _ = app.DecodeCounter(value)
}

func (o *oracle) Add(key string, n uint64) error {
	if o.use(key, resolve.Count); o.counts[key]+n > app.MaxCounter {
		return o.fail(app.ErrOverflow)
	}
	o.counts[key] += n
	return nil
}

func (o *oracle) Take(key string, n uint64) error {
	if o.use(key, resolve.Count); o.counts[key] < n {
		return o.fail(app.ErrInsufficient)
	}
	o.counts[key] -= n
	return nil
}

func (o *oracle) pop(from, to wire.ChainID) ([]byte, error) {
	for i, m := range o.messages {
		if m.From == from && m.To == to {
			o.messages = append(o.messages[:i:i], o.messages[i+1:]...)
			return m.Data, nil
		}
	}
	return nil, o.fail(app.ErrMessages)
}

func (o *oracle) Send(to app.ChainID, data []byte) error {
	listed, err := o.pop(o.chain, to)
	if err == nil && listed[0] != data[0] {
		return o.fail(app.ErrMessages)
	}
	return err
}

func (o *oracle) Receive(from app.ChainID) ([]byte, error) { return o.pop(from, o.chain) }

func (o *oracle) run(s script) ([]uint64, error) {
	seen, err := s.run(o)
	if err != nil {
		return seen, err
	}
	for _, m := range o.messages {
		if m.From == o.chain || m.To == o.chain {
			_ = o.fail(app.ErrMessages)
		}
	}
	return seen, o.doom
}
