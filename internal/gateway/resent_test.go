package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
)

func TestAResentBundleIsAnsweredInTwoHops(t *testing.T) {
	w := newRegions(t)
	s := w.decidedBy(0, add(1), add(2))
	w.commits(time.Second, w.submit(1, s))
	w.Run(2 * hop)
	var updates []gateway.Update
	w.on(0, func(g *gateway.Gateway) {
		session := g.Open(w.caller, func(news []gateway.Update) { updates = append(updates, news...) })
		submit, _ := session.Check(w.Now(), []gateway.Submission{{Bytes: codec.Encode(s), Resent: true}})
		submit()
	})
	w.Run(3 * hop)
	require.NotEmpty(t, updates)
	require.Len(t, updates[len(updates)-1].Outcomes, 2)
}
