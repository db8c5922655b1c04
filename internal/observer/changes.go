package observer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/observer/changelog"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// messageBytes of entries end a message.
	messageBytes = 256 << 10
	// heartbeat is the longest silence on a feed.
	heartbeat = time.Second
	// maxCopies of the whole state are sent at once, and at most half of those to one caller.
	maxCopies = 8
	maxTables = 256
)

var errManyCopies = refusal.New(refusal.Overloaded, "the observer is sending as many copies of its state as it can").After(time.Second)

// cursor is a position in the feed. Its era only tells whether a slot that has not been reached is worth waiting for.
type cursor struct {
	wire.SlotRoot
	era sig.Hash
}

func (c cursor) String() string { return fmt.Sprintf("%d.%s.%s", c.Slot, c.Root, c.era) }

func parseCursor(text string) (c cursor, _ error) {
	if parts := strings.SplitN(text, ".", 3); len(parts) == 3 {
		slot, err := strconv.ParseUint(parts[0], 10, 64)
		if c.Slot = wire.Slot(slot); cmp.Or(err, c.Root.UnmarshalText([]byte(parts[1])), c.era.UnmarshalText([]byte(parts[2]))) == nil {
			return c, nil
		}
	}
	return c, refusal.New(refusal.Malformed, `%.40q is not a cursor of changes: give one that a feed has sent, or "now", or none`, text)
}

// feed is a call of Changes.
type feed struct {
	*desk
	call   context.Context
	caller string
	tables []string
	send   func(*pb.ChangesResponse) error

	next  *pb.ChangesResponse
	bytes int
}

// Changes implements api.Observer.
func (d *desk) Changes(ctx context.Context, caller string, req *pb.ChangesRequest, send func(*pb.ChangesResponse) error) error {
	chain, _ := d.network.ChainNamed(cmp.Or(req.GetChain(), d.name()))
	if no := cmp.Or(d.Check(chain), d.checkTables(req.GetTables()), d.behind()); no != nil {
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
	switch text {
	case "":
		return nil, changelog.ErrGone
	case "now":
		end, _ := f.changes.End()
		return f.changes.After(end)
	}
	from, err := parseCursor(text)
	if err != nil {
		return nil, err
	}
	kept, known := f.network.KeptOf(from.era)
	if !known {
		return nil, refusal.New(refusal.OtherLog, "the cursor is of another network, or of an era that this observer has no record of")
	}
	// Another observer may have been ahead of this one.
	for late := time.After(questionLife); from.Slot <= kept; {
		h := f.head.Load()
		if max(h.Header.Slot, h.root.Slot) >= from.Slot {
			break
		}
		select {
		case <-h.passed:
		case <-late:
			return nil, refusal.New(refusal.SlotNotReached, "the observer has not reached slot %d", from.Slot).After(time.Second)
		case <-f.call.Done():
			return nil, f.call.Err()
		}
	}
	return f.changes.After(from.SlotRoot)
}

// follow sends a step for each slot, and an empty one after each silence. It ends with an error.
func (f *feed) follow(reader *changelog.Reader) error {
	silence := time.NewTimer(0)
	defer silence.Stop()
	for {
		_, grown := f.changes.End()
		record, err := reader.Next()
		if err != nil {
			return err
		} else if record != nil {
			silence.Reset(heartbeat)
			if err = f.add(record.Changes); err == nil {
				err = f.endStep(reader.At)
			}
		} else {
			select {
			case <-grown:
			case <-silence.C:
				silence.Reset(heartbeat)
				err = f.beat(reader)
			case <-f.call.Done():
				err = f.call.Err()
			}
		}
		if err != nil {
			return err
		}
	}
}

// beat tells how far the state is known to be the same. An observer that has been cut off says so, and does not seem idle.
func (f *feed) beat(reader *changelog.Reader) error {
	if no := f.behind(); no != nil {
		return no
	}
	if h := f.head.Load(); h.root.Root == reader.At.Root {
		reader.At.Slot = max(reader.At.Slot, h.Header.Slot)
	}
	return f.endStep(reader.At)
}

func (f *feed) add(changes state.Changes) error {
	for key, value := range changes.All() {
		if len(f.tables) > 0 && !slices.Contains(f.tables, f.entries.Table(key)) {
			continue
		}
		shown := f.entries.Show(key, value)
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

func (f *feed) endStep(at wire.SlotRoot) error {
	f.next.Cursor, f.next.Slot, f.next.Root = cursor{at, f.network.Era()}.String(), uint64(at.Slot), at.Root.String()
	return f.flush()
}

func (f *feed) flush() error {
	full := f.next
	f.next, f.bytes = new(pb.ChangesResponse), 0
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
	end, _ := f.changes.End()
	f.next, f.bytes = &pb.ChangesResponse{Restart: true}, 0
	if err := f.flush(); err != nil {
		return nil, err
	}
	at, err := f.sendCheckpoint(dir)
	if err != nil {
		return nil, err
	}
	reader, err := f.changes.After(at)
	for record := new(changelog.Record); err == nil && record != nil && reader.At.Slot < end.Slot; {
		if record, err = reader.Next(); record != nil {
			err = f.add(record.Changes)
		}
	}
	if errors.Is(err, changelog.ErrGone) {
		return nil, refusal.New(refusal.Unavailable,
			"the observer does not have the changes since its copy of the state; if that lasts, raise its --keep-changes").After(time.Second)
	} else if err != nil {
		return nil, err
	}
	return reader, f.endStep(reader.At)
}

// sendCheckpoint works in a folder of its own.
func (f *feed) sendCheckpoint(dir string) (at wire.SlotRoot, err error) {
	cfg := f.folders(f.network)
	saved, err := recovery.LinkStore(cfg, filepath.Join(dir, "chain"))
	if err == nil && (saved == nil || saved.OnGenesis()) {
		at, err = f.sendGenesis()
	}
	if err != nil || saved == nil {
		return at, err
	}
	return saved.End().SlotRoot, saved.EachChange(f.addPart)
}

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
