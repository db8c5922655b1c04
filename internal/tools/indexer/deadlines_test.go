package indexer

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// serve plays a database that changes one row for each statement, once delay returns true.
func serve(conn net.Conn, delay func(sql string) bool) {
	defer conn.Close()
	backend := pgproto3.NewBackend(conn, conn)
	if _, err := backend.ReceiveStartupMessage(); err != nil || !delay("") {
		return
	}
	backend.Send(&pgproto3.AuthenticationOk{})
	backend.Send(&pgproto3.ParameterStatus{Name: "standard_conforming_strings", Value: "on"})
	backend.Send(&pgproto3.ParameterStatus{Name: "client_encoding", Value: "UTF8"})
	for {
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		if backend.Flush() != nil {
			return
		}
		message, _ := backend.Receive()
		query, ok := message.(*pgproto3.Query)
		if !ok || !delay(query.String) {
			return
		}
		backend.Send(&pgproto3.CommandComplete{CommandTag: []byte("UPDATE 1")})
	}
}

// timeToCommit has a feed try again as keep does. The database's addresses are "first" and "second".
func timeToCommit(t *testing.T, delay func(address, sql string) time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	cfg, err := pgx.ParseConfig("postgres://tester@first,second/shop?sslmode=disable&default_query_exec_mode=simple_protocol")
	require.NoError(t, err)
	cfg.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	cfg.DialFunc = func(_ context.Context, _, address string) (net.Conn, error) {
		near, far := net.Pipe()
		go serve(far, func(sql string) bool {
			select {
			case <-time.After(delay(address, sql)):
			case <-ctx.Done():
			}
			return ctx.Err() == nil
		})
		return near, nil
	}
	f, began := &feed{Config: Config{Database: cfg, Log: slog.New(slog.DiscardHandler)}}, time.Now()
	for f.stored.cursor == "" {
		require.NoError(t, f.connect(ctx))
		require.False(t, lasts(f.commit(ctx, "2", 1, statement{sql: "INSERT"})))
		f.conn.Close(ctx)
	}
	require.Zero(t, f.deadlines.missed)
	return time.Since(began)
}

func TestAFeedLeavesAnAddressThatFallsSilent(t *testing.T) {
	for _, at := range []string{"BEGIN", "UPDATE", "savepoint", "INSERT", "commit"} {
		synctest.Test(t, func(t *testing.T) {
			var silent atomic.Bool
			took := timeToCommit(t, func(address, sql string) time.Duration {
				if !strings.HasPrefix(address, "first") {
					return 0
				} else if strings.HasPrefix(sql, at) || silent.Load() {
					silent.Store(true)
					return 24 * time.Hour
				}
				return 0
			})
			require.Equal(t, statementPatience+connectPatience, took, at)
		})
	}
}

func TestAStatementThatIsOnlySlowEndsAtLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 10 * time.Minute
		require.Less(t, timeToCommit(t, func(_, sql string) time.Duration {
			if strings.HasPrefix(sql, "INSERT") {
				return slow
			}
			return 0
		}), 3*slow)
	})
}
