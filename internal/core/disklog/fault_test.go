package disklog_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/testing/sim"
)

// badSectors is a disk that refuses to read some bytes of one segment.
type badSectors struct {
	vfs.FS
	segment  string // how its name starts
	from, to int64
	err      error
}

type badFile struct {
	vfs.File
	name string
	fs   *badSectors
}

func (b *badSectors) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.Open(name, opts...)
	return badFile{file, b.PathBase(name), b}, err
}

func (f badFile) ReadAt(buf []byte, offset int64) (int, error) {
	if b := f.fs; b.err != nil && strings.HasPrefix(f.name, b.segment) && offset < b.to && b.from < offset+int64(len(buf)) {
		return 0, b.err
	}
	return f.File.ReadAt(buf, offset)
}

// blockRecords each take one block of 4 KiB, with their padding.
func blockRecords(letters string) (records []string) {
	for _, letter := range letters {
		records = append(records, strings.Repeat(string(letter), 4000))
	}
	return records
}

// outline is each record's first letter, with "!" for wrong bytes and "?" for unreadable ones.
func outline(t *testing.T, l disklog.Reader) (text string) {
	t.Helper()
	require.NoError(t, l.Replay(0, func(e disklog.Entry) bool {
		switch {
		case errors.Is(e.Damage, disklog.ErrUnreadable):
			text += "?"
		case errors.Is(e.Damage, disklog.ErrCorrupt):
			text += "!"
		default:
			text += string(e.Data[:1])
		}
		return true
	}))
	return text
}

func open(t *testing.T, fs vfs.FS, segmentBytes int) *disklog.Log {
	t.Helper()
	l, err := disklog.Open(fs, "log", disklog.Options{SegmentBytes: segmentBytes})
	require.NoError(t, err)
	return l
}

func TestABadSectorCostsOnlyItsRecords(t *testing.T) {
	disk := &badSectors{FS: vfs.NewMem(), segment: "0000000002", from: 4096, to: 4608}
	l := open(t, disk, 3*4096)
	at := put(t, l, blockRecords("abcdefg")...)
	disk.err = syscall.EIO
	require.Equal(t, "abcd?fg", outline(t, l.Reader))
	_, err := l.Read(at[4])
	require.ErrorIs(t, err, disklog.ErrUnreadable)
	_, err = l.ReadGroup(at[4], 1)
	require.ErrorIs(t, err, disklog.ErrUnreadable)
	_, err = l.ReadGroup(at[3], 1)
	require.NoError(t, err)
}

func TestAMissingFileIsDamageOfItsOwnSegment(t *testing.T) {
	disk := vfs.NewMem()
	l := open(t, disk, 2*4096)
	at := put(t, l, blockRecords("abcde")...)
	require.NoError(t, l.Drop(1))
	names, err := disk.List("log")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "0000000002") {
			require.NoError(t, disk.Remove("log/"+name))
		}
	}
	require.Equal(t, "?e", outline(t, l.Reader))
	require.NoError(t, l.Replay(0, func(e disklog.Entry) bool {
		require.Equal(t, at[2], e.At)
		require.Equal(t, at[2].Segment(), e.Next.Segment())
		return false
	}))
	require.NoError(t, l.Drop(2))
}

func TestAReplayNamesWhereAPassingFaultStoppedIt(t *testing.T) {
	disk := &badSectors{FS: vfs.NewMem(), segment: "0000000003", to: 1, err: syscall.ENOMEM}
	l := open(t, disk, 4096)
	at := put(t, l, blockRecords("abcd")...)
	require.NoError(t, l.Drop(1))
	require.NoError(t, l.Drop(2))
	err := l.Replay(0, func(disklog.Entry) bool { return true })
	failed, ok := errors.AsType[*disklog.ReadError](err)
	require.True(t, ok)
	require.Equal(t, disklog.Stretch{From: at[2], To: at[3]}, failed.Stretch)
	require.False(t, disklog.IsDamage(err))
}

func TestALastSegmentWhoseEndCannotBeReadIsNotCut(t *testing.T) {
	disk := &badSectors{FS: vfs.NewMem(), segment: "0000000001", from: 4096, to: 1 << 20}
	put(t, open(t, disk, 0), blockRecords("abc")...)
	disk.err = syscall.EIO
	l := open(t, disk, 0)
	put(t, l, "d")
	require.Equal(t, "a?d", outline(t, l.Reader))
	disk.err = nil
	require.Equal(t, "abc!d", outline(t, open(t, disk, 0).Reader))
}

func TestWriterWaitsOutALackOfDescriptorsAndSaysThatItStalls(t *testing.T) {
	w, n, o := startOwner(t, 1, disklog.Options{})
	n.DiskFault = sim.Failing(errorfs.OpCreate, syscall.EMFILE)
	durable := false
	n.Do(func() { o.writer.Append([]byte("record"), func(disklog.Position) { durable = true }) })
	w.Run(disklog.StallAfter - time.Second)
	require.False(t, o.writer.Stalled())
	w.Run(2 * time.Second)
	require.True(t, o.writer.Stalled())
	require.False(t, durable || o.writer.Full())
	n.DiskFault = nil
	w.Run(time.Second)
	require.True(t, durable)
	require.False(t, o.writer.Stalled())
}

func TestWriterSaysThatItsDiskHangs(t *testing.T) {
	w, n, o := startOwner(t, 1, disklog.Options{})
	w.Run(time.Minute)
	require.False(t, o.writer.Stalled())
	n.WorkTime = 1000 * time.Hour
	n.Do(func() { o.writer.Append([]byte("record"), nil) })
	w.Run(disklog.StallAfter + time.Second)
	require.True(t, o.writer.Stalled())
}

func TestADropNeedsNoDescriptor(t *testing.T) {
	_, n, o := startOwner(t, 1, disklog.Options{SegmentBytes: 1})
	at := put(t, o.Log, "a", "b")
	n.DiskFault = sim.Failing(errorfs.OpOpenDir, syscall.EMFILE)
	require.NoError(t, o.DropBefore(at[1]))
}
