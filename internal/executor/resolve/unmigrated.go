package resolve

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"harborline.example/harborline/app"
)

// While a migration lasts, queries are those of the version before it, and see the state as its steps found it. So a slot that leaves
// steps to run also keeps what they have overwritten, under keys of its own. Once the steps have ended, queries are the new version's,
// and further slots delete those keys. All this is state, so any replica gives the same answers, also after a restart.

// unmigratedKey has an encoded unmigrated, from a migration's first slot to its last.
var unmigratedKey = migrationKey + "\x00"

const (
	// The keys of kept values begin with a zero and keptDigestBytes of the chain's digest, which no caller can aim a key at. The
	// keptHashBytes of the overwritten key's hash follow.
	keptDigestBytes, keptHashBytes = 11, 20
	// keptFuel is what deleting one of them counts for.
	keptFuel = app.FuelPerAccess / 2
	// replacedBytesPerFuel lets the postponed writes of a slot replace some 25 MiB, which a state on disk has to read.
	replacedBytesPerFuel = 64
)

// unmigrated is zero if a migration keeps nothing, as one does that repairs a chain or began under older rules.
type unmigrated struct {
	version uint32 // that answers queries
	stage   keeping
	prefix  string // of the keys of kept values
}

type keeping uint8

const (
	nothingKept keeping = iota
	someKept
	dropping // the steps have ended
)

func unmigratedIn(value []byte) unmigrated {
	if len(value) < 5 {
		return unmigrated{}
	}
	return unmigrated{binary.BigEndian.Uint32(value), keeping(value[4]), string(value[5:])}
}

func (u unmigrated) keyFor(key string) string {
	hash := sha256.Sum256([]byte(key))
	return u.prefix + string(hash[:keptHashBytes])
}

// unmigratedState is a State as a migration found it.
type unmigratedState struct {
	unmigrated
	state State
}

// Get implements State. A kept value has a byte before it, since it may be empty.
func (s unmigratedState) Get(key string) []byte {
	switch kept := s.state.Get(s.keyFor(key)); {
	case len(kept) == 0 || kept[0] == postponedMark:
		return s.state.Get(key)
	case len(kept) == 1:
		return nil
	default:
		return kept[1:]
	}
}

// answering returns the version that answers a query and the state that it sees, or why none does.
func answering(cfg Config, state State, query string) (app.Machine, State, *app.Error) {
	if (cfg.Upgraded == 0 && cfg.Repaired == 0) || query == app.DescribeQuery {
		return cfg.App, state, nil
	}
	progress := state.Get(migrationKey)
	if progress == nil {
		return cfg.App, state, nil
	}
	u := unmigratedIn(state.Get(unmigratedKey))
	version := cfg.application(setting{version: u.version, rules: cfg.App.Rules()})
	switch {
	case u.prefix == "" || version == nil || query == app.TryQuery:
		return nil, nil, app.ErrMigrating.Withf("%s", progress)
	case u.stage == someKept:
		return version, unmigratedState{u, state}, nil
	}
	return version, migratedState{state}, nil
}

// UnfinishedMigration returns app.ErrMigrating if a state's stored keys are between two versions, and otherwise nil.
func UnfinishedMigration(store Store) (*app.Error, error) {
	progress, err := store.Read(migrationKey)
	if len(progress) == 0 {
		return nil, err
	}
	return app.ErrMigrating.Withf("%s", progress), err
}

func (c *Chain) unmigrated() unmigrated { return unmigratedIn(c.keys.read(c.keys.get(unmigratedKey))) }

func (c *Chain) setUnmigrated(u unmigrated) {
	c.keys.write(c.keys.get(unmigratedKey), append(append(binary.BigEndian.AppendUint32(nil, u.version), byte(u.stage)), u.prefix...))
}

// beginKeeping takes the version whose state is about to be migrated.
func (c *Chain) beginKeeping(version uint32) {
	c.AwaitSeal()
	c.setUnmigrated(unmigrated{version, nothingKept, "\x00" + string(c.digest[:keptDigestBytes])})
}

// keepOverwritten takes what a slot's steps have overwritten, in order.
func (c *Chain) keepOverwritten(host *migrationHost) {
	u := c.unmigrated()
	if u.prefix == "" || (len(host.overwritten) == 0 && !host.postponed) {
		return
	}
	for _, w := range host.overwritten {
		if k := c.keys.get(u.keyFor(w.Key)); c.keys.read(k) == nil {
			c.keys.write(k, append([]byte{0}, w.Value...))
		}
	}
	u.stage = someKept
	c.setUnmigrated(u)
}

// endVersion follows the last step of the version that is being migrated to, and has so much fuel. It reports whether the next may begin.
func (c *Chain) endVersion(host *migrationHost, fuel int64) (done bool) {
	m, u := &c.migration, c.unmigrated()
	if u.prefix == "" || (len(m.versions) > 1 && u.stage != dropping) {
		return true
	}
	if u.stage == someKept || host.postponed {
		u.version, u.stage = m.versions[0], dropping
		c.setUnmigrated(u)
	}
	host.overwritten, host.postponed = nil, false
	for ; u.stage == dropping; fuel -= keptFuel {
		if fuel <= 0 {
			return false
		}
		key, found := m.nextKey(app.MigrationStep{Prefix: u.prefix}, host)
		if !found {
			break
		}
		if w, is := postponedIn(c.keys.Get(key)); is {
			fuel -= int64(len(w.Value) + len(c.keys.Get(w.Key))/replacedBytesPerFuel)
			host.write(w.Key, bytes.Clone(w.Value))
		}
		c.keys.write(c.keys.get(key), nil)
		m.after, m.visits = key, m.visits+1
	}
	if c.keys.write(c.keys.get(unmigratedKey), nil); len(m.versions) > 1 {
		c.beginKeeping(m.versions[0])
	}
	return true
}
