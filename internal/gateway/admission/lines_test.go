package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/refusal"
)

// The lines lose packets whenever more than their room is under way. Nothing is ever late.
func TestFullLinesNarrowTheWindowToWhatTheyCarry(t *testing.T) {
	const room = 200
	m, flood := newModel(1), &source{count: 50}
	m.latency = 16 * slot
	run := func(d time.Duration, room int) (served, fullSlots int) {
		for range d / slot {
			if m.view.LinesFull = len(m.unsaved) > room; m.view.LinesFull {
				fullSlots++
			}
			m.run(slot, flood)
			served += flood.served
		}
		return served, fullSlots
	}
	run(4*time.Second, room)
	served, fullSlots := run(20*time.Second, room)
	require.Less(t, fullSlots, 20*perSecond/8)
	require.Greater(t, served, 20*perSecond*room/16*2/3)

	run(5*time.Second, plenty)
	m.run(time.Second, flood)
	require.Zero(t, flood.refused[refusal.Overloaded])
}
