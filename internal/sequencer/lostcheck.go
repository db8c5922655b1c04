package sequencer

import (
	"errors"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// provenBaseRules is the first version of the rules under which a page can follow lost ones.
const provenBaseRules = 4

// lostCheck makes sure after a start that the node holds none of the slots that its operator has given up. No emptied peer
// would copy those, so the node is not ready while it may have any.
type lostCheck struct {
	store           *store
	unchecked, held spans.Set[wire.Slot]
	busy            bool
}

func newLostCheck(s *store) *lostCheck {
	c := &lostCheck{store: s, unchecked: s.cfg.LostSlots}
	c.step()
	return c
}

func (c *lostCheck) passed() bool { return len(c.unchecked)+len(c.held) == 0 }

// step goes on until a read fails, which the next tick tries again.
func (c *lostCheck) step() {
	if c.busy || len(c.unchecked) == 0 {
		return
	}
	c.busy = true
	cfg, due := c.store.cfg, c.unchecked[0]
	from := pageOf(due.After + 1)
	to := min(pageOf(due.Until)+1, max(c.store.pages, c.store.listed, from))
	if to > from+scrubEntries {
		to = from + scrubEntries
		due.Until = to.before()
	}
	var sound []pageNumber
	var err error
	cfg.LongWork(func() { sound, err = c.store.file.soundPages(from, to) }, func() {
		if c.busy = false; err != nil {
			return
		}
		for _, number := range sound {
			if cfg.Network.RulesAt(number.before()) >= provenBaseRules { // a range may have to take in earlier ones
				c.held = c.held.With(spans.Of(number.before(), (number + 1).before()))
			}
		}
		if c.unchecked = c.unchecked.Without(due); len(c.unchecked) == 0 {
			for _, held := range c.held {
				cfg.Log.Error("lost_slots gives up slots that this node holds, so it is not ready; take them out of the setting on every node",
					"first", held.After+1, "last", held.Until)
			}
		}
		c.step()
	})
}

// soundPages returns those that can be read, from one up to another.
func (f *pageFile) soundPages(from, to pageNumber) (sound []pageNumber, _ error) {
	positions, err := f.positions(from, int(to-from))
	if err != nil {
		return nil, err
	}
	var missing disklog.Stretch // the rest of a file, which spares the archive a request for each of its pages
	for i, at := range positions {
		if !f.inLog(at) || missing.Covers(at) {
			continue
		}
		number := from + pageNumber(i)
		switch _, _, err := f.records(f.log.WithArchive(), number, 1+pageSlots); {
		case err == nil:
			sound = append(sound, number)
		case errors.Is(err, errPageDamaged):
			if errors.Is(f.log.WithArchive().ReadPart(at, 0, make([]byte, 1)), disklog.ErrCorrupt) {
				missing = disklog.Stretch{From: at, To: (at.Segment() + 1).Start()}
			}
		case !errors.Is(err, errInGap):
			return nil, err
		}
	}
	return sound, nil
}
