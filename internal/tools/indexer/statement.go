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

// begin starts a transaction in the feed's schema. PostgreSQL ends it within 45 s if the indexer or its machine falls silent, which
// is longer than maxSilence.
func (f *feed) begin(ctx context.Context) (pgx.Tx, error) {
	return f.conn.BeginTx(ctx, pgx.TxOptions{BeginQuery: `BEGIN ISOLATION LEVEL READ COMMITTED;
		SET LOCAL idle_in_transaction_session_timeout TO '45s'; SET LOCAL tcp_user_timeout TO '45s';
		SET LOCAL tcp_keepalives_idle TO 15; SET LOCAL tcp_keepalives_interval TO 10; SET LOCAL tcp_keepalives_count TO 3;
		SET LOCAL search_path TO ` + pgx.Identifier{f.Schema}.Sanitize()})
}

func (f *feed) transact(ctx context.Context, do func(pgx.Tx) error) error {
	tx, err := f.begin(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback(ctx) }() // or else the connection is closed
	if err := do(tx); err != nil {
		return err
	}
	return tx.Commit(ctx)
}

// write runs statements. If PostgreSQL cannot take some JSON, such as a number of a million digits, it
// runs them again in a slower way that leaves that value null. So no user's data can stop the indexer.
func write(ctx context.Context, tx pgx.Tx, statements ...statement) error {
	err := pgx.BeginFunc(ctx, tx, func(savepoint pgx.Tx) error { return send(ctx, savepoint, "$0", statements) })
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && inClass(refusal, "22", "54") {
		return send(ctx, tx, "jsonb_or_null($1)", statements)
	}
	return err
}

// send takes the replacement for toJSONB.
func send(ctx context.Context, tx pgx.Tx, cast string, statements []statement) error {
	batch := new(pgx.Batch)
	for _, s := range statements {
		batch.Queue(toJSONB.ReplaceAllString(s.sql, cast), s.args...)
	}
	return tx.SendBatch(ctx, batch).Close()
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
