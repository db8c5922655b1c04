package sequencer

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// This file has a sequencer's part in a recovery: it says how far its log goes, and renounces its era for the next.

// planSlack allows for the difference between a sequencer's clock and that by which a plan is dated.
const planSlack = 5 * time.Second

var (
	errBusy       = errors.New("it is judging another request; ask again")
	errSuperseded = errors.New("it knows of a later era")
	errNoSeat     = errors.New("its key has no seat after the last kept block")
	errNotWhole   = errors.New("its disk may lack some of its votes, so it cannot confirm that nothing is lost")
	errOldPlan    = errors.New("its disk is a backup or was emptied, and the plan is from before its start; make a new plan")
	errStale      = errors.New("its log goes further than the plan allows for; make a new plan")
)

// renunciation is the latest era for which the node has left the earlier ones. It is in node.RenouncedFile.
type renunciation struct {
	recovery *wire.Recovery // nil if there is none
	era      wire.EraRank
}

// readRenunciation fails if the file is damaged, since the node could otherwise break its word.
func readRenunciation(cfg node.Config) (renunciation, error) {
	path := cfg.FS.PathJoin(cfg.Dir, node.RenouncedFile)
	if _, err := cfg.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return renunciation{}, nil
	}
	r := new(wire.Recovery)
	data, err := disklog.ReadFile(cfg.FS, path)
	if err == nil {
		err = codec.Decode(data, r)
	}
	if err != nil {
		return renunciation{}, fmt.Errorf("reading %s: %w; finish the recovery with the other sequencers, and then delete that file",
			path, err)
	}
	return renunciation{r, r.Era.Rank(cfg.Network)}, nil
}

// Respond implements node.Respondent.
func (s *sequencer) Respond(question wire.Message, answer func(wire.Message)) {
	switch q := question.(type) {
	case *wire.AskLogState:
		s.tellLogState(q.Slot, answer)
	case *wire.AskLastBatch:
		s.tellLastBatch(q, answer)
	case *wire.AskBody:
		if body := s.engine.Body(q.Block); body != nil {
			answer(body)
		} else {
			answer(nil)
		}
	case *wire.AskRenounce:
		s.renounce(&q.Recovery, func(e wire.Endorsement, err error) {
			answer(&wire.Renounced{Endorsement: e, Refusal: refusalText(err)})
		})
	case *wire.AskPause:
		n := s.cfg.Network
		s.judge(func() error { return q.Verify(n) }, func(err error) {
			if err == nil {
				err = s.pause(&q.Pause)
			}
			answer(&wire.Paused{Refusal: refusalText(err)})
		})
	default:
		answer(nil)
	}
}

func refusalText(err error) string {
	if err == nil {
		return ""
	}
	text := err.Error()
	return strings.ToValidUTF8(text[:min(len(text), wire.MaxRefusalBytes)], "")
}

// judge runs work for a stranger beside the events, unless some is running already.
func (s *sequencer) judge(work func() error, done func(error)) {
	if s.judging {
		done(errBusy)
		return
	}
	s.judging = true
	var err error
	s.cfg.Work(func() { err = work() }, func() {
		s.judging = false
		done(err)
	})
}

func (s *sequencer) pause(p *wire.Pause) error {
	until := p.Until.Std()
	if left := until.Sub(s.cfg.Now()); left <= 0 || left > wire.MaxPause {
		return fmt.Errorf("a pause must end within %v, and by this node's clock it ends in %v", wire.MaxPause, left)
	}
	if !s.engine.Halted() {
		s.cfg.Log.Warn("the admins have paused the log", "until", until)
	}
	s.engine.Pause(until)
	return nil
}

// tellLogState gives the end of the whole log, or that up to an earlier slot if one is named.
func (s *sequencer) tellLogState(slot wire.Slot, answer func(wire.Message)) {
	state := s.logState()
	if slot == 0 || slot > state.Slot {
		answer(state)
		return
	}
	s.store.with(wire.NodeID{}, slot, func(p *page) {
		if state.Tip, state.Amendments = nil, nil; p != nil {
			s.setTip(state, s.cfg.Network.EndAt(finalHeader(p.from(slot)[0])), p.state)
		}
		answer(state)
	})
}

func (s *sequencer) tellLastBatch(q *wire.AskLastBatch, answer func(wire.Message)) {
	if q.UpTo == 0 || q.UpTo > s.store.state.Slot {
		answer(nil)
		return
	}
	s.store.with(wire.NodeID{}, q.UpTo, func(p *page) {
		if p == nil {
			answer(nil)
		} else {
			answer(p.lastBatch(q.Chain, q.UpTo))
		}
	})
}

