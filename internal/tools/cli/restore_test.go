package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/backup"
	"harborline.example/harborline/internal/tools/localnet"
)

// newBackedUpUser has the folders net, which has never run, and backup.
func newBackedUpUser(t *testing.T) *user {
	u := newUser(t)
	topology, err := localnet.Shape{Sequencers: 1, Storage: 1, Gateways: 1}.Scratch("copied", nil)
	require.NoError(t, err)
	_, err = layout.Create("net", topology)
	require.NoError(t, err)
	_, err = backup.Take(t.Context(), "net", "backup")
	require.NoError(t, err)
	return u
}

func TestAForgottenFlagDoesNotMakeADrillReal(t *testing.T) {
	u := newBackedUpUser(t)
	u.run(0, "restore --drill backup drill")
	for _, from := range []string{"backup", "backup/nodes/sequencer-0"} {
		code, _, said := u.try("restore " + from + " copy")
		require.Equal(t, exitBadInput, code)
		require.Contains(t, said, "--real")
		require.NoDirExists(t, "copy")
	}
	u.run(0, "restore --real backup copy")
}

func TestOnlyTheVeryFolderOfARunningNodeIsRestoredWithoutAFlag(t *testing.T) {
	const dir = "net/nodes/sequencer-0"
	u := newBackedUpUser(t)
	running, err := layout.Open(dir)
	require.NoError(t, err)
	require.NoError(t, layout.MarkWhole(dir, true))
	_, err = backup.Take(t.Context(), dir, "live")
	require.NoError(t, err)
	require.NoError(t, running.Close())
	require.NoError(t, os.RemoveAll(dir))
	u.run(exitBadInput, "restore backup/nodes/sequencer-0 "+dir) // a folder that does not run may be a copy itself
	u.run(exitBadInput, "restore live copy")
	u.run(0, "restore live "+dir)
}

func TestNoSequencerStartsFromAPlainCopyOfABackup(t *testing.T) {
	newBackedUpUser(t)
	_, err := layout.Open("backup/nodes/sequencer-0")
	require.ErrorContains(t, err, "is a backup")
}
