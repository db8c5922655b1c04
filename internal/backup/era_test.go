package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/backup"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/transport"
	"harborline.example/harborline/internal/wire"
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
	n.Kill()
	stop()

	restore := func(from, name string) (era string, _ error) {
		to := t.TempDir()
		defer os.RemoveAll(to)
		err := backup.Restore(t.Context(), filepath.Join(from, "nodes", "sequencer-0"), to, backup.Options{
			Era: name, Done: func(r backup.Restored) { era = r.Era.String() },
		})
		return era, err
	}
	for _, from := range []string{before, after} {
		_, err := restore(from, "")
		require.ErrorIs(t, err, backup.ErrTwoLogs)
		for _, name := range []string{n.Network.ID.String(), abandoned.Era().String()} {
			era, err := restore(from, name[:8])
			require.NoError(t, err)
			require.Equal(t, name, era)
		}
		_, err = restore(from, "mistyped")
		require.ErrorContains(t, err, "has no later era mistyped")
	}

	t.Run("a storage node's backup from before the logs parted", func(t *testing.T) {
		var broken error
		err := backup.Restore(t.Context(), filepath.Join(before, "nodes", "storage-0"), t.TempDir(), backup.Options{
			Done: func(r backup.Restored) {
				if r.Era == abandoned.Era() {
					broken = fmt.Errorf("it entered the abandoned era %.8s unasked", r.Era.String())
				}
			},
		})
		if err != nil {
			require.ErrorIs(t, err, backup.ErrTwoLogs)
		}
		knownbug.Shows(t, broken)
	})

	agreed := n.archiveEra(time.Now().Add(time.Second), tip)
	n.Network.Genesis.Drill = true
	n.archiveEra(time.Now().Add(time.Minute), tip)
	era, err := restore(after, "")
	require.NoError(t, err)
	require.Equal(t, agreed.Era().String(), era)
}
