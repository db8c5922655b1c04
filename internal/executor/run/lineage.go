package run

import (
	"fmt"
	"time"

	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// Remedy is what a chain needs in order to follow a log that was restored from a backup.
const Remedy = "start all of the chain's executors with empty data folders"

const (
	// The proof is asked for often while the executor waits for it, and seldom once it goes on without.
	askSoon, askLater = 250 * time.Millisecond, 10 * time.Second
	// noTime is the latest time of a chain that has had no slice. A migration sets it.
	noTime wire.Time = 1
)

// Lineage checks that the state which an executor has loaded is of the log that it follows.
//
// A chain's time is that of its last slice, and a log that goes on from a backup gives its slots other times. So a loaded
// state is of the log if the log's last slice up to it has the chain's time. That slice is the proof. From then on, the
// follower holds each slot to the one before.
//
// A quiet chain's last slice may be in archives that are down. But every later slot names its slot, and the state has had
// that slice with its last work or report, or shortly after. A restored log that lacks the work has none there but by
// chance. So a state that fits goes on without the proof, and is held to it when it comes.
//
// Only a final slot stops the executor. Silence, old answers and lies make it wait.
type Lineage struct {
	cfg     node.Config
	loaded  loadedState
	checked bool
	// wanted is the slot to ask for, or zero once the proof has come: the state's own, and then that of the last slice.
	wanted    wire.Slot
	lastSlice wire.Slot // up to the loaded state, or zero if that is not known
	askedAt   time.Time
	fitAt     time.Time // when the state was found to fit, or zero
	delivered bool
}

type loadedState struct {
	slot    wire.Slot
	least   wire.Slot // that its last slice can have
	time    wire.Time
	settled bool // the log had a report of all its work
}

// NewLineage starts from the state that the disk had.
func NewLineage(cfg node.Config, r *replica.Replica) *Lineage {
	// The report of the confirmed slot came in a later slice.
	least := max(r.Chain.LastWork(), r.Chain.Confirmed()+1)
	s := loadedState{slot: r.Last.Slot, least: least, time: r.Chain.Time(), settled: r.Chain.NextTimer() == 0}
	return &Lineage{cfg: cfg, loaded: s, checked: s.slot == 0, wanted: s.slot}
}

// Checked reports whether the loaded state is taken to be of the log. Until then nothing may be run or told.
func (l *Lineage) Checked() bool { return l.checked }

// Replaced says that the executor goes on from a snapshot. A quorum of peers has vouched for that, after their own checks.
func (l *Lineage) Replaced() { l.checked, l.wanted = true, 0 }

// Delivered takes each final slice.
func (l *Lineage) Delivered(p *wire.ProvenSlice) error {
	if l.delivered {
		return nil
	}
	l.delivered = true
	return l.place(p.Slice.Prev)
}

// place takes the slot of the log's last slice up to the loaded state, or zero if it has none.
func (l *Lineage) place(slice wire.Slot) error {
	switch s := l.loaded; {
	case l.wanted == 0 || l.lastSlice != 0:
	case slice == 0 && s.time <= noTime:
		l.checked, l.wanted = true, 0
	case slice < s.least:
		return otherLog("it has run slices that the log lacks, between the slots %d and %d", slice, s.slot)
	default:
		if l.lastSlice = slice; slice != l.wanted {
			l.wanted, l.askedAt = slice, time.Time{}
		}
		// A suspended chain never settles, but all verdicts on its work have come by the deadline.
		if s.settled || slice == s.slot || slice <= s.least+l.cfg.Network.Params.Deadline {
			l.fitAt = l.cfg.Now()
		}
	}
	return nil
}

// Asked reports whether a slice may answer the lineage's question, and so need not be the newest.
func (l *Lineage) Asked(p *wire.ProvenSlice) bool {
	return p.Header.Slot == l.loaded.slot || p.Header.Slot == l.lastSlice
}

// Found takes any slice that was asked for. The clock's probes thus show a restored log that is still far behind.
func (l *Lineage) Found(from wire.NodeID, p *wire.ProvenSlice) error {
	h := &p.Header
	isWanted := l.wanted != 0 && h.Slot == l.wanted
	tooLate := h.Slot < l.loaded.least && h.Time > l.loaded.time
	switch {
	case from.Role != wire.RoleSequencer || p.Topic != l.cfg.Self.Chain || (!isWanted && !tooLate):
	case p.Verify(l.cfg.Network) != nil:
	case tooLate:
		return otherLog("the log's slot %d is newer than slot %d, which it had seen", h.Slot, l.loaded.least)
	case p.Slice.Empty():
		return l.place(p.Slice.Prev)
	case h.Time != l.loaded.time:
		return otherLog("the last slice that it ran is not the log's, of slot %d", h.Slot)
	default:
		l.checked, l.wanted = true, 0
	}
	return nil
}

// EndTurn asks for the proof, if that is due. It returns when to call it again.
func (l *Lineage) EndTurn(now time.Time) time.Time {
	if l.wanted == 0 {
		return time.Time{}
	}
	if !l.checked && !l.fitAt.IsZero() && now.Sub(l.fitAt).Abs() >= follower.ProofPatience {
		l.cfg.Log.Info("no sequencer gives the chain's last slice, so the state is checked by its slot alone", "slot", l.wanted)
		l.checked = true
	}
	pause := askSoon
	if l.checked {
		pause = askLater
	}
	if now.Sub(l.askedAt).Abs() >= pause {
		l.askedAt = now
		ask := &wire.AskSlice{Topic: l.cfg.Self.Chain, Slot: l.wanted, Changes: wire.NoAmendments}
		l.cfg.Send(ask, l.cfg.Network.Sequencers().Nodes...)
	}
	return l.askedAt.Add(pause)
}

func otherLog(format string, args ...any) error {
	return follower.SecondLog(fmt.Sprintf(format, args...), Remedy)
}
