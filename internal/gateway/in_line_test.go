package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
)

// liner is a session of a client that keeps lines. Its tags count from 0.
type liner struct {
	*world
	session  gateway.Session
	attempts []*attempt
	sent     [][]byte
}

func (w *world) openLiner() *liner {
	l := &liner{world: w}
	w.on(0, func(g *gateway.Gateway) { l.session = g.Open(w.caller, l.hear) })
	return l
}

func (l *liner) hear(updates []gateway.Update) {
	for _, u := range updates {
		a := l.attempts[u.Tag]
		a.updates, a.known = append(a.updates, u), l.Network
	}
}

func (l *liner) send(no *refusal.Error, calls []call, follows ...uint64) (tag uint64) {
	return l.sendBytes(no, codec.Encode(l.sign(time.Minute, calls...)), follows)
}

func (l *liner) resend(original uint64, follows ...uint64) (tag uint64) {
	return l.sendBytes(nil, l.sent[original], follows)
}

func (l *liner) sendBytes(no *refusal.Error, signed []byte, follows []uint64) (tag uint64) {
	tag, l.attempts, l.sent = uint64(len(l.attempts)), append(l.attempts, new(attempt)), append(l.sent, signed)
	one := gateway.Submission{Tag: tag, Bytes: signed, Refusal: no, Line: &gateway.Line{Follows: follows}}
	l.on(0, func(*gateway.Gateway) {
		submit, refused := l.session.Check(l.Now(), []gateway.Submission{one})
		if l.hear(refused); submit != nil {
			submit()
		}
	})
	return tag
}

func (l *liner) stages(tag uint64) []gateway.Stage {
	l.await(5*time.Second, l.attempts[tag])
	return l.attempts[tag].stages()
}

func TestWhatFollowsARefusedSubmissionIsSentBack(t *testing.T) {
	w := newWorld(t)
	w.sender = ann
	l, one := w.openLiner(), []call{add(1)}
	taken := l.send(nil, one)
	refused := l.send(refusal.New(refusal.OverQuota, "not now").After(time.Second), one, taken)
	next := l.send(nil, one, refused)
	last := l.send(nil, one, next)
	require.Equal(t, []gateway.Stage{gateway.OutOfTurn}, l.stages(next))
	require.Equal(t, []gateway.Stage{gateway.OutOfTurn}, l.stages(last))
	w.commits(time.Second, l.attempts[taken])

	w.commits(time.Second, l.attempts[l.send(nil, one, taken)])
	forGood := l.send(refusal.New(refusal.Malformed, "never"), one)
	behind := l.send(nil, one, forGood) // which another gateway may take
	require.Equal(t, []gateway.Stage{gateway.OutOfTurn}, l.stages(behind))
	w.commits(time.Second, l.attempts[l.resend(behind)])
	other := w.openLiner()
	w.commits(time.Second, other.attempts[other.send(nil, one, refused)])
	w.requireTotal(0, 1, 4)
}

func TestASubmissionThatWaitsForALaggingChainSaysSoAndHoldsItsFollowersBack(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	for range 300 { // they fill its window
		w.send(add(1))
	}
	w.Run(50 * time.Millisecond)
	w.sender = ann
	l := w.openLiner()
	bundle := l.send(nil, []call{add(1), add(2)})
	w.Run(10 * time.Millisecond)
	require.Empty(t, l.attempts[bundle].updates)
	alone := l.send(nil, []call{add(1)}, bundle)
	w.Run(300 * time.Millisecond)
	require.Equal(t, []gateway.Stage{gateway.Waiting}, l.attempts[bundle].stages())

	w.on(0, func(*gateway.Gateway) { l.session.Cancel([]uint64{bundle}) }) // it is then refused unheard
	elsewhere := l.send(nil, []call{add(2)}, bundle)
	require.Equal(t, []gateway.Stage{gateway.OutOfTurn}, l.stages(elsewhere))
	require.Equal(t, []gateway.Stage{gateway.Waiting, gateway.OutOfTurn}, l.stages(alone))
	w.requireTotal(0, 2, 0)
}

// Its client may have let later calls go through another gateway.
func TestASubmissionInLineThatIsCancelledWhileItWaitsIsNotOrdered(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	for range 300 { // they fill its window
		w.send(add(1))
	}
	w.Run(50 * time.Millisecond)
	w.sender = ann
	l := w.openLiner()
	bundle := l.send(nil, []call{add(1), add(2)})
	w.Run(10 * time.Millisecond)
	w.on(0, func(*gateway.Gateway) { l.session.Cancel([]uint64{bundle}) })
	w.isolate(w.Network.Executors(1), false)
	w.Run(3 * time.Second)
	w.requireTotal(0, 2, 0)
	w.commits(time.Second, l.attempts[l.resend(bundle)])
}

