package history

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// salvage makes one round, as an executor does that has no peers.
func salvage(t *testing.T, s *Store, own *Salvage) {
	for more := true; more && len(s.Coverage().Gaps) > 0; {
		v := s.View(Run{}, Disk)
		upTo, err := v.Since()
		v.Close()
		require.NoError(t, err)
		more, err = own.Step(upTo)
		require.NoError(t, err)
	}
}

// fill adds a chain's newer half, and then the older from its end, as after a snapshot.
func (c *chain) fill(t *testing.T, s *Store) {
	half := len(c.records) / 2
	for i := 0; i < half; i += 10 {
		require.NoError(t, add(s, c.run(half+i, half+i+10)))
		require.NoError(t, add(s, c.run(half-i-10, half-i)))
	}
}

func TestALostIndexIsMadeAgainFromTheSegments(t *testing.T) {
	fs, c := vfs.NewMem(), newChain(rand.New(rand.NewPCG(1, 2)), 200)
	s := mustOpen(t, fs)
	c.fill(t, s)
	require.NoError(t, s.Close())
	require.NoError(t, fs.RemoveAll("index"))
	s, err := open(fs)
	require.ErrorIs(t, err, ErrDamaged)
	require.NoError(t, add(s, c.run(200, 200)))
	salvage(t, s, s.NewSalvage())
	require.Equal(t, Coverage{End: c.marks[200]}, s.Coverage())
	require.NoError(t, c.check(t, s))
	require.Greater(t, s.log.Segments()[0], s.state.lost[len(s.state.lost)-1], "the old copies are gone")
}

func TestASegmentThatCouldNotBeReadForAWhileIsNotLost(t *testing.T) {
	failing, c := false, newChain(rand.New(rand.NewPCG(1, 2)), 200)
	s := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "0000000003-") {
			return syscall.EIO
		}
		return nil
	})))
	c.fill(t, s)
	failing = true
	require.ErrorIs(t, c.check(t, s), ErrDamaged)
	own := s.NewSalvage()
	salvage(t, s, own)
	require.NotEmpty(t, s.Coverage().Gaps)
	failing = false
	salvage(t, s, own)
	require.Empty(t, s.Coverage().Gaps)
	require.NoError(t, c.check(t, s))
}

func TestAnotherHistoryIsNotSalvaged(t *testing.T) {
	fs := vfs.NewMem()
	wrong, right := newChain(rand.New(rand.NewPCG(1, 2)), 40), newChain(rand.New(rand.NewPCG(3, 4)), 20)
	s := mustOpen(t, fs)
	wrong.fill(t, s)
	require.NoError(t, s.Close())
	require.NoError(t, DropIndex(fs, "index"))
	s, _ = open(fs)
	require.NoError(t, add(s, right.run(20, 20)))
	gaps := s.Coverage().Gaps
	salvage(t, s, s.NewSalvage())
	require.Equal(t, gaps, s.Coverage().Gaps)
}

func TestLostSegmentsGoAsTheirRecordsComeAgain(t *testing.T) {
	failing, c := false, newChain(rand.New(rand.NewPCG(1, 2)), 200)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") {
			return syscall.EIO
		}
		return nil
	}))
	s := mustOpen(t, fs)
	for i := 0; i < 200; i += 5 {
		require.NoError(t, add(s, c.run(i, i+5)))
	}
	require.NoError(t, s.Close())
	require.NoError(t, DropIndex(fs, "index"))
	s, _ = open(fs)
	r := s.NewReclaim()
	left := func() int {
		for more := true; more; {
			var err error
			more, err = r.Step()
			require.NoError(t, err)
		}
		return len(s.LostOnDisk())
	}
	all := len(s.LostOnDisk())
	require.NoError(t, add(s, c.run(100, 200)))
	failing = true
	require.Equal(t, all, left(), "what cannot be read stays")
	failing = false
	require.InDelta(t, all/2, left(), float64(all)/4)
	salvage(t, s, s.NewSalvage())
	require.Empty(t, s.Coverage().Gaps, "the rest is still there")
	require.NoError(t, c.check(t, s))
}
