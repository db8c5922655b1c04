package history

import (
	"errors"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// A root vouches for the records before it only as far back as the newest gap. Those below a gap may be a replica's own false
// results, from which a snapshot has saved it before they were compared.

// KeepToVouched makes all below the newest gap a part of that gap.
func (v *View) KeepToVouched() { v.Coverage = v.without(Gap{Until: v.NewestGap().Until}) }

// contradicts reports whether a run reaches the beginning of a gap with another root than the store has there. It waits for no
// archive: only executors have one, and none of them is believed alone.
func (s *Store) contradicts(run Run) (bool, error) {
	v := s.View(Run{}, Disk)
	defer v.Close()
	var since wire.Slot
	for _, g := range v.Gaps {
		if run.After.Slot <= g.After && g.After <= run.Until.Slot {
			last, err := v.lastRecordUpTo(g.After)
			if err != nil && !errors.Is(err, disklog.ErrArchived) && !errors.Is(err, ErrDamaged) { // damage has widened the gap
				return false, err
			} else if last.Slot > since && last.Root != run.RootAt(g.After) {
				return true, nil
			}
		}
		since = g.Until
	}
	return false, nil
}

// lastRecordUpTo takes a slot at which a block ends. It returns zero if there is no record.
func (v *View) lastRecordUpTo(slot wire.Slot) (wire.SlotRoot, error) {
	for e := range v.index.blocksBefore(keyOfPage(slot+1, 0)) {
		pieces, err := v.read(e.at)
		if len(pieces) == 0 {
			return wire.SlotRoot{}, err
		}
		return pieces[len(pieces)-1].SlotRoot, nil
	}
	return wire.SlotRoot{}, v.indexError()
}
