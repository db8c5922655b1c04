package observer

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/observer/changelog"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// messageBytes of entries end a message.
	messageBytes = 256 << 10
	// maxShownBytes bounds the JSON of a value, which can be far larger than the value, so that clients can take its message.
	maxShownBytes = 8 << 20
	// heartbeat is the longest silence on a feed.
	heartbeat = time.Second
	// maxCopies of the whole state are sent at once, and at most half of those to one caller.
	maxCopies = 8
	maxTables = 256
)

var errManyCopies = refusal.New(refusal.Overloaded, "the observer is sending as many copies of its state as it can").After(time.Second)

// feed is a call of Changes.
type feed struct {
	*desk
	call   context.Context
	caller string
	tables []string
	send   func(*pb.ChangesResponse) error

	next     *pb.ChangesResponse
	bytes    int
	prepares bool
}

// Changes implements api.Observer.
func (d *desk) Changes(ctx context.Context, caller string, req *pb.ChangesRequest, send func(*pb.ChangesResponse) error) error {
	chain, _ := d.network.ChainNamed(cmp.Or(req.GetChain(), d.Name))
	if no := cmp.Or(d.Check(chain), d.checkTables(req.GetTables())); no != nil {
		return no
	}
	f := &feed{desk: d, call: ctx, caller: caller, tables: req.GetTables(), send: send, next: new(pb.ChangesResponse)}
	reader, err := f.resume(req.GetCursor())
	for err == nil || errors.Is(err, changelog.ErrGone) {
		if err != nil {
			reader, err = f.sendState()
		} else {
			err = f.follow(reader)
		}
	}
	if disklog.IsFull(err) { // a copy of the state needs a folder
		return errNoRoom
	}
	return err
}

func (d *desk) checkTables(tables []string) *refusal.Error {
	if len(tables) > maxTables {
		return refusal.New(refusal.TooLarge, "a feed names at most %d tables", maxTables)
	}
	for _, table := range tables {
		if d.entries[table] == nil {
			return refusal.New(refusal.NotFound, "the chain's program declares no table %.64q", table)
		}
	}
	return nil
}

func (f *feed) resume(text string) (*changelog.Reader, error) {
	if text == "" || text == "now" {
		if no := f.behind(); no != nil {
			return nil, no
		} else if text == "" {
			return nil, changelog.ErrGone
		}
		return f.after(f.head.Load().root)
	}
	from, err := parseCursor(text)
	if err != nil {
		return nil, err
	}
	kept, known := f.network.KeptOf(from.era)
	if known && from.since > kept { // this is told at once, though no state can be had until the log runs again
		if err := f.send(&pb.ChangesResponse{Restart: true, Lost: true}); err != nil {
			return nil, err
		}
		return f.resume("")
	} else if no := f.behind(); no != nil {
		return nil, no
	} else if !known {
		return nil, refusal.New(refusal.OtherLog, "the cursor is of another network, or of an era that this observer has no record of")
	} else if err := f.reach(min(from.Slot, kept)); err != nil { // another observer may have been ahead of this one
		return nil, err
	}
	return f.after(wire.SlotRoot{Slot: from.since, Root: f.form.mask(from.Root)})
}

func (f *feed) after(at wire.SlotRoot) (*changelog.Reader, error) {
	reader, err := f.changes.After(at)
	if errors.Is(err, changelog.ErrDamaged) {
		f.log.Warn("a follower has to take the whole state, from the next checkpoint", "error", err)
	}
	return reader, err
}

// reach waits for the head to come to a slot.
func (f *feed) reach(slot wire.Slot) error {
	late := time.After(questionLife)
	for h := f.head.Load(); h.Header.Slot < slot; h = f.head.Load() {
		select {
		case <-h.passed:
		case <-late:
			return refusal.New(refusal.SlotNotReached, "the observer has not reached slot %d", slot).After(time.Second)
		case <-f.call.Done():
			return f.call.Err()
		}
	}
	return nil
}

// lacks reports whether a reader has a change to come that the head covers. The log also has later ones, which nobody has signed yet.
func lacks(reader *changelog.Reader, h *head) bool {
	return reader.At.Slot < h.root.Slot && reader.At.Root != h.root.Root
}

// preparing has a token for each feed that is making a message of changes, which counts for its caller only once it is sent.
var preparing = make(chan struct{}, runtime.NumCPU())

// addNext adds a whole record.
func (f *feed) addNext(reader *changelog.Reader) error {
	preparing <- struct{}{}
	f.prepares = true
	defer func() { <-preparing; f.prepares = false }()
	for {
		record, err := reader.Next()
		if record == nil {
			return cmp.Or(err, changelog.ErrGone)
		} else if err = f.add(record.Changes); err != nil || !reader.Midway() {
			return err
		}
	}
}

