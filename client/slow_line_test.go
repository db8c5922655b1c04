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
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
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

// A gateway that is cut off from the other nodes keeps its heartbeat, and gives up a call only after 10 s.
func TestACallLeavesHalfOfItsTimeToAnotherGateway(t *testing.T) {
	for name, limits := range map[string]struct{ timeout, context time.Duration }{
		"of Timeout": {5 * time.Second, time.Hour}, "of a context": {0, 5 * time.Second},
	} {
		run(t, name, func(t *testing.T) {
			gateways := newFakes(t, commits, commits)
			for _, g := range gateways {
				g.lookup = prove(1, finalSlot, wire.Outcome{ID: wire.ID{7}})
			}
			gateways[0].refusal = func() error {
				time.Sleep(10 * time.Second)
				return errors.New("too few executors answer")
			}
			ctx, cancel := context.WithTimeout(t.Context(), limits.context)
			defer cancel()
			_, err := dial(t, gateways, client.Options{Timeout: limits.timeout}).Lookup(ctx, wire.ID{7}, "chain-1")
			require.NoError(t, err)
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

// behindLines returns a client of two gateways, each behind a line or none. An answer has so many bytes for each query.
func behindLines(t *testing.T, size int, lines ...*sharedLine) (*client.Client, []*fakeGateway) {
	gateways := newFakes(t, commits, commits)
	for i, g := range gateways {
		g.server.line = lines[i]
		g.registry = func() *pb.RegistryResponse {
			return &pb.RegistryResponse{FinalHeader: codec.Encode(finalHeader(network, finalSlot+1, time.Now()))}
		}
		g.editReading = func(_ int, r *wire.SignedReading) {
			r.Statement.Result = make([]byte, size)
			*r = *signReading(r.Statement)
		}
	}
	c := dial(t, gateways, client.Options{})
	time.Sleep(5 * time.Second)
	return c, gateways
}

// readTogether returns how long so many reads take, each of so many queries.
func readTogether(t *testing.T, c *client.Client, reads, queries int) time.Duration {
	began := time.Now()
	var calls sync.WaitGroup
	for range reads {
		calls.Go(func() { assert.NoError(t, readWithin(t, c, time.Hour, "long", queries)) })
		time.Sleep(100 * time.Millisecond)
	}
	calls.Wait()
	return time.Since(began)
}

// The first two cases have 1.5 MB of answers, which a thin line carries in 30 s.
func TestLongAnswersOnThinLines(t *testing.T) {
	thin := func() *sharedLine { return &sharedLine{byteTime: 20 * time.Microsecond} }
	run(t, "reads that queue on one line to all gateways take little more than their bytes", func(t *testing.T) {
		line := thin()
		c, _ := behindLines(t, 1700, line, line)
		require.Less(t, readTogether(t, c, 6, 128), 38*time.Second)
	})
	run(t, "so does one read", func(t *testing.T) {
		line := thin()
		c, _ := behindLines(t, 6*2000, line, line)
		require.Less(t, readTogether(t, c, 1, 128), 38*time.Second)
	})
	for name, queries := range map[string]int{"many queries": 128, "one query": 1} {
		for congested := range 2 {
			run(t, "a congested gateway is passed by, with "+name, func(t *testing.T) {
				lines := make([]*sharedLine, 2)
				lines[congested] = thin()
				c, _ := behindLines(t, wire.MaxAnswerBytes/queries, lines...)
				require.Less(t, readTogether(t, c, 6, queries), 3*time.Second)
			})
		}
	}
	run(t, "also if the other needs some seconds", func(t *testing.T) {
		congested := thin()
		c, _ := behindLines(t, 1700, congested, thin())
		congested.mu.Lock()
		congested.byteTime *= 7 // only now, or the gateway would count as far
		congested.mu.Unlock()
		require.Less(t, readTogether(t, c, 2, 128), 14*time.Second)
	})
	run(t, "also by many reads, if the other is far", func(t *testing.T) {
		c, gateways := behindLines(t, 4000, thin(), nil)
		gateways[1].lag.Store(int64(time.Second))
		require.Less(t, readTogether(t, c, 24, 64), 9*time.Second)
	})
	run(t, "so is one that freezes, though the other is slow too", func(t *testing.T) {
		c, gateways := behindLines(t, 1700, thin(), thin())
		gateways[0].frozen.Store(true)
		require.Less(t, readTogether(t, c, 1, 128), 12*time.Second)
	})
}

func TestLongAnswersToFewQueriesShareAThinLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &sharedLine{byteTime: 20 * time.Microsecond}
		c, _ := behindLines(t, wire.MaxAnswerBytes, line, line)
		require.Less(t, readTogether(t, c, 6, 1), 38*time.Second) // the line carries them in 31 s
	})
}

func TestASubmissionDoesNotWaitOutACongestedGateway(t *testing.T) {
	submit := func(t *testing.T, lags ...time.Duration) (slowest time.Duration, copies int64) {
		gateways := newFakes(t, commits, commits)
		c := dial(t, gateways, client.Options{})
		time.Sleep(5 * time.Second)
		for i, lag := range lags {
			gateways[i].lag.Store(int64(lag))
		}
		var calls sync.WaitGroup
		var mu sync.Mutex
		for range 40 {
			calls.Go(func() {
				began := time.Now()
				mustCommit(t, c, build(t, "chain-1"))
				mu.Lock()
				defer mu.Unlock()
				slowest = max(slowest, time.Since(began))
			})
			time.Sleep(time.Second)
		}
		calls.Wait()
		return slowest, gateways[0].received.Load() + gateways[1].received.Load()
	}
	run(t, "while another is well", func(t *testing.T) {
		slowest, _ := submit(t, 8*time.Second)
		require.Less(t, slowest, 2*time.Second)
	})
	run(t, "but is seldom resent if all are congested", func(t *testing.T) {
		_, copies := submit(t, 3*time.Second, 3*time.Second)
		require.Less(t, copies, int64(60))
	})
}

func TestAnAnswerThatTakesOverHalfOfTheTimeoutArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &sharedLine{byteTime: 20 * time.Microsecond}
		c, _ := behindLines(t, 21_000, line, line)
		// The line carries it in 55 s, of the 90.
		require.NoError(t, readWithin(t, c, time.Hour, "long", 128))
	})
}

