package checkpoint

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/kv"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/state"
)

const (
	// partBytes is the size at which a value is cut, so that each can travel as one part of a snapshot.
	partBytes = 1 << 20
	// A walk is due once the stored state is walkFactor times the live one, or spans walkSegments. It then adds
	// one byte written to every walkFactor-1.
	walkFactor   = 4
	walkSegments = 1024
	// Deleting makes the store merge files, so it is done only every pruneEvery saves. A reader of a snapshot can
	// put it off until pruneLatest.
	pruneEvery  = 16
	pruneLatest = 256
	// extensions is how many numbers are left free before a segment that replaces all others, for Extend.
	extensions = 1 << 32
)

// Checkpoint is what happened since the last one.
type Checkpoint struct {
	End     Mark
	Head    Head
	Changes []state.Changes // of each slot, in order
	IDs     []resolve.IDChunk
	Records []*Record

	// Walk is the next part of a walk over the state at End.
	Walk                 state.Changes
	WalkBegins, WalkEnds bool
	// Replaces says that the checkpoint does not follow from the last. Walk and IDs must then be complete.
	Replaces bool
}

// WalkDue reports whether the next checkpoint should begin a walk over a state of this size.
func (a *Series) WalkDue(liveBytes int) bool {
	var stored, count uint64
	for i := range a.segments {
		if s := &a.segments[i]; s.number >= a.stateFrom {
			stored, count = stored+s.bytes[kindState]+s.bytes[kindHead], count+1
		}
	}
	return stored > walkFactor*uint64(liveBytes)+partBytes || count > walkSegments
}

// Save makes a checkpoint durable, and returns the series that has it and the bytes written. It keeps history for
// at least retention, by the chain's time. With inUse it avoids deleting what earlier series refer to.
func (a *Series) Save(c *Checkpoint, retention time.Duration, inUse bool) (*Series, int, error) {
	next := *a
	next.segments = slices.Clone(a.segments)
	w := writer{batch: a.store.NewBatch(), segment: segment{number: 1, end: c.End}}
	if len(a.segments) > 0 {
		w.number = a.segments[len(a.segments)-1].number + 1
	}
	if c.Replaces {
		deleteAll(w.batch)
		w.number += extensions
		next.segments, next.Since, next.historyFrom, next.stateKept = nil, c.End, w.number, w.number
	}
	if c.WalkBegins || c.Replaces {
		next.walkFrom = w.number
	}
	if c.WalkEnds || c.Replaces {
		next.stateFrom, next.onGenesis = next.walkFrom, false
	}
	next.forgetIDs, next.effort = c.Head.ForgetIDs, c.Head.Effort
	w.history(c.Records)
	w.ids(c.IDs, c.Records)
	w.state(c)
	for part := range slices.Chunk(codec.Encode(c.Head.with(&next.onGenesis)), partBytes) {
		w.put(kindHead, part)
	}
	if next.unpruned++; next.unpruned >= pruneLatest || (next.unpruned >= pruneEvery && !inUse) {
		next.prune(w.batch, c.End, retention)
	}
	w.manifest(&next.manifest, &w.segment)
	next.segments = append(next.segments, w.segment)
	if err := w.batch.Commit(); err != nil {
		return nil, 0, err
	}
	return &next, w.written, a.store.Flush()
}

func (a *Series) prune(batch kv.Batch, now Mark, retention time.Duration) {
	for i := range a.segments {
		s := &a.segments[i]
		if s.number == a.historyFrom && s.end.Time.Add(retention) < now.Time {
			batch.DeleteRange(key(s.number, kindPrints, 0), key(s.number, kindState, 0))
			a.historyFrom, a.Since, s.prints = s.number+1, s.end, nil
		}
		if s.number >= a.stateKept && s.number < a.stateFrom {
			batch.DeleteRange(key(s.number, kindState, 0), key(s.number, kindCount, 0))
		}
	}
	a.stateKept, a.unpruned = a.stateFrom, 0
	for len(a.segments) > 0 && a.segments[0].number < min(a.stateFrom, a.historyFrom) {
		batch.Delete(key(a.segments[0].number, kindManifest, 0))
		a.segments = a.segments[1:]
	}
}

// writer fills one segment.
type writer struct {
	segment
	batch   kv.Batch
	value   []byte
	written int
}

func (w *writer) put(k kind, data []byte) {
	w.value = append(append(w.value[:0], byte(k)), data...)
	w.batch.Set(key(w.number, k, w.counts[k]), w.value)
	w.counts[k]++
	w.bytes[k] += uint64(len(w.value))
	w.written += len(w.value)
}

// manifest writes or rewrites that of a segment.
func (w *writer) manifest(m *manifest, s *segment) {
	w.batch.Set(key(s.number, kindManifest, 0), codec.Append([]byte{byte(kindManifest)}, m.with(s)))
}

// cut puts a part once it has grown to a size, and returns the buffer to go on with.
func (w *writer) cut(k kind, part []byte, size int) []byte {
	if len(part) < size {
		return part
	}
	w.put(k, part)
	return part[:0]
}

func (w *writer) history(records []*Record) {
	var buf []byte
	for i, r := range records {
		buf = codec.Append(buf[:0], r)
		w.put(kindRecord, buf)
		for _, id := range r.ids {
			w.prints = append(w.prints, printOf(id[:])|uint64(i))
		}
	}
	w.prints = slices.Clone(w.prints) // without spare capacity, since they stay in memory
	slices.Sort(w.prints)
	w.put(kindPrints, w.prints.encode(buf[:0]))
}

func (w *writer) state(c *Checkpoint) {
	var part state.Changes
	add := func(key, value []byte) bool {
		part = w.cut(kindState, part.Add(key, value), partBytes)
		return true
	}
	state.Merge(c.Changes)(add)
	c.Walk.All()(add)
	w.cut(kindState, part, 1)
}
