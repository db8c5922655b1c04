package disklog_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const day = 24 * time.Hour

// passDays simulates only the first minute of each.
func (k *keeper) passDays(days int) {
	for range days {
		k.node.Skew += day - time.Minute
		k.Run(time.Minute)
	}
}

// readLog notes when each file was last read from its start, as a check of all of it is.
type readLog struct {
	*sim.Archive
	now     func() time.Time
	at      map[string]time.Time
	longest time.Duration // between two reads of a file
	reads   int
}

func (a *readLog) Get(name string, offset int64, length int) ([]byte, error) {
	data, err := a.Archive.Get(name, offset, length)
	if err == nil && offset == 0 && length > 1 {
		if last, known := a.at[name]; known {
			a.longest = max(a.longest, a.now().Sub(last))
		}
		a.at[name] = a.now()
		a.reads++
	}
	return data, err
}

// unread is the age of the oldest read.
func (a *readLog) unread() time.Duration {
	return a.now().Sub(slices.MinFunc(slices.Collect(maps.Values(a.at)), time.Time.Compare))
}

// newReadKeeper has 200 archived files. Its budget, if it has one, covers none of them.
func newReadKeeper(t *testing.T, budget int64) (*keeper, *readLog) {
	t.Parallel()
	k := addKeeper(t, sim.NewWorld(1, network), wire.NodeID{Role: wire.RoleStorage})
	a := &readLog{Archive: k.archive, now: func() time.Time { return k.Now().Add(k.node.Skew) }, at: map[string]time.Time{}}
	k.node.Archiving = node.Archiving{Archive: a, SegmentBytes: 3 * 4096, ScrubBytes: budget}
	k.start()
	k.write(strings.Repeat("abc", 200) + "d")
	require.Len(t, k.archive.Files, 200)
	return k, a
}

func (k *keeper) stayDown(d time.Duration) {
	k.node.Crash()
	k.node.Skew += d
	k.start()
}

func TestEveryFileIsReadWithin90Days(t *testing.T) {
	for name, c := range map[string]struct {
		budget int64
		daily  func(k *keeper, today int)
	}{
		"with a budget": {1, func(*keeper, int) {}},
		"with outages": {0, func(k *keeper, today int) {
			if today%20 == 0 {
				k.stayDown(3 * day)
			}
		}},
		"with a restart each day": {1, func(k *keeper, _ int) { k.stayDown(0) }},
		"while the archive grows": {1, func(k *keeper, _ int) { k.write("abcdef") }},
	} {
		t.Run(name, func(t *testing.T) {
			k, a := newReadKeeper(t, c.budget)
			for today := range 200 {
				c.daily(k, today)
				k.passDays(1)
				require.LessOrEqual(t, a.unread(), k.archiver.Unread()+time.Minute, "day %d: no read is older than it says", today)
				require.LessOrEqual(t, k.archiver.Unread(), disklog.ReadAllWithin, "day %d", today)
			}
			require.LessOrEqual(t, a.longest, disklog.ReadAllWithin)
		})
	}
}

func TestALongOutageShowsInTheOldestReadUntilTheRoundHasCaughtUp(t *testing.T) {
	k, a := newReadKeeper(t, 1)
	k.passDays(100)
	k.stayDown(400 * day)
	k.Run(10 * time.Second)
	require.Greater(t, k.archiver.Unread(), 480*day)
	a.reads = 0
	k.Run(time.Hour)
	require.Less(t, a.unread(), disklog.ReadAllWithin)
	require.Less(t, k.archiver.Unread(), disklog.ReadAllWithin)
	require.LessOrEqual(t, a.reads, 200, "it does not make up for each round that it has missed")
}

func TestARestartDoesNotEndTheQuickRoundAfterRot(t *testing.T) {
	k, a := newReadKeeper(t, 1)
	rotten := k.archive.Files[slices.Sorted(maps.Keys(k.archive.Files))[100]]
	rotten[len(rotten)/2] ^= 1
	for days := 0; len(k.suspects) == 0; days++ {
		require.Less(t, days, 90)
		k.passDays(1)
	}
	k.stayDown(0)
	k.Run(4 * time.Hour)
	require.Less(t, a.unread(), 5*time.Hour)
	k.passDays(200)
	require.LessOrEqual(t, a.longest, disklog.ReadAllWithin, "and the next rounds keep to the bound")
}
