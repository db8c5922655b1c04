package cputime

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyTheAllowedProcessorsCount(t *testing.T) {
	const stat = `cpu  9 9 9 9 9 9 9 9 0 0
cpu0 7 7 7 7 7 7 7 7 0 0
cpu1 1 2 4 100 200 8 16 5000 1 0
cpu12 32 0 0 400 0 0 0 0 0 0
intr 1 2 3
`
	var allowed unix.CPUSet
	allowed.Set(1)
	allowed.Set(12)
	require.Equal(t, usage{busy: 63, idle: 5700, stolen: 5000}, parseUsage(stat, &allowed))
	require.NotZero(t, readUsage().busy)
}

func TestTheQuotaOfAParentGroupCounts(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root, fstest.MapFS{
		"proc/self/cgroup":                              {Data: []byte("0::/few.slice/node.service\n")},
		"sys/fs/cgroup/few.slice/cpu.stat":              {Data: []byte("nr_periods 9\nnr_throttled 3\n")},
		"sys/fs/cgroup/few.slice/node.service/cpu.stat": {Data: []byte("nr_periods 9\nnr_throttled 4\n")},
	}))
	require.EqualValues(t, 3+4, pausesOf(groupStatsIn(root)))
}

func TestAMachineIsCrowdedIfItIsBusyOrThrottledOrUnknown(t *testing.T) {
	before := usage{busy: 1000, idle: 10, throttled: 1}
	require.False(t, usage{busy: 1059, idle: 51, throttled: 1}.crowdedSince(before))
	require.True(t, usage{busy: 1060, idle: 50, throttled: 1}.crowdedSince(before))
	require.True(t, usage{busy: 1001, idle: 109, throttled: 2}.crowdedSince(before))
	require.True(t, usage{}.crowdedSince(usage{}))
}

func BenchmarkReadUsage(b *testing.B) {
	for b.Loop() {
		readUsage()
	}
}

func TestAFileThatStaysOpenGivesItsPresentTextWhateverItsLength(t *testing.T) {
	path := filepath.Join(t.TempDir(), "figures")
	f := figures{path: path}
	for _, text := range []string{"short", strings.Repeat("x", 1<<10), strings.Repeat("long", 5000), ""} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		require.Equal(t, text, f.text())
	}
	require.Empty(t, (&figures{path: path + "-absent"}).text())
}
