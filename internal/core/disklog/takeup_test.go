package disklog_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (k *keeper) startEmptied() {
	k.node.Wipe()
	k.takesUp = true
	k.start()
}

func TestAnEmptyLogTakesUpItsArchive(t *testing.T) {
	for _, files := range []int{0, 1, 999, 1000, 2500} {
		k := newKeeper(t, 1)
		old := strings.Repeat("abc", files)
		k.write(old + "d")
		a := &billed{Archive: k.archive}
		k.node.Archiving.Archive = a
		k.startEmptied()
		require.True(t, k.RunUntil(time.Second, func() bool { return k.archiver != nil }))
		k.write("efgh")
		require.LessOrEqual(t, a.lists, 12)
		for range 2 {
			require.True(t, k.archiver.Vouches())
			require.Equal(t, old+"efgh", k.all())
			require.Len(t, k.archive.Files, files+1)
			require.Empty(t, k.suspects)
			k.restart()
		}
	}
}

func TestAnEmptyLogWaitsOnlyBrieflyForItsArchive(t *testing.T) {
	for outage, want := range map[time.Duration]string{5 * time.Second: "abcABCD", 9 * time.Second: "ABCD"} {
		k := newKeeper(t, 1)
		k.write("abcd")
		k.archive.Down = true
		k.startEmptied()
		k.Run(outage)
		k.archive.Down = false
		require.True(t, k.RunUntil(2*time.Second, func() bool { return k.archiver != nil }))
		k.write("ABCD")
		require.Equal(t, want, k.all())
	}
}

func TestAnEmptyLogTakesUpAnArchiveThatLacksTheFirstSegments(t *testing.T) {
	k := newKeeper(t, 1)
	k.write(strings.Repeat("abc", 1001) + "d")
	clear(k.archive.Files)
	k.write("efg")
	k.startEmptied()
	require.True(t, k.RunUntil(time.Second, func() bool { return k.archiver != nil }))
	k.write("ABCD")
	require.True(t, k.RunUntil(time.Minute, func() bool { return !k.archiver.Relisting() }))
	require.Equal(t, "defABCD", k.all())
}
