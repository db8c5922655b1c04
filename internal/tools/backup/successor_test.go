package backup_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/backup"
	"harborline.example/harborline/internal/tools/localnet"
)

func TestNewKeysThatAreRestoredAfterTheirRecoveryHelpToStartItsEra(t *testing.T) {
	n, from := startNetwork(t), filepath.Join(t.TempDir(), "backup")
	_, err := backup.Take(t.Context(), n.dir, from)
	require.NoError(t, err)
	genesis, err := os.ReadFile(n.GenesisPath)
	require.NoError(t, err)

	lost := slices.DeleteFunc(slices.Clone(n.Nodes), func(n *localnet.Node) bool { return n.ID.Role != wire.RoleSequencer || n.ID.Index < 2 })
	var seats []string
	for _, s := range lost {
		s.Kill()
		settings, err := os.ReadFile(layout.SettingsPath(s.Dir))
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(s.Dir))
		member, err := layout.CreateNode(s.Dir, layout.NewNode{Address: n.Network.Member(s.ID).Address, Genesis: genesis})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(layout.SettingsPath(s.Dir), settings, 0o644))
		seats = append(seats, "--replace", fmt.Sprintf("%s=%s@%s", n.Network.Name(s.ID), member.Key, member.Address))
	}
	n.signPlan(seats...)
	begun, err := layout.LoadNetwork(n.dir)
	require.NoError(t, err)
	for _, s := range lost {
		require.NoError(t, layout.SaveRegistry(s.Dir, begun))
	}
	spare := t.TempDir()
	require.NoError(t, os.CopyFS(spare, os.DirFS(lost[1].Dir)))
	require.NoError(t, os.Chmod(filepath.Join(spare, "node.key"), 0o600))
	require.Eventually(t, func() bool {
		answer, _ := transport.Ask(t.Context(), begun, begun.Sequencers().Members[0], new(wire.AskLogState))
		state, ok := answer.(*wire.LogState)
		return ok && state.Era == begun.Era() && state.Whole
	}, 2*time.Minute, 100*time.Millisecond)

	o := backup.Options{Real: true, Patience: time.Minute, Done: ignore}
	for _, s := range lost {
		require.NoError(t, backup.Restore(t.Context(), filepath.Join(from, "nodes", filepath.Base(s.Dir)), s.Dir, o))
	}
	for _, s := range lost {
		require.NoFileExists(t, filepath.Join(layout.DataDir(s.Dir), node.BackupMark))
		require.NoError(t, s.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	require.NoError(t, n.WaitReady(ctx))

	lost[1].Kill()
	require.NoError(t, backup.Restore(t.Context(), filepath.Join(from, "nodes", filepath.Base(lost[1].Dir)), spare, o))
	require.FileExists(t, filepath.Join(layout.DataDir(spare), node.BackupMark), "another copy of the folder has voted by now")
}
