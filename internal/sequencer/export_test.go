package sequencer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/sequencer/consensus"
)

// FillGapDuringSearch writes a peer's copy of the page that the backfill is searching for, as a Work beside that search may. The
// simulator never runs two at once. It reports whether there was such a search.
func FillGapDuringSearch(core, peer node.Core) (bool, error) {
	s, _ := core.(*sequencer)
	if s == nil || !s.backfill.working || s.backfill.state == nil {
		return false, nil
	}
	source := peer.(*sequencer).store
	p, err := source.file.read(source.archive.from, s.store.file.gap.get().from)
	if err == nil {
		_, err = s.store.file.write([]*page{p})
	}
	return true, err
}

// SpoilWithdrawals rewrites a stopped node's journal as release 0.6.0 could, and returns how many headers it has spoilt.
func SpoilWithdrawals(t *testing.T, cfg node.Config) (spoilt int) {
	var records []*consensus.Record
	j, err := readJournal(cfg, journalDir, nil, func(r *consensus.Record) { records = append(records, r) })
	require.NoError(t, err)
	dir := cfg.FS.PathJoin(cfg.Dir, journalDir)
	require.NoError(t, errors.Join(j.log.Close(), cfg.FS.RemoveAll(dir)))
	log, err := disklog.Open(cfg.FS, dir, journalOptions)
	require.NoError(t, err)
	for _, record := range records {
		for _, block := range record.Blocks {
			for _, report := range block.Body.Reports {
				for _, w := range report.Withdrawals {
					clear(w.Header)
					spoilt++
				}
			}
		}
		require.NoError(t, appendSynced(log, record))
	}
	require.NoError(t, log.Close())
	return spoilt
}
