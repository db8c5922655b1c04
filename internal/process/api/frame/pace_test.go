package frame_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/api/frame"
)

func TestABundleEndsThePauseOfItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := frame.NewPacer()
		began := p.Begin()
		time.AfterFunc(frame.LeastPace/4, p.Urge)
		p.Pause(1)
		require.Equal(t, frame.LeastPace/4, time.Since(began))

		p.Urge()
		began = p.Begin()
		p.Pause(1)
		require.Equal(t, frame.LeastPace, time.Since(began), "that frame took the bundle")
	})
}

func TestBundlesAtMostDoubleAStreamsFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const paces = 1000
		p, frames := frame.NewPacer(), 0
		for end := time.Now().Add(paces * frame.LeastPace); p.Begin().Before(end) && frames < 3*paces; frames++ {
			p.Urge()
			p.Pause(1)
		}
		require.InDelta(t, 2*paces, frames, 4)
	})
}
