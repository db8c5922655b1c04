package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Its successors miss their leaders too while it is missing. None should have to wait for a resend.
func TestALaneRecoversFromACertificateThatMissedItsLeaders(t *testing.T) {
	w := newWorld(t)
	for _, n := range w.Nodes() {
		n.Busy = true // or every sequencer is sent each certificate
	}
	attempts := w.stream(time.Second, 2*time.Millisecond, add(1))
	const leaders = 3
	lost := 0
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Certificate); ok && lost < leaders {
			lost++
			return nil
		}
		return m
	}
	attempts = append(attempts, w.stream(time.Second, 2*time.Millisecond, add(1))...)
	require.Equal(t, leaders, lost)
	require.Zero(t, w.metric("resent_certificates_total"))
	w.commits(100*time.Millisecond, attempts...)
}
