package stripe

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

var epoch = time.Unix(1e9, 0)

// pipe is a connection whose pieces stay in flight until the test takes them.
type pipe struct {
	window, used int
	pieces       [][]byte
}

func (p *pipe) Room() (room, window int) { return p.window - p.used, p.window }

func (p *pipe) Put(frames []byte) {
	p.used += len(frames)
	p.pieces = append(p.pieces, split(frames)...)
}

func split(frames []byte) (pieces [][]byte) {
	for len(frames) > 0 {
		end := 4 + binary.BigEndian.Uint32(frames)
		pieces, frames = append(pieces, bytes.Clone(frames[4:end])), frames[end:]
	}
	return pieces
}

// path is a Sender, its connections and its Receiver.
type path struct {
	*Sender
	t         *testing.T
	pipes     []*pipe
	usual     int
	receiver  Receiver
	now       time.Time
	delivered [][]byte
}

func newPath(t *testing.T, conns, piecesEach int) *path {
	p := &path{Sender: NewSender(1), t: t, now: epoch}
	for range conns {
		p.pipes = append(p.pipes, &pipe{window: piecesEach * frameBytes})
	}
	return p
}

func (p *path) send(urgent bool, messages ...[]byte) (twice bool) {
	for _, m := range messages {
		p.Add(m, urgent, p.now)
	}
	var conns []Conn
	for _, c := range p.pipes {
		conns = append(conns, c)
	}
	twice = p.Deal(conns, cmp.Or(p.usual, len(conns)))
	for _, c := range p.pipes {
		require.LessOrEqual(p.t, c.used, c.window)
	}
	return twice
}

func (p *path) arrive(pipes ...*pipe) {
	for _, c := range pipes {
		for _, piece := range c.pieces {
			ready, err := p.receiver.Take(piece, p.now)
			require.NoError(p.t, err)
			p.delivered = append(p.delivered, ready...)
		}
		c.pieces, c.used = nil, 0
	}
}

func message(mark, size int) []byte {
	m := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(mark), byte(mark >> 8)}).Read(m)
	return m
}

func TestEachMessageArrivesOnceAndUrgentOnesInOrder(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := newPath(t, 1+random.IntN(6), 1+random.IntN(20))
		var urgent, all [][]byte
		for i := range 40 {
			m := message(i, []int{8, partBytes - 1, partBytes, partBytes + 1, 8 + random.IntN(20_000)}[random.IntN(5)])
			if all = append(all, m); i%2 == 0 {
				urgent = append(urgent, m)
			}
			p.send(i%2 == 0, m)
			p.arrive(p.pipes[random.IntN(len(p.pipes))])
		}
		for p.arrive(p.pipes...); p.Queued() > 0; p.arrive(p.pipes...) {
			p.send(false)
		}
		require.ElementsMatch(t, all, p.delivered)
		require.Equal(t, urgent, slices.DeleteFunc(p.delivered, func(m []byte) bool {
			return !slices.ContainsFunc(urgent, func(u []byte) bool { return bytes.Equal(u, m) })
		}))
		require.Empty(t, p.receiver.held)
	}
}

func TestNoUrgentMessageWaitsForOneStalledConnection(t *testing.T) {
	for stalled := range 6 {
		p := newPath(t, 6, 10)
		for i := range 50 {
			m := message(i, 100*(i+1))
			require.True(t, p.send(true, m))
			p.arrive(slices.Delete(slices.Clone(p.pipes), stalled, stalled+1)...)
			require.Equal(t, m, p.delivered[i])
		}
		p.arrive(p.pipes[stalled])
		require.Len(t, p.delivered, 50)
	}
}

func TestSpareConnectionsAreLeftAloneUntilTheyAreNeeded(t *testing.T) {
	p := newPath(t, 8, 10)
	p.usual = 4
	for i := range 20 {
		p.send(true, message(i, 10))
	}
	for _, spare := range p.pipes[5:] {
		require.Zero(t, spare.used)
	}
	p.send(false, message(0, 60*partBytes))
	require.Zero(t, p.Queued())
}

func TestHeavyLossLeavesLargeMessagesOneConnectionUntilItEnds(t *testing.T) {
	p := newPath(t, 16, 10)
	busy := func(percentLost int) (conns int) {
		for pieces := 0; pieces < 10*samplePackets; {
			if p.Queued() < 100*frameBytes {
				p.Add(message(0, 100*partBytes), false, p.now)
			}
			p.send(false)
			for _, c := range p.pipes {
				for range c.pieces {
					if pieces++; pieces%100 < percentLost {
						p.Lost(1)
					}
				}
			}
			conns = len(slices.DeleteFunc(slices.Clone(p.pipes), func(c *pipe) bool { return c.used == 0 }))
			p.arrive(p.pipes...)
		}
		return conns
	}
	require.Greater(t, busy(1), 9)
	require.Equal(t, 1, busy(10))
	require.False(t, p.send(true, message(1, 10)))
	require.Equal(t, 16, busy(0))
}

