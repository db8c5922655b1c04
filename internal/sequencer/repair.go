package sequencer

import (
	"errors"

	"harborline.example/harborline/internal/protocol/ledger"
)

// repairer fetches damaged pages again, one at a time. Others are noticed again when they are next read.
type repairer struct {
	*losses
	fetch   *pageFetch
	reading bool // the page before, for its state
}

func newRepairer(l *losses) *repairer {
	r, h := &repairer{losses: l}, l.history
	r.fetch = h.newFetch(func(p *page) {
		h.metrics.repairedPages.Inc()
		h.store.put(p)
		h.store.with(h.cfg.Self, p.state.Slot+1, func(*page) {}) // damage often spans several pages
	})
	return r
}

func (r *repairer) busy() bool { return r.reading || r.fetch.active() }

// repair may have to begin with the page before.
func (r *repairer) repair(number pageNumber) {
	if r.busy() || r.store.file.givenUp(number) {
		return
	}
	r.reading = true
	r.baseOf(number, func(base *ledger.State) {
		if r.reading = false; base != nil {
			r.cfg.Log.Warn("stored slots are damaged, and will be fetched from peers", "from", base.Slot+1)
			r.fetch.start(base, number+1)
		} else if errors.Is(r.store.failure, errPageDamaged) {
			r.repair(number - 1)
		}
	})
}
