package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
)

// The log then runs slower than the gateway's clock, which must not look as if the gateway fell behind.
func TestBundlesCommitPromptlyWhileTheLogLosesItsLead(t *testing.T) {
	const lead = 8 * time.Hour
	w := newWorld(t)
	for _, jump := range []time.Duration{lead, 0} {
		for _, id := range w.Network.Storage().Nodes { // or the log would not take the lead
			w.Node(id).Jump = jump
		}
		for _, id := range w.Network.Sequencers().Nodes {
			w.Node(id).Crash()
		}
		for _, id := range w.Network.Sequencers().Nodes {
			w.Node(id).Jump = jump
			require.NoError(t, w.Node(id).Start())
		}
		w.Run(3 * time.Second)
	}
	require.True(t, w.status().Ready)
	for began := w.Now(); w.Now().Sub(began) < 12*time.Second; {
		w.commits(150*time.Millisecond, w.submit(0, w.sign(lead+time.Minute, add(1), add(2))))
	}
	late := w.await(time.Second, w.send(add(1)))
	require.Equal(t, gateway.Expired, late.Stage, "an expiry that does not count from the log's time")

	for _, id := range w.Network.Sequencers().Nodes {
		w.Node(id).Kill()
	}
	w.Run(4 * time.Second)
	require.False(t, w.status().Ready, "a slot from the future does not stay new")
}
