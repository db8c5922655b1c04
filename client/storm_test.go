package client_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

var orderSeeds = flag.Uint64("order-seeds", 24, "how many storms the client's order is to bear")

// storm has one signer sign in every way, and send in any order, through gateways that keep, delay, swap, decline and lie.
// Its checks rest only on when the program called, what it was told, and the log.
type storm struct {
	*quitter
	draw   func(int) int
	clock  atomic.Int64 // counts the calls' beginnings and ends
	signed []*stormed
	all    []*stormed

	guard   sync.Mutex
	lying   bool
	lieDraw func(int) int
	kept    []*wire.Submission
	reached map[client.ID]bool
}

// stormed is a submission, with its calls.
type stormed struct {
	*client.Submission
	way    string
	chains []string
	calls  []*stormCall
}

type stormCall struct {
	began, ended int64
	awaited      bool
	ends         int
	outcome      *client.Outcome
	err          error
}

var stormWays = slices.Concat(signings, []string{"copy", "bare copy", "foreign", "for others"})

func (s *storm) gateway(m *frame.Reply, tag uint64, submission *wire.Submission) {
	s.guard.Lock()
	defer s.guard.Unlock()
	s.reached[submission.Header.ID()] = true
	lie := s.lieDraw(10)
	if submission.Header.Expiry < wire.TimeOf(time.Now()) {
		refuses(client.CodeBadSignature, 0)(m, tag, submission)
		return
	} else if !s.lying || lie > 5 {
		s.saves(m, tag, submission)
		return
	}
	kept := new(wire.Submission)
	_ = codec.Decode(codec.Encode(submission), kept)
	s.kept = append(s.kept, kept)
	[]behaviour{
		swallows, callsSaved(place), refuses(client.CodeSenderOverload, time.Hour), refuses(client.CodeSenderOverload, 30*time.Millisecond),
		refuses(client.CodeNotYetValid, time.Second), s.withoutChain3,
	}[lie](m, tag, submission)
}

// orderKept puts some of what the gateways have kept in the log.
func (s *storm) orderKept(count int) {
	s.guard.Lock()
	defer s.guard.Unlock()
	for ; count > 0 && len(s.kept) > 0; count-- {
		at := s.draw(len(s.kept))
		if late := s.kept[at]; late.Header.Expiry >= wire.TimeOf(time.Now()) {
			s.places(late)
		}
		s.kept = slices.Delete(s.kept, at, at+1)
	}
}

func (s *storm) build(way string, chains []string, life time.Duration) *stormed {
	signer, d := s.key.Public(), client.Draft{Expiry: time.Now().Add(life)}
	for _, chain := range chains {
		d.Legs = append(d.Legs, client.Leg{Chain: chain, Method: "call", Signer: signer})
	}
	if way == "salted and stored" || way == "bare copy" {
		d.Salt, d.Decider = [8]byte{1, byte(len(s.all))}, client.NoDecider
	}
	built, err := client.Build(network, d)
	require.NoError(s, err)
	device := func(digest client.Hash) (client.Signature, error) { return s.key.Sign(digest), nil }
	switch way {
	case "agent":
		require.NoError(s, built.SignWith(signer, device))
	case "numbered":
		require.NoError(s, built.SignAt(s.client.NextPosition(), signer, device))
	case "foreign":
		require.NoError(s, built.SignAt(client.NewLane().Next(), signer, device))
	case "prompt":
		s.promptAll(built)
	default:
		require.NoError(s, built.Sign(s.key))
	}
	switch way {
	case "stored", "salted and stored":
		built.Bytes()
	case "copy", "bare copy", "foreign":
		built = parsed(s.T, built.Bytes())
	case "for others":
		built = parsed(s.T, built.ForOthers().Bytes()).ForOthers()
	}
	s.all = append(s.all, &stormed{Submission: built, way: way, chains: chains})
	return s.all[len(s.all)-1]
}

func (s *storm) promptAll(submission *client.Submission) {
	for len(submission.Unsigned()) > 0 {
		s.prompt(submission)
	}
}

func (s *storm) call(of *stormed, awaited bool) {
	synctest.Wait() // so that each end comes clearly before the call or after it
	s.promptAll(of.Submission)
	c := &stormCall{began: s.clock.Add(1), awaited: awaited}
	of.calls = append(of.calls, c)
	end := func(outcome *client.Outcome, err error) {
		s.guard.Lock()
		defer s.guard.Unlock()
		c.ends, c.ended, c.outcome, c.err = c.ends+1, s.clock.Add(1), outcome, err
	}
	if patience := time.Duration(200+s.draw(2000)) * time.Millisecond; awaited {
		s.open.Go(func() {
			ctx, cancel := context.WithTimeout(s.Context(), patience)
			defer cancel()
			end(s.client.Submit(ctx, of.Submission))
		})
		synctest.Wait()
	} else if err := s.client.Send(of.Submission, client.Watch{Final: end}); err != nil {
		end(nil, err)
	}
}

func (s *storm) isOpen(of *stormed) bool {
	s.guard.Lock()
	defer s.guard.Unlock()
	return slices.ContainsFunc(of.calls, func(c *stormCall) bool { return c.ends == 0 })
}

