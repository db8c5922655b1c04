package daemon

import (
	"bytes"
	"io"
	"time"
)

const (
	// writePatience is how long a node waits for a line of its log to be taken.
	writePatience = 100 * time.Millisecond
	// maxUnwrittenLines wait for a reader that is slower than that. Later ones are lost.
	maxUnwrittenLines = 1024
)

// lossyWriter keeps a log that nobody reads from holding up the node. While the reader keeps up, each line is written
// before Write returns, so the last words before an exit are kept. Calls must not overlap.
type lossyWriter struct {
	lines  chan line
	latest chan struct{} // closed once every line so far is written
}

type line struct {
	text    []byte
	written chan struct{}
}

func newLossyWriter(to io.Writer) *lossyWriter {
	w := &lossyWriter{lines: make(chan line, maxUnwrittenLines), latest: make(chan struct{})}
	close(w.latest)
	go func() {
		for l := range w.lines {
			_, _ = to.Write(l.text) // there is nowhere to report a failure
			close(l.written)
		}
	}()
	return w
}

func (w *lossyWriter) Write(p []byte) (int, error) {
	var patience time.Duration
	select {
	case <-w.latest:
		patience = writePatience
	default:
	}
	l := line{bytes.Clone(p), make(chan struct{})}
	select {
	case w.lines <- l:
		w.latest = l.written
	default:
		return len(p), nil
	}
	select {
	case <-l.written:
	case <-time.After(patience):
	}
	return len(p), nil
}
