package packing

import (
	"io"
	"time"
)

// Flat out, each step of a pack would be a burst that holds up live batches: in the loops of those who serve it, and on the disks. So
// each takes its time, and the less the more lots wait. The steps thus speed up until they keep up with the log, and no further.

const (
	// A step takes calmPerMiB for each MiB of its pack while no other lot waits, and no time once hastyLots do.
	calmPerMiB, hastyLots = 25 * time.Millisecond, 24
	// calmBuilds lots are built and verified at once, and one more for each lotsPerBuild that wait.
	calmBuilds, lotsPerBuild = 3, 4
	// The step that stores a stripe has these shares, in percent. The disk needs most.
	copyShare, writeShare, readBackShare = 30, 60, 10
	// A Work pauses once for each writeBytes, since shorter pauses take longer than they should.
	writeBytes = 256 << 10
)

// pace is the time for each MiB. The zero value holds nothing back.
type pace time.Duration

func (c *Core) pace() pace {
	if c.Behind() {
		return 0
	}
	return pace(calmPerMiB) * pace(max(hastyLots-len(c.turns.lots), 0)) / hastyLots
}

// begun returns the first lots, on which the members work. The others would only take the processors and lines of those.
func (c *Core) begun() []*lot {
	lots := c.turns.lots
	left := calmBuilds + len(lots)/lotsPerBuild
	for i := 0; i < len(lots) && !c.Behind(); i++ {
		if c.hasVouchers(lots[i]) {
			continue
		} else if left--; left < 0 {
			return lots[:i]
		}
	}
	return lots
}

// ofStripe is the pace of one share in storing a stripe, which stands for so many times its bytes.
func (p pace) ofStripe(needed uint8, share int) pace { return p * pace(needed) * pace(share) / 100 }

func (p pace) of(bytes int) time.Duration { return time.Duration(p) * time.Duration(bytes) >> 20 }

// rest is what is left of the time for some bytes, which a job began to take in at some moment.
func (c *Core) rest(p pace, bytes int, began time.Time) time.Duration {
	return max(p.of(bytes)-c.cfg.Now().Sub(began).Abs(), 0)
}

// brake holds back a Work that cannot return to the loop in between. The zero value never does.
type brake struct {
	pace
	pause func(time.Duration)
}

func (c *Core) brake(p pace) brake { return brake{p, c.cfg.Archiving.Packing.Pause} }

// wait comes before some bytes are taken from an offset on.
func (b brake) wait(offset int64, bytes int) {
	if steps := (offset+int64(bytes))/writeBytes - offset/writeBytes; b.pause != nil && b.pace > 0 && steps > 0 {
		b.pause(b.of(int(steps) * writeBytes))
	}
}

// braked is read at a pace.
type braked struct {
	io.ReaderAt
	brake
}

func (b braked) ReadAt(buf []byte, offset int64) (int, error) {
	b.wait(offset, len(buf))
	return b.ReaderAt.ReadAt(buf, offset)
}
