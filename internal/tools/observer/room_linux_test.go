package observer_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func TestAnObserverWaitsForRoomAndItsFollowersMissNothing(t *testing.T) {
	const mount = `mount -t tmpfs -o size=300m disk "$1"`
	disk := t.TempDir()
	if exec.Command("unshare", "-rm", "sh", "-c", mount, "sh", disk).Run() != nil {
		t.Skip("this system lets no test mount a disk")
	}
	w := newWorldOf(t, 1)
	address := fmt.Sprint("127.0.0.1:", localnettest.Ports(t))
	o := &watcher{process: &process{Cmd: exec.CommandContext(t.Context(), "unshare", "-rm", "sh", "-c",
		mount+` && { cat /dev/zero >"$1/filler"; exec "$0" observe notes --folder "$1/own" --listen "$2"; }`, os.Args[0], disk, address)}}
	o.Env, o.Stdout, o.Stderr = append(os.Environ(), layout.EnvDir+"="+w.dir), o.process, o.process
	require.NoError(t, o.Start())
	defer func() {
		if o.kill(); t.Failed() {
			t.Log(o.process)
		}
	}()
	var err error
	o.Observer, err = client.NewObserver("http://"+address, client.Options{RetryFor: patience, Timeout: patience})
	require.NoError(t, err)
	const waits = "the observer waits for room"
	filler := fmt.Sprintf("/proc/%d/root%s/filler", o.Process.Pid, disk)
	w.await(o.process, waits)
	require.NoError(t, os.Remove(filler))
	w.await(o.process, "has caught up")
	var m mirror
	w.follow(o, &m, w.call("put", note{"first", "text"}).Slot)

	before := strings.Count(o.String(), waits)
	require.Error(t, exec.Command("sh", "-c", `cat /dev/zero >"$0"`, filler).Run())
	w.call("fill", note{"meanwhile", strings.Repeat("more than a page", 4)})
	require.Eventually(t, func() bool { return strings.Count(o.String(), waits) > before }, patience, tick)
	last := w.call("put", note{"last", "text"})
	require.NoError(t, os.Remove(filler))
	require.Equal(t, "text", w.read(o, client.ReadOptions{AtLeast: last.Slot}, "last"))
	require.Equal(t, w.follow(o, new(mirror), last.Slot), w.follow(o, &m, last.Slot))
	require.Equal(t, 1, m.restarts)
}
