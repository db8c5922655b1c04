package packing

import (
	"io"
	"time"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// All members shelve their stripes at once. Flat out, that would fill the loops of the few who have the draft, and every sync would
// wait for what the disk has just taken. So each stage is spread over its time, of which the disk needs most. Together they are
// shorter than a range at the peak.
const (
	copyTime, writeTime, readBackTime = 3 * time.Second, 8 * time.Second, time.Second
	// A stripe under leastPacedBytes takes less time, and a larger one no more.
	leastPacedBytes = 128 << 20
	// A stage pauses once for each writeBytes, since shorter pauses take longer than they should.
	writeBytes = 256 << 10
)

// pace holds back the Works on one stripe. The zero value never does.
type pace struct {
	pause func(time.Duration)
	bytes uint64
}

// paceOf is zero if there is no time to spare.
func (c *Core) paceOf(p *wire.Pack) pace {
	if len(c.turns.ranges) > openRanges/2 || len(c.held.lacking()) > 0 {
		return pace{}
	}
	return pace{c.cfg.Archiving.Packing.Pause, max(pack.StripeBytes(p), leastPacedBytes)}
}

// wait comes before a stage takes some bytes from an offset on.
func (p pace) wait(stage time.Duration, offset int64, bytes int) {
	if steps := (offset+int64(bytes))/writeBytes - offset/writeBytes; p.pause != nil && steps > 0 {
		p.pause(time.Duration(steps) * (stage * writeBytes / time.Duration(p.bytes)))
	}
}

// paced is read in writeTime.
type paced struct {
	io.ReaderAt
	pace
}

func (p paced) ReadAt(buf []byte, offset int64) (int, error) {
	p.wait(writeTime, offset, len(buf))
	return p.ReaderAt.ReadAt(buf, offset)
}
