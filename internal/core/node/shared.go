package node

import (
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// SharedCore is the core of a shared executor, whose Config.Self is SharedSelf. Its messages come by ReceiveFor alone.
type SharedCore interface {
	Core
	// ReceiveFor handles a message for the node's seat in a chain, which it need not have. The message takes about so many bytes.
	// A lazy one may wait for LazyDelay.
	ReceiveFor(chain wire.ChainID, from wire.NodeID, m wire.Message, bytes int, lazy bool)
}

// SharedSelf stands for all the seats of a shared executor.
var SharedSelf = wire.NodeID{Role: wire.RoleExecutor}

// SharedEnv is the Env of a SharedCore. Its Now may be called on any goroutine.
type SharedEnv interface {
	Env
	// SendParcel is Send or SendLazy for one of the node's seats.
	SendParcel(p Parcel, to ...wire.NodeID)
}

// Parcel is a message of a shared executor's seat in a chain.
type Parcel struct {
	Chain      wire.ChainID
	Message    []byte // as wire.AppendMessage gives it
	Lazy, Bulk bool
}

// Commons is what the seats of a shared executor do together, once a turn. Each callback runs as a later event.
type Commons interface {
	// Sign is wire.Network.SignAll. Its callback comes before any other event, and may only send.
	Sign(digests []sig.Hash, signed func([]wire.TreeSignature))
	// SendShare signs a share and sends it to sequencers, in one message with the other seats' that go the same way.
	// The share must not change.
	SendShare(share *wire.ReportShare, digest sig.Hash, to ...wire.NodeID)
	// Verify checks a few signatures in one batch with those of the other seats. The batch must not change meanwhile.
	Verify(batch *sig.Batch, done func(valid []bool))
	// Proven reports whether a seat has called NoteProven for this block of a slot, to say that it is final.
	Proven(slot wire.Slot, block sig.Hash) bool
	NoteProven(slot wire.Slot, block sig.Hash)
	// Source notes that the seat listens to a sequencer and has a slot. Of the sequencers that keep some seat up to date, it returns
	// the one that has done so for longest and is not shunned, or else the seat's own.
	Source(own uint8, slot wire.Slot, shunned wire.MemberSet) uint8
	// Heard returns when a sequencer last brought the process a new slot, or zero if it keeps no seat up to date.
	Heard(sequencer uint8) time.Time
	// Note durably replaces the seat's note, of up to MaxNoteBytes. After an error either note may be kept. The newest
	// finalization that any seat has given is kept too.
	Note(note []byte, finalization *wire.Decision, done func(error))
	// EarlierFinalization returns the one that was kept when the seat started, or nil. It may be called in a Work.
	EarlierFinalization() *wire.Decision
	// EarlierNote returns what the seat had last noted when it started, or nil. It may be called in a Work.
	EarlierNote() []byte
	// RunQueries is Env.Work for queries, which may never return. So a seat that stops does not wait for them.
	RunQueries(q Queries, done func())
	// Loops reports whether a query of this name has not returned since an earlier life of the seat.
	Loops(name string) bool
}

// Queries is a Work that runs an application's queries. Its other methods may be called on any goroutine.
type Queries interface {
	Run()
	// Detach returns once Run uses nothing more that its core closes.
	Detach()
	// Runs reports whether a query of this name is running.
	Runs(name string) bool
}

// MaxNoteBytes bounds a note of Commons.
const MaxNoteBytes = 255

// Abortable is a Core that must be told if its host has stopped it for a fault, so that Close saves nothing.
type Abortable interface{ Abort(reason error) }
