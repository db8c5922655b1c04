package disklog_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sim"
)

// restartedWithout starts a node again whose archive of so many files has lost one, and returns when it has tried that.
func restartedWithout(t *testing.T, files, lost int) *keeper {
	k := newKeeper(t, 1)
	k.write(strings.Repeat("abc", files) + "d")
	require.Len(t, k.archive.Files, files)
	k.node.Kill()
	if lost >= 0 {
		delete(k.archive.Files, slices.Sorted(maps.Keys(k.archive.Files))[lost])
	}
	k.archive.Gets = 0
	k.start()
	for end := k.Elapsed() + time.Second; !k.archiver.Tried(); k.Run(10 * time.Microsecond) {
		require.Less(t, k.Elapsed(), end)
	}
	return k
}

func TestAStartChecksTheOldestArchivedFileToo(t *testing.T) {
	for _, files := range []int{1, 2, 64, 65, 103, 150} {
		require.Contains(t, restartedWithout(t, files, 0).suspects, disklog.Segment(1), "of %d", files)
	}
}

func TestANodeVouchesForNoFileThatWasLostBeforeItsStart(t *testing.T) {
	var broken error
	if k := restartedWithout(t, 150, 148); len(k.suspects) == 0 && k.archiver.Vouches() {
		broken = errors.New("the node vouches for a file that lies between two of its samples")
	}
	knownbug.Shows(t, broken)
}

func TestReadinessWaitsForFewReadsOfTheArchive(t *testing.T) {
	var broken error
	if k := restartedWithout(t, 150, -1); k.archive.Gets > 8 {
		broken = fmt.Errorf("it waited for %d reads, one after another", k.archive.Gets)
	}
	knownbug.Shows(t, broken)
}

// throttled fails most reads, whatever their file.
type throttled struct {
	*sim.Archive
	rand *rand.Rand
}

func (a throttled) Get(name string, offset int64, length int) ([]byte, error) {
	if a.rand.IntN(10) < 6 {
		return nil, errors.New("slow down")
	}
	return a.Archive.Get(name, offset, length)
}

func TestAThrottledArchiveIsNoDamage(t *testing.T) {
	k := newKeeper(t, 1)
	k.write(strings.Repeat("abc", 20) + "d")
	k.node.Kill()
	k.node.Archiving.Archive = throttled{k.archive, rand.New(rand.NewPCG(1, 1))}
	k.start()
	k.Run(30 * time.Minute)
	var broken error
	if len(k.suspects) > 0 {
		broken = errors.New("sound files are reported as damaged")
	}
	knownbug.Shows(t, broken)
}
