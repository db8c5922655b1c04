package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
)

// Pages is a Costly method's result: an array of any size, which is made while it is written. Each call gives a slice with its next
// elements, or with none. If one fails, the connection is broken off, so that no caller takes a part for the whole.
type Pages func() (elements any, more bool)

// MaxPageBytes bounds the JSON of one call of Pages.
const MaxPageBytes = 32 << 20

// gap stands for Pages in an answer's text. No JSON has this byte.
var gap = []byte{0}

// holdPages takes room for one page at a time, which lasts until all are written. To wait for room later could deadlock a socket,
// whose other answers hold room while they wait for this one.
func (x *exchange) holdPages(pages Pages) error {
	if len(x.paged) == 0 {
		if err := x.holdLarge(MaxPageBytes); err != nil {
			return err
		}
	}
	x.paged = append(x.paged, pages)
	return nil
}

// write fills an answer's gaps.
func (x *exchange) write(ctx context.Context, w io.Writer, answer []byte) error {
	for i, text := range bytes.SplitN(answer, gap, len(x.paged)+1) {
		if i > 0 {
			if err := x.writePages(ctx, w, x.paged[i-1]); err != nil {
				return err
			}
		}
		if _, err := w.Write(text); err != nil {
			return err
		}
	}
	return nil
}

// writePages leaves out the brackets. It holds no turn while it waits for the reader.
func (x *exchange) writePages(ctx context.Context, w io.Writer, next Pages) error {
	for first, more := true, true; more; {
		var text []byte
		encode := func() (err error) {
			var elements any
			elements, more = next()
			text, err = json.Marshal(elements)
			return err
		}
		if err := x.costly.Run(ctx, func() error { return Guarded(encode) }); err != nil {
			return err
		} else if bytes.Equal(text, null) || string(text) == "[]" {
			continue
		}
		if text[0] = ','; first {
			text, first = text[1:], false
		}
		if _, err := w.Write(text[:len(text)-1]); err != nil {
			return err
		}
	}
	return nil
}
