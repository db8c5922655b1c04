package sequencer

import (
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/node"
)

// Extend gives the data of a sequencer that is not running the slots that its archive has past their end, and returns
// the number of those segments. They come to the disk, where the next start enters them in the index.
func Extend(cfg node.Config) (int, error) {
	return disklog.Extend(cfg, slotsDir, disklog.Extension{Fetch: true})
}
