package client_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

// The dead gateway may have ordered the bundle, so no refusal can end it. The resend that settles it uses up its id.
func TestABundleWhoseGatewayDiesBesideALaggingChainIsNotOvertaken(t *testing.T) {
	var overtaken error
	synctest.Test(t, func(t *testing.T) {
		s, gateways, back := newSender(t), newFakes(t, swallows, swallows), time.Now().Add(2*time.Second)
		c := dial(t, gateways, client.Options{})
		bundle := s.send(c, "chain-1", "chain-3")
		usual := c.UsualGateway(bundle)
		time.Sleep(50 * time.Millisecond)
		gateways[1-usual].set(func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if submission.Header.LegOn(3) < 0 || time.Now().After(back) {
				s.saves(m, tag, submission)
				return
			}
			refuses(client.CodeChainLagging, 400*time.Millisecond)(m, tag, submission)
			m.Refused[len(m.Refused)-1].Refusal.Chain = "chain-3"
		})
		gateways[usual].server.kill()
		time.Sleep(time.Second)
		mustCommit(t, c, s.note(build(t, "chain-1")))
		require.NoError(t, s.disorder())
		if overtaken = s.errs[bundle.ID()]; !errors.Is(overtaken, errOvertaken) {
			require.NoError(t, overtaken)
		}
	})
	knownbug.Shows(t, overtaken)
}