// The gateway looks whether the bundle was saved before, so its refusal comes after the transaction's turn.
func TestNothingPassesASubmissionWhoseRefusalTakesTime(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	w.send(add(1))
	w.Run(time.Second)
	w.sender = ann
	l := w.openLiner()
	bundle := l.send(nil, []call{add(1), add(2)})
	next := l.send(nil, []call{add(2)}, bundle)
	last := l.send(nil, []call{add(2)}, next)
	require.Equal(t, []gateway.Stage{gateway.Refused}, l.stages(bundle))
	require.Equal(t, []gateway.Stage{gateway.OutOfTurn}, l.stages(next))
	require.Equal(t, []gateway.Stage{gateway.OutOfTurn}, l.stages(last))
	w.requireTotal(0, 2, 0)
}

// The second waits for its chain when the first is refused, and the client then sends both again.
func TestACopyDoesNotTakeThePlaceOfOneThatIsOutOfTurn(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	for range 300 { // they fill its window
		w.send(add(1))
	}
	w.sender = ann
	l := w.openLiner()
	forged := w.sign(time.Minute, add(2))
	sound := codec.Encode(forged)
	forged.Legs[0].Signature[0]++
	first := l.sendBytes(nil, codec.Encode(forged), nil)
	second := l.send(nil, []call{add(1), add(2)}, first)
	require.Equal(t, []gateway.Stage{gateway.Refused}, l.stages(first))
	again := l.resend(second, l.sendBytes(nil, sound, nil))
	w.Run(10 * time.Millisecond)
	w.isolate(w.Network.Executors(1), false)
	require.Contains(t, l.stages(again), gateway.OutOfTurn)
}

// Chain 2 is silent too, but is not known to have stopped, so the search waits for it.
func TestASubmissionThatIsLookedForSaysThatItWaits(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	w.send(add(1))
	w.Run(time.Second)
	w.isolate(w.Network.Executors(2), true)
	l := w.openLiner()
	bundle := l.send(nil, []call{add(1), add(2)})
	w.Run(300 * time.Millisecond)
	require.Equal(t, []gateway.Stage{gateway.Waiting}, l.attempts[bundle].stages())
	require.Equal(t, []gateway.Stage{gateway.Waiting, gateway.Refused}, l.stages(bundle))
}

func TestNothingPassesASubmissionByWayOfAnExpiredOne(t *testing.T) {
	w := newWorld(t)
	w.sender = ann
	old := codec.Encode(w.sign(100*time.Millisecond, add(2)))
	w.isolate(w.Network.Executors(1), true)
	w.send(add(1))
	w.Run(time.Second)
	l := w.openLiner()
	bundle := l.send(nil, []call{add(1), add(2)})
	expired := l.sendBytes(nil, old, []uint64{bundle})
	last := l.send(nil, []call{add(2)}, expired)
	require.Equal(t, gateway.Refused, w.await(time.Second, l.attempts[bundle]).Stage)
	require.Equal(t, gateway.OutOfTurn, w.await(time.Second, l.attempts[last]).Stage)
	w.commits(time.Second, l.attempts[l.resend(last, l.resend(expired))])
}

// A gateway that thaws reads a submission and its cancel together.
func TestASubmissionInLineThatIsCancelledBeforeItsBatchIsNotOrdered(t *testing.T) {
	w := newWorld(t)
	w.sender = ann
	l, signed := w.openLiner(), codec.Encode(w.sign(time.Minute, add(1), add(2)))
	l.attempts, l.sent = append(l.attempts, new(attempt)), append(l.sent, signed)
	w.on(0, func(*gateway.Gateway) {
		submit, _ := l.session.Check(l.Now(), []gateway.Submission{{Bytes: signed, Line: new(gateway.Line)}})
		submit()
		l.session.Cancel([]uint64{0})
	})
	w.Run(time.Second)
	w.requireTotal(0, 2, 0)
	w.commits(time.Second, l.attempts[l.resend(0)])
}

// The large bundle is parked until the small call before it is saved.
func TestAParkedSubmissionInLineThatIsCancelledIsNeitherOrderedNorPassed(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Storage(), true)
	w.sender = ann
	l := w.openLiner()
	first := l.send(nil, []call{add(1)})
	bundle := l.send(nil, []call{{chain: 1, method: "add", memo: 40 << 10}, add(2)}, first)
	next := l.send(nil, []call{add(2)}, bundle)
	w.Run(50 * time.Millisecond)
	require.Empty(t, l.attempts[bundle].updates)
	w.on(0, func(*gateway.Gateway) { l.session.Cancel([]uint64{bundle}) })
	w.isolate(w.Network.Storage(), false)
	require.Equal(t, []gateway.Stage{gateway.OutOfTurn}, l.stages(next))
	w.commits(5*time.Second, l.attempts[first])
	w.requireTotal(0, 2, 0)
	again := l.resend(bundle)
	last := l.resend(next, again)
	w.commits(time.Second, l.attempts[again], l.attempts[last])
}
