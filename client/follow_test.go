package client_test

import (
	"cmp"
	"context"
	"iter"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// logGateway follows a log that has slot 1,000 as a test begins, and gains one each second.
type logGateway struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
	harborlinev1connect.UnimplementedRegistryServiceHandler
	born time.Time

	cutOff     time.Duration // if not zero, it has heard nothing since so long before the test
	lead       time.Duration // of the log's clock
	away       time.Duration // it refuses all calls for so long
	mute       time.Duration // it has no span for so long
	deafFrom   time.Duration // if not zero, it has no span from then on
	drip       time.Duration // it waits so long before each span
	padding    int           // bytes that are added to each span
	byteTime   time.Duration // of its link
	refusal    func() error
	refusesAll bool // and not only Watch
	watches    atomic.Int64
}

func (g *logGateway) head() (wire.Slot, []byte) {
	at := time.Now()
	if g.cutOff > 0 {
		at = g.born.Add(-g.cutOff)
	}
	slot := wire.Slot(1000 + at.Sub(g.born)/time.Second)
	return slot, codec.Encode(finalHeader(network, slot, at.Add(g.lead)))
}

func (g *logGateway) Registry(context.Context, *pb.RegistryRequest) (*pb.RegistryResponse, error) {
	if g.refusesAll {
		return nil, g.refusal()
	} else if time.Since(g.born) < g.away {
		return nil, (&script{answers: []string{"unavailable 100"}}).call()
	}
	slot, header := g.head()
	return &pb.RegistryResponse{
		Slot: uint64(slot), FinalHeader: header, TimeUs: uint64(wire.TimeOf(time.Now().Add(g.lead - g.cutOff))),
	}, nil
}

func (g *logGateway) watch(ctx context.Context, from wire.Slot, _ uint32, send func(*pb.WatchResponse) error) error {
	if g.watches.Add(1); g.refusal != nil {
		return g.refusal()
	} else if time.Since(g.born) < g.away {
		return (&script{answers: []string{"unavailable 100"}}).call()
	}
	newest, _ := g.head()
	for next := cmp.Or(from, newest+1); ctx.Err() == nil; {
		time.Sleep(g.drip)
		newest, header := g.head()
		if next > newest || time.Since(g.born) < g.mute || (g.deafFrom > 0 && time.Since(g.born) >= g.deafFrom) {
			time.Sleep(time.Second / 2)
			continue
		}
		reply := spanAt(1, next)
		reply.FinalHeader, reply.Outcomes = header, []*pb.WatchResponse_Outcome{{Method: string(make([]byte, g.padding))}}
		next++
		if err := send(reply); err != nil {
			return err
		}
	}
	return nil
}

func dialLogs(t *testing.T, gateways ...*logGateway) *client.Client {
	var fakes []*fakeGateway
	for _, g := range gateways {
		g.born = time.Now()
		mux := http.NewServeMux()
		mux.Handle(harborlinev1connect.NewGatewayServiceHandler(g))
		mux.Handle(harborlinev1connect.NewRegistryServiceHandler(g))
		mux.Handle(frame.Path, watchServer(g.watch))
		server := servePipes(t, mux)
		server.byteTime = g.byteTime
		fakes = append(fakes, &fakeGateway{server: server})
	}
	return dial(t, fakes, client.Options{})
}

// followUntil returns the first slot that a follower is given. It must reach the last in time.
func followUntil(t *testing.T, c *client.Client, from, last wire.Slot, within time.Duration, each func()) (first wire.Slot) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	for span, err := range c.Events(ctx, "chain-1", from) {
		require.NoError(t, err)
		if first = cmp.Or(first, span.From); span.Until >= last {
			break
		}
		each()
	}
	return first
}

func TestAFollowerFromTheNextSlotMissesNothing(t *testing.T) {
	first := func(t *testing.T, gateways ...*logGateway) wire.Slot {
		return followUntil(t, dialLogs(t, gateways...), 0, 1001, time.Minute, func() {})
	}
	run(t, "while the chain is down", func(t *testing.T) {
		require.EqualValues(t, 1001, first(t, &logGateway{mute: 8 * time.Second}))
	})
	run(t, "beside a gateway that is cut off", func(t *testing.T) {
		require.EqualValues(t, 1001, first(t, &logGateway{cutOff: 5 * time.Second}, &logGateway{}))
	})
	run(t, "beside a gateway that refuses, while the other is out for longer than Timeout", func(t *testing.T) {
		liar := &logGateway{refusal: (&script{answers: []string{"malformed"}}).call, refusesAll: true}
		c := dialLogs(t, liar, &logGateway{away: 100 * time.Second})
		require.LessOrEqual(t, followUntil(t, c, 0, 1, 2*time.Minute, func() {}), wire.Slot(1001))
	})
	run(t, "while no gateway answers", func(t *testing.T) {
		require.LessOrEqual(t, first(t, &logGateway{away: 5 * time.Second}), wire.Slot(1001))
	})
}

func TestRefreshPassesOverAGatewayThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slot, err := dialLogs(t, &logGateway{cutOff: 5 * time.Second}, &logGateway{}).Refresh(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1000, slot)
	})
}

