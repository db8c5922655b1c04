package host

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHugePagesTakeNoneOfALimitedAddressSpace(t *testing.T) {
	const inChild = "HARBORLINE_TEST_LIMITED"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), inChild+"=1")
		said, err := child.CombinedOutput()
		require.NoError(t, err, "%.300s", said)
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
