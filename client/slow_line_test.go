package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

func TestASubmissionThatIsStillLeavingGetsItsAnswer(t *testing.T) {
	const memo, byteTime = 200_000, 125 * time.Microsecond
	for name, behaviours := range map[string][]behaviour{"one gateway": {commits}, "two": {commits, commits}} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, behaviours...)
			for _, g := range gateways {
				g.server.byteTime = byteTime
			}
			draft := client.Draft{Legs: []client.Leg{{Chain: "chain-1", Method: "pay", Memo: make([]byte, memo)}}}
			c := dial(t, gateways, client.Options{})
			s, err := client.Build(c.Network(), draft, client.GenerateKey())
			require.NoError(t, err)
			began := time.Now()
			mustCommit(t, c, s)
			require.Less(t, time.Since(began), memo*byteTime+2*time.Second)
			time.Sleep(time.Minute)
			var copies int64
			for _, g := range gateways {
				copies += g.received.Load()
			}
			require.EqualValues(t, 1, copies)
		})
	}
}

// A congested line has a long round trip, and so earns more patience than a short timeout has.
func TestAGatewayWithALongRoundTripLeavesTimeForAnother(t *testing.T) {
	for name, behaviours := range map[string][]behaviour{"the first": {swallows, commits}, "the second": {commits, swallows}} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, behaviours...)
			for _, g := range gateways {
				g.roundTrip = 150 * time.Millisecond
			}
			c := dial(t, gateways, client.Options{Timeout: 1500 * time.Millisecond})
			time.Sleep(5 * time.Second)
			mustCommit(t, c, build(t, "chain-1"))
		})
	}
}

// onSlowLines returns a client of two gateways, which answer the query "long" with so many bytes, and a count of their readings.
func onSlowLines(t *testing.T, byteTime time.Duration, size int) (*client.Client, *atomic.Int64) {
	gateways, asked := newFakes(t, commits, commits), new(atomic.Int64)
	for _, g := range gateways {
		g.server.byteTime = byteTime
		g.editReading = func(_ int, r *wire.SignedReading) {
			asked.Add(1)
			if (&wire.Question{Query: "long", Args: []byte("{}")}).Digest() == r.Statement.Question {
				r.Statement.Result = make([]byte, size)
			}
			*r = *signReading(r.Statement)
		}
	}
	c := dial(t, gateways, client.Options{})
	time.Sleep(5 * time.Second)
	return c, asked
}

func readWithin(t *testing.T, c *client.Client, limit time.Duration, name string, queries int) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	_, err := c.Read(ctx, client.ReadOptions{}, slices.Repeat([]client.Query{{Chain: "chain-1", Name: name}}, queries)...)
	return err
}

func TestAShortReadDoesNotWaitBehindAnEarlierAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := onSlowLines(t, 60*time.Microsecond, wire.MaxAnswerBytes)
		require.Error(t, readWithin(t, c, 300*time.Millisecond, "long", 1))
		for range 15 {
			began := time.Now()
			require.NoError(t, readWithin(t, c, time.Hour, "short", 1))
			require.Less(t, time.Since(began), 2*time.Second)
		}
	})
}

func TestALongAnswerLeavesHalfOfAContextsTimeToAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, asked := onSlowLines(t, 60*time.Microsecond, wire.MaxAnswerBytes)
		require.Error(t, readWithin(t, c, 10*time.Second, "long", 1))
		require.GreaterOrEqual(t, asked.Load(), int64(2))
	})
}

func TestLongReadsThatQueueOnOneLineAreNotAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, queries = 6, 128
		c, asked := onSlowLines(t, 20*time.Microsecond, 2<<10)
		var calls sync.WaitGroup
		for range reads {
			calls.Go(func() { assert.NoError(t, readWithin(t, c, time.Hour, "long", queries)) })
			time.Sleep(100 * time.Millisecond)
		}
		calls.Wait()
		var broken error
		if asked.Load() > reads*queries {
			broken = errors.New("a read whose answer waited behind another's was asked again, and the answers share the line")
		}
		knownbug.Shows(t, broken)
	})
}
