package checkpoint

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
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

// Rewound returns the slot of the checkpoint that Rewind would leave as the newest, or zero. It changes nothing.
func Rewound(fs vfs.FS, dir string, owner sig.Hash, slot wire.Slot) (wire.Slot, error) {
	d := folder{fs, dir}
	s, err := d.newestWith(func(s *segment) bool { return s.end.Slot <= slot })
	if s.name.number == 0 {
		return 0, err
	}
	if _, err = d.seriesUpTo(s.name.number, owner); errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	return s.end.Slot, err
}

// LastShared returns the last slot up to which a folder's log is surely the same as another. That is the given one, unless a later
// checkpoint names a block that the other log has. It changes nothing.
func LastShared(fs vfs.FS, dir string, shared wire.Slot, has func(block sig.Hash) bool) (wire.Slot, error) {
	s, err := folder{fs, dir}.newestWith(func(s *segment) bool { return s.end.Slot <= shared || has(s.block) })
	return max(shared, s.end.Slot), err
}

// newestWith returns a zero segment if none that is left fits.
func (d folder) newestWith(fits func(*segment) bool) (segment, error) {
	_, number, err := d.list()
	r := d.reader()
	defer r.close()
	for ; number > 0 && err == nil; number-- {
		s := segment{file: file{name: name{number, historySuffix}}}
		if err = r.label(&s.file, &s); err == nil && fits(&s) {
			return s, nil
		}
	}
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return segment{}, err
}
