package recovery

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// trialName is the folder for the pages of a state that is loaded only to check it.
const trialName = "chain-trial"

func ownPrefix(era sig.Hash) string { return fmt.Sprintf("own-%x", era[:8]) }

func (s shelf) own(era sig.Hash, slot wire.Slot, file sig.Hash) string {
	return s.path("%s-%d-%s", ownPrefix(era), slot, file)
}

// keepOwn exports a state under a name that has the file's hash. So it can only replace a file that was meant to have the same bytes.
func (s shelf) keepOwn(saved *checkpoint.Series, era sig.Hash) error {
	draft, sum := s.path("draft-%x", s.owner[:8]), sha256.New()
	// The sum comes first, since a file may change the bytes that it is given.
	if err := s.put(draft, func(to io.Writer) error { return saved.Export(io.MultiWriter(sum, to), era) }); err != nil {
		return fmt.Errorf("keeping the chain's state in %s: %w", s.dir, err)
	}
	return durable.Rename(s.fs, draft, s.own(era, saved.End().Slot, sig.Hash(sum.Sum(nil))))
}

// ownName is what the name of one of the executor's own checkpoints says.
type ownName struct {
	path string
	era  sig.Hash
	slot wire.Slot
	sum  string // release 0.4.0 wrote none
}

// ownNames lists the checkpoints of the eras that the log has. It reads no file.
func (s shelf) ownNames() (all []ownName, _ error) {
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
		if at >= 0 && !strings.Contains(name, ".") { // an unfinished file has a suffix
			n := ownName{path: s.fs.PathJoin(s.dir, name), era: eras[at]}
			_, _ = fmt.Sscanf(name, ownPrefix(n.era)+"-%d-%s", &n.slot, &n.sum)
			all = append(all, n)
		}
	}
	return all, nil
}

// ownFile is one of the executor's own checkpoints.
type ownFile struct {
	ownName
	sound   bool  // it has the hash in its name
	refusal error // of the system to read it
}

// ownFiles lists those up to a slot that still stand, newest first.
func (s shelf) ownFiles(redos wire.Redos, upTo wire.Slot) (files []ownFile, _ error) {
	names, err := s.ownNames()
	for _, name := range names {
		f := ownFile{ownName: name}
		switch c, err := s.describe(f.path); {
		case refused(err):
			f.refusal = err
		case err != nil:
			continue
		case f.sum == "":
			f.slot = c.Slot
		case c.Slot != f.slot: // the heading is damaged
			continue
		default:
			f.sound = f.sum == c.File.String()
		}
		if kept, _ := s.network.KeptOf(f.era); f.slot > 0 && f.slot <= min(kept, upTo) && !redos.Voids(f.slot) {
			files = append(files, f)
		}
	}
	slices.SortStableFunc(files, func(a, b ownFile) int { return cmp.Compare(b.slot, a.slot) })
	return files, err
}

// hashOwn gives each checkpoint without a hash its full name, if it loads. Only then may a recovery count on it. One that fails
// stays as it is, since the fault may pass. This comes before the chain's own state takes its memory.
func hashOwn(cfg node.Config, o replica.Origin) {
	s, trial := shelfOf(cfg), cfg.FS.PathJoin(cfg.Dir, trialName)
	names, _ := s.ownNames() // whoever needs a file reports that
	for _, name := range slices.DeleteFunc(names, func(n ownName) bool { return n.sum != "" }) {
		c, err := s.describe(name.path)
		if err == nil {
			_, _, err = begin(cfg, trial, func(pages *state.Folder) (*replica.Replica, error) { return s.load(o, pages, name.path) })
		}
		if err = errors.Join(err, cfg.FS.RemoveAll(trial)); err == nil {
			err = durable.Rename(cfg.FS, name.path, s.own(name.era, c.Slot, c.File))
		}
		if err != nil {
			cfg.Log.Warn("an own checkpoint without a hash does not load, so no recovery counts on it", "error", err)
		}
	}
}

// firstState is what an executor with an empty store goes on from: its newest own checkpoint that loads, or the newest that the
// log names, or the genesis.
func firstState(cfg node.Config, o replica.Origin, pages *state.Folder) (*replica.Replica, error) {
	s, redos := shelfOf(cfg), cfg.Network.Redos(cfg.Self.Chain, 0)
	files, err := s.ownFiles(redos, run.AllKept)
	if err != nil {
		return nil, err
	}
	if r, err := s.loadFirst(cfg, o, pages, files); r != nil || err != nil {
		return r, err
	}
	return s.loadNamed(o, pages, redos.Checkpoint())
}

// loadFirst returns the state of the first file that loads, or nil.
func (s shelf) loadFirst(cfg node.Config, o replica.Origin, pages *state.Folder, files []ownFile) (*replica.Replica, error) {
	for _, f := range files { // also a damaged one, which may still give its root
		if f.refusal != nil {
			return nil, f.refusal
		}
		// The whole file has just been read, so an error of the system passes, or is that of the pages.
		r, err := s.load(o, pages, f.path)
		if _, system := errors.AsType[syscall.Errno](err); err == nil || system {
			return r, err
		}
		cfg.Log.Warn("the executor's own checkpoint is damaged, and is passed over", "error", err)
	}
	return nil, nil
}

// lookOnShelf takes an own checkpoint in place of a peer's snapshot, while the chain waits for what was given up. The start passes over
// a file that it cannot read, since that may last and the peers may have the state. But the file may also be the only one.
func (t *transfer) lookOnShelf() {
	if !t.mayLoadOwn() || !t.passesLoss(run.AllKept) {
		return
	}
	var names []ownName
	t.cfg.Work(func() { names, _ = shelfOf(t.cfg).ownNames() }, func() {
		if t.mayLoadOwn() && slices.ContainsFunc(names, func(n ownName) bool { return t.passesLoss(n.slot) }) {
			t.loadOwn()
		}
	})
}

func (t *transfer) mayLoadOwn() bool {
	return t.active == nil && t.loaded == nil && t.chain.Behind() && !t.cfg.Now().Before(t.shelved.shunnedUntil)
}

// loadOwn counts as a download, so that no other begins and no checkpoint sweeps its pages away.
func (t *transfer) loadOwn() {
	cfg, saved, ran, began := t.cfg, t.disk.series, t.chain.Ran(), t.cfg.Now()
	t.active, t.firstBatch = &download{root: new(wire.SlotRoot), loading: true}, saved.PagesBatch()+1
	pages, redos := saved.Pages(run.StateMemory(cfg)), cfg.Network.Redos(cfg.Self.Chain, 0)
	var loaded *replica.Replica
	var err error
	cfg.Work(func() {
		s := shelfOf(cfg)
		var files []ownFile
		if files, err = s.ownFiles(redos, run.AllKept); err == nil {
			loaded, err = s.loadFirst(cfg, t.origin, pages, slices.DeleteFunc(files, func(f ownFile) bool { return f.slot <= ran }))
		}
	}, func() {
		if t.active = nil; loaded != nil && err == nil {
			t.loaded, t.detoured = loaded, false
			return
		}
		cfg.Log.Warn("no own checkpoint leads past what was given up; trying again later", "error", err)
		t.shelved.shun(began, cfg.Now())
	})
}