func TestAFollowerGoesOn(t *testing.T) {
	run(t, "behind a slow loop", func(t *testing.T) {
		followUntil(t, dialLogs(t, &logGateway{}), 990, 995, time.Hour, func() { time.Sleep(70 * time.Second) })
	})
	run(t, "while the log stands", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, err := range dialLogs(t, &logGateway{cutOff: 2 * time.Minute}).Events(ctx, "chain-1", 5) {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
	})
	run(t, "beside a gateway that asks for a day's wait", func(t *testing.T) {
		liar := &logGateway{refusal: (&script{answers: []string{"overloaded 86400000"}}).call}
		followUntil(t, dialLogs(t, &logGateway{away: 2 * time.Second}, liar), 990, 995, 10*time.Second, func() {})
	})
	run(t, "beside a gateway that drips spans", func(t *testing.T) {
		c := dialLogs(t, &logGateway{drip: 2500 * time.Millisecond}, &logGateway{})
		followUntil(t, c, 990, 1020, 30*time.Second, func() {})
	})
	for deaf := range 2 {
		run(t, "soon after a gateway goes deaf, also if an outage had made it patient", func(t *testing.T) {
			gateways := []*logGateway{{mute: 30 * time.Second}, {mute: 30 * time.Second}}
			gateways[deaf].deafFrom = 40 * time.Second
			followUntil(t, dialLogs(t, gateways...), 1000, 1041, 45*time.Second, func() {})
		})
	}
	run(t, "on a link that takes 40 s for a span", func(t *testing.T) {
		g := &logGateway{padding: 400_000, byteTime: 100 * time.Microsecond}
		followUntil(t, dialLogs(t, g), 990, 992, 5*time.Minute, func() {})
	})
	run(t, "on a link on which a span's header gets too old", func(t *testing.T) {
		g := &logGateway{padding: 400_000, byteTime: 200 * time.Microsecond}
		followUntil(t, dialLogs(t, g), 990, 992, 6*time.Minute, func() {})
	})
}

func TestAnIdleClientKeepsUpWithALogThatIsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lead = 5 * time.Minute
		g := &logGateway{lead: lead}
		c := dialLogs(t, g)
		_, err := c.Refresh(t.Context())
		require.NoError(t, err)
		time.Sleep(9 * time.Minute)
		require.WithinDuration(t, time.Now().Add(lead), client.Now(network), client.DefaultLifetime/4)
		require.NoError(t, c.Close())
		mustCommit(t, dial(t, newFakes(t, commits), client.Options{}), build(t, "chain-1")) // the other tests share the log's clock
	})
}

func TestARegistryThatIsSlowToArriveIsLearnt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		amendment := wire.Amendment{Slot: 5, Change: wire.Change{Revision: 1, Chain: *network.Chain(3)}}
		proven := wire.ProvenRegistry{Amendments: []wire.Amendment{amendment}}
		proven.Header = wire.BlockHeader{Slot: 5, View: 5, Registry: network.Amended(amendment).Registry()}
		ballot := wire.Ballot{Kind: wire.Finalize, View: 5, Block: proven.Header.Hash()}
		proven.Finality.Votes = endorse(network.Sequencers(), ballot.Digest(network))

		g := newFakes(t, commits)[0]
		g.changes, g.registry = 1, func() *pb.RegistryResponse {
			time.Sleep(5 * time.Second)
			return &pb.RegistryResponse{ProvenRegistry: codec.Encode(&proven)}
		}
		options := client.Options{Gateways: []int{0}, URLs: map[int]string{0: g.server.url}, RetryFor: time.Minute}
		c, err := client.New(network.Clone(), options.Dialling(dialPipe))
		require.NoError(t, err)
		defer c.Close()
		mustCommit(t, c, build(t, "chain-1"))
	})
}

func TestAFollowerEndsAtARefusedUpgradeOnlyIfCallsHaveLongPassedMeanwhile(t *testing.T) {
	for name, test := range map[string]struct {
		status      int
		lasts       time.Duration
		calls, ends bool
	}{
		"a dropped route":        {status: http.StatusNotFound, lasts: time.Minute},
		"a limit on connections": {status: http.StatusTooManyRequests, lasts: time.Minute, calls: true},
		"a short refusal":        {status: http.StatusNotFound, lasts: 5 * time.Second, calls: true},
		"no upgrades":            {status: http.StatusUpgradeRequired, lasts: time.Minute, calls: true, ends: true},
	} {
		run(t, name, func(t *testing.T) {
			g, mux := &logGateway{born: time.Now()}, http.NewServeMux()
			mux.Handle(harborlinev1connect.NewGatewayServiceHandler(new(fakeGateway)))
			mux.Handle(frame.Path, watchServer(g.watch))
			proxy := servePipes(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if time.Since(g.born) < test.lasts && (r.URL.Path == frame.Path || !test.calls) {
					w.WriteHeader(test.status)
				} else {
					mux.ServeHTTP(w, r)
				}
			}))
			next, stop := iter.Pull2(dial(t, []*fakeGateway{{server: proxy}}, client.Options{}).Events(t.Context(), "chain-1", 1000))
			defer stop()
			if span, err, _ := next(); test.ends {
				require.ErrorContains(t, err, frame.ErrNoUpgrade.Error())
			} else {
				require.NoError(t, err)
				require.EqualValues(t, 1000, span.From)
			}
		})
	}
}
