package indexer

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
)

// stalledAfter doubles with each session that an indexer has ended since it last wrote. Otherwise two indexers on slow lines could
// end each other's sessions for ever.
const stalledAfter = 5 * time.Second

// These name advisory locks, as in every release.
func (f *feed) schemaLock() string { return "harborline " + f.Schema }
func (f *feed) feedLock() string   { return f.schemaLock() + " " + f.name }

// withSchema is transact for one of a schema's indexers at a time.
func (f *feed) withSchema(ctx context.Context, do func(pgx.Tx) error) error {
	for {
		err := f.transact(ctx, func(tx pgx.Tx) error {
			var locked bool
			if err := tx.QueryRow(ctx, "SELECT pg_try_advisory_xact_lock(hashtextextended($1, 0))", f.schemaLock()).Scan(&locked); err != nil {
				return err
			} else if !locked {
				return errTaken
			}
			return do(tx)
		})
		if !errors.Is(err, errTaken) {
			return err
		}
		f.endStalledHolder(ctx, f.schemaLock())
		time.Sleep(lookEvery)
	}
}

// endStalledHolder ends the session that has a lock, if it waits for the rest of a statement. No timeout of PostgreSQL covers that wait.
// The other indexer loses only its open transaction.
func (f *feed) endStalledHolder(ctx context.Context, lock string) (ended bool) {
	err := f.transact(ctx, func(tx pgx.Tx) error {
		return tx.QueryRow(ctx, `SELECT coalesce(bool_or(pg_terminate_backend(pid)), false) FROM pg_locks l JOIN pg_stat_activity a USING (pid)
			WHERE l.locktype = 'advisory' AND l.granted AND l.objsubid = 1 AND ((l.classid::bigint << 32) | l.objid::bigint) = hashtextextended($1, 0)
			AND a.datname = current_database() AND a.state = 'active' AND a.wait_event_type = 'Client'
			AND a.state_change < now() - make_interval(secs => $2)`, lock, (stalledAfter << f.sessionsEnded).Seconds()).Scan(&ended)
	})
	if ended {
		f.sessionsEnded++
		f.Log.Warn("ended the session of another indexer, which had stalled within a statement", "lock", lock)
	} else if err != nil && ctx.Err() == nil { // a role that may not end it can still wait for it
		f.Log.Warn("cannot end the sessions of stalled indexers", "lock", lock, "error", err)
	}
	return ended
}
