package recovery

import (
	"errors"
	"io/fs"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

const redoneName = "redone"

// redoneSlots are those of a wire.Redo.
type redoneSlots struct{ from, through wire.Slot }

func (r *redoneSlots) Code(c *codec.Coder) {
	codec.Uint(c, &r.from)
	codec.Uint(c, &r.through)
}

// redone lists the wire.Redos that all in the data folder was computed under, the oldest first. The registry forgets those that
// a recovery loses.
type redone []redoneSlots

func redoneOf(redos wire.Redos) (list redone) {
	for _, redo := range redos {
		list = append(list, redoneSlots{redo.From, redo.Through})
	}
	return list
}

// redoneNote is the file that has them.
type redoneNote struct {
	list redone
	// partial says that it may lack some. Version 1 has only the newest.
	partial bool
}

func (r *redoneNote) Code(c *codec.Coder) {
	version := uint8(2)
	if c.VersionUpTo(&version, 2); version == 1 {
		r.list, r.partial = make(redone, 1), true
		r.list[0].Code(c)
		return
	}
	codec.List(c, (*[]redoneSlots)(&r.list), math.MaxInt32)
}

// Redoing brings a data folder in line with the chain's wire.Redos, before an executor uses it. A process knows one list
// of them for all its life, and ends when it learns of a further one. The methods block.
type Redoing struct {
	// Kept is the last slot of which the folder's checkpoints, history and notes may stay.
	Kept wire.Slot
	// Missing is a checkpoint that has to be fetched first, or nil. Nothing is given up until it is at hand.
	Missing *wire.Checkpoint

	cfg     node.Config
	ofEra   wire.Slot // the last of the folder's slots that the present era has
	redos   wire.Redos
	noted   redoneNote
	pending wire.Redos
	saved   *checkpoint.Series // nil if the store is empty or damaged
}

// PlanRedo only reads the disk. kept is the last of the folder's slots that the present era has.
func PlanRedo(cfg node.Config, redos wire.Redos, kept wire.Slot) (*Redoing, error) {
	r, s := &Redoing{Kept: kept, ofEra: kept, cfg: cfg, redos: redos}, shelfOf(cfg)
	data, err := disklog.ReadFile(cfg.FS, r.path(redoneName))
	if refused(err) && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if codec.Decode(data, &r.noted) != nil {
		r.noted = redoneNote{partial: !errors.Is(err, fs.ErrNotExist)} // without the note, all are redone
	}
	mayHaveLost := len(r.noted.list) == 0 && kept != run.AllKept
	var done wire.Slot // the folder is in line with the present era's changes up to it
	present := redoneOf(redos)
	for _, was := range r.noted.list {
		if was.through > kept && !slices.Contains(present, was) { // the era has lost that change
			r.Kept, done, mayHaveLost = min(r.Kept, was.from-1), max(done, kept), true
		} else {
			done = was.through
		}
	}
	// A lost change that the note lacks may have left void history. But a slot that runs again is saved only once the log is past
	// that change. So a state of a kept slot is sound, and so is the history up to it.
	if r.noted.partial && mayHaveLost {
		if r.Kept, err = stateUpTo(cfg, redos, r.Kept); err != nil {
			return nil, err
		}
	}
	if len(redos) == 0 {
		return r, nil
	}
	if r.saved, err = checkpoint.Peek(cfg.FS, r.path(storeName), s.owner); refused(err) || errors.Is(err, checkpoint.ErrForeign) {
		return nil, err
	}
	// The numbers of lost slots are used again, so only kept ones show that the store has passed a change.
	passed := func(redo wire.Redo) bool {
		return r.saved != nil && r.saved.End().Slot > redo.Through && kept >= redo.Through
	}
	ahead := slices.DeleteFunc(slices.Clone(redos), passed)
	if c := ahead.Checkpoint(); c != nil && c.Slot != 0 && !s.holds(s.named(c.Slot, c.File), c) {
		r.Missing = c
	}
	r.pending = slices.DeleteFunc(ahead, func(redo wire.Redo) bool { return redo.Through <= done })
	for _, redo := range r.pending {
		r.Kept = min(r.Kept, redo.From-1)
	}
	return r, nil
}

// stateUpTo returns the slot of the newest state up to a slot that the stores or the shelf have, or zero.
func stateUpTo(cfg node.Config, redos wire.Redos, upTo wire.Slot) (newest wire.Slot, _ error) {
	s := shelfOf(cfg)
	for _, name := range []string{asideName, storeName} {
		if slot, err := checkpoint.Rewound(cfg.FS, cfg.FS.PathJoin(cfg.Dir, name), s.owner, upTo); err == nil {
			newest = max(newest, slot)
		} else if refused(err) {
			return 0, err
		}
	}
	if named := redos.Checkpoint(); named != nil {
		newest = max(newest, min(named.Slot, upTo))
	}
	files, err := s.ownFiles(redos, upTo)
	if len(files) > 0 {
		newest = max(newest, files[0].slot)
	}
	return newest, err
}

func (r *Redoing) path(name string) string { return r.cfg.FS.PathJoin(r.cfg.Dir, name) }

// Time is that of the store's newest checkpoint. It is known while one is Missing.
func (r *Redoing) Time() wire.Time {
	if r.saved == nil {
		return 0
	}
	return r.saved.End().Time
}

// Begin comes before anything past Kept is forgotten. It retires a state that is lost or void.
func (r *Redoing) Begin() error {
	s := shelfOf(r.cfg)
	if r.ofEra != run.AllKept {
		if err := retire(r.cfg, func(slot wire.Slot) bool { return slot > r.ofEra }, s.lost); err != nil {
			return err
		}
	}
	if len(r.pending) == 0 {
		return nil
	}
	r.cfg.Log.Info("a change of the registry has the chain run slots again", "from", r.Kept+1, "through", r.pending.Through())
	if err := retire(r.cfg, r.pending.Voids, func(sig.Hash) string { return s.before(r.pending.Through()) }); err != nil {
		return err
	}
	if r.pending.Checkpoint() == nil {
		return nil
	}
	for _, name := range []string{asideName, replayName, storeName} { // even their states before Kept may not lead to it
		if err := checkpoint.Clear(r.cfg.FS, r.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Finish comes once all past Kept is forgotten, and before any slot runs. It also lowers the note, for a process that
// knows less of the registry than the last one did.
func (r *Redoing) Finish() error {
	present := redoneOf(r.redos)
	if slices.Equal(present, r.noted.list) && !r.noted.partial {
		return nil
	}
	return disklog.WriteFile(r.cfg.FS, r.path(redoneName), codec.Encode(&redoneNote{list: present}))
}
