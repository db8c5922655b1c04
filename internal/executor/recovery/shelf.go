package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// shelf holds exported checkpoints: the states that a replay of the log may not give again. It lies outside the data
// folder, so that emptying that folder never loses them. Its methods block.
//
//	SLOT-HASH          one that a change of the registry names, or is about to
//	before-SLOT        the executor's own state, as it was when the change in that slot made it void
//	lost-ERA           the executor's own state, as it was when a recovery gave up that era's last slots
//	own-ERA-SLOT-HASH  the executor's own state after batches or slots that were given up
type shelf struct {
	fs      vfs.FS
	dir     string
	owner   sig.Hash
	network *wire.Network
}

func shelfOf(cfg node.Config) shelf {
	return shelf{cfg.FS, cmp.Or(cfg.CheckpointDir, cfg.FS.PathJoin(cfg.Dir, "checkpoints")), OwnerOf(cfg.Network, cfg.Self.Chain), cfg.Network}
}

func (s shelf) path(format string, args ...any) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(format, args...))
}

func (s shelf) named(slot wire.Slot, file sig.Hash) string { return s.path("%d-%s", slot, file) }
func (s shelf) before(slot wire.Slot) string               { return s.path("before-%d", slot) }
func (s shelf) lost(era sig.Hash) string                   { return s.path("lost-%x", era[:8]) }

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

// keep exports a state of an era, unless the path is taken: no state on the shelf is ever replaced.
func (s shelf) keep(path string, saved *checkpoint.Series, era sig.Hash) error {
	if s.has(path) {
		return nil
	}
	if err := s.put(path, func(to io.Writer) error { return saved.Export(to, era) }); err != nil {
		return fmt.Errorf("keeping the chain's state as %s: %w", path, err)
	}
	return nil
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

// ErrLostState says that a state may have the effects of slots which the log no longer has.
var ErrLostState = errors.New("the state may be of slots that a recovery has given up, or of a drill")

// checkEra returns ErrLostState unless the log has all the slots of a file's state. unnamed is the era of a file that names none.
func (s shelf) checkEra(path string, unnamed sig.Hash) error {
	return s.read(path, func(file vfs.File) error {
		export, err := checkpoint.NewImport(file, s.owner)
		if err != nil {
			return err
		}
		if kept, _ := s.network.KeptOf(cmp.Or(export.Era, unnamed)); export.Slot > kept {
			return ErrLostState
		}
		return nil
	})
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
	if err == nil && !c.Forfeit { // a chain that has gone on from a file without an era must still replay
		err = s.checkEra(path, s.network.Era())
	}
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
