package resolve

import (
	"bytes"
	"strings"
	"sync"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/slab"
	"harborline.example/harborline/internal/protocol/wire"
)

// Trace records each run of one call. No result depends on it.
type Trace struct {
	ID wire.ID

	mu   sync.Mutex
	Runs []TracedRun // oldest first
}

// TracedRun is one run of a call.
type TracedRun struct {
	Slot wire.Slot
	// Trial says that the chain only wanted to learn what the call would do.
	Trial bool
	// WaitsFor is the key that a bundle held, if the run ended there.
	WaitsFor string
	Steps    []Step
	Result   app.Result
}

// Step is one use of a key.
type Step struct {
	Mode Mode // Exclusive for a Set
	Key  string
	// Before and After are the key's values around the step.
	Before, After []byte
	Delta         int64      // of a Count
	Err           *app.Error // of a Count
}

// tracer is the Host of a traced run.
type tracer struct {
	*call
	steps []Step
}

func (t *Trace) run(c *call, decoded app.Runnable, in app.Invocation) app.Result {
	host := &tracer{call: c}
	result := decoded.Run(host, in)
	run := TracedRun{Slot: c.chain.out.Slot, Trial: c.sees == supposedState || c.sees == rehearsedState, Steps: host.steps}
	run.Result = app.Result{Err: result.Err, Panic: result.Panic, Fuel: result.Fuel, Gas: result.Gas}
	if c.blockedOn != nil {
		run.WaitsFor = strings.Clone(c.blockedOn.key)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Runs = append(t.Runs, run)
	return result
}

// peek is a key's value as the run sees it now. It is no use of the key.
func (t *tracer) peek(key string) []byte {
	hash := t.chain.keys.hash(key)
	if at := t.indexOf(key, hash); at >= 0 {
		return bytes.Clone(t.touches[at].apply(t.value(t.touches[at].cell), new(slab.Of[byte])))
	} else if k := t.chain.keys.find(key, hash); k != nil {
		return bytes.Clone(t.value(k))
	}
	return bytes.Clone(t.final.Get(key))
}

func (t *tracer) Get(key string) []byte {
	value := t.call.Get(key)
	seen := bytes.Clone(value)
	t.steps = append(t.steps, Step{Mode: Read, Key: strings.Clone(key), Before: seen, After: seen})
	return value
}

func (t *tracer) Set(key string, value []byte) {
	before := t.peek(key)
	t.call.Set(key, value)
	t.steps = append(t.steps, Step{Mode: Exclusive, Key: strings.Clone(key), Before: before, After: bytes.Clone(value)})
}

func (t *tracer) Change(key string, delta int64) *app.Error {
	before := t.peek(key)
	err := t.call.Change(key, delta)
	t.steps = append(t.steps, Step{Count, strings.Clone(key), before, t.peek(key), delta, err})
	return err
}
