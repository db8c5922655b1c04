package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/wire"
)

// savesAndNoMore is a gateway that hears too few of a chain's executors.
func savesAndNoMore(m *frame.Reply, tag uint64, _ *wire.Submission) {
	m.Saved = append(m.Saved, frame.Saved{Place: place, Tags: []uint64{tag}})
}

func TestASavedSubmissionTriesAnotherGatewayWithinAShortTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, savesAndNoMore, commits), client.Options{Timeout: 3 * time.Second})
		var waits []func() error
		for range 100 {
			waits = append(waits, sendAll(t, c, 1, "chain-1"))
			time.Sleep(100 * time.Millisecond)
		}
		for _, wait := range waits {
			require.NoError(t, wait())
		}
	})
}

func TestAShortTimeoutResendsASavedSubmissionOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, savesAndNoMore, savesAndNoMore)
		c := dial(t, gateways, client.Options{Timeout: 4 * time.Second})
		requireError(t, sendAll(t, c, 1, "chain-1")(), client.CodeTimeout, false)
		require.EqualValues(t, 2, gateways[0].received.Load()+gateways[1].received.Load())
	})
}

func TestAGatewayThatOnlySavesIsLeftSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, savesAndNoMore, commits), client.Options{})
		began := time.Now()
		require.NoError(t, sendAll(t, c, 20, "chain-1")())
		require.Less(t, time.Since(began), 2*time.Second)
	})
}

// The chain pauses until the timeout's last second. The other gateway cannot find the saved copy, and sheds the resend.
func TestTheGatewayThatSavedASubmissionIsHeardUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lagging := refuses(client.CodeChainLagging, 2*time.Second)
		gateways := newFakes(t, swallows, lagging)
		first := gateways[0]
		first.unasked = make(chan *frame.Reply, 1)
		first.set(func(m *frame.Reply, tag uint64, s *wire.Submission) {
			savesAndNoMore(m, tag, s)
			first.set(lagging)
			time.AfterFunc(2900*time.Millisecond, func() {
				late := &frame.Reply{FinalHeader: present()}
				addFinal(late, tag, commitOf(s))
				first.unasked <- late
			})
		})
		c := dial(t, gateways, client.Options{Timeout: 3 * time.Second})
		require.NoError(t, sendAll(t, c, 1, "chain-1")())
		require.Positive(t, gateways[1].received.Load())
	})
}
