package fault

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/testing/bench/proc"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/workload"
	"harborline.example/harborline/internal/tools/localnet"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == "node" {
		mockNode(os.Args[3])
	}
	// If the system refuses this too, the tests of isolation say so and are skipped.
	if ran, err := RunInNamespace(context.Background(), false); ran && err != nil {
		os.Exit(1)
	} else if !ran {
		os.Exit(m.Run())
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// mockNode says that sequencer 2 leads, and writes a count to the files a and b in turn.
func mockNode(dir string) {
	settings, data := must(layout.ReadSettings(dir)), layout.DataDir(dir)
	a, b := must(os.Create(filepath.Join(data, "a"))), must(os.Create(filepath.Join(data, "b")))
	handler := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, leaderMetric, 2) })
	go func() {
		for count := uint64(1); ; count++ {
			must(a.WriteAt(binary.BigEndian.AppendUint64(nil, count), 0))
			must(b.WriteAt(binary.BigEndian.AppendUint64(nil, count), 0))
			time.Sleep(time.Millisecond)
		}
	}()
	for _, address := range []string{settings.Listen, settings.Admin} {
		listener := must(net.Listen("tcp", address))
		go func() { _ = http.Serve(listener, handler) }()
	}
	must(io.Copy(io.Discard, os.Stdin))
	os.Exit(0)
}

func start(t *testing.T, faults ...workload.Fault) *Injector {
	w := &workload.Workload{Sequencers: workload.Sequencers, Chains: workload.Chains{Points: 1}, Faults: faults}
	shape := localnet.Shape{Sequencers: workload.Sequencers, Storage: workload.StorageNodes,
		Gateways: workload.Gateways, Executors: 3}
	topology := must(shape.Scratch("test",
		[]layout.Chain{{Name: "points-0", App: "points", AppVersion: 1, Genesis: []byte("{}")}}))
	nodes := must(localnet.Create(filepath.Join(t.TempDir(), "network"), topology))
	in := must(New(w, nodes, t.TempDir(), t.Logf))
	t.Cleanup(nodes.Kill)
	require.NoError(t, nodes.Start())
	standIns := localnet.Net{Nodes: nodes.Nodes} // which have no log whose rules could be waited for
	require.NoError(t, standIns.WaitReady(t.Context()))
	return in
}

func lasting(do workload.Action, at, lasts workload.Seconds, nodes ...string) workload.Fault {
	return workload.Fault{At: at, Do: do, Nodes: nodes, Lasts: &lasts}
}

func perform(t *testing.T, in *Injector) error {
	in.Start(t.Context(), time.Now())
	in.Settle()
	return in.Stop()
}

func TestFaultsTakeHoldOverlapAndEnd(t *testing.T) {
	in := start(t,
		lasting(workload.Kill, 0, 0.3, workload.Leader), lasting(workload.Wipe, 0, 0.2, "storage:0"),
		lasting(workload.Pause, 0, 0.4, "storage:1"), lasting(workload.Kill, 0.1, 0.1, "storage:1"),
		lasting(workload.Slow, 0.3, 0.3, "gateway"), workload.Fault{Do: workload.Kill, Nodes: []string{"storage:2"}},
	)
	before := map[string]int{}
	for name, v := range in.victims {
		before[name] = v.PID()
	}
	marker := filepath.Join(in.victims["storage:0"].DataDir(), "marker")
	require.NoError(t, os.WriteFile(marker, nil, 0o600))
	require.NoError(t, perform(t, in))

	require.NoFileExists(t, marker)
	for name, v := range in.victims {
		killed := name == "sequencer:2" || name == "storage:0" || name == "storage:1" || name == "storage:2"
		require.Equal(t, killed, v.PID() != before[name], name)
		require.Equal(t, name == "storage:2", v.PID() == 0, name)
		require.Equal(t, name == "storage:2", !in.Healthy(v.ID), name)
		require.False(t, v.PID() != 0 && must(proc.Stopped(v.PID())), name)
	}
}

func TestAnEndlessBlackoutIsLiftedForTheChecks(t *testing.T) {
	in := start(t, workload.Fault{Do: workload.Pause, Nodes: []string{"executor:points-0"}})
	require.NoError(t, perform(t, in))
	blackouts := record.Blackouts(in.net.Network, in.Outages())
	require.Len(t, blackouts, 1)
	require.NotEqual(t, record.Never, blackouts[0].Until)
}

func TestAFaultOnANodeThatDiedByItselfDoesNotTakeHold(t *testing.T) {
	in := start(t, lasting(workload.Kill, 0, 0, "storage:3"))
	require.NoError(t, in.victims["storage:3"].Signal(os.Kill))
	require.Eventually(t, func() bool { return in.victims["storage:3"].PID() == 0 }, time.Minute, time.Millisecond)
	require.ErrorContains(t, perform(t, in), "fault 1 (kill) did not take hold: storage:3")
}

func TestIsolationIsProbed(t *testing.T) {
	if err := CanIsolate(); err != nil {
		t.Skip(err)
	}
	in := start(t, lasting(workload.Isolate, 0, 0.3, "storage:5", "gateway:0"))
	v := in.victims["storage:5"]
	require.NoError(t, perform(t, in))
	require.Eventually(t, func() bool {
		return in.firewall.probe(t.Context(), v.Node) != nil
	}, time.Minute, time.Millisecond)
}

func TestADiskCopyIsOfOneInstant(t *testing.T) {
	v := start(t).victims["storage:0"]
	sealed, tail := filepath.Join(v.DataDir(), "sealed"), filepath.Join(v.DataDir(), "tail")
	require.NoError(t, os.WriteFile(tail, make([]byte, largeBytes), 0o600))
	require.NoError(t, os.WriteFile(sealed, make([]byte, largeBytes), 0o600))
	count := func(dir, name string) uint64 {
		return binary.BigEndian.Uint64(must(os.ReadFile(filepath.Join(dir, name))))
	}
	require.Eventually(t, func() bool {
		return must(os.Stat(filepath.Join(v.DataDir(), "b"))).Size() > 0
	}, time.Minute, time.Millisecond)

	kept, spoiled := must(copyDisk(v, t.TempDir())), must(copyDisk(v, t.TempDir()))
	require.LessOrEqual(t, count(kept.dir, "a")-count(kept.dir, "b"), uint64(1))
	require.Eventually(t, func() bool {
		return count(v.DataDir(), "b") > count(kept.dir, "a")
	}, time.Minute, time.Millisecond)
	require.Len(t, kept.linked, 1)
	require.NoError(t, os.Truncate(tail, 1))
	require.NoError(t, kept.verify())

	require.NoError(t, kept.detach())
	require.NoError(t, os.Truncate(sealed, 1))
	require.NoError(t, kept.verify())
	require.EqualValues(t, largeBytes, must(os.Stat(filepath.Join(kept.dir, "sealed"))).Size())
	require.ErrorContains(t, spoiled.verify(), "rewrote sealed")
}
