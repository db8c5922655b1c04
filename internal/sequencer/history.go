package sequencer

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
)

// catchUpPages is how many pages may wait for the disk before catching up pauses.
const catchUpPages = 16

// Trains fill a page in a third of a second, so a node that got one in each answer might never catch up. An answer therefore
// waits up to readOnFor for further pages to be read.
const readOnFor = 50 * time.Millisecond

// farTrip is the round trip from which an idle line is slow to get up to speed.
const farTrip = 20 * time.Millisecond

// history passes slots between sequencers: to one that is behind, or lacks pages.
type history struct {
	cfg     node.Config
	metrics *metrics
	store   *store
	engine  *consensus.Engine
	behind  func(peer wire.NodeID) // is told that further slots are to be had

	encoding map[wire.NodeID]bool // an answer for the node

	fetches   []*pageFetch
	ahead     portions // the requests for new slots
	verifying [wire.MaxMembers]bool
	// adopting is when the check of new slots began, or zero. It holds the next request back, but no longer than a
	// peer's silence would, since the slots may be forged.
	adopting     time.Time
	stayingSince time.Time // with the peer that supplies new slots
	rereading    bool
	reported     wire.Slot // the last slot of the peer that has last supplied new ones, by its word
	withheld     wire.Slot // the latest that a peer has named while it supplied none
}

func (h *history) serve(to wire.NodeID, ask *wire.AskHistory) {
	reply := &wire.History{Last: h.store.state.Slot}
	if ask.From == 0 || ask.From > reply.Last {
		h.cfg.Send(reply, to)
		return
	}
	limit := min(cmp.Or(int(ask.Bytes), maxHistoryBytes), maxHistoryBytes)
	slot, bytes, sent := ask.From, 0, false
	send := func() {
		if !sent {
			sent = true
			h.send(to, reply, bytes)
		}
	}
	var add func(*page)
	add = func(p *page) {
		if p == nil || sent {
			send()
			return
		}
		first := len(reply.Slots) == 0
		for _, entry := range p.from(slot) {
			reply.Slots, bytes, slot = append(reply.Slots, entry.FinalBlock), bytes+entry.Bytes(), slot+1
			if bytes > limit || len(reply.Slots) == wire.MaxHistoryAtOnce || slot > reply.Last {
				send()
				return
			}
		}
		if first {
			h.cfg.After(readOnFor, send)
		}
		h.store.onward(to, slot, add)
	}
	h.store.onward(to, slot, add)
}

// send encodes a long answer beside the loop, where it would hold up votes. It does so for one answer at a time to each node. One that
// asks for more at once is answered on the loop, and its link is then read later.
func (h *history) send(to wire.NodeID, reply *wire.History, bytes int) {
	if bytes < turnBytes || h.encoding[to] {
		h.cfg.Send(reply, to)
		return
	}
	h.encoding[to] = true
	var encoded wire.PreparedHistory
	h.cfg.LongWork(func() { encoded = codec.Append(make([]byte, 0, bytes), reply) }, func() {
		delete(h.encoding, to)
		h.cfg.Send(&encoded, to)
	})
}

// catchUp asks a peer for the next slots. Consensus calls again for as long as some are missing.
func (h *history) catchUp(peer wire.NodeID) {
	now, least := h.cfg.Now(), h.engine.Timeout()
	if h.ahead.due(now, least) && now.Sub(h.adopting) >= least && h.diskKeepsUp() {
		h.ahead.ask(&h.cfg, h.store.state.Slot+1, peer)
	}
}

// reread takes the next slots from the node's own pages, where its start could not read them. One fault can strike all
// sequencers at once, and then no peer has them.
func (h *history) reread() {
	store, number := h.store, pageOf(h.store.state.Slot+1)
	if p := store.remnants[number]; p != nil && p.state.Slot > store.state.Slot { // a recovery has taken the log back to it
		h.engine.Adopt(p.finalBlocks())
	}
	if h.rereading || number >= store.listed || !h.diskKeepsUp() {
		return
	}
	h.rereading = true
	var p *page
	h.cfg.Work(func() { p, _ = store.file.read(store.archive.from, number) }, func() {
		if h.rereading = false; p == nil { // the next tick tries again
			return
		}
		if h.engine.Adopt(p.finalBlocks()); store.state.Slot >= p.state.Slot {
			h.reread()
		}
	})
}

