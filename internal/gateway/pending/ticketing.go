package pending

import (
	"time"

	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/gateway/batching"
	"harborline.example/harborline/internal/protocol/refusal"
)

// A bundle that may hold a hot key is blocked in admission's queues until it has its ticket. That is asked for only once its
// signatures hold, or a forger could take the room of keys that only their owner can write.

// unchecked has each caller's blocked bundles whose signatures are yet to be checked, oldest first. One check runs for each
// caller that is listed, so a flood delays only its own caller.
type unchecked map[admission.Caller][]*batching.Submission

// block is admission's Wait for a flight that needs a ticket.
func (t *Table) block(f *flight, now time.Time) (*admission.Waiter, *refusal.Error) {
	waiter, no := t.cfg.Admission.Block(f, f.claims, now)
	if no != nil {
		return nil, no
	}
	caller := f.claims[0].Caller()
	if no = t.tickets.Reserve(f.ticket, caller); no != nil {
		t.cfg.Admission.Drop(waiter)
		return nil, no
	}
	if t.unchecked[caller] = append(t.unchecked[caller], &f.Submission); len(t.unchecked[caller]) == 1 {
		t.checkBlocked(caller)
	}
	return waiter, nil
}

func (t *Table) checkBlocked(caller admission.Caller) {
	batching.CheckAhead(t.cfg.Env, t.unchecked[caller], func(checked []*batching.Submission) {
		for _, s := range checked {
			t.askTicket(s.Handle.(*flight))
		}
		if t.unchecked[caller] = t.unchecked[caller][len(checked):]; len(t.unchecked[caller]) > 0 {
			t.checkBlocked(caller)
		} else {
			delete(t.unchecked, caller)
		}
	})
}

// askTicket takes a blocked flight whose signatures have been checked.
func (t *Table) askTicket(f *flight) {
	if f.BadLeg() < 0 {
		t.tickets.Ask(f.ticket, t.cfg.Now(), func(no *refusal.Error) { t.ticketAnswered(f, no) })
		return
	}
	t.tickets.Unreserve(f.ticket)
	t.cfg.Admission.Drop(f.waiter)
	t.waiting.remove(f)
	t.refuseForged(f, f.BadLeg())
}

func (t *Table) ticketAnswered(f *flight, no *refusal.Error) {
	if no == nil {
		t.cfg.Admission.Unblock(f.waiter)
		return
	}
	t.cfg.Admission.Drop(f.waiter)
	if t.waiting.remove(f); len(f.watchers) > 0 {
		t.refuseUnlessSaved(f, f.ticket.Chain, no, nil)
	}
	t.dropIfUnwatched(f)
}
