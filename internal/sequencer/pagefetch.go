package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// fetchRetry is the least that a fetch waits for one peer.
	fetchRetry = 250 * time.Millisecond
	// A fetch stays for up to fetchStay with a peer that answers, since that one has read ahead in its archive.
	fetchStay = 2 * time.Second
	// fetchPortion keeps each answer too small to hold up a vote, at either end.
	fetchPortion = 512 << 10
)

// pageFetch gets whole pages from peers, from a base on that is known to be true.
type pageFetch struct {
	*history
	got     func(*page) // is given each full page
	misfit  func(error) // hears that a final slot does not follow the base, which ends the fetch
	backlog int         // the fetch pauses while so many pages wait for the disk

	page      *page      // what has come of the next one, or nil while nothing is wanted
	until     pageNumber // the first that is not wanted
	asks      portions
	source    wire.NodeID
	leaveAt   time.Time
	retrying  bool
	verifying [wire.MaxMembers]bool
}

func (h *history) newFetch(got func(*page)) *pageFetch {
	f := &pageFetch{history: h, got: got, misfit: h.cfg.Stop, backlog: catchUpPages, asks: portions{most: fetchPortion}}
	h.fetches = append(h.fetches, f)
	return f
}

func (f *pageFetch) active() bool { return f.page != nil }

func (f *pageFetch) stop() { f.page = nil }

func (f *pageFetch) start(base *ledger.State, until pageNumber) {
	if f.page, f.until = newPage(base), until; f.retrying {
		f.ask()
	} else {
		f.retry()
	}
}

func (f *pageFetch) retry() {
	if f.retrying = f.active(); f.retrying {
		f.ask()
		f.cfg.After(fetchRetry, f.retry)
	}
}

func (f *pageFetch) ask() {
	now := f.cfg.Now()
	if !f.active() || !f.asks.due(now, fetchRetry) || len(f.store.unwritten) >= f.backlog {
		return
	}
	if left := f.leaveAt.Sub(now); f.asks.owes(f.source) || left <= 0 || left > fetchStay {
		f.source, f.leaveAt = f.peerAfter(f.source), now.Add(fetchStay)
	}
	f.asks.ask(&f.cfg, f.page.state.Slot+1, f.source)
}

// receive takes any answer with slots, also one to another request.
func (f *pageFetch) receive(from wire.NodeID, slots []wire.FinalBlock) {
	if !f.active() {
		return
	} else if len(slots) == 0 {
		f.asks.lacked(from)
	}
	before := f.page
	slots = slotsAfter(before.state, slots)
	slots = slots[:min(wire.Slot(len(slots)), f.until.before()-before.state.Slot)]
	if len(slots) == 0 || f.verifying[from.Index] {
		return
	}
	f.verifying[from.Index] = true
	n := f.cfg.Network.Clone()
	var full []*page
	var rest *page
	var err error
	f.cfg.LongWork(func() { full, rest, err = before.extended(n, slots) }, func() {
		switch f.verifying[from.Index] = false; {
		case errors.Is(err, errNotFinal):
			f.metrics.refused.WithLabelValues("forged history").Inc()
		case f.page != before:
		case err != nil:
			f.stop()
			f.misfit(err)
		default:
			f.cfg.Network.Adopt(n)
			f.asks.answered(&f.cfg, from)
			if f.page = rest; rest.number() == f.until {
				f.stop()
			}
			for _, p := range full {
				f.got(p)
			}
			f.ask()
		}
	})
}

var errNotFinal = errors.New("a slot is not proven to be final")

// extended verifies the slots that follow those of a page, which it leaves as it is, and teaches n their registry. It returns the
// pages that they fill, and the next one. Each proof is checked, since each will be served to followers.
func (p *page) extended(n *wire.Network, slots []wire.FinalBlock) (full []*page, rest *page, _ error) {
	rest = &page{base: p.base, state: p.state, entries: slices.Clone(p.entries)}
	for i := range slots {
		f := &slots[i]
		if f.Block.Header.Slot != rest.state.Slot+1 || f.Verify(n) != nil {
			return nil, nil, errNotFinal
		}
		if err := rest.replay(n, f); err != nil {
			return nil, nil, fmt.Errorf("the final slot %d does not fit this node's log: %w", f.Block.Header.Slot, err)
		}
		if err := learn(n, rest.entries[len(rest.entries)-1], rest.state); err != nil { // the next may be of another committee
			return nil, nil, err
		}
		if rest.full() {
			full, rest = append(full, rest), newPage(rest.state)
		}
	}
	return full, rest, nil
}
