package sequencer

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
)

// ReachedOnDisk is the time of the newest final slot that the data of a sequencer which is not running has in its network's era.
func ReachedOnDisk(cfg node.Config) (newest wire.Time, _ error) {
	name := journalName(cfg.Network.EraRank())
	if has, err := hasMark(cfg, name); !has {
		return 0, err
	}
	var journaled consensus.Carryover
	j, err := readJournal(cfg, name, nil, journaled.Add)
	if err != nil {
		return 0, err
	}
	for _, block := range journaled.Record(cfg.Network, 0).Blocks {
		if block.Header.Slot != 0 {
			newest = max(newest, block.Header.Time)
		}
	}
	return newest, j.log.Close()
}

// ReachedInArchive is the same for the last segment that was archived in that era.
func ReachedInArchive(cfg node.Config) (newest wire.Time, _ error) {
	err := disklog.ReadLastArchived(cfg, slotsDir, func(log *disklog.Log) error {
		return eachPage(log.Reader, disklog.Stretch{To: log.End()}, func(_ pageNumber, _ disklog.Position, records [][]byte) bool {
			var last wire.FinalBlock
			if codec.Decode(records[pageSlots], storedSlot(&last)) == nil && last.Finality.Verify(cfg.Network, &last.Block.Header) == nil {
				newest = max(newest, last.Block.Header.Time)
			}
			return true
		})
	})
	return newest, err
}
