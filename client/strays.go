package client

import (
	"maps"

	"harborline.example/harborline/internal/wire"
)

// A call whose wait has ended before it was saved may still be with a gateway. The client cannot choose every position, so it holds
// the very bytes of each later call against that one's. If they would not keep it from running late, they are not sent.

// strays has such calls by line and lane. The dispatcher's mutex guards it.
type strays struct {
	lines   map[lineKey]map[uint64]*strayLane
	sweepAt int
}

type strayLane struct {
	ids    map[ID]bool
	rank   uint64    // the highest
	expiry wire.Time // the last
}

// noteEnd takes every request for a submission that later ones no longer wait for.
func (t *strays) noteEnd(r *request, err error) {
	s := r.submission
	if r.outcome != nil || r.taken || CodeOf(err) == CodeExpired || (r.keptOut && isPassed(err)) {
		t.remove(s)
	} else if r.exposed() && !s.ended.Load() {
		t.add(r)
	}
}

func (t *strays) remove(s *Submission) {
	for _, key := range s.lineKeys {
		maps.DeleteFunc(t.lines[key], func(_ uint64, l *strayLane) bool {
			delete(l.ids, s.id)
			return len(l.ids) == 0
		})
	}
}

func (t *strays) drop(key lineKey, such func(highest Position, last wire.Time) bool) {
	maps.DeleteFunc(t.lines[key], func(lane uint64, l *strayLane) bool { return such(Position{lane, uint32(l.rank)}, l.expiry) })
}

func (t *strays) add(r *request) {
	s, at := r.submission, r.positions
	if len(t.lines) >= t.sweepAt {
		maps.DeleteFunc(t.lines, func(key lineKey, _ map[uint64]*strayLane) bool { return len(t.live(s.network, key)) == 0 })
		t.sweepAt = 2 * (len(t.lines) + 1)
	}
	for i, key := range s.lineKeys {
		if !r.keepsOrder(i) {
			continue
		} else if t.lines[key] == nil {
			t.lines[key] = map[uint64]*strayLane{}
		}
		l := t.lines[key][at[i].Lane]
		if l == nil {
			l = &strayLane{ids: map[ID]bool{}}
			t.lines[key][at[i].Lane] = l
		}
		l.ids[s.id], l.rank, l.expiry = true, max(l.rank, at[i].rank()), max(l.expiry, s.body.Header.Expiry)
	}
}

// live drops a line's lanes whose calls have all expired, however far this machine's clock is ahead.
func (t *strays) live(n *Network, key lineKey) map[uint64]*strayLane {
	maps.DeleteFunc(t.lines[key], func(_ uint64, l *strayLane) bool { return l.expiry.Add(maxLead) < wire.TimeOf(Now(n)) })
	return t.lines[key]
}

// check refuses a request that one of them could run after. A resend is no later call.
func (t *strays) check(r *request) *Error {
	if len(t.lines) == 0 || r.inOrder == 0 || r.resend || r.counts || r.exposed() {
		return nil
	}
	var e *Error
	for i, key := range r.submission.lineKeys {
		for lane, l := range t.live(r.submission.network, key) {
			if l.ids[r.submission.id] {
				return nil
			}
			if e == nil && r.keepsOrder(i) && !r.positions[i].keepsOut(Position{lane, uint32(l.rank)}) {
				e = newError(CodeOutOfOrder, "a call of %s that was given up could run after it: send that call again until it has an outcome",
					key.signer)
			}
		}
	}
	return e
}
