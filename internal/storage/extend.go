package storage

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/node"
)

// restoredMark is a file that says that the operator has given the node its archive, whoever held the seat.
const restoredMark = "restored-from-archive"

// Extend gives the data of a storage node that is not running the shards that its archive has past their end, and
// returns the number of those segments. They stay in the archive, and the next start makes a new index.
func Extend(cfg node.Config) (int, error) {
	return disklog.Extend(cfg, "shards", disklog.Extension{Twins: true, Before: func() error {
		mark := cfg.FS.PathJoin(cfg.Dir, restoredMark)
		return cmp.Or(durable.Replace(cfg.FS, mark, func(vfs.File) error { return nil }), removeIndex(cfg))
	}})
}
