package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/consensus"
	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

const (
	// catchUpPages is how many pages may wait for the disk before catching up and repairs pause.
	catchUpPages = 16
	// repairRetry is the least that a repair waits for one peer.
	repairRetry = 250 * time.Millisecond
)

// history passes slots between sequencers: to one that is behind, or has a damaged page.
type history struct {
	cfg     node.Config
	metrics *metrics
	store   *store
	engine  *consensus.Engine

	ahead, repairs portions // the requests for new slots, and for those of a damaged page
	verifying      [wire.MaxMembers]bool
	// adopting is when the check of new slots began, or zero. It holds the next request back, but no longer than a
	// peer's silence would, since the slots may be forged.
	adopting  time.Time
	rereading bool

	// One page is repaired at a time. Others are noticed again when they are next read.
	repairing bool
	mended    *page // what has come of it so far
}

func (h *history) serve(to wire.NodeID, ask *wire.AskHistory) {
	reply := &wire.History{Last: h.store.state.Slot}
	if ask.From == 0 || ask.From > reply.Last {
		h.cfg.Send(reply, to)
		return
	}
	limit := min(cmp.Or(int(ask.Bytes), maxHistoryBytes), maxHistoryBytes)
	h.store.onward(to, ask.From, func(p *page) {
		for slot, bytes := ask.From, 0; p != nil && slot <= reply.Last; p = h.store.held(slot) {
			for _, entry := range p.from(slot) {
				if bytes > limit || len(reply.Slots) == wire.MaxHistoryAtOnce {
					h.cfg.Send(reply, to)
					return
				}
				reply.Slots, bytes, slot = append(reply.Slots, entry.FinalBlock), bytes+entry.Bytes(), slot+1
			}
		}
		h.cfg.Send(reply, to)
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
	if h.rereading || number >= store.listed || !h.diskKeepsUp() {
		return
	}
	h.rereading = true
	var p *page
	h.cfg.Work(func() { p, _ = store.file.read(store.archive.from, number) }, func() {
		if h.rereading = false; p == nil { // the next tick tries again
			return
		}
		slots := make([]wire.FinalBlock, len(p.entries))
		for i, entry := range p.entries {
			slots[i] = entry.FinalBlock
		}
		if h.engine.Adopt(slots); store.state.Slot >= p.state.Slot {
			h.reread()
		}
	})
}

func (h *history) diskKeepsUp() bool { return len(h.store.unwritten) < catchUpPages }

func (h *history) receive(from wire.NodeID, m *wire.History) {
	if h.verifying[from.Index] {
		return
	}
	// The slots of a later epoch can be verified only once its hand-over has been adopted.
	epoch := h.cfg.Network.Epoch()
	m.Slots = slices.DeleteFunc(m.Slots, func(f wire.FinalBlock) bool { return f.Block.Header.View.Epoch() > epoch })
	slots := slotsAfter(h.store.state, m.Slots)
	if len(m.Slots) == 0 {
		h.ahead.lacked(from)
	} else if len(slots) > 0 {
		if h.ahead.answered(&h.cfg, from) {
			h.adopting = h.cfg.Now()
		}
		h.verify(from, slots, func() {
			h.metrics.fetchedSlots.Add(float64(len(slots)))
			h.engine.Adopt(slots)
			if h.adopting = (time.Time{}); m.Last > h.store.state.Slot {
				h.catchUp(h.engine.Peer())
			}
		})
	} else if p := h.mended; p != nil {
		slots = slotsAfter(p.state, m.Slots)
		if slots = slots[:min(len(slots), pageSlots-len(p.entries))]; len(slots) > 0 {
			h.repairs.answered(&h.cfg, from)
			h.verify(from, slots, func() { h.mend(slots) })
		}
	}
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
	h.cfg.Work(func() {
		forged = slices.ContainsFunc(slots, func(f wire.FinalBlock) bool {
			header := &f.Block.Header
			return f.Block.Body.Digest() != header.Body || f.Finality.Verify(h.cfg.Network, header) != nil
		})
	}, func() {
		if h.verifying[from.Index] = false; forged {
			h.metrics.refused.WithLabelValues("forged history").Inc()
		} else {
			proven()
		}
	})
}

// repair fetches a damaged page again. Its base state comes from the page before, which may need repair first.
func (h *history) repair(number pageNumber) {
	if h.repairing {
		return
	}
	begin := func(base *ledger.State) {
		h.cfg.Log.Warn("stored slots are damaged, and will be fetched from peers", "from", base.Slot+1)
		h.repairing, h.mended = true, newPage(base)
		h.keepRepairing(h.mended)
	}
	if number == 0 {
		begin(ledger.Genesis(h.cfg.Network))
		return
	}
	h.repairing = true
	h.store.with(h.cfg.Self, number.before(), func(previous *page) {
		if h.repairing = false; previous != nil {
			begin(previous.state)
		} else if errors.Is(h.store.failure, errPageDamaged) {
			h.repair(number - 1)
		}
	})
}

func (h *history) keepRepairing(p *page) {
	if h.mended == p {
		h.askForRepair()
		h.cfg.After(repairRetry, func() { h.keepRepairing(p) })
	}
}

func (h *history) askForRepair() {
	if h.mended != nil && h.repairs.due(h.cfg.Now(), repairRetry) && h.diskKeepsUp() {
		h.repairs.ask(&h.cfg, h.mended.state.Slot+1, h.engine.Peer())
	}
}

func (h *history) mend(slots []wire.FinalBlock) {
	p := h.mended
	for i := 0; p != nil && i < len(slots); i++ {
		if slots[i].Block.Header.Slot != p.state.Slot+1 {
			continue
		}
		if err := p.replay(h.cfg.Network, &slots[i]); err != nil {
			h.cfg.Stop(fmt.Errorf("the final slot %d does not fit this node's log: %w", p.state.Slot+1, err))
			return
		}
		if p.full() {
			h.metrics.repairedPages.Inc()
			h.store.put(p)
			h.repairing, h.mended = false, nil
			h.checkNext(p)
			return
		}
	}
	h.askForRepair()
}

// checkNext reads the page after a repaired one, since damage often spans several.
func (h *history) checkNext(p *page) {
	h.store.with(h.cfg.Self, p.state.Slot+1, func(*page) {})
}
