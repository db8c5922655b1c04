package disklog

import (
	"errors"
	"io"
	"slices"
)

const (
	windowBytes = 256 << 10
	// A failing disk can take seconds over each bad block. After maxBadBlocks in one step, the rest of the step counts
	// as bad too.
	maxBadBlocks = 8
)

// window reads a segment in large steps. Blocks that the disk refuses read as zeros, so that they cost only the records
// in them.
type window struct {
	*reader
	size  int64
	step  int64
	start int64
	buf   []byte
	holes []hole
	err   error // of a read that says nothing of the segment
}

// hole is bytes that the disk has refused.
type hole struct {
	from, to int64
	err      error
}

// bytes returns n bytes from an offset, or nil if the file is shorter or a read has failed.
func (w *window) bytes(offset, n int64) []byte {
	if offset+n <= w.size && w.err == nil && (offset < w.start || offset+n > w.start+int64(len(w.buf))) {
		w.load(offset, min(max(n, w.step), w.size-offset))
	}
	if offset+n > w.size || w.err != nil {
		return nil
	}
	return w.buf[offset-w.start:][:n:n]
}

func (w *window) load(offset, length int64) {
	if int64(cap(w.buf)) < length {
		w.buf = make([]byte, length)
	}
	w.start, w.buf = offset, w.buf[:length]
	if w.err = w.read(w.buf, offset); !errors.Is(w.err, ErrUnreadable) {
		return
	}
	w.err = nil
	for from, bad := offset, 0; from < min(offset+length, w.size) && w.err == nil; {
		to := min(roundUp(from+1, diskBlockBytes), offset+length)
		if w.err = w.read(w.buf[from-offset:to-offset], from); errors.Is(w.err, ErrUnreadable) {
			if bad++; bad == maxBadBlocks {
				to = offset + length
			}
			clear(w.buf[from-offset : to-offset])
			w.holes, w.err = append(w.holes, hole{from, to, w.err}), nil
		}
		from = to
	}
}

// read takes a file that ends too soon for as long as it is, so that the records which it has can be read.
func (w *window) read(buf []byte, offset int64) error {
	n, err := w.ReadAt(buf, offset)
	switch {
	case n == len(buf):
	case errors.Is(err, io.EOF):
		w.size = offset + int64(n)
	default:
		return w.explain(err)
	}
	return nil
}

// refusal returns the error of a hole between two positions, or nil.
func (w *window) refusal(from, to Position) error {
	if i := slices.IndexFunc(w.holes, func(h hole) bool { return h.from < to.offset() && from.offset() < h.to }); i >= 0 {
		return w.holes[i].err
	}
	return nil
}

func (w *window) header(at Position) (header, bool) {
	return parseHeader(w.bytes(at.offset(), headerBytes), w.salt, at)
}

func (w *window) entry(at Position) (Entry, header) {
	e, h := w.parse(at)
	if markAt := markAfter(at, w.version); e.Damage != nil && markAt != at {
		if mark, ok := w.header(markAt); ok && mark.length == endMark && int64(mark.synced) == at.offset() {
			return Entry{At: at, Next: at}, mark
		}
	}
	return e, h
}

func (w *window) parse(at Position) (Entry, header) {
	h, ok := w.header(at)
	if !ok {
		next := at + 1
		for ; next.offset() < w.size && w.err == nil; next++ {
			if _, ok := w.header(next); ok {
				break
			}
		}
		return Entry{At: at, Next: next, Damage: ErrCorrupt}, header{}
	}
	if h.length == endMark {
		return Entry{At: at, Next: at}, h
	}
	if h.length == padMark {
		e := Entry{At: at, Next: at.Next(int(h.checksum))}
		if e.Next.offset() > w.size {
			return Entry{At: at, Next: e.Next, Damage: ErrCorrupt}, header{}
		}
		return e, h
	}
	e := Entry{At: at, Next: at.Next(int(h.length)), Data: w.bytes(at.offset()+headerBytes, int64(h.length))}
	if len(e.Data) != int(h.length) || !h.matches(e.Data) {
		e.Data, e.Damage = nil, ErrCorrupt
	}
	return e, h
}
