package client_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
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

func deafToChainOne(m *frame.Reply, tag uint64, s *wire.Submission) {
	if s.Header.LastChain() == 1 {
		savesAndNoMore(m, tag, s)
	} else {
		commits(m, tag, s)
	}
}

// Chain 5 has the same usual gateway as chain 1.
func TestAGatewayThatOnlySavesForOneOfItsChainsIsLeftSoon(t *testing.T) {
	for _, every := range []int{1, 3, 7, 30} { // tenths of a second between chain 1's submissions
		synctest.Test(t, func(t *testing.T) {
			c := dial(t, newFakes(t, deafToChainOne, commits), client.Options{})
			var waiting sync.WaitGroup
			for i := range 100 {
				if i%every == 0 {
					began, wait := time.Now(), sendAll(t, c, 3, "chain-1")
					waiting.Go(func() {
						assert.NoError(t, wait())
						assert.Less(t, time.Since(began), time.Second, "one in %d", every)
					})
				}
				time.Sleep(100 * time.Millisecond)
				require.NoError(t, sendAll(t, c, 1, "chain-5")())
			}
			waiting.Wait()
		})
	}
}

func TestAChainThatNoGatewayHearsCostsFewResendsAndMovesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, deafToChainOne, deafToChainOne)
		c := dial(t, gateways, client.Options{})
		for range 30 {
			sendAll(t, c, 10, "chain-1")
			time.Sleep(100 * time.Millisecond)
			require.NoError(t, sendAll(t, c, 1, "chain-5")())
		}
		require.LessOrEqual(t, int(gateways[1].received.Load()), 8)
	})
}

func TestSavedIsNoGatewaysWord(t *testing.T) {
	for slot, want := range map[client.Slot]int{shownSlot: 20, shownSlot - 1: 0} { // the second has only one of the legs
		synctest.Test(t, func(t *testing.T) {
			log := newFakeLog(t, shownSlot, shownSlot)
			gateways := newFakes(t, func(m *frame.Reply, tag uint64, _ *wire.Submission) {
				m.Saved = append(m.Saved, frame.Saved{Place: client.Place{Slot: slot}, Tags: []uint64{tag}})
			})
			gateways[0].log = log
			gateways[0].registry = func() *pb.RegistryResponse { return &pb.RegistryResponse{FinalHeader: present()} }
			c, told := dial(t, gateways, client.Options{}), make(chan client.Place, 20)
			for range cap(told) {
				require.NoError(t, c.Send(log.s, client.Watch{Saved: func(p client.Place) { told <- p }}))
			}
			time.Sleep(3 * time.Second)
			require.Len(t, told, want)
			require.EqualValues(t, 1, log.fetches.Load())
		})
	}
}
