package crowd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

const (
	// One user in verifyOneIn is a client of the library. The others speak the stream as it does, and check no signature, since one
	// machine could not check those of all.
	verifyOneIn = 100
	// longestSilence is how long the library lets a gateway go without a span.
	longestSilence = frame.ProgressEvery + 3*time.Second
	credit         = 2 << 20
)

// user is one client of the crowd.
type user struct {
	network *client.Network
	number  int

	mu sync.Mutex
	record.Watcher
	next      []wire.Cursor // for each of its chains
	lastError error
}

func newUser(n *client.Network, number int, watched traffic.Watched, from wire.Cursor) *user {
	return &user{network: n, number: number, Watcher: record.Watcher{Watched: watched}, next: slices.Repeat([]wire.Cursor{from}, len(watched.Chains))}
}

func (u *user) passed(slot wire.Slot) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return !slices.ContainsFunc(u.next, func(c wire.Cursor) bool { return c.Slot <= slot })
}

// conclude follows the end of run.
func (u *user) conclude(last wire.Slot) record.Watcher {
	if u.Failure == "" && !u.passed(last) {
		u.Failure = fmt.Sprintf("it did not reach slot %d; its last error was: %v", last, u.lastError)
	}
	return u.Watcher
}

// note takes the outcomes of one of its chains up to a slot.
func (u *user) note(watch int, until wire.Slot, ids []wire.ID) {
	now := record.Time(time.Now().UnixNano())
	u.mu.Lock()
	defer u.mu.Unlock()
	u.next[watch].Slot = until + 1
	for _, id := range ids {
		u.Sightings = append(u.Sightings, record.Sighting{ID: id, Chain: u.Chains[watch], At: now})
	}
}

func (u *user) fail(err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.Failure = cmp.Or(u.Failure, err.Error())
}

func (u *user) run(ctx context.Context) {
	if u.number%verifyOneIn == 0 {
		u.verify(ctx)
		return
	}
	gateways := slices.Clone(u.network.Gateways().Held())
	rand.Shuffle(len(gateways), func(i, k int) { gateways[i], gateways[k] = gateways[k], gateways[i] })
	var lost time.Time // zero while it is served, and before it first is
	for try, served := 0, false; ; try++ {
		err := u.listen(ctx, u.network.Gateway(gateways[try%len(gateways)].Index).URL, func() {
			if served = true; !lost.IsZero() {
				u.LongestMove, lost = max(u.LongestMove, time.Since(lost)), time.Time{}
			}
		})
		if ctx.Err() != nil {
			return
		}
		if u.lastError = err; served {
			u.Moves, lost, served = u.Moves+1, time.Now(), false
		} else if try%len(gateways) == len(gateways)-1 {
			time.Sleep(rand.N(time.Second))
		}
	}
}

func (u *user) verify(ctx context.Context) {
	c, err := client.New(u.network.Clone(), client.Options{})
	if err != nil {
		u.fail(err)
		return
	}
	defer c.Close()
	var watches sync.WaitGroup
	defer watches.Wait()
	for watch, from := range slices.Clone(u.next) {
		watches.Go(func() {
			filter := client.Filter{Account: u.Account, Unproven: true} // so that what the gateway misses shows
			for span, err := range c.FollowMatching(ctx, u.network.Chain(u.Chains[watch]).Name, from.String(), filter) {
				if err != nil {
					if ctx.Err() == nil {
						u.fail(err)
					}
					return
				}
				var ids []wire.ID
				for i := range span.Outcomes {
					ids = append(ids, span.Outcomes[i].ID)
				}
				u.note(watch, span.Until, ids)
			}
		})
	}
}

// listen watches through one gateway until that fails. It calls served once each watch has had a span.
func (u *user) listen(ctx context.Context, url string, served func()) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	silence := time.AfterFunc(longestSilence, hangUp)
	defer silence.Stop()
	socket, err := frame.Dial(ctx, u.dial, nil, url, "")
	if err != nil {
		return err
	}
	defer socket.Break()
	err = socket.Send(&frame.Request{Ping: 1, WantsRegistry: true})
	taken, heard := make([]int, len(u.Chains)), make([]bool, len(u.Chains))
	for greeted := false; err == nil; greeted = true {
		var answer frame.Request
		err = socket.Receive(frame.MaxReplyBytes, nil, func(message []byte) error {
			spans, err := spansIn(message)
			for i := 0; i < len(spans) && err == nil; i++ {
				span := &spans[i]
				if err = u.take(span); err != nil {
					u.fail(err)
					break
				}
				silence.Reset(longestSilence)
				if heard[span.Tag] = true; !slices.Contains(heard, false) {
					served()
				}
				if taken[span.Tag] += span.Weight(); taken[span.Tag] >= credit/8 {
					answer.Credits, taken[span.Tag] = append(answer.Credits, frame.Credit{Tag: span.Tag, Bytes: uint32(taken[span.Tag])}), 0
				}
			}
			return err
		})
		if !greeted {
			answer.Watches = u.watches()
		}
		if err == nil && len(answer.Watches)+len(answer.Credits) > 0 {
			err = socket.Send(&answer)
		}
	}
	return err
}

// dial gives each user of a network on Linux's loopback an address of its own, as real ones have.
func (u *user) dial(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().IsLoopback() && to.Addr().Is4() && runtime.GOOS == "linux" {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, byte(1+u.number>>16), byte(u.number>>8), byte(u.number))}
		dialer.Control = choosePortLate
	}
	return dialer.DialContext(ctx, network, address)
}

func (u *user) watches() (list []frame.Watch) {
	for i, chain := range u.Chains {
		list = append(list, frame.Watch{
			Tag: uint64(i), Chain: chain, Cursor: u.next[i].String(), Filter: wire.Filter{Account: u.Account}, Credit: credit,
		})
	}
	return list
}

func spansIn(message []byte) ([]frame.Span, error) {
	var reply frame.Reply
	switch err := codec.Decode(message, &reply); {
	case err != nil:
		return nil, err
	case reply.End != nil:
		return nil, (*refusal.Error)(reply.End)
	case len(reply.Refused) > 0:
		return nil, (*refusal.Error)(&reply.Refused[0].Refusal)
	}
	return reply.Spans, nil
}

func (u *user) take(span *frame.Span) error {
	if span.Tag >= uint64(len(u.Chains)) {
		return errors.New("a span is of no watch")
	}
	var matches wire.Matches
	if len(span.Data) > 0 {
		if err := codec.Decode(span.Data, &matches); err != nil {
			return err
		}
	}
	var ids []wire.ID
	for i := range matches.Outcomes {
		if o := &matches.Outcomes[i]; o.Slot >= u.next[span.Tag].Slot {
			ids = append(ids, o.Outcome.ID)
		}
	}
	u.note(int(span.Tag), span.Until, ids)
	return nil
}