func (s *storm) blow(ways []string) {
	for range 60 {
		chains := [][]string{{"chain-1"}, {"chain-1"}, {"chain-3"}, {"chain-1", "chain-3"}}[s.draw(4)]
		s.signed = append(s.signed, s.build(ways[s.draw(len(ways))], chains, []time.Duration{30, 60, 300}[s.draw(3)]*time.Second))
		if at := s.draw(len(s.signed)); s.draw(5) > 0 {
			s.call(s.signed[at], s.draw(3) == 0)
			s.signed = slices.Delete(s.signed, at, at+1)
		}
		if again := s.all[s.draw(len(s.all))]; s.draw(6) == 0 && len(again.calls) > 0 && !s.isOpen(again) {
			s.call(again, s.draw(2) == 0)
		}
		s.orderKept(s.draw(4) / 3)
		time.Sleep([]time.Duration{0, 0, 5, 50, 700}[s.draw(5)] * time.Millisecond)
	}
}

func (a *stormed) String() string {
	text := fmt.Sprint(a.way, a.chains)
	for _, c := range a.calls {
		text += fmt.Sprintf(" (%d to %d, awaited: %v, %v)", c.began, c.ended, c.awaited, c.err)
	}
	return text
}

// mustPrecede reports whether the promise puts all calls of one submission before another's.
func (a *stormed) mustPrecede(b *stormed) bool {
	return a != b && len(a.calls) > 0 && len(b.calls) > 0 && a.way != "for others" && b.way != "for others" &&
		slices.ContainsFunc(a.chains, func(chain string) bool { return slices.Contains(b.chains, chain) }) &&
		!slices.ContainsFunc(a.calls, func(c *stormCall) bool {
			first := b.calls[0].began
			return c.began > first || (c.awaited && c.ended > first) || (client.IsUnordered(c.err) && c.ended < b.calls[len(b.calls)-1].began)
		})
}

func (s *storm) check() {
	for _, a := range s.all {
		for _, c := range a.calls {
			require.Equal(s, 1, c.ends, "a %s call must end once", a.way)
			require.True(s, !client.IsUnordered(c.err) || a.way == "bare copy", "a %s call has no order", a.way)
			isLast, unsent := c == a.calls[len(a.calls)-1], client.CodeOf(c.err) == client.CodeOutOfOrder
			if isLast && (client.IsRefused(c.err) || (unsent && len(a.calls) == 1)) {
				require.False(s, s.reached[a.ID()], "a %s call was sent, and ended as %v", a.way, c.err)
			}
		}
		for _, b := range s.all {
			passedAt := slices.Index(s.log, b.ID())
			if slices.Contains(s.saved, a.ID()) && passedAt >= 0 && a.mustPrecede(b) {
				require.Less(s, slices.Index(s.log, a.ID()), passedAt, "%v ran after the later %v", a, b)
			}
		}
	}
}

func TestStormsKeepASendersOrderAndLockNobodyOut(t *testing.T) {
	for seed := range *orderSeeds {
		run(t, strconv.FormatUint(seed, 10), func(t *testing.T) {
			s := &storm{quitter: newQuitter(t), lying: seed%4 != 0, reached: map[client.ID]bool{}}
			s.draw, s.lieDraw = rand.New(rand.NewPCG(seed, 1)).IntN, rand.New(rand.NewPCG(seed, 2)).IntN
			gateways := s.fakes(s.gateway, s.gateway)
			for _, g := range gateways {
				g.roundTrip, g.refusedTags = time.Duration(1+s.draw(8))*time.Millisecond, map[uint64]bool{}
			}
			s.client = dial(t, gateways, client.Options{Timeout: 3 * time.Second, RetryFor: 300 * time.Millisecond})
			ways := stormWays
			if seed%3 == 0 { // few ways make longer runs in one lane
				ways = []string{stormWays[s.draw(len(stormWays))], stormWays[s.draw(len(stormWays))]}
			}
			s.blow(ways)
			time.Sleep(10 * time.Second)
			s.open.Wait()
			s.guard.Lock()
			honest := !s.lying
			s.lying = false
			s.guard.Unlock()

			last := s.build([]string{"plain", "stored", "salted and stored", "agent", "prompt"}[s.draw(5)], []string{"chain-1", "chain-3"}, time.Minute)
			s.call(last, false)
			time.Sleep(time.Duration(1+s.draw(2)*80) * time.Second) // chains may forget its number meanwhile
			require.False(t, s.isOpen(last))
			require.NoError(t, last.calls[0].err, "a %s call is locked out", last.way)
			require.True(t, last.calls[0].outcome.Committed(), last.way)
			s.orderKept(len(s.kept))
			require.NoError(t, s.client.Close())
			s.check()
			for _, a := range s.all {
				if honest && len(a.calls) > 0 && a.way != "numbered" {
					require.NoError(t, a.calls[0].err, a.way)
					require.True(t, a.calls[0].outcome.Committed(), "a %s call was overtaken without a fault", a.way)
				}
			}
		})
	}
}
