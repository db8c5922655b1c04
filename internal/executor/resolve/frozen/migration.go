package frozen

import (
	"container/heap"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// A migration begins in the slot of an upgrade or a repair, and from then on no call starts. The legs that have said yes resolve
// under the old version. Then each slot runs the migration's steps for a bounded amount of fuel, straight on final state.
// So a migration meets no hold, and no call sees a state that is partly migrated.

// migrationFuel is how much a slot's steps may have burnt before another starts: some 1,000 small accesses. With
// their root they take about a third of a slot.
const migrationFuel = maxFuel / 16

// repairVersion stands for App.Repair among the versions that have yet to be migrated to.
const repairVersion = math.MaxUint32

// migrationKey has a value while a migration lasts, so that a query can tell from the state of any slot. No application
// can use a key so long.
var migrationKey = strings.Repeat("\x00", maxKeyBytes+1)

var errNoListing = errors.New("a migration needs a state that lists its keys")

// migration is how far the state has been migrated. It is zero if there is nothing to do.
type migration struct {
	versions []uint32  // whose migrations have yet to end; the first is running
	since    wire.Slot // when calls stopped
	step     uint32
	after    string // the last key that the step visited
	visits   uint64 // of the step

	// left has at least the keys that the step has yet to visit, or is nil. It follows from the state, since a step
	// cannot add to them, and so is in no snapshot.
	left *keyHeap
}

func (m *migration) active() bool { return len(m.versions) > 0 }

func (m *migration) Code(c *codec.Coder) {
	if codec.Uints(c, &m.versions, wire.MaxUpgrades+1); m.active() {
		codec.Uint(c, &m.since)
		codec.Uint(c, &m.step)
		c.String(&m.after, app.MaxStoredKeyBytes)
		codec.Uint(c, &m.visits)
	}
}

// Migrating reports whether a migration has begun and not ended.
func (c *Chain) Migrating() bool { return c.migration.active() }

// Migration says how far the migration has come. No result may depend on it: Left is zero until a restored chain has
// run its next slot.
func (c *Chain) Migration() (progress wire.Migration) {
	if m := &c.migration; m.active() {
		progress = wire.Migration{Since: m.since, Step: m.step + 1, Visited: m.visits}
		if m.left != nil {
			progress.Left = uint64(m.left.Len())
		}
	}
	return progress
}

// migrate does a slot's part of a migration. It comes after the slot's verdicts, and before its calls.
func (c *Chain) migrate() error {
	m := &c.migration
	if c.slot == c.cfg.Repaired && c.cfg.App.Repair() != nil {
		c.queueMigration(repairVersion)
	}
	if c.slot == c.cfg.Upgraded && len(c.cfg.App.Migration()) > 0 && !c.migratedAlready() {
		c.queueMigration(c.cfg.App.Version())
	}
	if !m.active() {
		return nil
	}
	if !c.mayStillCommit() {
		if err := c.runMigration(); err != nil {
			return err
		}
	}
	if m.active() {
		c.keys.write(c.keys.get(migrationKey), fmt.Appendf(nil,
			"the chain is migrating its state to %s: step %d has visited %d entries", c.migrationGoal(), m.step+1, m.visits))
		return nil
	}
	c.keys.write(c.keys.get(migrationKey), nil)
	*m = migration{}
	for _, e := range slices.Clone(c.timers) {
		if e.item.stage == deferred {
			c.wake(e.item)
		}
	}
	return nil
}

func (c *Chain) queueMigration(version uint32) {
	m := &c.migration
	if !m.active() {
		m.since = c.slot
	}
	m.versions = append(m.versions, version)
	// The chain may have had no slice yet, and history takes one without a time to have run nothing.
	c.time = max(c.time, 1)
	c.out.Time = c.time
}

// repairer returns the version whose repair is running, or nil. The chain may have changed to another since it began.
func (c *Chain) repairer() app.Machine {
	if c.migration.versions[0] != repairVersion || c.cfg.Repaired == 0 {
		return nil
	}
	if a := c.application(setting{version: c.cfg.Repairer, rules: c.cfg.App.Rules()}); a != nil && a.Repair() != nil {
		return a
	}
	return nil
}

func (c *Chain) migrationGoal() string {
	if c.repairer() != nil {
		return "the new rules"
	}
	return fmt.Sprint("version ", c.migration.versions[0])
}

// migrator returns the machine whose steps are running.
func (c *Chain) migrator() (app.Machine, error) {
	rules := c.cfg.App.Rules()
	if a := c.repairer(); a != nil {
		return a.Repair().MachineUnder(rules), nil
	}
	version := c.application(setting{version: c.migration.versions[0], rules: rules})
	if version == nil {
		return nil, fmt.Errorf("%w: this program lacks %s", resolve.ErrMigration, c.migrationGoal())
	}
	return version, nil
}

// migratedAlready reports whether the state is past the migration of the version that the chain changes to. Before
// version 3 of the rules, that ran at every change.
func (c *Chain) migratedAlready() bool { return c.cfg.Returned && c.cfg.App.Rules().Since3() }

// mayStillCommit reports whether any call has run and may yet take effect.
func (c *Chain) mayStillCommit() bool {
	return len(c.stack) > 0 || slices.ContainsFunc(c.legs, func(e lineEntry) bool {
		return e.item.stage == voted && e.item.effect.reason.Cause == wire.Committed
	})
}

// awaitMigration has a call sit out a short migration. A longer one refuses it.
func (c *Chain) awaitMigration(it *item) {
	due := c.migration.since + c.cfg.Params.Patience
	if c.slot >= due {
		c.refuse(it, wire.Reason{Cause: wire.Busy, Detail: app.ErrMigrating.Detail})
	} else if c.wait(it, deferred) {
		c.setTimer(it, min(due, c.endOfWait(it)))
	}
}

func (c *Chain) runMigration() error {
	m, host := &c.migration, &migrationHost{keys: &c.keys, final: c.keys.base, constants: resolve.NewOverlay(c.keys.base)}
	c.keys.base = host.constants // calls read constants from there, and not from cells
	for fuel := int64(0); m.active() && fuel < migrationFuel; {
		version, err := c.migrator()
		if err != nil {
			return err
		}
		steps := version.Migration()
		if int(m.step) >= len(steps) {
			m.versions, m.step = m.versions[1:], 0
			continue
		}
		step := steps[m.step]
		key, found, err := m.nextKey(step, host)
		if err != nil {
			return err
		}
		if !found {
			m.step, m.after, m.visits, m.left = m.step+1, "", 0, nil
			continue
		}
		host.prefix, host.visited = step.Prefix, key
		result := version.RunMigration(host, app.Invocation{Chain: c.cfg.Chain, Time: c.time, Scratch: &c.context}, int(m.step), key)
		if err := host.failure(result); err != nil {
			return fmt.Errorf("%w: %s, step %d%s: %w", resolve.ErrMigration, c.migrationGoal(), m.step+1, atKey(key), err)
		}
		m.after, m.visits, fuel = key, m.visits+1, fuel+result.Fuel
	}
	return nil
}

func atKey(key string) string {
	if key == "" {
		return ""
	}
	return fmt.Sprintf(", at the key %q", key)
}

// nextKey returns what a step visits next. One without a prefix has one visit, to no key.
func (m *migration) nextKey(step app.MigrationStep, host *migrationHost) (key string, found bool, _ error) {
	if step.Prefix == "" {
		return "", m.visits == 0, nil
	}
	if m.left == nil {
		keys, err := host.list(step.Prefix)
		if err != nil {
			return "", false, err
		}
		m.left = new(keyHeap(slices.DeleteFunc(keys, func(key string) bool { return key <= m.after })))
		heap.Init(m.left)
	}
	for m.left.Len() > 0 {
		if key := heap.Pop(m.left).(string); key > m.after && host.Get(key) != nil {
			return key, true, nil
		}
	}
	return "", false, nil
}

// migrationHost is the app.Host of a slot's steps. Nothing is ever undone, since a failure ends the chain.
type migrationHost struct {
	keys      *keyTable
	final     resolve.State
	constants *resolve.Overlay

	prefix, visited string // of the running visit
	added           string // a key that it added to those which its step visits
}

// list may name a key twice, or one that has no value any more.
func (h *migrationHost) list(prefix string) ([]string, error) {
	lister, ok := h.final.(interface{ Keys(prefix string) []string })
	if !ok {
		return nil, errNoListing
	}
	keys := lister.Keys(prefix)
	for _, k := range h.keys.written {
		if strings.HasPrefix(k.key, prefix) {
			keys = append(keys, k.key)
		}
	}
	return keys, nil
}

// Get implements app.Host.
func (h *migrationHost) Get(key string) []byte { return h.keys.read(h.keys.get(key)) }

// Set implements app.Host.
func (h *migrationHost) Set(key string, value []byte) {
	if len(value) == 0 {
		value = nil
	} else if h.prefix != "" && strings.HasPrefix(key, h.prefix) && key != h.visited && h.Get(key) == nil {
		h.added = key
	}
	h.keys.write(h.keys.get(key), value)
	if app.IsConstant(key) {
		h.constants.Set(key, value)
	}
}

// Change implements app.Host.
func (h *migrationHost) Change(key string, delta int64) *app.Error {
	value, err := changeCounter(h.Get(key), delta)
	if err == nil {
		h.Set(key, value)
	}
	return err
}

func (h *migrationHost) failure(result app.Result) error {
	switch {
	case result.Panic != "":
		return fmt.Errorf("%w: %s", result.Err, result.Panic)
	case result.Err != nil:
		return result.Err
	case h.added != "":
		return fmt.Errorf("it added %q to the table that it visits; store new entries under another table name", h.added)
	}
	return nil
}

// keyHeap gives keys in ascending order. Sorting millions at once would stop the chain for seconds.
type keyHeap []string

func (h *keyHeap) Len() int           { return len(*h) }
func (h *keyHeap) Less(i, j int) bool { return (*h)[i] < (*h)[j] }
func (h *keyHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *keyHeap) Push(key any)       { *h = append(*h, key.(string)) }

func (h *keyHeap) Pop() any {
	last := len(*h) - 1
	key := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return key
}
