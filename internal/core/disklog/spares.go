package disklog

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/core/node"
)

// Freeing blocks is work for a disk that is told of them, and every sync waits behind it. So the file of a segment that goes
// becomes a spare, and the next segment takes its blocks. Spares that the log does not need are freed little by little.

const (
	// A spare is surplus once it has waited for spareLife, which is several segments of a busy log.
	spareLife = 20 * time.Second
	// Each step frees one part in shedShare of the surplus, so it keeps up with any rate, and at least leastShedBytes.
	shedShare, leastShedBytes = 32, 1 << 20
)

// spares are files that hold only zeros, and that nobody else has open.
type spares struct {
	fs  vfs.FS
	dir string // empty if the log keeps none

	shedding bool // belongs to the events

	mu    sync.Mutex
	files []spare // oldest first
}

type spare struct {
	path  string
	bytes int64
	since time.Time // zero until a step has seen it
}

// retire takes a segment's file out of its folder, and keeps it if it can. It does not sync a removal.
func (s *spares) retire(path string) error {
	to := s.fs.PathJoin(s.dir, s.fs.PathBase(path)+".spare")
	if s.dir == "" || vfs.Root(s.fs) != vfs.Default || durable.MkdirAll(s.fs, s.dir, 0o700) != nil || s.fs.Rename(path, to) != nil {
		return s.fs.Remove(path)
	}
	bytes, err := s.empty(path, to)
	if err != nil {
		return s.fs.Remove(to)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files = append(s.files, spare{path: to, bytes: bytes})
	return nil
}

// empty changes a file only once no crash can give it its old name back. It fails if a reader or a backup still has the file.
func (s *spares) empty(oldPath, path string) (int64, error) {
	if err := s.syncMove(oldPath); err != nil {
		return 0, err
	}
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	bytes, err := zeroIfAlone(file)
	if err == nil {
		err = file.Sync()
	}
	return bytes, err
}

// syncMove follows a rename between the spares' folder and a segment's path.
func (s *spares) syncMove(path string) error {
	return errors.Join(durable.SyncDir(s.fs, s.dir), durable.SyncDir(s.fs, s.fs.PathDir(path)))
}

// reuse durably gives the newest spare a segment's path, and returns its length. The file is nil if there is none.
func (s *spares) reuse(path string) (_ vfs.File, bytes int64, err error) {
	s.mu.Lock()
	var last spare
	if n := len(s.files); n > 0 {
		last, s.files = s.files[n-1], s.files[:n-1]
	}
	s.mu.Unlock()
	if last.path == "" || s.fs.Rename(last.path, path) != nil { // the next start deletes one that stays
		return nil, 0, nil
	}
	var file vfs.File
	if err = s.syncMove(path); err == nil {
		file, err = s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, 0, errors.Join(err, s.fs.Remove(path))
	}
	return file, last.bytes, nil
}

// ShedSpares takes a step, and should be called a few times a second. On a tight disk every spare is surplus, and on one that is
// running out they all go at once.
func (l *Log) ShedSpares(env node.Env, room *Room) {
	s := &l.segments.spares
	if s.shedding {
		return
	}
	bytes := s.surplus(env.Now(), room.tight)
	if bytes == 0 {
		return
	} else if !room.low {
		bytes = min(bytes, max(bytes/shedShare, leastShedBytes))
	}
	s.shedding = true
	env.Work(func() { s.shed(bytes) }, func() { s.shedding = false })
}

func (s *spares) surplus(now time.Time, all bool) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.files {
		f := &s.files[i]
		if f.since.IsZero() {
			f.since = now
		}
		if all || now.Sub(f.since).Abs() >= spareLife {
			bytes += f.bytes
		}
	}
	return bytes
}

// shed frees bytes of the oldest spares. Each is off the list meanwhile, so that no segment takes it.
func (s *spares) shed(bytes int64) {
	for bytes > 0 {
		s.mu.Lock()
		if len(s.files) == 0 {
			s.mu.Unlock()
			return
		}
		f := s.files[0]
		s.files = s.files[1:]
		s.mu.Unlock()
		if bytes, f.bytes = bytes-f.bytes, f.bytes-bytes; f.bytes <= 0 || s.shorten(f) != nil {
			_ = s.fs.Remove(f.path) // the next start deletes one that stays
			continue
		}
		s.mu.Lock()
		s.files = slices.Insert(s.files, 0, f)
		s.mu.Unlock()
	}
}

func (s *spares) shorten(f spare) error {
	file, err := s.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(system.Truncate(file.Fd(), f.bytes), file.Close())
}
