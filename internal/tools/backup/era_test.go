package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/backup"
	"harborline.example/harborline/internal/tools/localnet"
)

// archiveEra does what the nodes of a second site would, which has taken this one for lost.
func (n *network) archiveEra(lostUntil time.Time, tip *wire.LogState) *wire.Network {
	era := wire.Era{Kept: *tip.Tip, Time: wire.TimeOf(lostUntil), LostUntil: wire.TimeOf(lostUntil), Unwitnessed: true}
	r, err := n.Network.PlanRecovery(era, tip.Amendments)
	require.NoError(n.t, err)
	r.Approve(n.Network, alice)
	next := n.Network.Clone()
	require.NoError(n.t, next.Learn(r.Registry()))
	for _, node := range n.Nodes {
		if f, err := layout.Read(node.Dir); node.Settings.Archive != nil {
			require.NoError(n.t, err)
			archiving, err := f.Archiving(n.t.Context())
			require.NoError(n.t, err)
			require.NoError(n.t, layout.ArchiveEra(archiving.Archive, next))
		}
	}
	return next
}

// awaitNoteOfOverrun restarts a node, so as not to wait a minute for its next look at the archive.
func (n *network) awaitNoteOfOverrun(seat wire.NodeID) {
	node := n.Nodes[slices.IndexFunc(n.Nodes, func(node *localnet.Node) bool { return node.ID == seat })]
	node.Kill()
	require.NoError(n.t, node.Start())
	require.Eventually(n.t, func() bool {
		notes, _ := filepath.Glob(filepath.Join(node.Settings.Archive.Folder, "*/*/eras/reached-*"))
		return slices.ContainsFunc(notes, func(path string) bool { return filepath.Ext(path) == "" })
	}, 2*time.Minute, 50*time.Millisecond)
}

func TestARestoreEntersNoEraThatItsLogHasOverrunUnlessThatIsNamed(t *testing.T) {
	n := startNetwork(t)
	stop := n.load()
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	n.run("backup", n.dir, before)
	answer, err := transport.Ask(t.Context(), n.Network, n.Network.Sequencers().Members[0], new(wire.AskLogState))
	require.NoError(t, err)
	tip := answer.(*wire.LogState)
	abandoned := n.archiveEra(tip.Tip.Last().Time.Std(), tip)
	n.awaitArchiving(3)
	n.run("backup", n.dir, after)
	n.awaitNoteOfOverrun(n.Network.Storage().Nodes[0])
	n.Kill()
	stop()

	restore := func(from, name string) (era string, _ error) {
		to := t.TempDir()
		defer os.RemoveAll(to)
		err := backup.Restore(t.Context(), filepath.Join(from, "nodes", "sequencer-0"), to, backup.Options{
			Real: true, Era: name, Done: func(r backup.Restored) { era = r.Era.String() },
		})
		return era, err
	}
	for _, from := range []string{before, after} {
		_, err := restore(from, "")
		require.ErrorIs(t, err, backup.ErrTwoLogs)
		require.ErrorContains(t, err, "went on until", "it is more than a doubt")
		for _, name := range []string{n.Network.ID.String(), abandoned.Era().String()} {
			era, err := restore(from, name[:8])
			require.NoError(t, err)
			require.Equal(t, name, era)
		}
		_, err = restore(from, "mistyped")
		require.ErrorContains(t, err, "has no later era mistyped")
	}

	err = backup.Restore(t.Context(), filepath.Join(before, "nodes", "storage-0"), t.TempDir(), backup.Options{Real: true, Done: ignore})
	require.ErrorIs(t, err, backup.ErrTwoLogs, "neither that backup nor a segment shows how far the log went")
	require.ErrorContains(t, err, "went on until")

	agreed := n.archiveEra(time.Now().Add(time.Second), tip)
	n.Network.Genesis.Drill = true
	n.archiveEra(time.Now().Add(time.Minute), tip)
	_, err = restore(after, "")
	require.ErrorIs(t, err, backup.ErrTwoLogs, "the backup's own node has not entered it")
	own, err := layout.Read(filepath.Join(n.dir, "nodes", "sequencer-0"))
	require.NoError(t, err)
	archiving, err := own.Archiving(t.Context())
	require.NoError(t, err)
	require.NoError(t, layout.NoteEntry(archiving.Archive, agreed.Era(), layout.PlaceOf(own.Dir)))
	era, err := restore(after, "")
	require.NoError(t, err)
	require.Equal(t, agreed.Era().String(), era)
	require.NoError(t, backup.Restore(t.Context(), filepath.Join(after, "nodes", "sequencer-0"), t.TempDir(), backup.Options{
		Drill: true, Done: func(r backup.Restored) {
			require.Equal(t, agreed.Era(), r.Era, "a drill begins where a real restore would")
		},
	}))
}
