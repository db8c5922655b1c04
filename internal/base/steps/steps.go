// Package steps notes when a process passes each step of the main path, and what it does in between.
//
// Like a profile it belongs to the process, and costs nothing until somebody asks for it. No node acts on it.
package steps

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Step is a point that a batch or a block has reached, or an activity that has ended.
type Step uint8

// The key of a batch's step is the start of its root, and that of a block's its slot. An activity's is its length in nanoseconds.
const (
	Due       Step = iota // a gateway is to seal a batch
	Sent                  // it has coded the batch
	Stored                // a storage node has sent its receipt
	Certified             // the gateway has a quorum of those
	Heard                 // a sequencer has its announcement or its certificate
	Ordered               // a leader has proposed the batch

	ProposedBatches  // a leader has proposed a block with batches
	ProposedVerdicts // or one without
	Backed           // a sequencer has checked it
	RanAhead         // an executor has run it on its fork
	Voted            // a sequencer has sent its vote to notarize it
	Final            // a sequencer has committed it
	Reported         // an executor has sent its share of the verdicts
	Answered         // an executor has its results ready to sign
	Seen             // a gateway has its proof

	Computing // in a turn, or beside it
	Sending   // encrypting and writing to links
	Writing   // a direct write was on its way to the disk
)

// Mark is one step.
type Mark struct {
	Step Step
	Key  uint64
	At   int64 // in nanoseconds since 1970
}

// maxMarks bounds the memory of a recording to 100 MB.
const maxMarks = 4 << 20

// ErrTaken says that a recording is under way.
var ErrTaken = errors.New("the steps are being recorded already")

var recording struct {
	on atomic.Bool
	sync.Mutex
	marks []Mark
}

// On reports whether steps are being recorded.
func On() bool { return recording.on.Load() }

// KeyOf is the key of the batch with this root.
func KeyOf(root [32]byte) uint64 { return binary.BigEndian.Uint64(root[:]) }

// Note says that a step is done.
func Note[Key ~uint64](step Step, key Key) {
	if On() {
		NoteAt(step, uint64(key), time.Now())
	}
}

// Since notes an activity that began at a moment, and ends now.
func Since(activity Step, began time.Time) {
	if On() {
		now := time.Now()
		NoteAt(activity, uint64(now.Sub(began)), now)
	}
}

// NoteAt is Note for an earlier moment.
func NoteAt(step Step, key uint64, at time.Time) {
	if !On() {
		return
	}
	recording.Lock()
	defer recording.Unlock()
	if len(recording.marks) < maxMarks {
		recording.marks = append(recording.marks, Mark{step, key, at.UnixNano()})
	}
}

// Record returns the steps until ctx ends.
func Record(ctx context.Context) ([]Mark, error) {
	if recording.on.Swap(true) {
		return nil, ErrTaken
	}
	<-ctx.Done()
	recording.Lock()
	defer recording.Unlock()
	marks := recording.marks
	recording.marks = nil
	recording.on.Store(false)
	return marks, nil
}
