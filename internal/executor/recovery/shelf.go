package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
)

// shelf holds exported checkpoints: the states that a replay of the log may not give again. It lies outside the data
// folder, so that emptying that folder never loses them. Its methods block.
//
//	SLOT-HASH     one that a change of the registry names, or is about to
//	before-SLOT   the executor's own state, as it was when the change in that slot made it void
//	own-ERA       the executor's own state after the newest batch that was given up
type shelf struct {
	fs    vfs.FS
	dir   string
	owner sig.Hash
}

func shelfOf(cfg node.Config) shelf {
	return shelf{cfg.FS, cmp.Or(cfg.CheckpointDir, cfg.FS.PathJoin(cfg.Dir, "checkpoints")), OwnerOf(cfg.Network, cfg.Self.Chain)}
}

func (s shelf) path(format string, args ...any) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(format, args...))
}

func (s shelf) named(slot wire.Slot, file sig.Hash) string { return s.path("%d-%s", slot, file) }
func (s shelf) before(slot wire.Slot) string               { return s.path("before-%d", slot) }
func (s shelf) own(era sig.Hash) string                    { return s.path("own-%x", era[:8]) }

func (s shelf) has(path string) bool {
	_, err := s.fs.Stat(path)
	return err == nil
}

func (s shelf) makeDir() error { return durable.MkdirAll(s.fs, s.dir, 0o700) }

func (s shelf) put(path string, fill func(io.Writer) error) error {
	if err := s.makeDir(); err != nil {
		return err
	}
	return durable.Replace(s.fs, path, func(file vfs.File) error { return fill(file) })
}

func (s shelf) read(path string, use func(vfs.File) error) error {
	file, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(use(file), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// describe returns what a change has to say of a file.
func (s shelf) describe(path string) (c wire.Checkpoint, err error) {
	err = s.read(path, func(file vfs.File) error {
		export, err := checkpoint.NewImport(io.NewSectionReader(file, 0, math.MaxInt64), s.owner)
		if err == nil {
			c.Slot, c.Root = export.Slot, export.Root
			c.File, c.Bytes, err = checkpoint.Sum(file)
		}
		return err
	})
	return c, err
}

// load refuses a state that does not have the root which its file states.
func (s shelf) load(o replica.Origin, pages *state.Folder, path string) (r *replica.Replica, err error) {
	err = s.read(path, func(file vfs.File) error {
		export, err := checkpoint.NewImport(file, s.owner)
		if err == nil {
			r, err = o.FromParts(pages, export.SlotRoot, int(export.Parts), func(int) ([]byte, error) { return export.Next() })
		}
		return err
	})
	return r, err
}

// loadNamed builds the state of a checkpoint that the log names, or of the genesis if c is nil.
func (s shelf) loadNamed(o replica.Origin, pages *state.Folder, c *wire.Checkpoint) (*replica.Replica, error) {
	if c == nil || c.Slot == 0 {
		return o.FromGenesis(pages)
	}
	path := s.named(c.Slot, c.File)
	r, err := s.load(o, pages, path)
	if err == nil && r.Last.SlotRoot != (wire.SlotRoot{Slot: c.Slot, Root: c.Root}) {
		err = fmt.Errorf("%s has another state than the log names", path)
	}
	if err != nil {
		return nil, fmt.Errorf("the chain's checkpoint of slot %d: %w", c.Slot, err)
	}
	return r, nil
}

// holds reports whether the shelf has the very file that the log names.
func (s shelf) holds(path string, c *wire.Checkpoint) bool {
	found, err := s.describe(path)
	return err == nil && found.File == c.File
}

// ErrNoState says that an executor has saved no checkpoint.
var ErrNoState = errors.New("this executor has no state of its chain on its disk")

// Nominate puts a checkpoint on an executor's shelf, where its peers can fetch it once the log names it. It takes the
// executor's newest, or else the export at a path. The executor may be running.
//
// Of cfg it uses only the network, the seat and the folders.
func Nominate(cfg node.Config, path string) (*wire.Checkpoint, string, error) {
	s := shelfOf(cfg)
	draft := s.path("nominated")
	err := s.put(draft, func(to io.Writer) error {
		if path != "" {
			return s.read(path, func(file vfs.File) error {
				_, err := io.Copy(to, file)
				return err
			})
		}
		saved, err := checkpoint.Peek(cfg.FS, cfg.FS.PathJoin(cfg.Dir, storeName), s.owner)
		if err != nil || saved == nil {
			return cmp.Or(err, ErrNoState)
		}
		return saved.Export(to)
	})
	if err != nil {
		return nil, "", err
	}
	c, err := s.describe(draft)
	if err != nil {
		return nil, "", errors.Join(errors.Unwrap(err), s.fs.Remove(draft))
	}
	c.Chain, path = cfg.Self.Chain, s.named(c.Slot, c.File)
	return &c, path, durable.Rename(s.fs, draft, path)
}
