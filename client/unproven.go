package client

import (
	"slices"
	"time"
)

// A request leaves its lines on a gateway's word that it is saved. A liar could keep it, and order it after a later call whose position
// does not keep it out. So such a call waits until the log or an outcome bears the word out.
//
// The dispatcher's methods run with its mutex held, unless they take it.

// receipt is the first word that a request is saved.
type receipt struct {
	savedBy         *link
	place           Place
	savedAt         time.Duration
	checked, proven bool // the first is also set while the log is read
}

// noteReceipt comes before the request leaves its lines. Calls that block have no order with those that are made meanwhile.
func (d *dispatcher) noteReceipt(r *request, l *link, place Place, now time.Duration) {
	if r.savedAt != 0 {
		return
	}
	r.receipt = receipt{savedBy: l, place: place, savedAt: now}
	for i := range r.spots {
		if key := r.spots[i].line.key; r.keepsOrder(i) && !r.blocks {
			d.unproven[key] = append(d.unproven[key], r)
		}
	}
}

func (r *request) isSettled() bool { return r.proven || r.finished }

// awaitsProof is awaitsOtherLane for the requests that have left their lines so. It has their receipts checked.
func (d *dispatcher) awaitsProof(r *request) (waits bool) {
	for i := 0; i < len(r.chains) && r.inOrder != 0 && !r.counts && !r.resend && !r.exposed(); i++ {
		if !r.keepsOrder(i) {
			continue
		}
		for _, before := range slices.Backward(d.unproven[lineKey{r.submission.body.Legs[i].Signer, r.chains[i]}]) {
			if before.isSettled() || before.submission.id == r.submission.id {
				continue
			}
			if !r.positions[i].keepsOut(before.positions[slices.Index(before.chains, r.chains[i])]) {
				if waits = true; !before.checked {
					before.checked = true
					d.checkReceipt(before, before.savedBy, before.place)
				}
			} else if !before.resend {
				break
			}
		}
	}
	return waits
}

// checkReceipt reads the log. If that fails, a waiting request has it tried again.
func (c *Client) checkReceipt(r *request, l *link, place Place) {
	c.running.Go(func() {
		saved, err := c.verifier.isSaved(c.ctx, l, r.submission.id, r.chains, place)
		d := c.dispatcher
		now := d.lock()
		defer d.unlock()
		if r.checked, r.proven = err == nil, saved; saved {
			d.settleReceipt(r, now)
		}
	})
}

// settleReceipt follows the proof of a request's receipt, or its end.
func (d *dispatcher) settleReceipt(r *request, now time.Duration) {
	for _, key := range r.submission.lineKeys {
		rest := d.unproven[key]
		for len(rest) > 0 && rest[0].isSettled() {
			rest[0], rest = nil, rest[1:]
		}
		for len(rest) > 0 && rest[len(rest)-1].isSettled() {
			rest[len(rest)-1], rest = nil, rest[:len(rest)-1]
		}
		if len(rest) > 0 {
			d.unproven[key] = rest
		} else {
			delete(d.unproven, key)
		}
		d.wakeFirst(key, now)
	}
}

func (d *dispatcher) wakeFirst(key lineKey, now time.Duration) {
	if l := d.lines[key]; l != nil && l.first.request.behind {
		d.schedule(l.first.request, now)
	}
}
