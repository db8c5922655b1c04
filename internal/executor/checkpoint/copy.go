package checkpoint

import (
	"cmp"
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/state"
)

// linkTries allows for Saves that delete files while they are being linked.
const linkTries = 5

// Link gives a new folder the newest checkpoint of another, which may be being saved to. Files never change, so the two share
// them. It returns nil if there is no checkpoint.
func Link(fs vfs.FS, from, to string, owner sig.Hash) (a *Series, err error) {
	if Empty(fs, from) {
		return nil, nil //nolint:nilnil // as Open does
	}
	for range linkTries {
		if err = fs.RemoveAll(to); err != nil {
			return nil, err
		}
		// Pages are written before the checkpoint that names them, so they are listed after it.
		if err = cmp.Or(linkFiles(fs, from, to), linkFiles(fs, fs.PathJoin(from, pagesName), fs.PathJoin(to, pagesName))); err == nil {
			if a, err = Peek(fs, to, owner); a != nil {
				return a, nil
			}
		}
	}
	return nil, cmp.Or(err, errors.New("the checkpoint is being replaced"))
}

func linkFiles(fs vfs.FS, from, to string) error {
	names, err := fs.List(from)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err = cmp.Or(err, fs.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if name == pagesName {
			continue
		}
		old, link := fs.PathJoin(from, name), fs.PathJoin(to, name)
		err := vfs.LinkOrCopy(fs, old, link)
		if errors.Is(err, syscall.EPERM) { // how Linux says that it makes no hard link here, which LinkOrCopy takes as final
			err = vfs.Copy(fs, old, link)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// OnGenesis reports whether the state of EachChange lies on top of the chain's first state.
func (a *Series) OnGenesis() bool { return a.onGenesis }

// EachChange visits changes that give the newest checkpoint's state, if they are applied in order.
func (a *Series) EachChange(visit func(state.Changes) error) error {
	parts, _ := a.Parts()
	for _, ofPages := range []bool{true, false} { // pages lie under all else
		for _, p := range parts {
			if (ofPages && p.span == nil) || (!ofPages && p.kind != kindState) {
				continue
			}
			data, err := a.Read(p)
			if err == nil {
				err = visit(data[1:])
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
