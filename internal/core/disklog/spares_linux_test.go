package disklog

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
)

const spareTestBytes = 4 << 20

// sparing is a log on the real disk with some sealed segments, and just enough of a host for ShedSpares.
type sparing struct {
	node.Env
	*Log
	t    *testing.T
	dir  string
	now  time.Time
	room Room
}

func (s *sparing) Now() time.Time { return s.now }

func (*sparing) Work(work, done func()) {
	work()
	done()
}

func newSparing(t *testing.T, sealed int) *sparing {
	s := &sparing{t: t, dir: t.TempDir(), now: time.Unix(1, 0)}
	probe, err := vfs.Default.Create(filepath.Join(s.dir, "probe"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer probe.Close()
	_, err = probe.Write([]byte{1})
	require.NoError(t, err)
	if _, err := zeroIfAlone(probe); err != nil {
		t.Skip("this file system keeps no spares:", err)
	}
	s.open()
	for range sealed {
		s.put(bytes.Repeat([]byte("old"), spareTestBytes/3))
	}
	require.NoError(t, s.Roll())
	return s
}

func (s *sparing) open() {
	log, err := Open(vfs.Default, filepath.Join(s.dir, "log"), Options{SegmentBytes: spareTestBytes, SparesDir: filepath.Join(s.dir, "spares")})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = log.Close() })
	s.Log = log
}

func (s *sparing) put(record []byte) Position {
	at, err := s.commit([][]byte{record})
	require.NoError(s.t, err)
	return at
}

func (s *sparing) pathOf(segment Segment) string {
	return s.segments.path(segment, s.segments.identityOf(segment))
}

func (s *sparing) spareBytes() (total int64) {
	entries, _ := os.ReadDir(filepath.Join(s.dir, "spares"))
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(s.t, err)
		total += info.Size()
	}
	return total
}

func TestTheNextSegmentTakesTheBlocksOfOneThatWent(t *testing.T) {
	s := newSparing(t, 1)
	require.NoError(t, s.Drop(1))
	require.Greater(t, s.spareBytes(), int64(spareTestBytes))
	require.NoError(t, s.Roll())
	require.Zero(t, s.spareBytes())
	at := s.put([]byte("new"))
	require.False(t, s.Sparse(at.Segment(), 1))

	content, err := os.ReadFile(s.pathOf(at.Segment()))
	require.NoError(t, err)
	require.Greater(t, len(content), spareTestBytes)
	written, err := Written(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	require.EqualValues(t, diskBlockBytes, written, "nothing of the old segment shows")

	s.open() // as after a crash
	var records []string
	require.NoError(t, s.Replay(0, func(e Entry) bool {
		require.NoError(t, e.Damage)
		records = append(records, string(e.Data))
		return true
	}))
	require.Equal(t, []string{"new"}, records)
}

func TestASegmentThatSomebodyStillHasIsLeftAsItIs(t *testing.T) {
	for name, hold := range map[string]func(*sparing) io.ReaderAt{
		"a read": func(s *sparing) io.ReaderAt {
			r, err := s.segments.acquire(1, false)
			require.NoError(t, err)
			t.Cleanup(func() { s.segments.release(r) })
			require.NoError(t, s.Drop(1))
			return r
		},
		"a backup": func(s *sparing) io.ReaderAt {
			file, err := os.Open(s.pathOf(1))
			require.NoError(t, err)
			t.Cleanup(func() { _ = file.Close() })
			require.NoError(t, s.Drop(1))
			return file
		},
		"another name": func(s *sparing) io.ReaderAt {
			link := filepath.Join(s.dir, "link")
			require.NoError(t, os.Link(s.pathOf(1), link))
			require.NoError(t, s.Drop(1))
			content, err := os.ReadFile(link)
			require.NoError(t, err)
			return bytes.NewReader(content)
		},
	} {
		s, found := newSparing(t, 1), make([]byte, 3)
		_, err := hold(s).ReadAt(found, headerBytes)
		require.NoError(t, err, name)
		require.Equal(t, "old", string(found), name)
		require.Zero(t, s.spareBytes(), name)
		require.NotContains(t, s.Segments(), Segment(1), name)
	}
}

func TestSparesGoInStepsOnceTheyAreSurplus(t *testing.T) {
	s := newSparing(t, 3)
	require.NoError(t, s.DropBefore(s.End()))
	step := func() (freed int64) {
		before := s.spareBytes()
		s.ShedSpares(s, &s.room)
		return before - s.spareBytes()
	}
	require.Zero(t, step())
	s.room.tight = true
	require.EqualValues(t, leastShedBytes, step())
	s.room.tight = false
	require.Zero(t, step())
	s.now = s.now.Add(spareLife)
	for range 5 {
		require.EqualValues(t, leastShedBytes, step())
	}
	s.room.tight, s.room.low = true, true
	require.Positive(t, step())
	require.Zero(t, s.spareBytes())
}

func TestARecordIsFoundAfterAnyRunOfZeros(t *testing.T) {
	const salt = 7
	for zeros := 2*diskBlockBytes - 2*headerBytes; zeros <= 2*diskBlockBytes+headerBytes; zeros++ {
		at := Segment(1).Start() + Position(zeros)
		content := appendHeader(make([]byte, zeros), salt, at, headerOf(nil, 0)) // which begins with 12 zeros
		content = append(content, make([]byte, 2*diskBlockBytes)...)
		w := window{reader: &reader{ReaderAt: bytes.NewReader(content), identity: identity{salt: salt}}, size: int64(len(content)), step: windowBytes}
		e, _ := w.parse(Segment(1).Start())
		require.Equal(t, at, e.Next)
	}
}