func TestAFullPathSendsUrgentMessagesFirstAndOnce(t *testing.T) {
	p := newPath(t, 2, 1)
	p.send(false, message(0, 100*partBytes))
	vote := message(1, 2*partBytes)
	p.send(true, vote)
	p.arrive(p.pipes...)
	require.False(t, p.send(true))
	p.arrive(p.pipes...)
	require.Equal(t, [][]byte{vote}, p.delivered)
}

func TestAnOverloadedPathHasAShortQueueAndCarriesWholeMessages(t *testing.T) {
	p := newPath(t, 2, 2)
	const ticks, tick, pieces = 2000, 10 * time.Millisecond, 10
	for i := range ticks {
		p.now = p.now.Add(tick)
		p.DropStale(p.now)
		p.send(false, message(i, pieces*partBytes))
		p.arrive(p.pipes...)
		require.LessOrEqual(t, p.Queued(), int(staleAfter/tick+2)*pieces*frameBytes)
	}
	require.Len(t, p.delivered, ticks*4/pieces)
}

func TestALostUrgentMessageHoldsUpOthersOnlyForAWhile(t *testing.T) {
	p := newPath(t, 1, 10)
	p.send(true, message(0, 2*partBytes))
	p.pipes[0].pieces = p.pipes[0].pieces[1:]
	p.send(true, message(1, 10))
	p.arrive(p.pipes...)
	require.Empty(t, p.delivered)
	p.now = p.now.Add(gapPatience)
	p.send(true, message(2, 10))
	p.arrive(p.pipes...)
	require.Equal(t, [][]byte{message(1, 10), message(2, 10)}, p.delivered)
	require.Empty(t, p.receiver.held)
}

func TestInAnyOrderAMessageWaitsForNoOtherAndStillArrivesOnce(t *testing.T) {
	p := newPath(t, 4, 10)
	p.receiver.AnyOrder = true
	first, second := message(0, 10), message(1, 10)
	p.send(true, first)
	p.send(true, second)
	p.arrive(p.pipes[3])
	require.Equal(t, [][]byte{second}, p.delivered)
	p.arrive(p.pipes...)
	require.Equal(t, [][]byte{second, first}, p.delivered)
	require.Empty(t, p.receiver.held)
}

func TestANewSenderIsHeardAtOnce(t *testing.T) {
	p := newPath(t, 2, 10)
	for stream := range 3 {
		p.Sender = NewSender(uint32(stream))
		p.send(true, message(stream, 10))
		p.arrive(p.pipes...)
		require.Len(t, p.delivered, stream+1)
	}
}

func TestUnfinishedMessagesAreBoundedAndForgotten(t *testing.T) {
	var r Receiver
	take := func(number uint64, now time.Time) {
		_, err := r.Take(split(cut(header{key: key{number: number}}, make([]byte, partBytes+1)))[1], now)
		require.NoError(t, err)
		require.LessOrEqual(t, len(r.held), maxHeldPieces)
	}
	for number := range uint64(maxHeldPieces + 100) {
		take(number, epoch)
	}
	take(0, epoch.Add(piecePatience))
	require.Len(t, r.held, 1)
}

func TestTheLargestMessageFits(t *testing.T) {
	p := newPath(t, 4, maxHeldPieces)
	m := message(0, wire.MaxFrameBytes)
	p.send(false, m)
	p.arrive(p.pipes...)
	require.True(t, bytes.Equal(m, p.delivered[0]))
}

func TestPiecesThatFitNoMessageAreRefused(t *testing.T) {
	first := split(cut(header{}, make([]byte, 3*partBytes)))[0]
	with := func(at int, value uint32) []byte {
		piece := bytes.Clone(first)
		binary.BigEndian.PutUint32(piece[at:], value)
		return piece
	}
	for name, piece := range map[string][]byte{
		"no header":    first[:3],
		"no part":      first[:headerBytes],
		"a short part": first[:100],
		"too large":    with(14, wire.MaxFrameBytes+1),
		"another size": with(14, 4*partBytes),
		"past the end": with(18, 3),
	} {
		var r Receiver
		_, err := r.Take(first, epoch)
		require.NoError(t, err)
		_, err = r.Take(piece, epoch)
		require.ErrorIs(t, err, codec.ErrMalformed, name)
	}
}

func TestNoMessageHasTheKindOfAPiece(t *testing.T) {
	_, err := wire.DecodeMessage([]byte{Kind})
	require.ErrorContains(t, err, "unknown kind")
}
