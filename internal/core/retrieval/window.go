package retrieval

import "time"

const (
	// The window stays within these bounds. The upper allows 200 MB/s over a round trip of 80 ms.
	minFlightBytes, maxFlightBytes = 64 << 10, 16 << 20
	// It starts at firstFlightBytes. If the first fetch takes hardly more than a round trip, it jumps to what
	// fastBytesPerSecond need for one.
	firstFlightBytes, fastBytesPerSecond = 256 << 10, 200 << 20
	// queueTarget is how much longer than twice the quickest a fetch may take.
	queueTarget = 100 * time.Millisecond
)

// window bounds the bytes being fetched by what the link, the storage nodes and the node's own processor get done
// without a long queue. So catching up takes the room that other work leaves, and little is in flight when it is
// called off.
type window struct {
	bytes    int
	quickest time.Duration // of the fetches since the window was last at its least
	tried    bool
}

func newWindow(roundTrip time.Duration) window {
	return window{bytes: firstFlightBytes, quickest: roundTrip}
}

// observe takes a fetch that met no setback. The window doubles in a round trip while there is no queue and it is
// full, and halves in one while there is a queue.
func (w *window) observe(bytes int, took time.Duration, full bool) {
	if !w.tried && took < w.quickest+w.quickest/8 {
		w.bytes = min(max(int(took.Seconds()*fastBytesPerSecond), w.bytes), maxFlightBytes)
	}
	w.tried = true
	// With the least window a fetch has queued behind nothing, so it is slow for another reason, such as an archive.
	if took < w.quickest || w.bytes == minFlightBytes {
		w.quickest = took
	}
	if took > 2*w.quickest+queueTarget {
		w.shrink(bytes / 2)
	} else if full {
		w.bytes = min(w.bytes+bytes, maxFlightBytes)
	}
}

func (w *window) shrink(bytes int) { w.bytes = max(w.bytes-bytes, minFlightBytes) }
