package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
)

// Pages is a Costly method's result: an array of any size, which is made while it is written. Each call gives a slice with its next
// elements, or with none. If one fails, the connection is broken off, so that no caller takes a part for the whole. Its call must
// be alone in its request.
type Pages func() (elements any, more bool)

// MaxPageBytes bounds the JSON of one call of Pages.
const MaxPageBytes = 32 << 20

// gap stands for Pages in an answer's text. No JSON has this byte.
var gap = []byte{0}

// write fills an answer's gap.
func (x *exchange) write(ctx context.Context, w io.Writer, answer []byte) error {
	if x.pages != nil {
		var before []byte
		before, answer, _ = bytes.Cut(answer, gap)
		if _, err := w.Write(before); err != nil {
			return err
		} else if err := x.writePages(ctx, w, x.pages); err != nil {
			return err
		}
	}
	_, err := w.Write(answer)
	return err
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
