package resolve

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// A migration begins in the slot of an upgrade or a repair, and from then on no call starts. The legs that have said yes resolve
// under the old version. Then each slot runs the migration's steps for a bounded amount of fuel, straight on final state.
// So a migration meets no hold, and no call sees a state that is partly migrated.

// migrationFuel is how much a slot's steps may have burnt before another starts: some 1,600 small accesses. With
// their root they take about half a slot.
const migrationFuel = app.MaxFuel / 10

// repairVersion stands for App.Repair among the versions that have yet to be migrated to.
const repairVersion = math.MaxUint32

// migrationKey has a value while a migration lasts, so that a query can tell from the state of any slot. No application
// can use a key so long.
var migrationKey = strings.Repeat("\x00", app.MaxKeyBytes+1)

// migrationTimeKey has the time that all steps of a migration see.
var migrationTimeKey = migrationKey + "\x01"

// ErrMigration says that a step of a migration failed. It does so on every replica, so none has got past it.
var ErrMigration = errors.New("the application's migration failed")

// migration is how far the state has been migrated. It is zero if there is nothing to do.
type migration struct {
	versions []uint32  // whose migrations have yet to end; the first is running
	since    wire.Slot // when calls stopped
	step     uint32
	after    string // the last key that the step visited
	visits   uint64 // of the step

	// left has at least the keys that the step has yet to visit, or is nil. It follows from the state, since a step
	// cannot add to them, and so is in no snapshot.
	left *keysLeft
}

func (m *migration) active() bool { return len(m.versions) > 0 }

