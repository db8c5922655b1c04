package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
)

func TestAGatewayWhoseClockIsBehindGoesByTheLog(t *testing.T) {
	w := newWorld(t)
	w.Run(time.Second)
	last := map[uint64]gateway.Update{}
	w.on(0, func(g *gateway.Gateway) {
		session := g.Open("user", func(updates []gateway.Update) {
			for _, u := range updates {
				last[u.Tag] = u
			}
		})
		submit, refused := session.Check(w.Now().Add(-8*time.Hour), []gateway.Submission{
			{Tag: 1, Bytes: codec.Encode(w.sign(time.Minute, add(1)))}, {Tag: 2, Bytes: codec.Encode(w.sign(time.Hour, add(1)))},
		})
		require.Empty(t, refused)
		submit()
	})
	w.Run(time.Second)
	require.True(t, last[1].Stage != gateway.Refused || last[1].Refusal.Retryable(), "%v", last[1].Refusal)
	require.Equal(t, refusal.ExpiryTooFar, last[2].Refusal.Code)
}
