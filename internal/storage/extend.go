package storage

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/storage/packing"
)

// restoredMark is a file that says that the operator has given the node its archive, whoever held the seat.
const restoredMark = "restored-from-archive"

// StripesDir is the folder of a node's data that has the stripes which are not in an archive.
const StripesDir = packing.ShelfDir

// Extend gives the data of a storage node that is not running the shards that its archive has past their end, and
// returns the number of those segments. They stay in the archive, and the next start makes a new index. It finds the later stripes by itself.
func Extend(cfg node.Config) (int, error) {
	if err := checkStripes(cfg); err != nil {
		return 0, err
	}
	return disklog.Extend(cfg, shardsName, disklog.Extension{Twins: true, Seal: true, Before: func() error {
		mark := cfg.FS.PathJoin(cfg.Dir, restoredMark)
		return cmp.Or(durable.Replace(cfg.FS, mark, func(vfs.File) error { return nil }), removeIndex(cfg))
	}})
}

// readStopped reads the index of a node that is not running, unless that is missing or damaged.
func readStopped(cfg node.Config, read func(*index) error) error {
	if _, err := cfg.FS.Stat(cfg.FS.PathJoin(cfg.Dir, indexName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	store, err := cfg.OpenStore(indexName)
	if err = ofIndex(err); err == nil {
		x := &index{store: store}
		if _, err = x.get([]byte{checkpointKey}, &x.checkpoint); err == nil {
			err = read(x)
		}
		err = errors.Join(err, store.Close())
	}
	if indexDamaged(err) {
		return nil
	}
	return err
}

// checkStripes looks for the oldest and the newest that the node held.
func checkStripes(cfg node.Config) error {
	return readStopped(cfg, func(x *index) error {
		striped := x.checkpoint.striped()
		if len(striped) == 0 {
			return nil
		}
		for _, slot := range []wire.Slot{striped[0].After + 1, striped[len(striped)-1].Until} {
			found, err := x.packsAfter(slot-1, 1)
			if err == nil && len(found) > 0 {
				err = packing.CheckShelf(cfg, &found[0].Pack)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// ReachedOnDisk is the time of the newest slot that the data of a storage node which is not running has in its network's era. It is
// zero if the index cannot tell.
func ReachedOnDisk(cfg node.Config) (reached wire.Time, _ error) {
	err := readStopped(cfg, func(x *index) error {
		if x.checkpoint.Era == cfg.Network.EraRank() {
			reached = x.checkpoint.HeadTime
		}
		return nil
	})
	return reached, err
}
