package server

import (
	"time"

	"harborline.example/harborline/client"
)

// maxFirstLag is how far behind its chain a server may be when it begins to answer.
const maxFirstLag = 2 * time.Second

// catchUp tells when a follower has reached the present. The chain goes on meanwhile, so that takes laps, each to the slot that was
// the newest at its start. After a lap, the follower is as far behind as the lap was long.
type catchUp struct {
	newest func() client.Slot

	goal  client.Slot
	began time.Time
	// idle holds while a lap after the first has had no outcome. Such a lap is long only because a quiet chain's watchers hear seldom.
	idle bool
}

func newCatchUp(newest func() client.Slot) *catchUp {
	return &catchUp{newest: newest, goal: newest(), began: time.Now()}
}

// endsWith takes each span once the follower has it.
func (c *catchUp) endsWith(span *client.Span) bool {
	if c.idle = c.idle && len(span.Outcomes) == 0; span.Until < c.goal {
		return false
	} else if c.idle || time.Since(c.began) <= maxFirstLag {
		return true
	}
	c.goal, c.began, c.idle = c.newest(), time.Now(), true
	return span.Until >= c.goal
}
