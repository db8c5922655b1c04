package storage

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// restoredMark is a file that says that the operator has given the node its archive, whoever held the seat.
const restoredMark = "restored-from-archive"

// Extend gives the data of a storage node that is not running the shards that its archive has past their end, and
// returns the number of those segments. They stay in the archive, and the next start makes a new index.
func Extend(cfg node.Config) (int, error) {
	return disklog.Extend(cfg, "shards", disklog.Extension{Twins: true, Seal: true, Before: func() error {
		mark := cfg.FS.PathJoin(cfg.Dir, restoredMark)
		return cmp.Or(durable.Replace(cfg.FS, mark, func(vfs.File) error { return nil }), removeIndex(cfg))
	}})
}

// ReachedOnDisk is the time of the newest slot that the data of a storage node which is not running has in its network's era. It is
// zero if the index cannot tell.
func ReachedOnDisk(cfg node.Config) (wire.Time, error) {
	if _, err := cfg.FS.Stat(cfg.FS.PathJoin(cfg.Dir, indexName)); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	var value []byte
	store, err := cfg.OpenStore(indexName)
	if err == nil {
		value, err = store.Get([]byte{checkpointKey})
		err = errors.Join(err, store.Close())
	}
	var p checkpoint
	if err != nil && !indexDamaged(ofIndex(err)) {
		return 0, err
	} else if codec.Decode(value, &p) == nil && p.Era == cfg.Network.EraRank() {
		return p.HeadTime, nil
	}
	return 0, nil
}
