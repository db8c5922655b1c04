package indexer

import (
	"context"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestASilentFeedEndsButASlowDatabaseDoesNotEndIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		follow := func(ctx context.Context) iter.Seq2[int, error] {
			return func(yield func(int, error) bool) {
				for i := 0; i < 3*partsAhead && yield(i, nil); {
					i++
				}
				<-ctx.Done()
			}
		}
		written := 0
		require.ErrorContains(t, inBatches(ctx, follow, func(parts []int) error {
			written += len(parts)
			time.Sleep(time.Minute)
			return nil
		}), "has sent nothing")
		require.Equal(t, 3*partsAhead, written)
	})
}

func TestOnlyAnErrorThatNoRetryMendsEndsTheIndexer(t *testing.T) {
	for code, want := range map[string]bool{"28P01": false, "28000": false, "XX000": false, "57P01": false, "42P01": true, "23505": true} {
		require.Equal(t, want, lasts(&pgconn.PgError{Code: code}), code)
	}
}
