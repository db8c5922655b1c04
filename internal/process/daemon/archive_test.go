package daemon

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/testing/sim"
)

// unlistable is a bucket whose key lacks ListBucket, and gets it at a time.
type unlistable struct {
	*sim.Archive
	until time.Time
	puts  int
}

func (a *unlistable) Put(name string, data *io.SectionReader) error {
	a.puts++
	return a.Archive.Put(name, data)
}

func (a *unlistable) List(prefix string) ([]node.ArchivedFile, error) {
	if time.Now().Before(a.until) {
		return nil, errors.ErrUnsupported
	}
	return a.Archive.List(prefix)
}

func TestAnEraIsUploadedOnceWithoutTheRightToList(t *testing.T) {
	network, dir := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1}), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		a := &unlistable{Archive: sim.NewArchive(), until: time.Now().Add(150 * time.Minute)}
		run := func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			archiveEra(ctx, a, network, dir, slog.New(slog.DiscardHandler))
		}
		run()
		require.Equal(t, 1, a.puts)
		run()
		require.Equal(t, 1, a.puts, "nor does a restart upload it again")
		run()
		require.Len(t, a.Files, 2, "the node's entry is noted once the key may list")
		require.Equal(t, 2, a.puts)
	})
}