func (h *history) diskKeepsUp() bool { return len(h.store.unwritten) < catchUpPages }

// peerAfter goes round the other sequencers. After none, it names one that is likely to be up.
func (h *history) peerAfter(last wire.NodeID) wire.NodeID {
	if last.Role != wire.RoleSequencer {
		return h.engine.Peer()
	}
	all := h.cfg.Network.Sequencers().Nodes
	next := (int(last.Index) + 1) % len(all)
	if all[next] == h.cfg.Self {
		next = (next + 1) % len(all)
	}
	return all[next]
}

func (h *history) receive(from wire.NodeID, m *wire.History) {
	// The slots of a later epoch can be verified only once its hand-over has been learnt.
	epoch := h.cfg.Network.Epoch()
	m.Slots = slices.DeleteFunc(m.Slots, func(f wire.FinalBlock) bool { return f.Block.Header.View.Epoch() > epoch })
	for _, f := range h.fetches {
		f.receive(from, m.Slots)
	}
	if h.verifying[from.Index] {
		return
	}
	if len(m.Slots) == 0 {
		h.ahead.lacked(from)
		h.withheld = max(h.withheld, m.Last)
	} else if slots := slotsAfter(h.store.state, m.Slots); len(slots) > 0 {
		if h.ahead.answered(&h.cfg, from) {
			h.adopting = h.cfg.Now()
		}
		// A log that lacks a hand-over which the registry has goes on with the old committee. Its first such slot stops the node.
		if at := slices.IndexFunc(slots, func(f wire.FinalBlock) bool { return h.cfg.Network.Contradicts(&f.Block.Header) }); at > 0 {
			slots = slots[:at]
		} else if at == 0 && slots[0].Verify(h.store.state.Registry()) == nil {
			h.engine.Adopt(slots[:1])
			return
		}
		h.verify(from, slots, func() {
			h.metrics.fetchedSlots.Add(float64(len(slots)))
			h.engine.Adopt(slots)
			if h.adopting, h.reported = (time.Time{}), m.Last; m.Last > h.store.state.Slot {
				h.behind(h.nextSource(from))
			}
		})
	}
}

// nextSource stays with a far peer that has answered, for up to fetchStay, since an idle line takes many round trips to get up to speed.
func (h *history) nextSource(last wire.NodeID) wire.NodeID {
	now := h.cfg.Now()
	if h.cfg.Reach(h.cfg.Network.Sequencers()) > farTrip && now.Sub(h.stayingSince).Abs() < fetchStay {
		return last
	}
	h.stayingSince = now
	return h.engine.Peer()
}

// slotsAfter returns the slots from the one that follows a state on.
func slotsAfter(state *ledger.State, slots []wire.FinalBlock) []wire.FinalBlock {
	at := slices.IndexFunc(slots, func(f wire.FinalBlock) bool { return f.Block.Header.Slot == state.Slot+1 })
	if at < 0 {
		return nil
	}
	return slots[at:]
}

// verify calls proven if every slot is final. Each proof is checked, since each will be served to followers.
func (h *history) verify(from wire.NodeID, slots []wire.FinalBlock, proven func()) {
	var forged bool
	h.verifying[from.Index] = true
	h.cfg.LongWork(func() {
		forged = slices.ContainsFunc(slots, func(f wire.FinalBlock) bool { return f.Verify(h.cfg.Network) != nil })
	}, func() {
		if h.verifying[from.Index] = false; forged {
			h.metrics.refused.WithLabelValues("forged history").Inc()
		} else {
			proven()
		}
	})
}
