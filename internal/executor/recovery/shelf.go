package recovery

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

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

func ownPrefix(era sig.Hash) string { return fmt.Sprintf("own-%x", era[:8]) }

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

// keepOwn exports a state under a name that has the file's hash. So it can only replace a file that was meant to have the same bytes.
func (s shelf) keepOwn(saved *checkpoint.Series, era sig.Hash) error {
	draft, sum := s.path("draft-%x", s.owner[:8]), sha256.New()
	// The sum comes first, since a file may change the bytes that it is given.
	if err := s.put(draft, func(to io.Writer) error { return saved.Export(io.MultiWriter(sum, to), era) }); err != nil {
		return fmt.Errorf("keeping the chain's state in %s: %w", s.dir, err)
	}
	return durable.Rename(s.fs, draft, s.path("%s-%d-%s", ownPrefix(era), saved.End().Slot, sig.Hash(sum.Sum(nil))))
}

// ownFile is one of the executor's own checkpoints. One whose name has no hash, as in release 0.4.0, is neither sound nor damaged.
type ownFile struct {
	path           string
	slot           wire.Slot
	sound, damaged bool
	refusal        error // of the system to read it
}

// ownFiles lists those up to a slot that still stand, newest first.
func (s shelf) ownFiles(redos wire.Redos, upTo wire.Slot) (files []ownFile, _ error) {
	names, err := s.fs.List(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	eras := []sig.Hash{s.network.ID}
	for _, era := range s.network.Eras() {
		eras = append(eras, era.Name(s.network))
	}
	for _, name := range names {
		at := slices.IndexFunc(eras, func(era sig.Hash) bool { return strings.HasPrefix(name, ownPrefix(era)) })
		if at < 0 || strings.Contains(name, ".") { // an unfinished file has a suffix
			continue
		}
		f, sum := ownFile{path: s.fs.PathJoin(s.dir, name)}, ""
		_, _ = fmt.Sscanf(name, ownPrefix(eras[at])+"-%d-%s", &f.slot, &sum)
		switch c, err := s.describe(f.path); {
		case refused(err):
			f.refusal = err
		case err != nil:
			continue
		case sum == "":
			f.slot = c.Slot
		case c.Slot != f.slot: // the heading is damaged
			continue
		default:
			f.sound, f.damaged = sum == c.File.String(), sum != c.File.String()
		}
		if kept, _ := s.network.KeptOf(eras[at]); f.slot > 0 && f.slot <= min(kept, upTo) && !redos.Voids(f.slot) {
			files = append(files, f)
		}
	}
	slices.SortStableFunc(files, func(a, b ownFile) int { return cmp.Compare(b.slot, a.slot) })
	return files, nil
}
