package pending

import (
	"time"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// doubt is the refusal of a submission by a registry or a time that may have been out of date.
type doubt struct {
	watcher
	id    wire.ID
	no    *refusal.Error
	holds func() bool
}

// doubtOf is given the registry's changes from before the submission was judged.
func (t *Table) doubtOf(w watcher, h *wire.Header, id wire.ID, no *refusal.Error, changes uint32, arrived time.Time) doubt {
	n, expiry := t.cfg.Network, h.Expiry
	if no.Code == refusal.ExpiryTooFar {
		return doubt{w, id, no, func() bool { return tooFar(n, expiry, t.timeAt(arrived)) }}
	}
	return doubt{w, id, no, func() bool { return n.Registry().Changes == changes }}
}

// refuseLater keeps a doubt's tag open until the refusal is confirmed.
func (s *Session) refuseLater(d doubt) {
	t := s.table
	if no := s.openTag(d.tag, nil); no != nil {
		t.cfg.Refused(no)
		s.put(new(d.refusal(d.id, no)))
		return
	}
	f := &flight{state: passive}
	f.ID = d.id
	t.watch(f, d.watcher)
	t.refuseIf(f, d.no, d.holds)
}

// refuseStopped refuses a passive flight for one of its chains' stop.
func (t *Table) refuseStopped(f *flight, no *refusal.Error) {
	t.refuseIf(f, no, func() bool { return t.stopOf(f) == no })
}

func (t *Table) refuseIf(f *flight, no *refusal.Error, holds func() bool) {
	t.cfg.Confirm(no, func() bool { return f.over || holds() }, func(no *refusal.Error) { t.refuse(f, no) })
}
