package state

import (
	"os"
	"regexp"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// dataBytes is what RLIMIT_DATA counts.
func dataBytes(t *testing.T) int {
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	kib, err := strconv.Atoi(string(regexp.MustCompile(`VmData:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kib << 10
}

func TestAHugePageMapsNoMoreThanItsSize(t *testing.T) {
	const pages = 256 // which are not touched, and so take no memory
	owner, before := new([64]byte), dataBytes(t)
	for range pages {
		require.Len(t, hugePage(owner), hugeBytes)
	}
	require.Less(t, dataBytes(t)-before, pages*hugeBytes*3/2)
	runtime.KeepAlive(owner)
}
