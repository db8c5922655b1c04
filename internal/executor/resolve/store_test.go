package resolve_test

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

var errDisk = errors.New("the disk has failed")

// flaky is a store that fails once, after so many uses.
type flaky struct {
	resolve.Map
	left int
}

func (f *flaky) use() error {
	f.left--
	if f.left == -1 {
		return errDisk
	}
	return nil
}

func (f *flaky) Read(key string) ([]byte, error) { return f.Map[key], f.use() }

func (f *flaky) Keys(prefix string) ([]string, error) {
	keys, _ := f.Map.Keys(prefix)
	return keys, f.use()
}

// failEachRead has every use of a store fail in turn, and returns how many there are.
func failEachRead(t *testing.T, state resolve.Map, use func(resolve.Store) error) (reads int) {
	for ; ; reads++ {
		store := &flaky{state, reads}
		err := use(store)
		if store.left >= 0 {
			require.NoError(t, err)
			return reads
		}
		require.ErrorIs(t, err, resolve.ErrUnreadable)
		require.ErrorIs(t, err, errDisk)
	}
}

// A tenth of the schedules' calls recover every panic.
func TestAFailedReadEndsItsSlotAndIsNoOutcome(t *testing.T) {
	t.Parallel()
	for _, rules := range []wire.Rules{thirdRules, wire.NewestRules} {
		reads := 0
		for seed := range uint64(6) {
			s := newSchedule(seed)
			s.under(rules)
			c := s.chains[2]
			c.beforeStep = func(in resolve.Input) {
				reads += failEachRead(t, c.dense.state, func(store resolve.Store) error {
					twin, err := versioned.Restore(c.config, in.Slot-1, c.dense.Snapshot(), c.dense.IDs())
					require.NoError(t, err)
					twin.Provisional(store)
					_, err = twin.Step(store, in)
					return err
				})
			}
			require.NoError(t, s.run(), "seed %d", seed)
		}
		require.Greater(t, reads, 500)
	}
}

func TestAFailedReadIsNoFailureOfAMigration(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		l := newNotebook(t, rules, 5)
		l.upgrade(notes(2))
		require.Greater(t, failEachRead(t, newNotebook(t, rules, 5).replica.state, func(store resolve.Store) error {
			_, err := resolve.New(l.config).Step(store, resolve.Input{Slot: l.config.Upgraded})
			require.NotErrorIs(t, err, resolve.ErrMigration)
			return err
		}), 5)
	})
}

func TestAFailedReadIsNoAnswer(t *testing.T) {
	careless, _ := json.Marshal(script{Ops: []op{get(0)}, Careless: true})
	dryRun, _ := json.Marshal(app.Trial{Call: "run", Args: careless})
	for _, q := range []wire.Question{{Query: "count", Args: []byte("0")}, {Query: app.TryQuery, Args: dryRun}} {
		require.NotZero(t, failEachRead(t, nil, func(store resolve.Store) error {
			_, _, err := resolve.Query(resolve.Config{App: scripted}, store, 0, q)
			return err
		}))
	}
}

// inParts lists three keys at a time.
type inParts struct{ resolve.Map }

func (s inParts) FirstKeys(prefix, after string) ([]string, uint64, error) {
	keys, _ := s.Keys(prefix)
	keys = slices.DeleteFunc(keys, func(key string) bool { return key <= after })
	slices.Sort(keys)
	count := min(len(keys), 3)
	return keys[:count], uint64(len(keys) - count), nil
}

func TestAMigrationIsTheSameIfItsKeysAreListedInParts(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		migrate := func(store func(resolve.Map) resolve.Store) (digests []sig.Hash) {
			l := newNotebook(t, rules, 1000)
			l.upgrade(notes(2))
			for chain := resolve.New(l.config); digests == nil || chain.Migrating(); {
				out, err := chain.Step(store(l.replica.state), resolve.Input{Slot: l.config.Upgraded + wire.Slot(len(digests))})
				require.NoError(t, err)
				l.replica.state.Apply(out.Writes)
				digests = append(digests, out.Digest)
			}
			return digests
		}
		whole := migrate(func(m resolve.Map) resolve.Store { return m })
		require.Greater(t, len(whole), 1)
		require.Equal(t, whole, migrate(func(m resolve.Map) resolve.Store { return inParts{m} }))
	})
}
