package localnet_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet"
)

// scripted returns nodes that note each start in their logs, and then run a line of shell.
func scripted(t *testing.T, lines ...string) *localnet.Net {
	net := new(localnet.Net)
	for _, line := range lines {
		node := &localnet.Node{Name: line, Dir: t.TempDir()}
		node.Program = filepath.Join(node.Dir, "program")
		require.NoError(t, os.WriteFile(node.Program, []byte("#!/bin/sh\necho started\n"+line+"\n"), 0o700))
		net.Nodes = append(net.Nodes, node)
	}
	return net
}

func starts(node *localnet.Node) int {
	log, _ := os.ReadFile(node.LogPath())
	return strings.Count(string(log), "started")
}

func TestANodeThatEndsEarlyIsStartedAgainBesideTheOthers(t *testing.T) {
	net := scripted(t, "exec cat", "kill -9 $$", "exit 1")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- net.Run(ctx, io.Discard, func() {}) }()
	for starts(net.Nodes[0]) < 1 || starts(net.Nodes[1]) < 2 || starts(net.Nodes[2]) < 2 {
		select {
		case err := <-ended:
			require.FailNow(t, "the run has ended", "%v", err)
		case <-time.After(10 * time.Millisecond):
		}
	}
	require.Equal(t, 1, starts(net.Nodes[0]))
	stop()
	require.NoError(t, <-ended)
}

func TestARunFailsIfNoNodeStarts(t *testing.T) {
	net := scripted(t, "echo in use; exit 1", "echo in use; exit 1")
	require.ErrorContains(t, net.Run(t.Context(), io.Discard, func() {}), "in use")
}

func TestANodeThatRetiresAsItIsStoppedHasStoppedCleanly(t *testing.T) {
	for status, clean := range map[string]bool{"3": true, "1": false} {
		net := scripted(t, "trap 'exit "+status+"' TERM; echo started; while :; do sleep 0.05; done")
		require.NoError(t, net.Start())
		require.Eventually(t, func() bool { return starts(net.Nodes[0]) == 2 }, time.Minute, 10*time.Millisecond)
		require.Equal(t, clean, net.Stop() == nil)
	}
}

func TestOneNodesBadSettingsKeepNoOtherDown(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "net")
	topology, err := localnet.Shape{Sequencers: 4, Storage: 4, Gateways: 1}.Scratch("typo", nil)
	require.NoError(t, err)
	sound, err := localnet.Create(dir, topology)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(layout.SettingsPath(sound.Nodes[0].Dir), []byte("admin = 127.0.0.1:1\n"), 0o600))
	net, err := localnet.Open(dir, "")
	require.NoError(t, err)
	require.Len(t, net.Nodes, len(sound.Nodes), "that node is started too, and runs once its file is mended")
}

func TestANodeIsFoundByAKeyThatOnlyItsOwnRegistryLists(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "net")
	topology, err := localnet.Shape{Sequencers: 1, Storage: 1, Gateways: 1}.Scratch("rekeyed", nil)
	require.NoError(t, err)
	before, err := localnet.Create(dir, topology)
	require.NoError(t, err)
	n, gateway := before.Network, before.Node("gateway:0")
	sequencer, err := layout.NodeKey(before.Node("sequencer:0").Dir)
	require.NoError(t, err)
	for i, knownIn := range []string{dir, gateway.Dir} {
		key, seat, slot := sig.GenerateKey(), n.Entry(gateway.ID), wire.Slot(i+1)
		seat.Key = key.Public()
		amended := n.Amended(wire.Amendment{Slot: slot, Change: wire.Change{Revision: uint32(i + 1), Seat: &seat}})
		proof := wire.ProvenRegistry{Amendments: amended.Amendments()}
		proof.Header = wire.BlockHeader{Slot: slot, View: wire.View(slot), Registry: amended.Registry()}
		ballot := wire.Ballot{Kind: wire.Finalize, View: proof.Header.View, Block: proof.Header.Hash()}
		proof.Finality.Votes = []wire.Endorsement{{Signature: sequencer.Sign(ballot.Digest(n))}}
		require.NoError(t, n.Learn(&proof))
		require.NoError(t, layout.SaveRegistry(knownIn, n))
		require.NoError(t, layout.WriteKey(filepath.Join(gateway.Dir, "node.key"), key))
	}
	after, err := localnet.Open(dir, "")
	require.NoError(t, err)
	require.Empty(t, after.Elsewhere)
	require.Equal(t, gateway.Dir, after.Node("gateway:0").Dir)
}
