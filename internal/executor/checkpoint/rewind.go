package checkpoint

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Rewind durably deletes a folder's checkpoints of the slots past this one. If the files of the checkpoint before those are
// gone, it leaves the folder empty.
func Rewind(fs vfs.FS, dir string, owner sig.Hash, slot wire.Slot) error {
	for {
		a, err := Open(fs, dir, owner)
		switch {
		case errors.Is(err, os.ErrNotExist):
			return Clear(fs, dir)
		case err != nil || a == nil || a.End().Slot <= slot:
			return err
		}
		if err := errors.Join(fs.Remove(a.path(a.states[len(a.states)-1].name)), durable.SyncDir(fs, dir)); err != nil {
			return err
		}
	}
}
