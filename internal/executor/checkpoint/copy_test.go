package checkpoint

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/state"
)

type withoutLinks struct{ vfs.FS }

func (withoutLinks) Link(old, link string) error {
	return &os.LinkError{Op: "link", Old: old, New: link, Err: syscall.EPERM}
}

func TestAStoreIsCopiedWhereItCannotBeLinked(t *testing.T) {
	fs := withoutLinks{vfs.NewMem()}
	series, err := New(fs, "/chain", sig.Hash{}, history.Mark{})
	require.NoError(t, err)
	c := &Checkpoint{Walk: state.Changes{}.Add([]byte("key"), []byte("value")), Replaces: true}
	c.End.Slot = 7
	_, _, err = series.Save(c, false)
	require.NoError(t, err)
	linked, err := Link(fs, "/chain", "/copy", sig.Hash{})
	require.NoError(t, err)
	require.Equal(t, c.End, linked.End())
}
