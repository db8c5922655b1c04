package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
)

// maxCancels bounds the tags that wait to be cancelled. Past it, the gateway is left to answer them in vain.
const maxCancels = 1 << 15

// link is all that the client has of one gateway.
type link struct {
	index int // in the registry
	*endpoint
	ctx    context.Context // ends with the client, or with retire
	retire context.CancelFunc

	// These are shared with the link's connection.
	woken    chan struct{}                // tells it that there is something to send
	pacer    frame.Pacer                  // spaces its frames
	tried    chan struct{}                // closed once a stream has opened, or has failed to
	socket   atomic.Pointer[frame.Socket] // once the gateway has answered on it
	handling atomic.Bool                  // it is busy with a reply, so it cannot hear the next
	whole    atomic.Uint64                // the socket's bytes at the end of its last reply
	// learning counts the calls for its registry, and registryBytes what they have brought.
	learning, registryBytes atomic.Int64
	// slowRegistry counts the times that its registry did not arrive in time. Only the connection uses it.
	slowRegistry int

	// The dispatcher's mutex guards the rest.
	health
	resting       bool          // it has no stream, and needs none
	wanted        chan struct{} // closed when its rest ends. Only the link's connection begins one
	used          bool          // since closeIfUnused last looked
	pauses        pauses
	full          fullness
	received      uint64        // by the socket, at the last check
	arrivingSince time.Duration // of a reply that is not whole yet, or zero. It may be the answer to any attempt
	arrivedAt     time.Duration // when more last came of a reply that takes a while
	readUpTo      time.Duration // the gateway has read all that was sent by then, as its last pong shows
	opening       time.Duration // how long its stream has been waited for
	doubt         doubt
	stopwatch     stopwatch
	hangUp        context.CancelCauseFunc
	attempts      map[uint64]*request       // by tag
	earlier       map[uint64]*request       // by the tags of their earlier attempts
	outrun        map[uint64]time.Duration  // the tags of the attempts that others have outrun, and since when
	nextProbe     map[ChainID]time.Duration // from when one of a chain's saved submissions may be tried elsewhere early
	unsent        []uint64                  // tags, some of which may have ended
	held          []uint64                  // tags that join unsent when the gateway next speaks
	cancels       []uint64
	subscriptions map[uint64]*subscription // by tag
	watches       []frame.Watch            // unsent, like the credits
	credits       []frame.Credit
	probed        bool // it owes a reply, though no request may be open
	calls         map[uint64]openCall
	answersCalls  bool // though its last stream has ended
}

// openCall is an attempt at a unary call that could go elsewhere.
type openCall struct {
	cancel   context.CancelFunc
	failover *failover
}

func newLink(ctx context.Context, index int, e *endpoint) *link {
	l := &link{
		index: index, endpoint: e, woken: make(chan struct{}, 1), pacer: frame.NewPacer(), tried: make(chan struct{}),
		attempts: map[uint64]*request{}, earlier: map[uint64]*request{}, calls: map[uint64]openCall{},
		outrun: map[uint64]time.Duration{}, nextProbe: map[ChainID]time.Duration{}, subscriptions: map[uint64]*subscription{},
	}
	l.doubt.checked = time.Now()
	l.ctx, l.retire = context.WithCancel(ctx)
	l.rest() // it counts as connected until a connection fails, so that the first requests go to their usual gateways
	return l
}

func (l *link) add(r *request) {
	if len(l.unsent) > 2*len(l.attempts) {
		l.unsent = slices.DeleteFunc(l.unsent, func(tag uint64) bool { return l.attempts[tag] == nil })
	}
	if len(l.unsent) == 0 {
		wake(l.woken)
	}
	if l.attempts[r.tag] = r; (r.submission != nil && !r.exposed() && r.refusedForGood()) || (len(l.held) > 0 && r.followsOne()) {
		// A copy in the socket of a frozen gateway would leave the fate of a refused submission open.
		l.held, l.nextPing = append(l.held, r.tag), 0
	} else {
		l.unsent = append(l.unsent, r.tag)
	}
	if r.submission != nil && len(r.chains) > 1 {
		l.pacer.Urge()
	}
}

// sendHeld is called when the gateway has spoken.
func (l *link) sendHeld() {
	if len(l.held) > 0 {
		l.unsent, l.held = append(l.unsent, l.held...), nil
		wake(l.woken)
	}
}

func (l *link) cancel(tag uint64) {
	if l.dropTiming(tag); len(l.cancels) < maxCancels {
		l.cancels = append(l.cancels, tag)
		wake(l.woken)
	}
}

// find returns the request with a tag, or nil if its attempt has ended or is of the other kind.
func (l *link) find(tag uint64, read bool) *request {
	if r := l.attempts[tag]; r != nil && (r.read != nil) == read {
		return r
	}
	return nil
}

// expected reports whether the gateway should be speaking.
func (l *link) expected() bool {
	return l.connected && (len(l.attempts)+len(l.calls) > 0 || l.isSilent || l.probed || l.stopwatch.tag != 0)
}

// judgeSilence is one check of whether the gateway speaks. A reply that is still arriving counts.
func (l *link) judgeSilence(now time.Duration) {
	socket, longest := l.socket.Load(), reconnectAfter
	if l.checkDoubt(socket, now); l.arrivingSince != 0 {
		longest = reconnectMidway
	}
	switch {
	case !l.expected():
		l.quiet = 0
	case socket != nil && socket.Received() != l.received:
		l.received, l.arrivingSince = socket.Received(), cmp.Or(l.arrivingSince, now)
		if l.arrivingSince < now {
			l.arrivedAt = now
		}
		l.hear()
	case l.handling.Load():
	case socket == nil && l.opening < l.timeToOpen():
		l.opening += checkEvery
	case l.waitInVain(checkEvery, longest) && socket != nil: // opening a stream has its own patience
		l.hangUp(errSilent)
	}
}

// blame notes what an error says of the gateway.
func (l *link) blame(e *Error, now time.Duration) {
	if e.Code == CodeUnverified {
		l.forgedUntil = now + forgeryPenalty
	} else if e.ofGateway() {
		l.refusingUntil = now + e.RetryAfter
	}
}

// lost returns why the gateway has no stream, or nil.
func (l *link) lost() error {
	if l.connected {
		return nil
	}
	return l.failure
}

func (l *link) cancelCalls() {
	for _, call := range l.calls {
		call.cancel()
	}
}

// leaveCalls cancels the calls that another gateway would serve better, and all if this one is known to be out.
func (l *link) leaveCalls(links []*link, now time.Duration) {
	for _, call := range l.calls {
		if (!l.connected && !l.answersCalls) || call.failover.betterOff(l, links, now) {
			call.cancel()
		}
	}
}

func wake(ch chan<- struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}
