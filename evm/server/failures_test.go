package server

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
)

func TestOnlyFailuresAndHangUpsCountAgainstACaller(t *testing.T) {
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	submitted := func(ctx context.Context, gas uint64, cause client.Cause, err error) (count int) {
		f, o := new(failures), new(client.Outcome)
		o.Reason.Cause = cause
		synctest.Test(t, func(*testing.T) { // in which no time passes
			for range 100 {
				_, _ = f.limit(ctx, 1, gas, func() (*client.Outcome, error) {
					count++
					return o, err
				})
			}
		})
		return count
	}
	require.Equal(t, 51, submitted(t.Context(), 0, client.Failed, nil))
	require.Equal(t, 6, submitted(t.Context(), record.MaxLegGas, client.Failed, nil))
	require.Equal(t, 6, submitted(gone, record.MaxLegGas, client.Committed, gone.Err()))
	require.Equal(t, 100, submitted(t.Context(), record.MaxLegGas, client.Committed, nil))
	require.Equal(t, 100, submitted(t.Context(), record.MaxLegGas, client.Conflict, nil))
	require.Equal(t, 100, submitted(t.Context(), record.MaxLegGas, client.Committed, io.EOF))
}
