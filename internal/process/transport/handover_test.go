package transport

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// handedOver returns a path whose sender has handed a large message over, and has yet to take its connection back.
func handedOver(t *testing.T) (*testPath, wire.Message) {
	before := runtime.GOMAXPROCS(2)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
	p, large := newTestPath(t, time.Millisecond), &wire.Push{Section: bytes.Repeat([]byte("section "), 1<<17)}
	p.to.inbox = nil
	p.from.Send(Prompt, large, p.to.Self)
	p.from.Flush(p.now, true)
	require.True(t, p.link.newest.lent())
	return p, large
}

func TestMessagesKeepTheirOrderBehindAHandover(t *testing.T) {
	p, large := handedOver(t)
	sent := []wire.Message{large}
	for request := range uint64(3) {
		sent = append(sent, &wire.AskTip{Request: request})
		p.from.Send(Prompt, sent[len(sent)-1], p.to.Self)
		p.from.Flush(p.now, true)
	}
	p.runUntil(func() bool { return len(p.to.inbox) == len(sent) })
	require.Equal(t, sent, p.to.inbox)
}

func TestWhatArrivesDuringAHandoverIsReadAfterIt(t *testing.T) {
	p, _ := handedOver(t)
	p.to.Send(Prompt, &wire.Hurry{}, p.from.Self)
	p.to.Flush(p.now, false)
	require.Eventually(t, func() bool {
		p.from.Poll(p.now)
		return len(p.from.handover.missed) > 0
	}, 30*time.Second, time.Millisecond)
	require.Empty(t, p.from.inbox)
	p.runUntil(func() bool { return len(p.from.inbox) > 0 })
}

func TestALentConnectionIsClosedOnlyOnceItIsBack(t *testing.T) {
	p, _ := handedOver(t)
	c := p.link.newest
	p.link.drop(c)
	p.from.handover.running.Wait()
	require.False(t, p.from.handover.writes[0].failed, "its descriptor was still its own")
	p.runUntil(func() bool { return p.to.link(p.from.Self, Prompt).newest == nil })
}

func TestALoopWithoutAQueueWritesByItself(t *testing.T) {
	p, large := handedOver(t)
	p.runUntil(func() bool { return !p.from.handover.underWay() })
	p.from.Send(Prompt, large, p.to.Self)
	p.from.Flush(p.now, false)
	require.False(t, p.from.handover.underWay())
}

// A link that was striped a moment ago is flushed both for its new frames and for those that once lacked room. Were it
// lent twice, a connection that ends meanwhile would have its descriptor closed twice.
func TestAConnectionIsLentOnlyOnce(t *testing.T) {
	p, large := handedOver(t)
	p.runUntil(func() bool { return !p.from.handover.underWay() && len(p.to.inbox) == 1 })
	p.from.awaitRoom(p.link, p.now.Add(-dealEvery))
	p.from.Send(Prompt, large, p.to.Self)
	p.from.Flush(p.now, true)
	require.Equal(t, 1, len(p.from.handover.writes))
	p.runUntil(func() bool { return len(p.to.inbox) == 2 && len(p.from.dirty) == 0 })
}
