package executor_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/testing/sim"
)

const tailPath = sim.Dir + "/tail"

func TestAPowerCutLeavesUnderASecondToRunAgain(t *testing.T) {
	t.Parallel()
	const perSecond = 150
	w := newWorld(t, 1, 1)
	all := w.load(4*time.Second, perSecond/50)
	for _, lasts := range []time.Duration{1300 * time.Millisecond, 2900 * time.Millisecond, 5 * time.Second} {
		all = append(all, w.load(lasts, perSecond/50)...)
		w.outcome(0, all[len(all)-1])
		for _, n := range w.executors() {
			n.Crash()
			require.NoError(t, n.Start())
		}
		w.Run(time.Second)
		for _, n := range w.executors() {
			require.Less(t, w.metric(n, "outcomes_total"), 0.6*perSecond)
			require.Zero(t, w.metric(n, "rebuilds_total"))
		}
	}
	w.submit(0, all[len(all)-perSecond]) // its id was in the tail
	w.requireSameRoots(1)
	w.requireOutcomes(all)
}

func TestWhateverIsWrongWithATailOnlyHasSlotsRunAgain(t *testing.T) {
	t.Parallel()
	seriesOf := func(w *world, n *sim.Node) *checkpoint.Series {
		saved, err := checkpoint.Peek(n.Disk.FS, sim.Dir+"/chain", recovery.OwnerOf(w.Network, 1))
		require.NoError(w.t, err)
		return saved
	}
	storeOf := func(w *world, n *sim.Node) checkpoint.Tail { return seriesOf(w, n).Tail(tailPath) }
	for name, harm := range map[string]func(w *world, n *sim.Node, earlier []byte){
		"rot": func(_ *world, n *sim.Node, _ []byte) {
			data := n.Disk.ReadFile(tailPath)
			data[300]++
			n.Disk.WriteFile(tailPath, data)
		},
		"cut short": func(w *world, n *sim.Node, _ []byte) {
			data := n.Disk.ReadFile(tailPath)
			require.NoError(w.t, n.Disk.FS.Remove(tailPath))
			n.Disk.WriteFile(tailPath, data[:300])
		},
		"an earlier one": func(_ *world, n *sim.Node, earlier []byte) { n.Disk.WriteFile(tailPath, earlier) },
		"other changes under a right checksum": func(w *world, n *sim.Node, _ []byte) {
			tail := storeOf(w, n)
			s := tail.Read()
			s.Changes = append(s.Changes, state.Changes{}.Add([]byte("key"), []byte("value")))
			_, err := tail.Append(s)
			require.NoError(w.t, err)
		},
		"no room for its checkpoint": func(_ *world, n *sim.Node, _ []byte) {
			n.DiskFault = func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".draft") && strings.Contains(op.Path, "/chain/") {
					return syscall.ENOSPC
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 2, 1)
			n := w.executor(1, 0)
			all := w.load(5*time.Second, 1)
			earlier := n.Disk.ReadFile(tailPath)
			require.NotEmpty(t, earlier)
			w.Run(16 * time.Second) // for a checkpoint
			n.Kill()
			require.NoError(t, n.Start())
			w.Run(4 * time.Second)
			saved := seriesOf(w, n).End()
			last := w.load(2*time.Second, 1)
			if seriesOf(w, n).End() != saved { // a checkpoint has begun the tail anew, and the next is far off
				all, last = append(all, last...), w.load(2*time.Second, 1)
			}
			n.Crash()
			require.NotNil(t, storeOf(w, n).Read())
			harm(w, n, earlier)
			require.NoError(t, n.Start())
			w.Run(time.Second)
			n.DiskFault = nil
			w.requireSameRoots(1)
			require.Greater(t, w.metric(n, "outcomes_total"), float64(len(last)/2))
			require.Zero(t, w.metric(n, "rebuilds_total"))
			w.requireOutcomes(append(all, last...))
		})
	}
}