func (m *migration) Code(c *codec.Coder) {
	codec.Uints(c, &m.versions, maxStored)
	if m.active() {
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
			progress.Left = uint64(m.left.Len()) + m.left.further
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
	if c.slot == c.cfg.Upgraded && len(c.cfg.App.Migration()) > 0 && !c.cfg.Returned {
		if earlier := c.cfg.Earlier; !m.active() && len(earlier) > 0 {
			c.beginKeeping(earlier[len(earlier)-1].Version())
		}
		c.queueMigration(c.cfg.App.Version())
	}
	if !m.active() {
		return nil
	}
	if now := c.migrationTime(); !c.mayStillCommit() {
		if err := c.runMigration(now); err != nil {
			return err
		}
	}
	if m.active() {
		c.keys.write(c.keys.get(migrationKey), fmt.Appendf(nil,
			"the chain is migrating its state to %s: step %d has visited %d entries", c.migrationGoal(), m.step+1, m.visits))
		return nil
	}
	c.keys.write(c.keys.get(migrationKey), nil)
	if !c.quirks().MovingMigrationTime {
		c.keys.write(c.keys.get(migrationTimeKey), nil)
	}
	*m = migration{}
	for _, it := range c.timers.all() {
		if it.stage == deferred {
			c.wake(it)
		}
	}
	return nil
}

// migrationTime is the chain's time in the migration's first slot.
func (c *Chain) migrationTime() wire.Time {
	if c.quirks().MovingMigrationTime {
		return c.time
	}
	k := c.keys.get(migrationTimeKey)
	if c.keys.read(k) == nil {
		c.keys.write(k, binary.BigEndian.AppendUint64(nil, uint64(c.time)))
	}
	return wire.Time(binary.BigEndian.Uint64(c.keys.read(k)))
}

func (c *Chain) queueMigration(version uint32) {
	m := &c.migration
	if !m.active() {
		m.since = c.slot
	}
	m.versions = append(m.versions, version)
	c.time = max(c.time, firstTime)
	c.out.Time = c.time
}

// repairer returns the version whose repair is running, or nil. The chain may have changed to another since it began.
func (c *Chain) repairer() app.Machine {
	if c.migration.versions[0] != repairVersion || c.cfg.Repaired == 0 {
		return nil
	}
	if a := c.cfg.application(setting{version: c.cfg.Repairer, rules: c.cfg.App.Rules()}); a != nil && a.Repair() != nil {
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
	version := c.cfg.application(setting{version: c.migration.versions[0], rules: rules})
	if version == nil {
		return nil, fmt.Errorf("%w: this program lacks %s", ErrMigration, c.migrationGoal())
	}
	return version, nil
}

// mayStillCommit reports whether any call has run and may yet take effect.
func (c *Chain) mayStillCommit() bool {
	return len(c.stack) > 0 || c.legs.contains(func(it *item) bool {
		return it.stage == voted && it.effect.reason.Cause == wire.Committed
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

func (c *Chain) runMigration(now wire.Time) error {
	m, host := &c.migration, &migrationHost{keys: &c.keys, final: &c.guard, constants: NewOverlay(c.keys.base)}
	host.keeps, host.copiesAll = c.unmigrated().prefix != "", c.quirks().CopiedLargeValues
	c.keys.base = host.constants // calls read constants from there, and not from cells
	for fuel := int64(0); m.active() && fuel < migrationFuel; {
		version, err := c.migrator()
		if err != nil {
			return err
		}
		steps := version.Migration()
		if int(m.step) >= len(steps) {
			if !c.endVersion(host, migrationFuel-fuel) {
				break
			}
			*m = migration{versions: m.versions[1:], since: m.since}
			continue
		}
		step := steps[m.step]
		key, found := m.nextKey(step, host)
		if !found {
			m.step, m.after, m.visits, m.left = m.step+1, "", 0, nil
			continue
		}
		host.prefix, host.visited = step.Prefix, key
		result := version.RunMigration(host, app.Invocation{Chain: c.cfg.Chain, Time: now, Scratch: &c.call.context}, int(m.step), key)
		if err := host.failure(result); err != nil {
			return fmt.Errorf("%w: %s, step %d%s: %w", ErrMigration, c.migrationGoal(), m.step+1, atKey(key), err)
		}
		m.after, m.visits, fuel = key, m.visits+1, fuel+result.Fuel
	}
	c.keepOverwritten(host)
	return nil
}

func atKey(key string) string {
	if key == "" {
		return ""
	}
	return fmt.Sprintf(", at the key %q", key)
}

// nextKey returns what a step visits next. One without a prefix has one visit, to no key.
func (m *migration) nextKey(step app.MigrationStep, host *migrationHost) (key string, found bool) {
	if step.Prefix == "" {
		return "", m.visits == 0
	}
	if m.left == nil {
		m.left = host.list(step.Prefix, m.after)
	}
	for m.left.Len() > 0 {
		key := heap.Pop(m.left).(string)
		if m.left.Len() == 0 && m.left.further > 0 {
			m.left = host.list(step.Prefix, key)
		}
		if key > m.after && host.Get(key) != nil {
			return key, true
		}
	}
	return "", false
}

// migrationHost is the app.Host of a slot's steps. Nothing is ever undone, since a failure ends the chain.
type migrationHost struct {
	keys        *keyTable
	final       *Guard
	constants   *Overlay
	overwritten []Write // each key with the value that it had
	postponed   bool    // it has postponed a write

	keeps, copiesAll bool

	prefix, visited string // of the running visit
	added           string // a key that it added to those which its step visits
}

// list may name a key twice, or one that has no value any more.
func (h *migrationHost) list(prefix, after string) *keysLeft {
	keys, further := h.final.firstKeys(prefix, after)
	var last string
	if further > 0 {
		last = slices.Max(keys)
	}
	for _, k := range h.keys.written {
		if strings.HasPrefix(k.key, prefix) && (further == 0 || k.key < last) {
			keys = append(keys, k.key)
		}
	}
	left := &keysLeft{slices.DeleteFunc(keys, func(key string) bool { return key <= after }), further}
	heap.Init(left)
	return left
}

// keysLeft are the lowest of some keys, and the number of the others.
type keysLeft struct {
	keyHeap
	further uint64
}

// Get implements app.Host.
func (h *migrationHost) Get(key string) []byte { return migratedState{h.keys}.Get(key) }

// Set implements app.Host.
func (h *migrationHost) Set(key string, value []byte) {
	if len(value) == 0 {
		value = nil
	} else if h.prefix != "" && strings.HasPrefix(key, h.prefix) && key != h.visited && h.Get(key) == nil {
		h.added = key
	}
	stored := h.keys.Get(key)
	if kept := h.postponeTo(key, stored); kept != "" {
		h.keys.write(h.keys.get(kept), encodePostponed(Write{key, value}))
		h.postponed = true
		return
	}
	if h.keeps {
		h.overwritten = append(h.overwritten, Write{key, stored})
	}
	h.write(key, value)
}

// postponeTo is migratedState.keptKey, but "" if the key's first value has been replaced already.
func (h *migrationHost) postponeTo(key string, stored []byte) string {
	kept := migratedState{h.keys}.keptKey(key, stored)
	if kept == "" || h.copiesAll {
		return ""
	}
	earlier := h.keys.Get(kept)
	if _, again := postponedIn(earlier); again || (earlier == nil && !h.keys.get(key).written) {
		return kept
	}
	return ""
}

func (h *migrationHost) write(key string, value []byte) {
	h.keys.write(h.keys.get(key), value)
	if app.IsConstant(key) {
		h.constants.Set(key, value)
	}
}

// Change implements app.Host.
func (h *migrationHost) Change(key string, delta int64) *app.Error {
	value, err := app.ChangeCounter(h.Get(key), delta)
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
