package speculate

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/harborline/app"
)

const (
	// maxAccesses bounds a record. A call that makes more runs only at its turn.
	maxAccesses = 1024
	// A record begins with room for as many as recent ones had, up to mostRoom.
	mostRoom = 128
	// accessBytes is what an access or an event takes besides its own bytes.
	accessBytes = 256
)

// kind is a method of the host.
type kind uint8

const (
	get kind = iota
	set
	change
	allowGrowth
	allowRepeatableGrowth
)

// access is one use of a host, with its answer.
type access struct {
	kind   kind
	key    string
	value  []byte
	amount int64
	err    *app.Error
}

// cell is a guess's use of one key.
type cell struct {
	key          *key
	found, value []byte // before the guess, and so far
	foundChanged bool   // from its value in the State

	read, set, counted bool // read is of the value that it found
}

// Guess is a run of a call ahead of its turn.
type Guess struct {
	slot  *Slot
	index int // of its call
	sees  int // the turn whose state it has run on, unless it is metered
	// metered says that gas ends the run on any state, so it may see other guesses' writes.
	metered bool

	accesses      []access
	cells         []cell
	writes, bytes int
	result        app.Result
	took          time.Duration
	spoilt        bool // its host has unwound it
	stopped       bool // that was at a key whose value it could not know yet
}

// Detached returns an invocation that shares none of a slot's bytes.
func Detached(in app.Invocation) app.Invocation {
	in.Values, in.Messages = slices.Clone(in.Values), slices.Clone(in.Messages)
	for i := range in.Messages {
		in.Messages[i].Data = bytes.Clone(in.Messages[i].Data)
	}
	return in
}

// run reports whether the guess is of any use. A panic is left to the call's turn, which logs it.
func (g *Guess) run(decode func() app.Runnable, in app.Invocation) (usable bool) {
	defer func() { _, usable = recover(), usable || g.stopped }()
	call := decode()
	if call == nil {
		return false
	}
	began := time.Now()
	room := g.slot.of.accesses.Load()
	g.metered, g.accesses, g.cells = call.GasLimit() > 0, make([]access, 0, room), make([]cell, 0, room*3/4)
	g.result = call.Run((*recorder)(g), in)
	g.took = time.Since(began)
	if made := int32(min(len(g.accesses), mostRoom)); !g.spoilt && (made > room || made < room/4) {
		g.slot.of.accesses.Store(made)
	}
	g.bytes += len(g.result.Value)
	for _, event := range g.result.Events {
		g.bytes += accessBytes + len(event.Data)
	}
	return !g.spoilt && g.result.Panic == ""
}

// Host is all that a call can use. A guess records every method of it.
type Host interface {
	app.Host
	app.GrowthHost
}

// Replay uses a host as the call would, and returns the call's result. It returns false if the host gives another answer than the
// guess had, or unwinds it. The host has then had a part of the call's accesses, and must be discarded.
func (g *Guess) Replay(host Host) (_ app.Result, same bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != (app.Halt{}) {
			panic(cause)
		}
	}()
	for i := range g.accesses {
		if !g.accesses[i].repeat(host) {
			g.slot.missed()
			return app.Result{}, false
		}
	}
	g.slot.replayed += g.took
	g.slot.of.stats.Replayed++
	g.slot.of.learn(g.took)
	return g.result, true
}

func sameValue(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

func (a *access) repeat(host Host) (same bool) {
	switch a.kind {
	case get:
		return sameValue(host.Get(a.key), a.value)
	case change:
		return host.Change(a.key, a.amount) == a.err
	case set:
		host.Set(a.key, a.value)
	case allowGrowth, allowRepeatableGrowth:
		host.AllowGrowth(uint16(a.amount), a.kind == allowRepeatableGrowth)
	}
	return true
}

// recorder is a guess's Host.
type recorder Guess

var _ Host = (*recorder)(nil)

func (r *recorder) spoil() {
	r.spoilt = true
	panic(app.Halt{})
}

func (r *recorder) add(a access) {
	r.bytes += accessBytes + len(a.key)
	if r.spoilt || len(r.accesses) >= maxAccesses || r.bytes > maxGuessBytes || r.slot.over.Load() {
		r.spoil()
	}
	r.accesses = append(r.accesses, a)
}

// use returns a key's cell. It reads the value also for a write, which spares the chain's core a wait for the disk.
func (r *recorder) use(how kind, name string) *cell {
	k := r.slot.keys.get(name)
	for i := len(r.cells) - 1; i >= 0; i-- {
		if r.cells[i].key == k {
			return &r.cells[i]
		}
	}
	if r.spoilt {
		r.spoil()
	}
	r.cells = append(r.cells, cell{key: k, read: how == get})
	c := &r.cells[len(r.cells)-1]
	if c.key.written.Load() {
		if r.findWritten(c); r.stopped {
			r.spoil()
		}
	}
	if !c.foundChanged {
		c.found = r.firstValue(k)
	}
	c.value = c.found
	return c
}

func (r *recorder) firstValue(k *key) []byte {
	if value := k.first.Load(); value != nil {
		return *value
	}
	value, err := r.slot.state.Read(k.name)
	if err != nil { // if the call needs that key, it fails again at its turn
		r.spoil()
	}
	r.bytes += len(value)
	k.first.Store(&value)
	return value
}

func (r *recorder) findWritten(c *cell) {
	s, k := r.slot, c.key
	s.mu.Lock()
	defer s.mu.Unlock()
	newest := k.lastBefore(r.index)
	seen := newest
	if !r.metered {
		seen = k.lastBefore(r.sees)
	}
	if seen != nil {
		c.found, c.foundChanged = seen.value, true
	}
	if c.read {
		s.addReader(k, r.index)
		// A guess on a state on disk is of use anyway, since it fetches the call's other keys.
		r.stopped = !s.state.OnDisk && (seen != newest || s.mustWait((*Guess)(r), k))
	}
}

func (r *recorder) Get(key string) []byte {
	c := r.use(get, key)
	c.read = c.read || !c.set
	r.add(access{kind: get, key: key, value: c.value})
	return c.value
}

func (r *recorder) Set(key string, value []byte) {
	c := r.use(set, key)
	c.value, c.set, r.writes, r.bytes = value, true, r.writes+1, r.bytes+len(value)
	r.add(access{kind: set, key: key, value: value})
}

// Change does not make the guess depend on other calls' changes to the counter, unless they alter whether it succeeds.
func (r *recorder) Change(key string, delta int64) (err *app.Error) {
	c := r.use(change, key)
	c.value, err = app.ChangeCounter(c.value, delta)
	c.counted = c.counted || err == nil
	r.add(access{kind: change, key: key, amount: delta, err: err})
	return err
}

func (r *recorder) AllowGrowth(bytes uint16, repeatable bool) {
	a := access{kind: allowGrowth, amount: int64(bytes)}
	if repeatable {
		a.kind = allowRepeatableGrowth
	}
	r.add(a)
}
