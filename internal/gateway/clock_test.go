package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
)

func TestAGatewayWhoseClockIsBehindGoesByTheLog(t *testing.T) {
	w := newWorld(t)
	w.Run(time.Second)
	session := w.Node(w.Network.Gateways().Nodes[0]).Core.(*gateway.Gateway).Open("user", func([]gateway.Update) {})
	_, refused := session.Check(w.Now().Add(-8*time.Hour), []gateway.Submission{
		{Tag: 1, Bytes: codec.Encode(w.sign(time.Minute, add(1)))}, {Tag: 2, Bytes: codec.Encode(w.sign(time.Hour, add(1)))},
	})
	require.Len(t, refused, 1)
	require.EqualValues(t, 2, refused[0].Tag)
	require.Equal(t, refusal.ExpiryTooFar, refused[0].Refusal.Code)
}
