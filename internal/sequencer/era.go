package sequencer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
)

// The name of the journal's folder says which era the disk is in. A start in a later era cuts the lost pages from the index,
// and then makes that era's journal out of the old one. Renaming it into place is the step by which the disk enters the era,
// and all steps before it can be repeated.

const nextJournalDir = journalDir + ".next"

func journalName(era wire.EraRank) string {
	if era == (wire.EraRank{}) {
		return journalDir
	}
	return fmt.Sprintf("%s-%x", journalDir, codec.Encode(&era))
}

// journalEras lists the eras that have a journal on the disk, oldest first.
func journalEras(cfg node.Config) (eras []wire.EraRank, err error) {
	names, err := cfg.FS.List(cfg.Dir)
	for _, name := range names {
		var era wire.EraRank
		var encoded []byte
		if _, err := fmt.Sscanf(name, journalDir+"-%x", &encoded); err == nil {
			_ = codec.Decode(encoded, &era) // the comparison below shows a failure
		}
		if name == journalName(era) {
			eras = append(eras, era)
		}
	}
	slices.SortFunc(eras, wire.EraRank.Compare)
	return eras, err
}

// ensureJournal puts a disk that has no journal in the present era, so that it enters a later one by an arrival.
func ensureJournal(cfg node.Config) error {
	eras, err := journalEras(cfg)
	if len(eras) > 0 || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	return durable.MkdirAll(cfg.FS, cfg.FS.PathJoin(cfg.Dir, journalName(cfg.Network.EraRank())), 0o755)
}

// arrival is a disk's way into the present era.
type arrival struct {
	cfg     node.Config
	earlier []wire.EraRank // that have a journal
	due     bool           // the present era has none
}

func planArrival(cfg node.Config) (*arrival, error) {
	eras, err := journalEras(cfg)
	if err != nil || len(eras) == 0 {
		return &arrival{cfg: cfg}, err
	}
	switch last := len(eras) - 1; eras[last].Compare(cfg.Network.EraRank()) {
	case 0:
		return &arrival{cfg: cfg, earlier: eras[:last]}, nil
	case 1:
		return nil, wire.ErrLaterEra
	}
	return &arrival{cfg: cfg, earlier: eras, due: true}, nil
}

// keptPages is how many of the stored pages can have a slot of the present log.
func (a *arrival) keptPages() pageNumber {
	if !a.due {
		return noPage
	}
	kept, known := a.cfg.Network.KeptOf(a.earlier[len(a.earlier)-1].Name)
	if !known {
		kept = a.cfg.Network.EraBegan()
	}
	return pageOf(min(kept+wire.MaxTail, a.cfg.Network.EraBegan())) + 1
}

func presentEra(n *wire.Network) *wire.Era {
	eras := n.Eras()
	return eras[len(eras)-1]
}

// finish is given the era for which the node has renounced the earlier ones.
func (a *arrival) finish(stored *store, renouncedFor wire.EraRank) error {
	if a.due {
		if err := a.makeJournal(stored, renouncedFor); err != nil {
			return err
		}
	}
	for _, era := range a.earlier {
		if err := a.cfg.FS.RemoveAll(a.cfg.FS.PathJoin(a.cfg.Dir, journalName(era))); err != nil {
			return err
		}
	}
	return nil
}

func (a *arrival) makeJournal(stored *store, renouncedFor wire.EraRank) error {
	cfg, n := a.cfg, a.cfg.Network
	var kept consensus.Carryover
	old, err := readJournal(cfg, journalName(a.earlier[len(a.earlier)-1]), nil, kept.Add)
	if err != nil {
		return err
	}
	if err := old.log.Close(); err != nil {
		return err
	}
	// The last kept slots may be in a page that ends with lost ones, and so is no longer read.
	slots, err := stored.file.slots(stored.pages)
	if err != nil && !errors.Is(err, errPageDamaged) && !errors.Is(err, errInGap) {
		return err
	}
	for i := range slots {
		kept.AddSlot(&slots[i])
	}
	first := kept.Record(n, stored.state.View)
	awaited, err := a.awaitedSeat()
	if err != nil {
		return err
	}
	// A disk that has seen the era planned is newer than any vote in it.
	if renouncedFor == n.EraRank() || awaited {
		first.Trusted = true
		if err := removeBackupMark(cfg); err != nil {
			return err
		}
	}
	dir := cfg.FS.PathJoin(cfg.Dir, nextJournalDir)
	if err := cfg.FS.RemoveAll(dir); err != nil {
		return err
	}
	log, err := disklog.Open(cfg.FS, dir, journalOptions)
	if err != nil {
		return err
	}
	if err := errors.Join(appendSynced(log, first), log.Close()); err != nil {
		return err
	}
	read, err := blocksIn(cfg, nextJournalDir)
	if err == nil {
		err = kept.Check(first, read)
	}
	if err != nil {
		return fmt.Errorf("checking the new era's journal: %w; the old one is kept, so check the machine and start again", err)
	}
	return durable.Rename(cfg.FS, dir, cfg.FS.PathJoin(cfg.Dir, journalName(n.EraRank())))
}

func blocksIn(cfg node.Config, name string) (blocks []wire.Block, _ error) {
	j, err := readJournal(cfg, name, nil, func(r *consensus.Record) {
		if r != nil {
			blocks = append(blocks, r.Blocks...)
		}
	})
	if err != nil {
		return nil, err
	}
	return blocks, j.log.Close()
}

// awaitedSeat reports whether the era gives the node its seat, and the disk was in place when the era was planned. A backup that is
// restored later has the same key, which may have voted in the era since.
func (a *arrival) awaitedSeat() (bool, error) {
	cfg, era := a.cfg, presentEra(a.cfg.Network)
	if !slices.ContainsFunc(era.Changes, func(c wire.Change) bool { return c.Seat != nil && c.Seat.Key == cfg.Key.Public() }) {
		return false, nil
	}
	file, err := cfg.FS.Open(cfg.FS.PathJoin(cfg.Dir, node.BackupMark))
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	mark, err := io.ReadAll(file)
	return node.RestoredBefore(mark, era.Time), errors.Join(err, file.Close())
}

func hasMark(cfg node.Config, name string) (bool, error) {
	_, err := cfg.FS.Stat(cfg.FS.PathJoin(cfg.Dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func removeBackupMark(cfg node.Config) error { return removeMark(cfg, node.BackupMark) }

func removeMark(cfg node.Config, name string) error {
	return errors.Join(cfg.FS.RemoveAll(cfg.FS.PathJoin(cfg.Dir, name)), durable.SyncDir(cfg.FS, cfg.Dir))
}
