package pack

import (
	"fmt"

	"harborline.example/harborline/internal/protocol/wire"
)

// Copier makes every stripe and tree again from the data stripes. What its sink was given counts only if Finish succeeds.
type Copier struct {
	pack wire.Pack
	out  *striper
}

// NewCopier takes a pack that has passed its Check.
func NewCopier(p wire.Pack, sink Sink) (*Copier, error) {
	out, err := newStriper(p.Coding, sink)
	return &Copier{p, out}, err
}

// AddRow takes the data chunks of the next row. It pads the last anew, so that no byte can hide there.
func (c *Copier) AddRow(data []Checked) error {
	if c.out.bytes+rowBytes(c.pack.Coding) <= c.pack.Bytes {
		return c.out.copyRow(data)
	}
	for _, chunk := range data {
		if err := c.out.write(chunk.Data[:min(uint64(len(chunk.Data)), c.pack.Bytes-c.out.bytes)]); err != nil {
			return err
		}
	}
	return nil
}

// Finish fails with ErrUnsound unless the stripes that it has made are the pack's.
func (c *Copier) Finish() (*Built, error) {
	built, err := c.out.finish(c.pack)
	if err == nil && built.Pack != c.pack {
		return nil, fmt.Errorf("%w: its stripes are not the coding of one body", ErrUnsound)
	}
	return built, err
}
