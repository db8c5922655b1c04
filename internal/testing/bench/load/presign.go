package load

import (
	"context"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// presignRate is the rate of all parts together past which signing during the load would take over two cores,
	// which on one machine are the nodes'.
	presignRate = 50_000
	// presignBytesPerCore bounds the memory for submissions that wait for the load to start. A generator that is one of
	// several has a machine of its own, and may take ownMachineFactor times as much.
	presignBytesPerCore, ownMachineFactor = 256 << 20, 4
)

// presigned is chunkRows submissions, which are encoded one after another so that the collector need not read them.
type presigned struct {
	data   []byte
	ends   [chunkRows]uint32
	resend [chunkRows]bool
}

// Presign signs the submissions of the fastest phases, for a load that starts at once afterwards or at startAt.
// What exceeds its memory or its time is left to be signed during the load.
func (l *Load) Presign(ctx context.Context, startAt time.Time) {
	latestStart := time.Now().Add(l.lifetime() / 2)
	if startAt.After(time.Now()) {
		latestStart = startAt
	}
	ctx, cancel := context.WithDeadline(ctx, latestStart.Add(-time.Second))
	defer cancel()
	l.presigned = make([]*presigned, l.Submissions/chunkRows)
	var next, room atomic.Int64
	room.Store(int64(runtime.GOMAXPROCS(0)) * presignBytesPerCore)
	if l.part.Of > 1 {
		room.Store(room.Load() * ownMachineFactor)
	}
	pause := time.Duration(l.part.Of) * time.Second / presignRate // between this part's rows
	var signers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		signers.Go(func() {
			var scratch []byte
			for ctx.Err() == nil && room.Load() > 0 {
				chunk := int(next.Add(1) - 1)
				if chunk >= len(l.presigned) {
					return
				}
				first := chunk * chunkRows
				if l.submissionDue(first+chunkRows-1)-l.submissionDue(first) < (chunkRows-1)*pause {
					l.presigned[chunk], scratch = l.signChunk(first, latestStart, scratch[:0])
					room.Add(-int64(len(scratch)))
				}
			}
		})
	}
	signers.Wait()
	if slices.ContainsFunc(l.presigned, func(p *presigned) bool { return p != nil }) {
		growHeap(ctx)
	}
}

// growHeap takes now the memory that the heap would grow into before its next collection. On a saturated machine
// growing holds up every allocation, and the generator fell a second behind.
func growHeap(ctx context.Context) {
	const pieceBytes, pageBytes = 16 << 20, 4 << 10
	runtime.GC()
	heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	room := min(heap[0].Value.Uint64()-heap[1].Value.Uint64(), uint64(runtime.GOMAXPROCS(0))*presignBytesPerCore)
	pieces := make([][]byte, room/pieceBytes)
	var touching sync.WaitGroup
	for i := range pieces {
		touching.Go(func() {
			pieces[i] = make([]byte, pieceBytes)
			for at := 0; at < pieceBytes && ctx.Err() == nil; at += pageBytes {
				pieces[i][at] = 1
			}
		})
	}
	touching.Wait()
	clear(pieces)
	runtime.GC()
}

func (l *Load) signChunk(first int, start time.Time, scratch []byte) (*presigned, []byte) {
	p := new(presigned)
	for i := range chunkRows {
		plan := l.plan(first + i)
		data := l.sign(first+i, plan, time.Now(), start)
		l.parse(l.submission(first+i), data) // for its id, by which a refused one is looked up
		scratch = append(scratch, data...)
		p.ends[i], p.resend[i] = uint32(len(scratch)), plan.Resend
	}
	p.data = append(make([]byte, 0, len(scratch)), scratch...)
	return p, scratch
}

// takePresigned returns a row's bytes, or nil. A chunk's rows are taken in order, and the last one frees it.
func (l *Load) takePresigned(row int) (data []byte, resend bool) {
	chunk, i := row/chunkRows, row%chunkRows
	if chunk >= len(l.presigned) || l.presigned[chunk] == nil {
		return nil, false
	}
	p, begin := l.presigned[chunk], uint32(0)
	if i > 0 {
		begin = p.ends[i-1]
	}
	if i == chunkRows-1 {
		l.presigned[chunk] = nil
	}
	return p.data[begin:p.ends[i]:p.ends[i]], p.resend[i]
}
