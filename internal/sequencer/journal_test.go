package sequencer

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
)

// A final block may be only in the journals. If it changed after it was read, every sequencer would refuse it, and the log would end.
func TestABlockWithWithdrawalsOutlastsTheReadingOfALongJournal(t *testing.T) {
	const blocks, headerBytes = 100, 32 << 10 // several times what is read at once
	cfg := node.Config{FS: vfs.NewMem(), Dir: "data"}
	log, err := disklog.Open(cfg.FS, cfg.FS.PathJoin(cfg.Dir, journalDir), journalOptions)
	require.NoError(t, err)
	var written consensus.Record
	for i := range byte(blocks) {
		report := wire.Report{Chain: 1, Withdrawals: []wire.Withdrawal{{Header: bytes.Repeat([]byte{i}, headerBytes)}}}
		written.Blocks = append(written.Blocks, wire.Block{Body: wire.Body{Reports: []wire.Report{report}}})
	}
	require.NoError(t, appendSynced(log, &written))
	require.NoError(t, log.Close())

	var read []wire.Block
	j, err := readJournal(cfg, journalDir, nil, func(r *consensus.Record) { read = append(read, r.Blocks...) })
	require.NoError(t, err)
	require.NoError(t, j.log.Close())
	require.Len(t, read, blocks)
	for i := range read {
		require.Equal(t, written.Blocks[i].Body.Digest(), read[i].Body.Digest(), "block %d", i)
	}
}
