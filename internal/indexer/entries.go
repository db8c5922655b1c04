package indexer

import (
	"context"
	"iter"

	"harborline.example/harborline/client"
)

// overwrite touches only the rows that differ, so that triggers see real changes alone.
const overwrite = ` ON CONFLICT (raw_key) DO UPDATE
	SET (raw_value, table_name, key, value) = (excluded.raw_value, excluded.table_name, excluded.key, excluded.value)
	WHERE (e.raw_value, e.table_name, e.key, e.value) IS DISTINCT FROM (excluded.raw_value, excluded.table_name, excluded.key, excluded.value)`

const entryColumns = "raw_key, raw_value, table_name, key, value"

// A whole state gathers in a temporary table, and replaces the entries in one transaction.
var (
	createCopy = statement{sql: "CREATE TEMPORARY TABLE copied (raw_key bytea PRIMARY KEY, raw_value bytea, table_name text, key jsonb, value jsonb)"}
	emptyCopy  = statement{sql: "TRUNCATE pg_temp.copied"}
	endCopy    = []statement{
		{sql: "ANALYZE pg_temp.copied"},
		{sql: "DELETE FROM entries e WHERE NOT EXISTS (SELECT FROM pg_temp.copied c WHERE c.raw_key = e.raw_key)"},
		{sql: "INSERT INTO entries AS e (" + entryColumns + ") SELECT " + entryColumns + " FROM pg_temp.copied" + overwrite},
		emptyCopy,
	}
)

func (f *feed) followEntries(ctx context.Context) error {
	changes := func(ctx context.Context) iter.Seq2[*client.StateChanges, error] {
		return f.Observer.Changes(ctx, f.chain, f.cursor)
	}
	if err := f.write(ctx, createCopy); err != nil { // by itself, since the statements of a batch are all prepared first
		return err
	}
	table := "entries"
	return inBatches(ctx, changes, func(parts []*client.StateChanges) error {
		var statements []statement
		latest := map[string]client.StateEntry{}
		for _, part := range parts {
			if part.Lost {
				f.Log.Warn("the chain has given up slots, so the entries are deleted until the log runs again")
				if err := f.commit(ctx, "", 0, statement{sql: "DELETE FROM entries"}); err != nil {
					return err
				}
			}
			if part.Restart {
				f.Log.Info("copying the whole state")
				table, statements = "pg_temp.copied", []statement{emptyCopy}
				clear(latest)
			}
			for _, e := range part.Entries {
				latest[string(e.Key)] = e
			}
		}
		statements = append(statements, setEntries(table, latest)...)
		last := parts[len(parts)-1]
		if last.Cursor == "" { // only within a copy
			return f.write(ctx, statements...)
		} else if table != "entries" {
			table, statements = "entries", append(statements, endCopy...)
		}
		return f.commit(ctx, last.Cursor, last.Slot, statements...)
	})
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
