package storage

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Files are some of an archive's.
type Files struct {
	Count int   `json:"files"`
	Bytes int64 `json:"bytes"`
}

// Pruned is what Prune has found of a node's shards and pages in its archive.
type Pruned struct {
	Covered Files `json:"covered"`
	Needed  Files `json:"needed"`
}

// ErrUnsettled says that a node's index cannot tell what its archive has.
var ErrUnsettled = errors.New("the node had yet to get its past back: run it until it is ready, and stop it again")

// Prune finds the archived files of a node that is not running in which every shard is releasable, and deletes them if asked to. The
// group's other members must hold the packs up to readable now. The index forgets the files first, so a run that is cut short can be repeated.
func Prune(cfg node.Config, readable wire.Slot, remove bool) (found Pruned, err error) {
	opened := false
	err = readStopped(cfg, func(x *index) error {
		p := &x.checkpoint
		x.network, x.lostSlots = cfg.Network, cfg.LostSlots
		// A file in which the index knows of nothing counts as covered, so the index must know of all that is ordered.
		if p.Head == 0 || p.Era != cfg.Network.EraRank() || p.scanning() || len(x.openGaps())+len(p.Unscanned) > 0 ||
			p.owed() > 0 || p.marks != (marks{}) {
			return ErrUnsettled
		}
		err := x.prune(cfg, p.deletion(spans.Set[wire.Slot]{}.With(slots{Until: readable})), remove, &found)
		opened = true
		if indexDamaged(err) {
			return fmt.Errorf("%w: %s", ErrUnsettled, err.Error())
		}
		return err
	})
	if err == nil && !opened {
		err = ErrUnsettled
	}
	return found, err
}

func (x *index) prune(cfg node.Config, rule deletion, remove bool, found *Pruned) error {
	needed, neededPages, err := x.neededSegments(rule)
	if err != nil {
		return err
	}
	shards, err := findCovered(cfg, shardsName, needed, found)
	if err != nil {
		return err
	}
	defer shards.Close()
	pages, err := findCovered(cfg, pagesName, neededPages, found)
	if err != nil {
		return err
	}
	defer pages.Close()
	if !remove {
		return nil
	} else if err := x.forgetArchived(rule, shards.segments); err != nil {
		return err
	}
	for _, files := range []covered{pages, shards} {
		for _, segment := range files.segments {
			if err := files.Remove(segment); err != nil {
				return err
			}
		}
	}
	return nil
}

// covered is a log's archived segments that nothing needs.
type covered struct {
	*disklog.Archived
	segments []disklog.Segment // ascending
}

func findCovered(cfg node.Config, name string, needed map[disklog.Segment]bool, found *Pruned) (c covered, err error) {
	if c.Archived, err = disklog.OpenArchive(cfg, name); err != nil {
		return c, err
	}
	all, err := c.List()
	if err != nil {
		c.Close()
		return c, err
	}
	for _, file := range all {
		files := &found.Needed
		if !needed[file.Segment] && !file.OfLostEra { // the index forgets the batches of given-up slots, which no pack has
			files, c.segments = &found.Covered, append(c.segments, file.Segment)
		}
		files.Count, files.Bytes = files.Count+1, files.Bytes+file.Bytes
	}
	return c, nil
}

// neededSegments returns those of the shards and of the pages that have anything which must stay.
func (x *index) neededSegments(rule deletion) (shards, pages map[disklog.Segment]bool, _ error) {
	shards, pages = map[disklog.Segment]bool{}, map[disklog.Segment]bool{}
	err := scan(x, []byte{batchKeys}, batchKeys, func(_ []byte, l location) bool {
		if !rule.fateOf(l.At, l, anySlot).goes() {
			shards[l.At.Segment()] = true
		}
		return true
	})
	return shards, pages, errors.Join(err, x.scanPages(0, func(r pageRef) bool {
		if !rule.covers(r.Slots) {
			pages[r.Record.From.Segment()] = true
			for _, in := range r.Segments {
				for segment := in.After; segment < in.Until; segment++ {
					shards[segment+1] = true
				}
			}
		}
		return true
	}))
}

// forgetArchived drops the releasable pages, and all that points into some segments. It is durable when it returns.
func (x *index) forgetArchived(rule deletion, segments []disklog.Segment) error {
	goes := func(segment disklog.Segment) bool {
		_, found := slices.BinarySearch(segments, segment)
		return found
	}
	err := changeAll(x, pageKeys, pageKeys, func(u *update, key []byte, r pageRef) bool {
		if !rule.covers(r.Slots) {
			return false
		}
		u.writes.Delete(slices.Clone(key))
		u.checkpoint.Paged = u.checkpoint.Paged.Without(r.Slots)
		return true
	})
	if err != nil {
		return err
	}
	err = changeAll(x, batchKeys, batchKeys, func(u *update, key []byte, l location) bool {
		if goes(l.At.Segment()) {
			u.unplace(sig.Hash(key[1:]))
		}
		return goes(l.At.Segment())
	})
	if err != nil {
		return err
	}
	u := x.begin()
	for _, segment := range segments {
		u.forget(segment)
	}
	if goes(u.checkpoint.Archived) {
		u.checkpoint.Archived = 0
	}
	return errors.Join(u.commit(), x.flush())
}
