// Package indexer keeps a chain's state and outcomes in PostgreSQL, from an observer's feeds.
//
// Each transaction holds whole slots and the cursor after them. So the tables are exact as of the slots in "positions", whenever
// the indexer, the observer or the database may stop.
//
// Nothing outlasts a transaction on the database's side: no setting, lock, temporary table or prepared statement. A pooler may give
// each transaction another session, and a session may outlive its indexer by hours.
package indexer

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"harborline.example/harborline/client"
)

//go:embed schema.sql
var schema string

const (
	retryPause = time.Second
	// maxSilence ends a feed, which the client would retry without a word. The next begins at the stored cursor, and so hears if that is lost.
	maxSilence = 30 * time.Second
	// partsAhead are fetched while the database is busy, and are then written together. All that are not yet written have at most
	// unwrittenBytes, unless one alone has more.
	partsAhead, unwrittenBytes = 64, 16 << 20
	// maxNameBytes is the longest name that PostgreSQL keeps whole.
	maxNameBytes = 63
)

// Config says what is kept where.
type Config struct {
	Observer *client.Observer
	Database *pgx.ConnConfig
	Schema   string // the chain's name if it is empty
	Outcomes bool   // and not only the state
	Log      *slog.Logger
}

// lasting is an error that trying again does not mend.
type lasting struct{ error }

// Run fails at once if the observer or the database cannot be used at its start. Later it outlasts their outages, and returns nil once
// ctx ends.
func Run(ctx context.Context, cfg Config) error {
	at, err := cfg.Observer.Position(ctx)
	if err != nil {
		return fmt.Errorf("asking the observer: %w", err)
	}
	if cfg.Schema = cmp.Or(cfg.Schema, strings.ReplaceAll(at.Chain, "-", "_")); len(cfg.Schema) > maxNameBytes {
		return fmt.Errorf("a schema's name has at most %d bytes: give a shorter one with --schema", maxNameBytes)
	}
	first := feed{Config: cfg, network: at.Network, chain: at.Chain}
	if err := first.createTables(ctx); err != nil {
		return err
	}
	cfg.Log.Info("indexing", "chain", at.Chain, "schema", cfg.Schema)
	feeds, feeding := errgroup.WithContext(ctx)
	feeds.Go(func() error { return first.keep(feeding, "entries", (*feed).followEntries) })
	if cfg.Outcomes {
		feeds.Go(func() error { return first.keep(feeding, "outcomes", (*feed).followOutcomes) })
	}
	if err := feeds.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// feed writes some of the tables, over a connection of its own.
type feed struct {
	Config
	network, chain, name string

	conn      *pgx.Conn
	deadlines deadlines
	stored    position    // as this indexer has last read or written it
	redone    client.Slot // of the next position

	sessionsEnded int // of other indexers, since this one last wrote
}

func (f *feed) connect(ctx context.Context) (err error) {
	cfg := f.Database.Copy()
	cfg.ConnectTimeout, cfg.Tracer = cmp.Or(cfg.ConnectTimeout, connectPatience), &f.deadlines
	cfg.RuntimeParams["client_encoding"] = "UTF8"
	if cfg.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
		cfg.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec
	}
	f.conn, err = pgx.ConnectConfig(ctx, cfg)
	return err
}

func (f *feed) createTables(ctx context.Context) error {
	if err := f.connect(ctx); err != nil {
		return err
	}
	defer f.conn.Close(ctx)
	if encoding := f.conn.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		return fmt.Errorf("the database's encoding is %s, and has to be UTF8", encoding)
	}
	return f.withSchema(ctx, func(tx pgx.Tx) error {
		var hasSchema, hasTables bool
		err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1),
			EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'positions')`, f.Schema).Scan(&hasSchema, &hasTables)
		if err == nil && !hasSchema {
			_, err = tx.Exec(ctx, "CREATE SCHEMA "+pgx.Identifier{f.Schema}.Sanitize())
		}
		if err == nil && !hasTables {
			_, err = tx.Exec(ctx, schema)
		}
		return err
	})
}

// keep follows a feed until an error lasts. After any other, it goes on from what the database has.
func (f feed) keep(ctx context.Context, name string, follow func(*feed, context.Context) error) error {
	for f.name = name; ; {
		err := f.connect(ctx)
		if err == nil {
			if err = f.claim(ctx); err == nil {
				err = follow(&f, ctx)
			}
			freed := errors.Is(err, errTaken) && f.endStalledHolder(ctx, f.feedLock())
			if f.conn.Close(ctx); freed {
				continue // after a pause, the other could take the lock and stall again
			}
		}
		if ctx.Err() != nil || lasts(err) {
			return fmt.Errorf("indexing %s: %w", name, cmp.Or(err, ctx.Err()))
		} else if errors.Is(err, errTaken) {
			time.Sleep(retryPause)
		} else if pgconn.Timeout(err) {
			f.Log.Warn("the database did not answer in time, so trying again", "feed", name, "error", err)
			time.Sleep(retryPause)
		} else if err != nil {
			f.Log.Warn("trying again", "feed", name, "error", err)
			time.Sleep(retryPause)
		}
	}
}

// passingClasses are those of PostgreSQL's errors for connections, logins, deadlocks, resources, locks, shutdowns and its own faults.
var passingClasses = []string{"08", "25", "28", "40", "53", "55", "57", "58", "XX"}

func lasts(err error) bool {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return !inClass(refusal, passingClasses...)
	} else if refusal, ok := errors.AsType[*client.Error](err); ok {
		return !refusal.Retryable && refusal.Code != client.CodeTimeout
	}
	return errors.As(err, new(lasting))
}

func inClass(err *pgconn.PgError, classes ...string) bool {
	return slices.ContainsFunc(classes, func(class string) bool { return strings.HasPrefix(err.Code, class) })
}

// inBatches gives write all that a feed has brought since its last call. It ends with an error.
func inBatches[T any](ctx context.Context, follow func(context.Context) iter.Seq2[T, error], bytesOf func(T) int, write func([]T) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	parts, room := make(chan T, partsAhead), semaphore.NewWeighted(unwrittenBytes)
	roomFor := func(part T) int64 { return int64(min(bytesOf(part), unwrittenBytes)) }
	var ended error
	go func() {
		defer close(parts)
		for part, err := range follow(ctx) {
			if ended = cmp.Or(err, ctx.Err()); ended != nil {
				return
			}
			if ended = room.Acquire(ctx, roomFor(part)); ended != nil {
				return
			}
			select {
			case parts <- part:
			case <-ctx.Done():
			}
		}
	}()
	for {
		select {
		case <-time.After(maxSilence):
			return fmt.Errorf("the observer has sent nothing for %v: it may be down or behind", maxSilence)
		case first, open := <-parts:
			if !open {
				return ended
			}
			batch := []T{first}
			for range len(parts) {
				batch = append(batch, <-parts)
			}
			if err := write(batch); err != nil {
				return err
			}
			for _, part := range batch {
				room.Release(roomFor(part))
			}
		}
	}
}
