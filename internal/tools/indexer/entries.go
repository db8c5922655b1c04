package indexer

import (
	"context"
	"iter"
	"time"

	"github.com/jackc/pgx/v5"

	"harborline.example/harborline/client"
)

// overwrite touches only the rows that differ, so that triggers see real changes alone.
const overwrite = ` ON CONFLICT (raw_key) DO UPDATE
	SET (raw_value, table_name, key, value) = (excluded.raw_value, excluded.table_name, excluded.key, excluded.value)
	WHERE (e.raw_value, e.table_name, e.key, e.value) IS DISTINCT FROM (excluded.raw_value, excluded.table_name, excluded.key, excluded.value)`

const entryColumns = "raw_key, raw_value, table_name, key, value"

// A whole state gathers in a temporary table, and replaces the entries at the end of the same transaction. Its JSON stays text until then.
const (
	staged     = "pg_temp.staged"
	createCopy = "CREATE TEMPORARY TABLE " + staged + " (raw_key bytea PRIMARY KEY, raw_value bytea, table_name text, key text, value text) ON COMMIT DROP"
)

var endCopy = []statement{
	{sql: "ANALYZE " + staged},
	{sql: "DELETE FROM entries e WHERE NOT EXISTS (SELECT FROM " + staged + " c WHERE c.raw_key = e.raw_key)"},
	{sql: "INSERT INTO entries AS e (" + entryColumns + ") SELECT raw_key, raw_value, table_name, key::jsonb, value::jsonb FROM " + staged + overwrite},
}

func (f *feed) followEntries(ctx context.Context) error {
	from := f.stored.cursor
	changes := func(ctx context.Context) iter.Seq2[*client.StateChanges, error] {
		return f.Observer.Changes(ctx, f.chain, from)
	}
	w := entryWriter{feed: f}
	return inBatches(ctx, changes, changedBytes, func(parts []*client.StateChanges) error { return w.take(ctx, parts) })
}

func changedBytes(part *client.StateChanges) (sum int) {
	for _, e := range part.Entries {
		sum += len(e.Key) + len(e.Value) + len(e.KeyJSON) + len(e.ValueJSON)
	}
	return sum
}

type entryWriter struct {
	*feed
	copying   pgx.Tx // or nil; it ends with the connection at the latest
	copyBegan time.Time
}

func (w *entryWriter) take(ctx context.Context, parts []*client.StateChanges) error {
	latest := map[string]client.StateEntry{}
	for _, part := range parts {
		if part.Restart {
			if err := w.beginCopy(ctx, part.Lost); err != nil {
				return err
			}
			clear(latest)
		}
		for _, e := range part.Entries {
			latest[string(e.Key)] = e
		}
	}
	tx, last := w.copying, parts[len(parts)-1]
	if tx == nil {
		return w.commit(ctx, last.Cursor, last.Slot, setEntries("entries", latest)...)
	}
	if err := send(ctx, tx, "$1", setEntries(staged, latest)); err != nil || last.Cursor == "" {
		return err
	}
	w.copying, w.deadlines.extra = nil, copyFactor*time.Since(w.copyBegan)
	defer func() { w.deadlines.extra = 0 }()
	return w.advance(ctx, tx, last.Cursor, last.Slot, endCopy...)
}

func (w *entryWriter) beginCopy(ctx context.Context, lost bool) (err error) {
	if w.copying != nil {
		if err := w.copying.Rollback(ctx); err != nil {
			return err
		}
	}
	if lost {
		w.Log.Warn("the chain has given up slots, so the entries are deleted until the log runs again")
		if err := w.commit(ctx, "", 0, statement{sql: "DELETE FROM entries"}); err != nil {
			return err
		}
	}
	w.Log.Info("copying the whole state")
	w.copyBegan = time.Now()
	if w.copying, err = w.begin(ctx); err == nil {
		_, err = w.copying.Exec(ctx, createCopy)
	}
	return err
}

func setEntries(table string, entries map[string]client.StateEntry) (statements []statement) {
	var deleted, rawKeys, rawValues [][]byte
	var tables []string
	var keys, values []*string
	for _, e := range entries {
		if len(e.Value) == 0 {
			deleted = append(deleted, append([]byte{}, e.Key...))
			continue
		}
		rawKeys, rawValues, tables = append(rawKeys, append([]byte{}, e.Key...)), append(rawValues, e.Value), append(tables, asText(e.Table))
		keys, values = append(keys, asJSON(e.KeyJSON)), append(values, asJSON(e.ValueJSON))
	}
	if len(deleted) > 0 {
		statements = append(statements, statement{"DELETE FROM " + table + " WHERE raw_key = ANY($1)", []any{deleted}})
	}
	if len(rawKeys) > 0 {
		statements = append(statements, statement{
			"INSERT INTO " + table + " AS e (" + entryColumns + `) SELECT a, b, nullif(t, ''), k::jsonb, v::jsonb
			FROM unnest($1::bytea[], $2::bytea[], $3::text[], $4::text[], $5::text[]) AS given (a, b, t, k, v)` + overwrite,
			[]any{rawKeys, rawValues, tables, keys, values},
		})
	}
	return statements
}