func (s *sequencer) logState() *wire.LogState {
	n, last := s.cfg.Network, s.store.state
	state := &wire.LogState{
		Era: n.Era(), Clock: wire.TimeOf(s.cfg.Now()), Slot: last.Slot, Time: last.Time,
		Whole: s.engine.Whole(), Restored: s.restored, Notarized: s.engine.Notarized(),
		Lacks: len(s.store.lacking) > 0 || s.store.gapPages() > 0,
	}
	if s.hasRenounced() {
		state.Renounced = s.renounced.recovery
	}
	if s.store.last == nil {
		return state
	}
	end := n.EndAt(finalHeader(s.store.last))
	tail, notarization, after := s.engine.Tail()
	if len(tail) > 0 {
		end = wire.LogEnd{Final: finalHeader(s.store.last), Tail: tail, Notarization: notarization}
	}
	s.setTip(state, end, after)
	state.Notarized = max(state.Notarized, end.View())
	return state
}

func finalHeader(entry *ledger.Entry) wire.FinalHeader {
	return wire.FinalHeader{Header: entry.Block.Header, Finality: entry.Finality}
}

// setTip is given the state after the end, or a later one. The node's own amendments go first, since only they have the
// proofs of hand-overs.
func (s *sequencer) setTip(state *wire.LogState, end wire.LogEnd, after *ledger.State) {
	proven, all := s.cfg.Network.Amendments(), after.Registry().Amendments()[:end.Last().Registry.Changes]
	count := min(len(proven), len(all))
	state.Tip, state.Amendments = &end, append(proven[:count:count], all[count:]...)
}

// hasRenounced reports whether the node has left the era that it runs in.
func (s *sequencer) hasRenounced() bool { return s.renounced.era.Compare(s.cfg.Network.EraRank()) > 0 }

// renounce signs once its word, and the blocks that the era keeps, are on disk.
func (s *sequencer) renounce(r *wire.Recovery, done func(wire.Endorsement, error)) {
	n := s.cfg.Network.Clone()
	var signed wire.Endorsement
	var era wire.EraRank
	answer := func(err error) {
		if err != nil {
			signed = wire.Endorsement{}
		}
		done(signed, err)
	}
	s.judge(func() error {
		kept, err := r.Check(n)
		if err != nil {
			return err
		} else if seat, _ := kept.Seat(s.cfg.Key.Public()); seat != s.cfg.Self {
			return errNoSeat
		}
		era, signed = r.Era.Rank(n), wire.Endorsement{Index: s.cfg.Self.Index, Signature: s.cfg.Key.Sign(r.Era.RenunciationDigest(n))}
		return nil
	}, func(err error) {
		if err != nil || era == s.renounced.era {
			answer(err)
		} else if err := s.mayRenounceFor(&r.Era); err != nil {
			answer(err)
		} else {
			s.leaveEra(renunciation{r, era}, answer)
		}
	})
}

func (s *sequencer) mayRenounceFor(e *wire.Era) error {
	n, own := s.cfg.Network, s.logState()
	switch rank := e.Rank(n); {
	case rank.Compare(s.renounced.era) < 0 || rank.Compare(n.EraRank()) <= 0:
		return errSuperseded
	case !own.Whole && e.Time.Add(planSlack) < s.startedAt: // or a second restore could run the same era again
		return errOldPlan
	case !e.Lossless && own.Tip != nil && own.Tip.Last().Time > e.LostUntil:
		return errStale
	case !e.Lossless:
		return nil
	case !own.Whole:
		return errNotWhole
	case own.Notarized > e.Kept.View():
		return errStale
	}
	return e.Kept.Verify(n) // views can be compared only within one log
}

func (s *sequencer) stopVoting(durable func()) {
	s.cfg.Log.Warn("the admins are recovering the network, and this node votes again only in the new era")
	s.engine.Renounce(durable)
}

func (s *sequencer) leaveEra(r renunciation, done func(error)) {
	s.judging = true
	s.stopVoting(func() {
		s.judging = false
		s.judge(func() error {
			return disklog.WriteFile(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, node.RenouncedFile), codec.Encode(r.recovery))
		}, func(err error) {
			if err == nil {
				s.renounced = r
			}
			done(err)
		})
	})
}

// dropBackupMark follows the moment at which a restored node has joined a running log.
func (s *sequencer) dropBackupMark() {
	if !s.restored || !s.engine.CaughtUp() {
		return
	}
	s.restored = false
	var err error
	s.cfg.Work(func() { err = removeBackupMark(s.cfg) }, func() {
		if err != nil {
			s.cfg.Stop(fmt.Errorf("removing the mark of a backup: %w", err))
		}
	})
}
