package client_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/knownbug"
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

func TestAGatewayThatOnlySavesForOneOfItsChainsIsLeftSoon(t *testing.T) {
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		deafToChainOne := func(m *frame.Reply, tag uint64, s *wire.Submission) {
			if s.Header.LastChain() == 1 {
				savesAndNoMore(m, tag, s)
			} else {
				commits(m, tag, s)
			}
		}
		c := dial(t, newFakes(t, deafToChainOne, commits), client.Options{})
		began, wait := time.Now(), sendAll(t, c, 20, "chain-1")
		for range 10 {
			time.Sleep(100 * time.Millisecond)
			require.NoError(t, sendAll(t, c, 1, "chain-5")()) // which has the same usual gateway
		}
		require.NoError(t, wait())
		took = time.Since(began)
	})
	var broken error
	if took > 2*time.Second {
		broken = fmt.Errorf("the outcomes took %v beside a sound gateway", took)
	}
	knownbug.Shows(t, broken)
}
