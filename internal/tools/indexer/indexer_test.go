package indexer

import (
	"context"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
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
		require.ErrorContains(t, inBatches(ctx, follow, func(int) int { return 1 }, func(parts []int) error {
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

func TestASlowDatabaseLetsFewLargePartsPileUp(t *testing.T) {
	for _, bytes := range []int{1, 7 << 20, 100 << 20} {
		synctest.Test(t, func(t *testing.T) {
			var fetched atomic.Int64
			follow := func(context.Context) iter.Seq2[int, error] {
				return func(yield func(int, error) bool) {
					for fetched.Add(1) <= 3*partsAhead && yield(bytes, nil) {
						time.Sleep(time.Millisecond)
					}
				}
			}
			written := 0
			require.NoError(t, inBatches(t.Context(), follow, func(part int) int { return part }, func(parts []int) error {
				time.Sleep(time.Second)
				assert.LessOrEqual(t, (int(fetched.Load())-written)*bytes, 16<<20+2*bytes)
				written += len(parts)
				return nil
			}))
			require.Equal(t, 3*partsAhead, written)
		})
	}
}
