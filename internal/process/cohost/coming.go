package cohost

import "harborline.example/harborline/internal/protocol/wire"

const (
	// Small pushes wake their seats once they have earlyEntries together. Their checks then make cheap batches, and are out of the slot's way.
	earlyEntries = 128
	// A slot gets a worker at once for every workerEntries, which take about as long as a round's patience.
	workerEntries, maxWorkers = 96, 8
)

// coming is the work that pushes have announced to the primaries since the last slot. Only speed depends on it.
type coming struct {
	entries   int
	unchecked int     // of those, in pushes that have woken nobody
	seats     []*seat // that have those pushes
}

func (c *coming) pushed(s *seat, m *wire.Push, lazy bool) {
	entries := int(min(max(m.Entries, 1), workerEntries*maxWorkers))
	if c.entries += entries; !lazy {
		return
	}
	c.seats = append(c.seats, s)
	if c.unchecked += entries; c.unchecked < earlyEntries {
		return
	}
	for _, s := range c.seats {
		s.wake()
	}
	c.unchecked, c.seats = 0, emptied(c.seats)
}

// ordered returns how many workers a slot that has just come deserves.
func (c *coming) ordered() (workers int) {
	workers = min(c.entries/workerEntries, maxWorkers)
	*c = coming{seats: emptied(c.seats)}
	return workers
}
