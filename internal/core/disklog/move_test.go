package disklog_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// writeOnly counts the uploads of each file, which a bucket with versions keeps for good.
type writeOnly struct {
	*sim.Archive
	refuses bool
	puts    map[string]int
}

func (a *writeOnly) Put(name string, data *io.SectionReader) error {
	a.puts[name]++
	return a.Archive.Put(name, data)
}

func (a *writeOnly) Get(name string, offset int64, length int) ([]byte, error) {
	if a.refuses {
		return nil, errors.New("access denied")
	}
	return a.Archive.Get(name, offset, length)
}

func TestAFailedCheckUploadsNothingAgain(t *testing.T) {
	for _, fault := range []string{"refuses", "lies", "refuses, and loses all"} {
		k := addKeeper(t, sim.NewWorld(1, network), wire.NodeID{Role: wire.RoleStorage})
		a := &writeOnly{Archive: k.archive, refuses: fault != "lies", puts: map[string]int{}}
		k.node.Archiving.Archive, k.archive.Lying = a, fault == "lies"
		k.start()
		k.write("abcdefghij")
		k.Run(time.Hour)
		require.Len(t, k.Segments(), 4, fault)
		require.GreaterOrEqual(t, len(a.puts), 3)
		for name, count := range a.puts {
			require.Equal(t, 1, count, "%s: %s", fault, name)
		}
		if a.refuses, a.Lying = false, false; fault == "refuses, and loses all" {
			clear(a.Files)
		}
		k.Run(time.Minute)
		require.Len(t, k.Segments(), 1, fault)
		require.Equal(t, "abcdefghij", k.all(), fault)
	}
}
