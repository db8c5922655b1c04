package observer

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/tools/observer/changelog"
)

// retryFullEvery is how often a write that found no room is tried again.
const retryFullEvery = 250 * time.Millisecond

const waitsForRoom, hasRoom = "the observer waits for room on its disk", "the observer has room on its disk again"

var errNoRoom = refusal.New(refusal.Unavailable, waitsForRoom).After(time.Second)

// Installed implements executor.Audience.
func (d *desk) Installed(at history.Mark) {
	d.write(func() error { return d.changes.Resume(at.SlotRoot) })
}

// Changed implements executor.Audience.
func (d *desk) Changed(s *run.Slot) {
	record := changelog.Record{SlotRoot: s.Record.SlotRoot, Changes: s.Changes}
	if d.write(func() error { return d.changes.Append(record) }); len(d.unwritten) > 0 {
		record.Changes = slices.Clone(record.Changes) // it outlives the slot
	}
}

func (d *desk) write(step func() error) {
	if d.unwritten = append(d.unwritten, step); len(d.unwritten) == 1 {
		d.writeAll()
	}
}

// writeAll leaves no gap in the changes, so that no follower has to start again. While the disk is full the core gets no more of the log,
// so only the slots that it had already pile up.
func (d *desk) writeAll() {
	for len(d.unwritten) > 0 {
		err := d.unwritten[0]()
		if disklog.IsShortage(err) {
			if !d.waits.Swap(true) {
				d.log.Warn(waitsForRoom, "error", err)
				d.holdLog(true)
			}
			d.host.After(retryFullEvery, d.writeAll)
			return
		} else if err != nil {
			d.host.Stop(fmt.Errorf("writing the changes of state: %w", err))
			return
		}
		d.unwritten[0], d.unwritten = nil, d.unwritten[1:]
	}
	if d.waits.Swap(false) {
		d.log.Info(hasRoom)
		d.holdLog(false)
	}
	if next := d.withheld; next != nil {
		d.withheld = nil
		d.advance(next)
	}
}

// withRoom repeats a step of the start for as long as it finds the disk full.
func withRoom(ctx context.Context, log *slog.Logger, step func() error) error {
	for first := true; ; first = false {
		err := step()
		if !disklog.IsFull(err) {
			if !first && err == nil {
				log.Info(hasRoom)
			}
			return err
		} else if first {
			log.Warn(waitsForRoom, "error", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryFullEvery):
		}
	}
}
