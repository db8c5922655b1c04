package backup_test

import (
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/backup"
)

// recovered returns the network in an era that keeps its first slot.
func (f *folders) recovered(n *wire.Network) *wire.Network {
	final := wire.FinalHeader{Header: wire.BlockHeader{Slot: 1, View: 1, Time: 1, Registry: n.Registry()}}
	ballot := wire.Ballot{Kind: wire.Finalize, View: 1, Block: final.Header.Hash()}
	for index, name := range []string{"sequencer-0", "sequencer-1", "sequencer-2"} {
		key, err := layout.NodeKey(f.node(name))
		require.NoError(f, err)
		final.Finality.Votes = append(final.Finality.Votes, wire.Endorsement{Index: uint8(index), Signature: key.Sign(ballot.Digest(n))})
	}
	r, err := n.PlanRecovery(wire.Era{Kept: wire.LogEnd{Final: final}, Time: 2, LostUntil: 2, Unwitnessed: true}, nil)
	require.NoError(f, err)
	r.Approve(n, alice)
	next := n.Clone()
	require.NoError(f, next.Learn(r.Registry()))
	return next
}

// The backup's site may have gone on, and been lost before it could leave any sign of that.
func TestAnOlderBackupEntersUnaskedOnlyAnEraThatItsOwnNodeHasEntered(t *testing.T) {
	f := newFolders(t)
	dir := f.node("sequencer-3")
	f.write(layout.SettingsPath(dir), f.text(layout.SettingsPath(dir))+"\n[archive]\nfolder = '"+t.TempDir()+"'\n")
	running, err := layout.Open(dir)
	require.NoError(t, err)
	require.NoError(t, layout.MarkWhole(dir, true))
	_, err = backup.Take(t.Context(), dir, f.backup)
	require.NoError(t, err)
	archiving, err := running.Archiving(t.Context())
	require.NoError(t, err)
	require.NoError(t, archiving.Archive.Put("uses-this-archive", io.NewSectionReader(strings.NewReader("x"), 0, 1)))
	require.NoError(t, running.Close())
	restore := func(name string) (era sig.Hash, _ error) {
		err := backup.Restore(t.Context(), f.backup, t.TempDir(), backup.Options{Real: true, Era: name, Done: func(r backup.Restored) { era = r.Era }})
		return era, err
	}

	later := f.recovered(running.Network)
	require.NoError(t, layout.ArchiveEra(archiving.Archive, later))
	require.NoError(t, layout.NoteEntry(archiving.Archive, later.Era(), layout.PlaceOf(t.TempDir())))
	_, err = restore("")
	require.ErrorIs(t, err, backup.ErrTwoLogs)
	for _, wanted := range []sig.Hash{running.Network.ID, later.Era()} {
		era, err := restore(wanted.String()[:8])
		require.NoError(t, err)
		require.Equal(t, wanted, era)
	}

	require.NoError(t, layout.NoteEntry(archiving.Archive, later.Era(), layout.PlaceOf(dir)))
	era, err := restore("")
	require.NoError(t, err)
	require.Equal(t, later.Era(), era)

	// Release 0.5.0 gave all containers of a machine one place, in its backups and in its notes.
	shared, path := sig.Hash{1}, filepath.Join(f.backup, layout.BackupFile)
	var manifest map[string]any
	require.NoError(t, json.Unmarshal([]byte(f.text(path)), &manifest))
	delete(manifest, "place_form")
	manifest["place"] = shared
	text, err := json.Marshal(manifest)
	require.NoError(t, err)
	f.write(path, string(text))
	require.NoError(t, layout.NoteEntry(archiving.Archive, later.Era(), shared))
	_, err = restore("")
	require.ErrorIs(t, err, backup.ErrTwoLogs)
	era, err = restore(later.Era().String()[:8])
	require.NoError(t, err)
	require.Equal(t, later.Era(), era)
}
