package gateway

import (
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/dispersal"
	"harborline.example/harborline/internal/wire"
)

// This file is the policy of batching: what shares a batch, and when the batch is sealed.

// class picks a submission's lane. A lane is ordered in sequence, so large submissions get one of their own.
type class int

const (
	small class = iota
	large
	classes
)

const (
	largeBytes = 32 << 10
	// fullBatchBytes takes about 3 ms to code and hash. A batch may pass it by one submission.
	fullBatchBytes = 1 << 20
	// maxTimedBatches is how many unordered batches a lane may have before it seals only full ones, so that an
	// outage leaves a few large batches to resend and not many small ones.
	maxTimedBatches = 64
)

func (f *flight) class() class {
	if f.size > largeBytes {
		return large
	}
	return small
}

// busy reports whether the lane has used the last beat or the one before.
func (l *lane) busy(now time.Time) bool { return now.Sub(l.due) < 2*l.rhythm.interval }

// schedule sets the time for sealing what is waiting. A busy lane seals once a slot, on the beat, since more batches
// would cost signatures and be ordered no sooner. An idle one seals at once.
func (l *lane) schedule() {
	if l.timer.isSet() || l.awaited > 0 || len(l.open)+len(l.unchecked)+len(l.checks) == 0 {
		return
	}
	now := l.cfg.Now()
	if l.busy(now) {
		// The phase may have moved a little since the last beat, which must not make that beat come twice.
		l.beat = l.rhythm.beatAfter(latest(now, l.beat.Add(l.rhythm.interval/2)), l.handovers.median, l.newest.Time)
		l.due = l.beat
	} else {
		l.due = now
	}
	l.timer.set(l.due.Sub(now))
	l.view.NextSeal = l.due
}

// onBeat has the last signatures checked, and then seals.
func (l *lane) onBeat() {
	l.startChecks(1)
	l.view.LastSeal, l.view.NextSeal = l.cfg.Now(), time.Time{}
	if l.awaited = len(l.checks); l.awaited == 0 {
		l.sealOnBeat()
	}
}

func (l *lane) sealOnBeat() {
	if len(l.open) > 0 && len(l.pending) < maxTimedBatches {
		l.seal(l.due)
	}
}

// arenas holds the memory of batches that have been certified. It is most of what a gateway would allocate.
var arenas = sync.Pool{New: func() any { return new([]byte) }}

// cutSections sorts the legs of a batch's submissions into sections, keeping their order. Sizes bounds each chain's
// section. The sections and their shards lie in arena, which is grown to fit.
func cutSections(coding wire.Coding, bodies []*wire.Submission, sizes []int, arena *[]byte) []dispersal.Section {
	total := 0
	for _, size := range sizes {
		total += size + dispersal.SpareBytes(coding, size)
	}
	*arena = slices.Grow((*arena)[:0], total)
	free, sections := (*arena)[:total], make([]dispersal.Section, len(sizes))
	take := func(n int) (taken []byte) {
		taken, free = free[:0:n], free[n:]
		return taken
	}
	for chain, size := range sizes {
		sections[chain] = dispersal.Section{
			Chain: wire.ChainID(chain), Data: take(size), Spare: take(dispersal.SpareBytes(coding, size)),
		}
	}
	for _, s := range bodies {
		for i, leg := range s.Header.Legs {
			sections[leg.Chain].Data = s.AppendEntry(sections[leg.Chain].Data, i)
		}
	}
	return slices.DeleteFunc(sections, func(s dispersal.Section) bool { return len(s.Data) == 0 })
}
