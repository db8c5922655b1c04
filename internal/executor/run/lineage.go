package run

import (
	"cmp"
	"errors"
	"io/fs"
	"math"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// eraName is the file that names the era of all else in the data folder. A folder without it is of the first era.
const eraName = "era"

// AllKept stands for the last kept slot of a folder that has nothing to forget.
const AllKept wire.Slot = math.MaxUint64

// unknownEra stands for that of a folder whose note is damaged. No log shares a slot with it.
var unknownEra = sig.Hash{1}

// FolderEra names the data folder's era. It belongs in a Work.
func FolderEra(cfg node.Config) (sig.Hash, error) {
	var own wire.EraRank
	data, err := disklog.ReadFile(cfg.FS, cfg.FS.PathJoin(cfg.Dir, eraName))
	if err == nil {
		err = codec.Decode(data, eraNote(&own))
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case disklog.IsDamage(err):
		return unknownEra, nil
	case err != nil:
		return unknownEra, err
	case own.Compare(cfg.Network.EraRank()) > 0:
		return unknownEra, wire.ErrLaterEra
	}
	return cmp.Or(own.Name, cfg.Network.ID), nil
}

// LastKept returns the last slot that the data folder's era shares with the present one. It belongs in a Work.
func LastKept(cfg node.Config) (wire.Slot, error) {
	era, err := FolderEra(cfg)
	kept, _ := cfg.Network.KeptOf(era)
	return kept, err
}

// EnterEra notes that the data folder is of the present era, once all past LastKept is forgotten. It belongs in a Work.
func EnterEra(cfg node.Config) error {
	return disklog.WriteFile(cfg.FS, cfg.FS.PathJoin(cfg.Dir, eraName), codec.Encode(eraNote(new(cfg.Network.EraRank()))))
}

func eraNote(era *wire.EraRank) codec.Value {
	return codec.Func(func(c *codec.Coder) {
		c.Version(1)
		era.Code(c)
	})
}
