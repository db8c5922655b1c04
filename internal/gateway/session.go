package gateway

import (
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/refusal"
)

// maxOpenTags bounds one session's unanswered submissions: six seconds of 40,000 a second.
const maxOpenTags = 1 << 18

// Submission is an encoded submission, under a tag that no open submission of its session has.
type Submission struct {
	Tag         uint64
	Bytes       []byte // the gateway keeps them, so they must not change
	Provisional bool   // its provisional results are wanted
}

// Session is one stream's or call's submissions. Each gets exactly one last update, unless it is cancelled first.
type Session interface {
	// Check judges submissions but for their signatures, and may be called from any goroutine. Arrived is when the
	// oldest reached the server. It returns the refusals, and the event that takes the others in, or nil.
	Check(arrived time.Time, list []Submission) (submit func(), refused []Update)
	// Cancel is an event. It ends the interest in those of some tags that are open, and returns their number. It
	// withdraws no submission.
	Cancel(tags []uint64) int
	// Close is an event. It cancels all tags, and nothing is delivered or taken in after it.
	Close()
}

// Open starts a session, and may be called from any goroutine. Sessions of one caller share that caller's part of each
// window, and any comparable value names a caller. Deliver is called at the end of each turn that has updates. It must
// not block, call the gateway or keep the slice.
func (g *Gateway) Open(_ any, deliver func([]Update)) Session {
	return &session{g: g, deliver: deliver, open: map[uint64]Cancel{}}
}

type session struct {
	g       *Gateway
	deliver func([]Update)
	open    map[uint64]Cancel
	updates []Update
}

func (s *session) Check(arrived time.Time, list []Submission) (submit func(), refused []Update) {
	var passed []Submission
	var checked []Checked
	for _, one := range list {
		c := s.g.Check(arrived, [][]byte{one.Bytes})[0]
		if c.Refusal != nil {
			refused = append(refused, Update{Tag: one.Tag, ID: c.ID, Stage: Refused, Refusal: c.Refusal})
		} else {
			passed, checked = append(passed, one), append(checked, c)
		}
	}
	if len(passed) == 0 {
		return nil, refused
	}
	return func() {
		for i := 0; i < len(passed) && s.open != nil; i++ {
			s.submit(passed[i], &checked[i])
		}
	}, refused
}

func (s *session) submit(one Submission, c *Checked) {
	if _, taken := s.open[one.Tag]; taken {
		s.put(Update{Tag: one.Tag, Stage: Refused, Refusal: refusal.New(refusal.Malformed, "tag %d is in use", one.Tag)})
		return
	}
	if len(s.open) >= maxOpenTags {
		c.Refusal = errOverloaded
	}
	over := false
	cancel := s.g.Submit(c, func(u Update) {
		if u.Tag, over = one.Tag, u.Stage.Last(); over {
			delete(s.open, one.Tag)
		}
		if u.Stage != Provisional || one.Provisional {
			s.put(u)
		}
	})
	if !over {
		s.open[one.Tag] = cancel
	}
}

func (s *session) put(u Update) {
	if len(s.updates) == 0 {
		s.g.told = append(s.g.told, s)
	}
	s.updates = append(s.updates, u)
}

func (s *session) Cancel(tags []uint64) (count int) {
	for _, tag := range tags {
		if cancel := s.open[tag]; cancel != nil {
			cancel()
			delete(s.open, tag)
			count++
		}
	}
	return count
}

func (s *session) Close() {
	s.Cancel(slices.Sorted(maps.Keys(s.open)))
	s.open = nil
}

func (g *Gateway) deliverUpdates() {
	for _, s := range g.told {
		if s.open != nil {
			s.deliver(s.updates)
		}
		s.updates = nil
	}
	g.told = nil
}
