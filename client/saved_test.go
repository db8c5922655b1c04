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
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, savesAndNoMore, commits), client.Options{})
		began := time.Now()
		require.NoError(t, sendAll(t, c, 20, "chain-1")())
		took = time.Since(began)
	})
	var broken error
	if took > 2*time.Second {
		broken = fmt.Errorf("the outcomes took %v beside a sound gateway", took)
	}
	knownbug.Shows(t, broken)
}
