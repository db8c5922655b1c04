package checkpoint

import (
	"errors"
	"os"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
)

const (
	// partBytes is the size at which a value is cut, so that each can travel as one part of a snapshot.
	partBytes = 1 << 20
	// usualChangeBytes is room for the change that takes a value past that size.
	usualChangeBytes = 4 << 10
	// A walk is due once the stored state is walkFactor times the live one, or spans walkSegments. It then adds
	// one byte written to every walkFactor-1.
	walkFactor   = 4
	walkSegments = 1024
	// A file is deleted by the save after the one that made it obsolete, when reads that began before have ended. A
	// reader of a snapshot can put that off for maxSpared saves.
	maxSpared = 256
)

// Checkpoint is what happened since the last one.
type Checkpoint struct {
	End     history.Mark
	Head    Head
	Changes []state.Changes // of each slot, in order
	IDs     []resolve.IDChunk
	// Block is the hash of End's block, or of a later one of the log that was run. It is zero if none is known, as for a snapshot.
	Block sig.Hash

	// Walk is the next part of a walk over the state at End.
	Walk                 state.Changes
	WalkBegins, WalkEnds bool
	// Flush is that of a state on disk. It must have begun at End, ahead of the walk.
	Flush *state.Flush
	// SweepThrough is a PagesBatch. The files up to it that no checkpoint needs are deleted, so it must come before those of any
	// state that is being loaded.
	SweepThrough uint64
	// Replaces says that the checkpoint does not follow from the last. Walk and IDs must then be complete.
	Replaces bool
}

// WalkDue reports whether the next checkpoint should begin a walk over a state of this size.
func (a *Series) WalkDue(liveBytes int) bool {
	var stored uint64
	for _, f := range a.states {
		stored += f.bytes[kindState] + f.bytes[kindHead]
	}
	return stored > walkFactor*uint64(liveBytes)+partBytes || len(a.states) > walkSegments
}

// Save makes a checkpoint durable, and returns the series that has it and the bytes written. With inUse it avoids
// deleting what earlier series refer to. After an error it may be called again.
func (a *Series) Save(c *Checkpoint, inUse bool) (*Series, int, error) {
	next, number := *a, a.stateFrom+uint64(len(a.states))
	if next.spared++; !inUse || next.spared >= maxSpared {
		if err := next.sweep(); err != nil {
			return nil, 0, err
		}
	}
	if err := a.pagesFolder.Sweep(c.SweepThrough, a.pages.files, c.Flush.Files()); err != nil {
		return nil, 0, err
	}
	if err := c.Flush.Write(); err != nil {
		return nil, 0, err
	}
	if next.pages = a.pages.followedBy(c.Flush.Files(), number); next.pages.files != nil {
		next.stateFrom, next.onGenesis = max(next.stateFrom, slices.Min(next.pages.since)), false
	}
	if c.Replaces {
		next.historyFrom = number
	}
	if c.WalkBegins || c.Replaces {
		next.walkFrom = number
	}
	if c.WalkEnds || c.Replaces {
		next.stateFrom, next.onGenesis = max(next.stateFrom, next.walkFrom), false
	}
	next.since, next.forgetIDs, next.effort = c.End, c.Head.ForgetIDs, c.Head.Effort
	next.prune()

	historyBytes, err := next.addHistory(number, c)
	if err != nil {
		return nil, 0, err
	}
	stateBytes, err := next.addState(number, c)
	if err != nil {
		return nil, 0, err
	}
	return &next, historyBytes + stateBytes, durable.SyncDir(a.fs, a.dir)
}

// prune drops the ids that have expired, and the files from before where history and state now begin.
func (a *Series) prune() {
	a.obsolete = slices.Clip(a.obsolete)
	for ; len(a.segments) > 0; a.segments = a.segments[1:] {
		s := a.segments[0]
		if s.name.number == a.historyFrom {
			if s.idsUntil >= a.forgetIDs {
				break
			}
			a.historyFrom++
		}
		a.obsolete = append(a.obsolete, s.name)
	}
	for ; len(a.states) > 0 && a.states[0].name.number < a.stateFrom; a.states = a.states[1:] {
		a.obsolete = append(a.obsolete, a.states[0].name)
	}
}

func (a *Series) sweep() error {
	for _, n := range a.obsolete {
		if err := a.fs.Remove(a.path(n)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	a.obsolete, a.spared = nil, 0
	return nil
}

func (a *Series) addHistory(number uint64, c *Checkpoint) (int, error) {
	s := &segment{file: file{name: name{number, historySuffix}, block: c.Block}, end: c.End}
	a.segments = append(slices.Clip(a.segments), s)
	return a.write(&s.file, s, func(w *writer) { s.idsUntil = w.ids(c.IDs) })
}

func (a *Series) addState(number uint64, c *Checkpoint) (int, error) {
	draft := name{number, draftSuffix}
	f := &file{name: draft}
	size, err := a.write(f, a.with(f), func(w *writer) {
		w.state(c)
		for part := range slices.Chunk(codec.Encode(c.Head.with(&a.onGenesis)), partBytes) {
			w.put(kindHead, part)
		}
		w.pages(&a.pages)
	})
	if err != nil {
		return 0, err
	}
	f.name.suffix, a.states = stateSuffix, append(slices.Clip(a.states), f)
	return size, a.fs.Rename(a.path(draft), a.path(f.name))
}

func (w *writer) state(c *Checkpoint) {
	size := len(c.Walk)
	for _, changes := range c.Changes {
		size += len(changes)
	}
	part := make(state.Changes, 0, min(size, partBytes+usualChangeBytes))
	add := func(key, value []byte) bool {
		if part = part.Add(key, value); len(part) >= partBytes {
			w.put(kindState, part)
			part = part[:0]
		}
		return true
	}
	state.Merge(c.Changes)(add)
	if c.Walk.All()(add); len(part) > 0 {
		w.put(kindState, part)
	}
}
