package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestScheduleGivesEachRequestOnceItIsDueAndWithinATick(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s schedule
		var held []*request
		now := time.Duration(1)
		span := rapid.OneOf(rapid.Int64Range(0, int64(3*tick)), rapid.Int64Range(0, int64(3*wheelTicks*tick)))
		remove := func(r *request) {
			s.remove(r)
			held = slices.DeleteFunc(held, func(other *request) bool { return other == r })
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				held = append(held, new(request))
				s.add(held[len(held)-1], now+time.Duration(span.Draw(t, "wait")))
			},
			"remove": func(t *rapid.T) {
				if len(held) > 0 {
					remove(held[rapid.IntRange(0, len(held)-1).Draw(t, "which")])
				}
			},
			"pass": func(t *rapid.T) {
				now += time.Duration(span.Draw(t, "time"))
				for _, r := range s.overdue(now) {
					require.LessOrEqual(t, r.due, now)
					remove(r)
				}
				for _, r := range held {
					require.Greater(t, r.due, now-tick)
				}
			},
			"": func(t *rapid.T) {
				require.Equal(t, len(held), s.count)
				require.Len(t, s.all(), len(held))
			},
		})
	})
}
