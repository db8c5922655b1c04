package host

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
)

// descriptor is a file of which only the descriptor is used.
type descriptor struct {
	vfs.File
	fd uintptr
}

func (d descriptor) Fd() uintptr { return d.fd }

func needAIO(t *testing.T) {
	a, err := newAIO(func() {})
	if err != nil {
		t.Skip("the system refuses asynchronous writes:", err)
	}
	require.NoError(t, a.close())
}

// A full pipe keeps io_submit waiting just as a frozen file system does, and needs no privilege.
func TestTheLoopGoesOnWhileTheKernelHoldsAWriteUp(t *testing.T) {
	needAIO(t)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	data, ended := make([]byte, 4<<20), make(chan error, 1)
	h := start(t, func(cfg node.Config) {
		cfg.WriteDirect(descriptor{fd: writer.Fd()}, data, 0, func(err error) { ended <- err })
	})
	_, err = io.CopyN(io.Discard, reader, 1)
	require.NoError(t, err)
	turned := false
	h.Do(func() { turned = true })
	require.True(t, turned)
	require.Empty(t, ended)

	_, err = io.CopyN(io.Discard, reader, int64(len(data)-1))
	require.NoError(t, errors.Join(err, <-ended))
	h.Do(func() { h.Stop(nil) })
	require.NoError(t, h.Wait(t.Context()))
}

func TestAWriteThatTheKernelRefusesIsLeftToAWork(t *testing.T) {
	needAIO(t)
	readOnly, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer readOnly.Close()
	h := start(t, func(node.Config) {})
	for range 2 * maxWrites { // each must give its place back
		ended := make(chan error, 2)
		h.Do(func() {
			for range cap(ended) {
				h.WriteDirect(descriptor{fd: readOnly.Fd()}, []byte{1}, 0, func(err error) { ended <- err })
			}
		})
		require.ErrorIs(t, <-ended, node.ErrWouldBlock)
		require.ErrorIs(t, <-ended, node.ErrWouldBlock)
	}
	h.Do(func() { h.Stop(nil) })
	require.Zero(t, h.disk.aio.pending)
	require.NoError(t, h.Wait(t.Context()))
}
