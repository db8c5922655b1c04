package host

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// ranInChild runs the test in a process of its own, unless this is that.
func ranInChild(t *testing.T) bool {
	const inChild = "HARBORLINE_TEST_LIMITED"
	if os.Getenv(inChild) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	// Otherwise glibc reserves 64 MiB of addresses for each further thread, and the runtime starts those when it likes.
	child.Env = append(os.Environ(), inChild+"=1", "MALLOC_ARENA_MAX=1")
	said, err := child.CombinedOutput()
	require.NoError(t, err, "%.300s", said)
	return true
}

func TestAdvisingAHeapThatWasUsedTouchesNoneOfIt(t *testing.T) {
	if ranInChild(t) {
		return
	}
	runtime.GC() // so that the collector makes nothing new above the used pages
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 16<<20))
	runtime.GC()
	before := resident(t)
	adviseHeap()
	require.Less(t, resident(t)-before, 32<<20)
}

func TestHugePagesTakeNoneOfALimitedAddressSpace(t *testing.T) {
	if ranInChild(t) {
		return
	}
	sizes, err := os.ReadFile("/proc/self/statm")
	require.NoError(t, err)
	var pages uint64
	_, err = fmt.Sscan(string(sizes), &pages)
	require.NoError(t, err)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_AS, &limit))
	limit.Cur = pages*uint64(os.Getpagesize()) + hugeHeap*3/4
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_AS, &limit))
	adviseHeap()
}

func TestProvidingTheHeapsPagesLeavesTheirContent(t *testing.T) {
	if ranInChild(t) {
		return
	}
	adviseHeap()
	debug.FreeOSMemory()
	f := advised.Load()
	if f == nil {
		t.Skip("this system has no huge pages")
	}
	kept, before := bytes.Repeat([]byte{7}, 8<<20), resident(t)
	f.provide(0, min(48<<20, f.length))
	require.Equal(t, len(kept), bytes.Count(kept, []byte{7}))
	if unix.Madvise(kept, unix.MADV_POPULATE_WRITE) == nil && f.length >= 48<<20 { // which older kernels lack
		require.Greater(t, resident(t)-before, 32<<20)
	}
}

func resident(t *testing.T) int {
	sizes, err := os.ReadFile("/proc/self/statm")
	require.NoError(t, err)
	var pages int
	_, err = fmt.Sscan(string(sizes), new(int), &pages)
	require.NoError(t, err)
	return pages * os.Getpagesize()
}