func TestAnAnswerThatTakesMostOfTheTimeoutArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &sharedLine{byteTime: 20 * time.Microsecond}
		c, _ := behindLines(t, 30_000, line, line)
		require.NoError(t, readWithin(t, c, time.Hour, "long", 128)) // the line carries it in 77 s, of the 90
	})
}

func TestALookupDoesNotWaitOutAGatewayThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		gateways[1].lookup = prove(1, finalSlot, wire.Outcome{ID: wire.ID{7}})
		gateways[0].refusal = func() error {
			time.Sleep(10 * time.Second)
			return errors.New("too few executors answer")
		}
		began := time.Now()
		_, err := dial(t, gateways, client.Options{}).Lookup(t.Context(), wire.ID{7}, "chain-1")
		require.NoError(t, err)
		require.Less(t, time.Since(began), 1500*time.Millisecond)
	})
}

func TestACallStaysAtAGatewayThatOnlyAnswersPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways, asked := newFakes(t, commits, commits), new(atomic.Int64)
		for _, g := range gateways {
			g.onlyAnswers, g.lookup = true, prove(1, finalSlot, wire.Outcome{ID: wire.ID{7}})
			g.refusal = func() error {
				asked.Add(1)
				time.Sleep(900 * time.Millisecond)
				return nil
			}
		}
		_, err := dial(t, gateways, client.Options{}).Lookup(t.Context(), wire.ID{7}, "chain-1")
		require.NoError(t, err)
		require.EqualValues(t, 1, asked.Load())
	})
}
