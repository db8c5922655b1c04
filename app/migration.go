package app

import (
	"strings"
)

// ErrMigrating is what dry runs, and queries that the version before lacks, get while the chain's state is being migrated.
var ErrMigrating = NewError("migrating", "the chain is migrating its state")

// Migrate adds a step to the migration that runs when a chain changes to this version of the application, unless it has
// run this or a higher one before.
//
// The steps run in the order that they were added, once the legs that said yes to the earlier version have resolved,
// and before any call of this one. A step is like a call with no signer or messages, but it may write constants, and
// nobody hears its events. If it fails, the chain's executors stop until they get a program in which it succeeds.
func Migrate(a *Application, step func(*Context) error) {
	a.migration = append(a.migration, MigrationStep{run: func(ctx *Context, _ string) error { return step(ctx) }})
}

// MigrateTable is Migrate for a step that visits each entry of a table, in the order of the keys' stored bytes. Every
// visit has the fuel of a call, and a large table takes many slots. A visit may change or delete the entries of this
// table, but add entries only to others.
func MigrateTable[K, V any](a *Application, table Table[K, V], visit func(ctx *Context, key K, value V) error) {
	walk(a, table.keyspace, table.decode, visit)
}

// MigrateCounters is MigrateTable for the counters that are not zero.
func MigrateCounters[K any](a *Application, counters Counters[K], visit func(ctx *Context, key K, count uint64) error) {
	walk(a, counters.keyspace, func(_ *View, data []byte) (uint64, bool) { return DecodeCounter(data) }, visit)
}

// walk passes over an entry that is not of the table's types, if it can be that of another package's table of the name.
func walk[K, V any](a *Application, s keyspace[K], decode func(*View, []byte) (V, bool), visit func(*Context, K, V) error) {
	a.migration = append(a.migration, MigrationStep{Prefix: s.prefix, run: func(ctx *Context, stored string) error {
		own := []byte(strings.TrimPrefix(stored, s.prefix))
		key, err := s.code.decode(own)
		if err != nil && s.name.rivalHolds(own) {
			return nil
		} else if err != nil {
			return ErrWrongType.Withf("the key is not of the table's type")
		}
		value, ok := decode(&ctx.View, ctx.get(stored))
		if !ok && s.name.rivalHolds(own) {
			return nil
		} else if !ok {
			return ErrWrongType
		}
		return visit(ctx, key, value)
	}})
}

// MigrationStep is one step of a migration, for a Host. An application never sees it.
type MigrationStep struct {
	Prefix string // of the keys that it visits; empty if it runs once
	run    func(ctx *Context, key string) error
}

// Migration lists the steps in order. The caller must not change them.
func (a *Application) Migration() []MigrationStep { return a.migration }

// RunMigration runs a step, for one key if it has a prefix.
func (a *Application) RunMigration(host Host, in Invocation, step int, key string) Result {
	visit := Decoded{body: &invocation[string, None]{args: key, method: func(ctx *Context, key string) (None, error) {
		ctx.genesis, ctx.migrating = true, a.program
		return None{}, a.migration[step].run(ctx, key)
	}}, rules: a.rules}
	return visit.Run(host, in)
}
