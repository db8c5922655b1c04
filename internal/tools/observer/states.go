package observer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	keepStateEvery = time.Minute
	// A disk has room for states while one part in leastFreeShare is free, or else spareBytes beside two more checkpoints.
	leastFreeShare, spareBytes = 10, 1 << 30
)

// states are past checkpoints, from which replays start. They lie further apart the older they are.
type states struct {
	cfg    node.Config
	dir    string
	suffix string // names the era and the redos, since a state stands only under those
	keptAt time.Time
}

func statesOf(c *subject, n *wire.Network) *states {
	era := n.Era()
	return &states{cfg: c.folders(n), dir: filepath.Join(c.dir, "states"), suffix: fmt.Sprintf("-%x-%d", era[:8], n.Redos(c.ID, 0).Through())}
}

func (s *states) path(slot wire.Slot) string {
	return filepath.Join(s.dir, fmt.Sprint(uint64(slot), s.suffix))
}

// list returns the slots of those that stand in ascending order, and the paths of all else.
func (s *states) list() (slots []wire.Slot, others []string) {
	entries, _ := os.ReadDir(s.dir) // there may be none
	for _, entry := range entries {
		number, stands := strings.CutSuffix(entry.Name(), s.suffix)
		if slot, err := strconv.ParseUint(number, 10, 64); stands && err == nil {
			slots = append(slots, wire.Slot(slot))
		} else {
			others = append(others, filepath.Join(s.dir, entry.Name()))
		}
	}
	slices.Sort(slots)
	return slots, others
}

// before returns the folder of the newest state before a slot, or nothing.
func (s *states) before(slot wire.Slot) string {
	slots, _ := s.list()
	if count, _ := slices.BinarySearch(slots, slot); count > 0 {
		return s.path(slots[count-1])
	}
	return ""
}

// tend keeps the newest checkpoint if that is due, and leaves at most so many.
func (s *states) tend(most int) (err error) {
	if s.shortOfRoom() {
		slots, _ := s.list()
		most = min(most, max(len(slots)-1, 0))
	} else if most > 0 && time.Since(s.keptAt) >= keepStateEvery {
		if err := s.keep(); err != nil {
			return err
		}
	}
	slots, others := s.list()
	for len(slots) > most {
		at := leastMissed(slots)
		others, slots = append(others, s.path(slots[at])), slices.Delete(slots, at, at+1)
	}
	for _, path := range others {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// shortOfRoom reports whether the observer may soon need the room that its states take. A share alone cannot tell: a tenth of a large
// disk can be far more than the chain needs.
func (s *states) shortOfRoom() bool {
	usage, err := s.cfg.FS.GetDiskUsage(s.cfg.Dir)
	return err == nil && usage.AvailBytes < usage.TotalBytes/leastFreeShare && usage.AvailBytes < spareBytes+2*s.newestBytes()
}

// newestBytes is the size of the newest state, as far as it can be read.
func (s *states) newestBytes() (sum uint64) {
	slots, _ := s.list()
	if len(slots) == 0 {
		return 0
	}
	_ = filepath.Walk(s.path(slots[len(slots)-1]), func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			sum += uint64(info.Size())
		}
		return nil
	})
	return sum
}

func (s *states) keep() error {
	draft := filepath.Join(s.dir, "draft")
	saved, err := recovery.LinkStore(s.cfg, draft)
	if saved != nil || err != nil {
		s.keptAt = time.Now()
	}
	if slots, _ := s.list(); saved == nil || slices.Contains(slots, saved.End().Slot) {
		return err
	}
	return os.Rename(draft, s.path(saved.End().Slot))
}

// leastMissed returns the state whose gap would be the smallest for its age. It spares the oldest and the newest while it can.
func leastMissed(slots []wire.Slot) (at int) {
	newest := slots[len(slots)-1]
	gap := func(i int) float64 { return float64(slots[i+1]-slots[i-1]) / float64(newest-slots[i]) }
	for i := 1; i < len(slots)-1; i++ {
		if at == 0 || gap(i) < gap(at) {
			at = i
		}
	}
	return at
}
