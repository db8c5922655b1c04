package indexer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"harborline.example/harborline/client"
)

// A standby tries to write once the position has stood still for takeOverAfter. With an idle chain's outcomes that is often in vain.
const takeOverAfter, lookEvery = 3 * time.Second, 500 * time.Millisecond

var errTaken = errors.New("another indexer writes the feed")

// position says exactly which rows a feed has.
type position struct {
	cursor string
	redone client.Slot
}

// claim reads the feed's position, and waits while another indexer moves it. That only saves work: advance keeps writers apart.
func (f *feed) claim(ctx context.Context) error {
	last := f.stored
	if err := f.withSchema(ctx, func(tx pgx.Tx) error { return f.addPosition(ctx, tx) }); err != nil {
		return err
	}
	if f.stored != last {
		if err := f.awaitStandstill(ctx); err != nil {
			return err
		}
	}
	f.redone = f.stored.redone
	return nil
}

// addPosition reads the feed's row, which it adds unless the schema is another chain's.
func (f *feed) addPosition(ctx context.Context, tx pgx.Tx) error {
	var other string
	err := tx.QueryRow(ctx, "SELECT chain || ' of network ' || network FROM positions WHERE (network, chain) <> ($1, $2)", f.network, f.chain).
		Scan(&other)
	if !errors.Is(err, pgx.ErrNoRows) {
		return cmp.Or(err, error(lasting{fmt.Errorf("the schema %s holds the chain %s: name another with --schema", f.Schema, other)}))
	}
	if _, err = tx.Exec(ctx, `INSERT INTO positions (feed, network, chain)
		SELECT $1, $2, $3 WHERE NOT EXISTS (SELECT FROM positions WHERE feed = $1)`, f.name, f.network, f.chain); err != nil {
		return err
	}
	return f.readPosition(ctx, tx)
}

func (f *feed) readPosition(ctx context.Context, tx pgx.Tx) error {
	return tx.QueryRow(ctx, "SELECT cursor, redone FROM positions WHERE feed = $1", f.name).Scan(&f.stored.cursor, &f.stored.redone)
}

// awaitStandstill waits outside any transaction, since an open one holds up VACUUM in the whole database.
func (f *feed) awaitStandstill(ctx context.Context) error {
	for movedAt, told := time.Now(), false; time.Since(movedAt) < takeOverAfter; {
		time.Sleep(lookEvery)
		last := f.stored
		if err := f.transact(ctx, func(tx pgx.Tx) error { return f.readPosition(ctx, tx) }); err != nil {
			return err
		} else if f.stored == last {
			continue
		}
		if !told {
			f.Log.Info("another indexer writes this schema, so this one waits to take over", "feed", f.name)
		}
		movedAt, told = time.Now(), true
	}
	return nil
}

// commit is advance in a transaction of its own.
func (f *feed) commit(ctx context.Context, cursor string, slot client.Slot, statements ...statement) error {
	tx, err := f.begin(ctx)
	if err != nil {
		return err
	}
	return f.advance(ctx, tx, cursor, slot, statements...)
}

// advance ends a transaction with some rows and the position after them. It fails with errTaken if the position has moved meanwhile.
func (f *feed) advance(ctx context.Context, tx pgx.Tx, cursor string, slot client.Slot, statements ...statement) error {
	defer func() { _ = tx.Rollback(ctx) }() // or else the connection is closed
	// The lock spares a wait for the row behind a stalled writer, and lets endStalledHolder find that one.
	moved, err := tx.Exec(ctx, `UPDATE positions SET cursor = $1, slot = $2, redone = $3
		WHERE (feed, network, chain, cursor, redone) = ($4, $5, $6, $7, $8) AND pg_try_advisory_xact_lock(hashtextextended($9, 0))`,
		cursor, int64(slot), int64(f.redone), f.name, f.network, f.chain, f.stored.cursor, int64(f.stored.redone), f.feedLock())
	if err != nil {
		return err
	} else if moved.RowsAffected() == 0 {
		return errTaken
	}
	if err = write(ctx, tx, statements...); err == nil {
		err = tx.Commit(ctx)
	}
	if err == nil {
		f.stored, f.sessionsEnded, f.deadlines.missed = position{cursor, f.redone}, 0, 0
	}
	return err
}