// follow sends a step for each slot, and an empty one after each silence. It ends with an error.
func (f *feed) follow(reader *changelog.Reader) (err error) {
	silence := time.NewTimer(0)
	defer silence.Stop()
	for h := f.head.Load(); err == nil; h = f.head.Load() {
		if lacks(reader, h) {
			silence.Reset(heartbeat)
			if err = f.addNext(reader); err == nil {
				err = f.endStep(reader.At, reader.At.Slot)
			}
			continue
		}
		select {
		case <-h.passed:
		case <-silence.C:
			silence.Reset(heartbeat)
			if no := f.behind(); no != nil { // an observer that has been cut off must not seem idle
				return no
			}
			err = f.endStep(reader.At, h.Header.Slot)
		case <-f.call.Done():
			err = f.call.Err()
		}
	}
	return err
}

func (f *feed) add(changes state.Changes) error {
	for key, value := range changes.All() {
		if len(f.tables) > 0 && !slices.Contains(f.tables, f.entries.Table(key)) {
			continue
		}
		shown := f.entries.Show(key, value)
		if len(shown.Value) > maxShownBytes {
			shown.Value = nil
		}
		f.next.Changes = append(f.next.Changes, &pb.Entry{
			Key: key, Value: value, Table: shown.Table, KeyJson: string(shown.Key), ValueJson: string(shown.Value),
		})
		if f.bytes += len(key) + len(value) + len(shown.Key) + len(shown.Value); f.bytes >= messageBytes {
			if err := f.flush(); err != nil {
				return err
			}
		}
	}
	return f.call.Err()
}

// endStep says that the state is that of a change, up to a slot.
func (f *feed) endStep(change wire.SlotRoot, until wire.Slot) error {
	at := cursor{wire.SlotRoot{Slot: until, Root: f.form.mask(change.Root)}, change.Slot, f.network.Era()}
	f.next.Cursor, f.next.Slot, f.next.Root = at.String(), uint64(at.Slot), change.Root.String()
	return f.flush()
}

func (f *feed) flush() error {
	full := f.next
	f.next, f.bytes = new(pb.ChangesResponse), 0
	if f.prepares { // a slow follower must hold up no other
		<-preparing
		defer func() { preparing <- struct{}{} }()
	}
	return f.send(full)
}

// sendState sends the state of the newest checkpoint and the changes since, as one step. So a follower never goes back to an
// older state than the observer had when the step began.
func (f *feed) sendState() (*changelog.Reader, error) {
	f.copying.Lock()
	admitted := f.copies.Take(0, f.caller)
	f.copying.Unlock()
	if !admitted {
		return nil, errManyCopies
	}
	defer func() {
		f.copying.Lock()
		defer f.copying.Unlock()
		f.copies.Free(0, f.caller)
	}()
	dir, err := os.MkdirTemp(f.subject.copies(), "")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	end := f.head.Load()
	f.next, f.bytes = &pb.ChangesResponse{Restart: true}, 0
	if err := f.flush(); err != nil {
		return nil, err
	}
	at, err := f.sendCheckpoint(dir)
	if err != nil {
		return nil, err
	}
	reader, err := f.after(at)
	for err == nil && lacks(reader, end) {
		err = f.addNext(reader)
	}
	if errors.Is(err, changelog.ErrGone) {
		return nil, refusal.New(refusal.Unavailable,
			"the observer does not have the changes since its copy of the state; if that lasts, raise its --keep-changes").After(time.Second)
	} else if err != nil {
		return nil, err
	}
	return reader, f.endStep(reader.At, max(reader.At.Slot, end.Header.Slot))
}

// sendCheckpoint works in a folder of its own.
func (f *feed) sendCheckpoint(dir string) (at wire.SlotRoot, err error) {
	cfg := f.folders(f.network)
	saved, err := recovery.LinkStore(cfg, filepath.Join(dir, "chain"))
	if err != nil {
		f.suspectStore(err)
	} else if saved != nil {
		err = f.reach(saved.End().Slot)
	}
	if err == nil && (saved == nil || saved.OnGenesis()) {
		at, err = f.sendGenesis()
	}
	if err != nil || saved == nil {
		return at, err
	}
	var unsent error
	err = saved.EachChange(func(part state.Changes) error {
		unsent = f.addPart(part)
		return unsent
	})
	if err != nil && unsent == nil {
		f.suspectStore(err)
	}
	return saved.End().SlotRoot, err
}

func (f *feed) suspectStore(err error) { f.host.Do(func() { f.core.SuspectStore(err) }) }

// addPart sends something even if no entry is wanted, so that a long search does not look like silence.
func (f *feed) addPart(part state.Changes) error {
	if err := f.add(part); err != nil {
		return err
	}
	return f.flush()
}

// sendGenesis builds the first state again. One that does not fit in memory is saved as pages at the start, and is not sent so.
func (f *feed) sendGenesis() (at wire.SlotRoot, _ error) {
	origin, err := f.origin(f.network)
	if err != nil {
		return at, err
	}
	var onDisk bool
	if f.host.Do(func() { onDisk = f.core.OnDisk() }); onDisk {
		return at, refusal.New(refusal.Unavailable, "the observer has yet to save its state").After(time.Second)
	}
	first, err := origin.FromGenesis(nil)
	for walk, done := new(state.Cursor), false; !done && err == nil; {
		var part state.Changes
		part, done = first.State.Walk(walk, messageBytes)
		at, err = first.Last.SlotRoot, f.addPart(part)
	}
	return at, err
}
