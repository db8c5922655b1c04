package follower

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// unsuppliedAfter is how long a follower waits for slices that are known to exist before it tells the operator.
const unsuppliedAfter = 10 * time.Second

// wait is for the slices from one slot on.
type wait struct {
	next  wire.Slot
	since time.Time
	told  bool
}

// noteUnsupplied takes a slice that was found, which may show that earlier ones are due.
func (f *Follower) noteUnsupplied(p *wire.ProvenSlice) {
	switch w, now := &f.wait, f.cfg.Now(); {
	case f.paused:
		*w = wait{}
	case p.Slice.Prev <= f.head:
	case w.next != f.head+1:
		*w = wait{next: f.head + 1, since: now}
	case !w.told && now.Sub(w.since) >= unsuppliedAfter && f.proven(p):
		if w.told = true; f.opts.Unsupplied != nil {
			f.opts.Unsupplied()
			return
		}
		f.cfg.Log.Warn(`no sequencer has supplied this node's next slots; still trying. If none has them, see "Lost slots" in docs/operate/recovery.md`,
			"slot", w.next)
	}
}
