package indexer

import (
	"context"
	"encoding/json"
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// statement is SQL with its arguments. A chain's text only ever comes in the arguments.
type statement struct {
	sql  string
	args []any
}

var toJSONB = regexp.MustCompile(`(\w+)::jsonb`)

// write runs statements in one transaction. If PostgreSQL cannot take some JSON, such as a number of a million digits, it
// runs them again in a slower way that leaves that value null. So no user's data can stop the indexer.
func (f *feed) write(ctx context.Context, statements ...statement) error {
	run := func(cast string) error {
		batch := new(pgx.Batch)
		for _, s := range statements {
			batch.Queue(toJSONB.ReplaceAllString(s.sql, cast), s.args...)
		}
		return pgx.BeginFunc(ctx, f.conn, func(tx pgx.Tx) error { return tx.SendBatch(ctx, batch).Close() })
	}
	err := run("$0")
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && inClass(refusal, "22", "54") {
		return run("jsonb_or_null($1)")
	}
	return err
}

// asText replaces what PostgreSQL's text cannot hold.
func asText(text string) string {
	return strings.ReplaceAll(strings.ToValidUTF8(text, "\ufffd"), "\x00", "\ufffd")
}

// withoutNUL passes over an escaped backslash, after which "u0000" is plain text.
var withoutNUL = strings.NewReplacer(`\\`, `\\`, `\u0000`, `\ufffd`)

// asJSON returns nil for what is none.
func asJSON(data []byte) *string {
	if !json.Valid(data) {
		return nil
	}
	return new(withoutNUL.Replace(asText(string(data))))
}
