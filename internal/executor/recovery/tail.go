package recovery

import (
	"errors"
	"io/fs"
	"time"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/executor/state"
)

const (
	tailName = "tail"
	// A step is written every stepEvery, or sooner once a crash would cost stepEffort. It waits until it spares a start
	// stepReturn times what it takes, which is stepCost and the chain's unresolved work.
	stepEvery            = 500 * time.Millisecond
	stepEffort           = 100_000
	stepCost, stepReturn = 300, 10
	// No call runs while that work is encoded. It counts serialWeight times, since calls are only such a part of the effort.
	serialWeight = 4
)

// tail bounds what a start runs again, by writing the final slots since the last checkpoint to a checkpoint.Tail. A start makes
// a checkpoint of that, as a clean stop would have, so nothing else knows of it. Nothing waits for it either: after any failure
// it rests until the next checkpoint, and the slots that it lacks are run again.
type tail struct {
	cfg node.Config
	// place is nil while the tail rests.
	place     *checkpoint.Tail
	unwritten checkpoint.Step
	writing   bool
	named     bool // the file's name is durable

	// Of the last step:
	at        time.Time
	effort    uint64
	headBytes int
}

func tailPath(cfg node.Config) string { return cfg.FS.PathJoin(cfg.Dir, tailName) }

func (t *tail) note(changes state.Changes, ids []resolve.IDChunk, record *history.Record) {
	s := &t.unwritten
	if len(changes) > 0 {
		s.Changes = append(s.Changes, changes)
	}
	if s.IDs = append(s.IDs, ids...); record != nil {
		s.Records = append(s.Records, record)
	}
}

// rest drops the slots so far, which a checkpoint is to have.
func (t *tail) rest() { t.place, t.unwritten = nil, checkpoint.Step{} }

// follow starts anew after a checkpoint. It must be of the slot at which the tail last went to rest, or that was loaded.
func (t *tail) follow(saved *checkpoint.Series) {
	t.place, t.effort = new(saved.Tail(tailPath(t.cfg))), saved.Effort()
}

// stepIfDue captures the replica now, and writes the step once its slot is final.
func (d *disk) stepIfDue() {
	t, r := &d.tail, d.chain.Replica()
	if t.place == nil || t.writing || d.saving || d.broken || t.place.Bytes() > maxUnsavedBytes {
		return
	}
	spared := r.Effort - t.effort
	if spared < stepReturn*(stepCost+serialWeight*replica.LoadEffort(0, uint64(t.headBytes))) || (spared < stepEffort && d.cfg.Now().Sub(t.at).Abs() < stepEvery) {
		return
	}
	head, slot, place := headOf(r), r.Last.Slot, t.place
	t.writing, t.at, t.effort, t.headBytes = true, d.cfg.Now(), r.Effort, len(head.Chain)
	d.chain.WhenFinal(func() { // which is before that of any later checkpoint
		s, named := t.unwritten, t.named
		t.unwritten, s.Head, s.Block = checkpoint.Step{}, head, d.block
		s.End, s.Head.Link = d.chain.Newest()
		s.End.Slot = slot
		var next checkpoint.Tail
		var err error
		d.cfg.Work(func() {
			if next, err = place.Append(&s); err == nil && !named {
				err = durable.SyncDir(d.cfg.FS, d.cfg.Dir)
			}
		}, func() {
			if t.writing, t.named = false, err == nil; t.place != place {
				return
			}
			if t.place = &next; err != nil { // a checkpoint tells what is wrong with the disk
				t.place = nil
			}
		})
	})
}

// dropTail belongs in a Work.
func dropTail(cfg node.Config) error {
	if err := cfg.FS.Remove(tailPath(cfg)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(cfg.FS, cfg.Dir)
}

// restoreWithTail returns nothing unless the store has a tail, and the state at its end has the root that it names.
func restoreWithTail(cfg node.Config, o replica.Origin, saved *checkpoint.Series) (*replica.Replica, *checkpoint.Step) {
	s := saved.Tail(tailPath(cfg)).Read()
	if s == nil {
		return nil, nil
	}
	image, err := saved.Load(run.StateMemory(cfg), o.Genesis)
	if err != nil { // the store's fault, which restore finds too
		return nil, nil
	}
	image.Take(s)
	r, err := o.FromImage(s.End.SlotRoot, image)
	if err != nil {
		cfg.Log.Warn("the slots since the last checkpoint cannot be loaded, so they are run again", "error", err)
		return nil, nil
	}
	return r, s
}

// saveTail makes a checkpoint of a tail and the replica at its end. It deletes no file that a recovery could go back to.
func saveTail(p *past, saved *checkpoint.Series, r *replica.Replica, s *checkpoint.Step) (*checkpoint.Series, error) {
	c := &checkpoint.Checkpoint{End: s.End, Head: s.Head, Changes: s.Changes, IDs: s.IDs, Block: s.Block, Flush: r.State.Flush()}
	next, _, err := p.save(saved, c, history.Run{After: saved.End(), Records: s.Records}, true)
	return next, err
}
