package disklog

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// recover finds the end of the last segment, and makes all before it durable.
//
// What can be read may not be on the disk, and a sync is not enough: after one that failed, Linux keeps the pages and
// counts them as clean. So the cache is emptied before the scan. Where it cannot be, the last records are written again.
func (l *Log) recover(last Segment) (err error) {
	file, err := l.segments.openForWriting(last)
	if errors.Is(Explain(err), ErrUnreadable) {
		return l.leave(last)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.SyncData(); err != nil {
		return err
	}
	uncached := uncache(file, math.MaxUint32)
	synced, err := l.findEnd(last)
	if errors.Is(err, ErrUnreadable) {
		return l.leave(last)
	} else if err != nil || uncached {
		return err
	}
	return rewrite(file, synced, l.End().offset())
}

// leave starts a new segment after one whose end cannot be read. Sealing that one could cut off synced records. It stays
// as it is, and so ends in damage.
func (l *Log) leave(last Segment) error {
	l.sealed = true
	l.end.Store(uint64(last.end()))
	if err := l.roll(); !IsShortage(err) {
		return err
	}
	return nil
}

// findEnd cuts the torn tail: the first damage that no later record shows to have been durable, and all after it.
// The other records of that sync go too, so that the end mark gets a block of its own. It returns how much of the
// segment its records show to have been durable, or ErrUnreadable if the disk refuses a part of what would be cut.
func (l *Log) findEnd(last Segment) (synced int64, err error) {
	id := l.segments.identityOf(last)
	l.salt, l.sealed = id.salt, false
	type suspect struct {
		at, lastSync Position
		damage       error
	}
	var suspects []suspect
	lastSync := last.Start()
	err = l.scan(last.Start(), math.MaxUint32, windowBytes, func(e Entry, h header) bool {
		synced = max(synced, int64(h.synced))
		for len(suspects) > 0 && suspects[0].at.offset() < synced {
			suspects = suspects[1:]
		}
		lastSync = max(lastSync, last.Start()+Position(synced))
		switch {
		case e.Damage != nil:
			suspects = append(suspects, suspect{e.At, lastSync, e.Damage})
		case h.length == padMark:
			lastSync = e.Next
		case h.length == endMark:
			l.sealed, suspects = true, []suspect{{e.At, e.At, nil}}
		}
		return true
	})
	if err != nil {
		return 0, err
	}
	for _, s := range suspects {
		if errors.Is(s.damage, ErrUnreadable) {
			return 0, s.damage
		}
	}
	torn := suspects[0]  // a scan ends with the end mark or with damage
	if id.version == 1 { // it has no padding
		torn.lastSync = torn.at
	}
	l.end.Store(uint64(max(torn.lastSync, last.Start()+Position(synced))))
	return synced, nil
}

// rewrite writes a stretch of a file again, and syncs it. A disk without room for that can still be read.
func rewrite(file vfs.File, from, to int64) error {
	buf := make([]byte, min(max(to-from, 0), windowBytes))
	for ; from < to; from += int64(len(buf)) {
		buf = buf[:min(int64(len(buf)), to-from)]
		if _, err := file.ReadAt(buf, from); errors.Is(Explain(err), ErrUnreadable) {
			continue
		} else if err != nil {
			return err
		}
		if _, err := file.WriteAt(buf, from); err != nil && !IsFull(err) {
			return err
		}
	}
	return file.SyncData()
}
