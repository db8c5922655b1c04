package storage

import (
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/node"
)

// Extend gives the data of a storage node that is not running the shards that its archive has past their end, and
// returns the number of those segments. They stay in the archive, and the next start makes a new index.
func Extend(cfg node.Config) (int, error) {
	return disklog.Extend(cfg, "shards", disklog.Extension{Before: func() error { return removeIndex(cfg) }})
}
