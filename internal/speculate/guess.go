package speculate

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/harborline/app"
)

const (
	// maxAccesses bounds a record. A call that makes more runs only at its turn.
	maxAccesses, usualAccesses = 1024, 4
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
	known  *key
	value  []byte // the key's afterwards
	amount int64
	err    *app.Error
}

func (a *access) writes() bool { return a.kind == set || a.kind == change }

// Guess is a run of a call ahead of its turn.
type Guess struct {
	slot     *Slot
	index    int // of its call
	sees     int // the turn whose state it has run on
	accesses []access
	result   app.Result
	took     time.Duration
	spoilt   bool // its host has unwound it
	// stoppedAt, unless it is nil, is a key that it was about to read while an earlier call was expected to write it.
	stoppedAt *key
}

// detached returns an invocation that shares none of a slot's bytes.
func detached(in app.Invocation, scratch *app.Context) app.Invocation {
	in.Scratch, in.Messages = scratch, slices.Clone(in.Messages)
	for i := range in.Messages {
		in.Messages[i].Data = bytes.Clone(in.Messages[i].Data)
	}
	return in
}

// run reports whether the guess is of any use. A panic is left to the call's turn, which logs it.
func (g *Guess) run(decode func() app.Runnable, in app.Invocation) (usable bool) {
	defer func() { _, usable = recover(), usable || g.stoppedAt != nil }()
	call := decode()
	if call == nil {
		return false
	}
	began := time.Now()
	g.accesses = make([]access, 0, usualAccesses)
	g.result = call.Run((*recorder)(g), in)
	g.took = time.Since(began)
	size := len(g.result.Value)
	for _, event := range g.result.Events {
		size += accessBytes + len(event.Data)
	}
	g.slot.bytes.Add(int64(size))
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
			return app.Result{}, false
		}
	}
	g.slot.saved += g.took
	g.slot.of.stats.Replayed++
	g.slot.of.learn(g.took)
	return g.result, true
}

func (a *access) repeat(host Host) (same bool) {
	switch a.kind {
	case get:
		value := host.Get(a.key)
		return bytes.Equal(value, a.value) && (value == nil) == (a.value == nil)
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
	size := int64(accessBytes + len(a.key) + len(a.value))
	if r.spoilt || len(r.accesses) >= maxAccesses || r.slot.bytes.Add(size) > maxSlotBytes || r.slot.over.Load() {
		r.spoil()
	}
	r.accesses = append(r.accesses, a)
}

// use returns an access with the key's value so far. It reads that also for a write, which spares the chain's core a wait for the disk.
func (r *recorder) use(k kind, name string) access {
	for i := len(r.accesses) - 1; i >= 0; i-- {
		if earlier := &r.accesses[i]; earlier.known != nil && earlier.key == name {
			return access{kind: k, key: name, known: earlier.known, value: earlier.value}
		}
	}
	r.slot.mu.Lock()
	a := access{kind: k, key: name, known: r.slot.key(name)}
	versions := a.known.versions
	// A guess on a state on disk is of use anyway, since it fetches the call's other keys.
	stops := k == get && !r.spoilt && !r.slot.state.OnDisk && a.known.nextWriter(r.slot.turn) < r.index
	r.slot.mu.Unlock()
	if stops {
		r.accesses, r.stoppedAt = append(r.accesses, a), a.known
		r.spoil()
	}
	for _, v := range slices.Backward(versions) {
		if v.turn <= r.sees {
			a.value = v.value
			return a
		}
	}
	var err error
	if a.value, err = r.slot.state.Read(name); err != nil { // if the call needs that key, it fails again at its turn
		r.spoil()
	}
	return a
}

func (r *recorder) Get(key string) []byte {
	a := r.use(get, key)
	r.add(a)
	return a.value
}

func (r *recorder) Set(key string, value []byte) {
	a := r.use(set, key)
	a.value = value
	r.add(a)
}

// Change does not make the guess depend on other calls' changes to the counter, unless they alter whether it succeeds.
func (r *recorder) Change(key string, delta int64) *app.Error {
	a := r.use(change, key)
	a.amount = delta
	a.value, a.err = app.ChangeCounter(a.value, delta)
	r.add(a)
	return a.err
}

func (r *recorder) AllowGrowth(bytes uint16, repeatable bool) {
	a := access{kind: allowGrowth, amount: int64(bytes)}
	if repeatable {
		a.kind = allowRepeatableGrowth
	}
	r.add(a)
}
