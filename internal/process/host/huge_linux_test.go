package host

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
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
	resident := func() (pages int) {
		sizes, err := os.ReadFile("/proc/self/statm")
		require.NoError(t, err)
		_, err = fmt.Sscan(string(sizes), new(int), &pages)
		require.NoError(t, err)
		return pages * os.Getpagesize()
	}
	runtime.GC() // so that the collector makes nothing new above the used pages
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 16<<20))
	runtime.GC()
	before := resident()
	adviseHeap()
	require.Less(t, resident()-before, 32<<20)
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
