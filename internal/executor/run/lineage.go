package run

import (
	"errors"
	"fmt"
	"time"

	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// ErrOtherLog is why an executor stops when the log lacks slots that it has run.
var ErrOtherLog = errors.New("this executor's state is not of the log that the sequencers have")

const (
	otherLogAdvice = "if they were restored from a backup, start all of the chain's executors with empty data folders, " +
		"which gives up what came after it; otherwise start the sequencers on their own disks"
	askAgainAfter = 250 * time.Millisecond
	// noTime is the latest time of a chain that has had no slice. A migration sets it.
	noTime wire.Time = 1
)

// Lineage checks that what an executor has run is of the log that it follows.
//
// A chain's time is that of the last slot with a slice for it, and a log that goes on from a backup gives its slots
// other times. So a loaded state is of the log if the log's last slice up to it has the chain's time. The first delivery
// names that slice's slot. From then on, each delivery must name the slice before it.
//
// Only a final slot's proof stops the executor. Silence, old answers and lies make it wait.
type Lineage struct {
	cfg     node.Config
	checked bool
	// last is the slot of the last slice, if linked.
	last   wire.Slot
	linked bool
	// No slot up to dated is later than time.
	dated wire.Slot
	time  wire.Time

	// The loaded state is of the log if the slot wanted has loadedTime.
	wanted     wire.Slot
	loadedTime wire.Time
	askedAt    time.Time
}

// NewLineage starts from the state that the disk had.
func NewLineage(cfg node.Config, loaded *replica.Replica) *Lineage {
	at := loaded.Chain.Time()
	// The report of the confirmed slot came in a later slice.
	return &Lineage{cfg: cfg, checked: loaded.Last.Slot == 0, dated: loaded.Chain.Confirmed(), time: at, loadedTime: at}
}

// Checked reports whether the loaded state is known to be of the log. Until then nothing may be run or told.
func (l *Lineage) Checked() bool { return l.checked }

// Skipped says that deliveries go on after a snapshot. A quorum of peers has vouched for that, after their own checks.
func (l *Lineage) Skipped() { l.linked = false }

// Delivered takes each final slice.
func (l *Lineage) Delivered(p *wire.ProvenSlice) error {
	switch prev := p.Slice.Prev; {
	case l.linked && prev != l.last:
		return otherLog("the chain's last slice was in slot %d, but the log has it in slot %d", l.last, prev)
	case l.linked || l.checked:
	case prev != 0:
		l.wanted = prev
	case l.loadedTime > noTime:
		return otherLog("it has run slices, but the log has none for the chain before slot %d", p.Header.Slot)
	default:
		l.checked = true
	}
	l.last, l.linked = p.Slice.Prev, true
	if !p.Slice.Empty() {
		l.last = p.Header.Slot
	}
	l.dated, l.time = p.Header.Slot, p.Header.Time
	return nil
}

// Found takes any slice that was asked for. The clock's probes thus show a restored log that is still far behind.
func (l *Lineage) Found(from wire.NodeID, p *wire.ProvenSlice) error {
	h := &p.Header
	isWanted := !l.checked && l.wanted != 0 && h.Slot == l.wanted
	tooLate := h.Slot <= l.dated && h.Time > l.time
	switch {
	case from.Role != wire.RoleSequencer || (!isWanted && !tooLate) || p.Verify(l.cfg.Network) != nil:
	case tooLate:
		return otherLog("the log's slot %d is newer than slot %d, which it had seen", h.Slot, l.dated)
	case h.Time != l.loadedTime:
		return otherLog("the last slice that it ran is not the log's, of slot %d", h.Slot)
	default:
		l.checked = true
	}
	return nil
}

// Ask asks for the slot that decides the check, if that is due. It returns when to call it again.
func (l *Lineage) Ask(now time.Time) time.Time {
	if l.wanted == 0 {
		return time.Time{}
	}
	if now.Sub(l.askedAt).Abs() >= askAgainAfter {
		l.askedAt = now
		ask := &wire.AskSlice{Topic: l.cfg.Self.Chain, Slot: l.wanted, Changes: wire.NoAmendments}
		l.cfg.Send(ask, l.cfg.Network.Sequencers().Nodes...)
	}
	return l.askedAt.Add(askAgainAfter)
}

func otherLog(format string, args ...any) error {
	return fmt.Errorf("%w: %s; %s", ErrOtherLog, fmt.Sprintf(format, args...), otherLogAdvice)
}
