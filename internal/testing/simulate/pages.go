package simulate

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	chainstate "harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// In one run of onDiskEvery, each start of an executor draws its memory from stateMemories.
const onDiskEvery, onDiskAt = 7, 5

// ampleMemory is enough for any state. With the default, files would be read on several goroutines, and meet their faults in any order.
const ampleMemory = 256 << 20

var stateMemories = []int{1, tightLimit / 4, tightLimit / 2, tightLimit, ampleMemory}

func isPage(path string) bool { return strings.Contains(path, "/pages") }

func (r *run) schedulePageFaults() {
	for range pick(r, 1, 3, 8) {
		begin, at := pick(r, r.failPages, r.failPages, r.rotPages), 50*ms+r.Upto(r.calmAt-100*ms)
		lasts := min(r.Upto(pick(r, 400*ms, 4*time.Second)), r.calmAt-at-ms)
		r.After(at, func() { r.After(lasts, begin()) })
	}
}

// failPages fails any operations on pages, or cuts the power at them. Some victims start again, which reads and writes many.
func (r *run) failPages() func() {
	chance, err := pick(r, 0.01, 0.1, 1), pick[error](r, syscall.EIO, syscall.ENOSPC, nil)
	r.note("pages fail with a chance of %v: %v", chance, err)
	return r.strike("", r.victims(wire.RoleExecutor), func(m *machine) {
		m.DiskFault = func(op errorfs.Op) error {
			switch {
			case !isPage(op.Path) || !r.Chance(chance):
				return nil
			case err == nil:
				r.saw("fault/power cut in pages")
				m.Crash()
			default:
				r.saw("fault/failing pages")
				m.diskFailed = true
			}
			return err
		}
		if r.Chance(0.5) {
			r.reboot(m)
		}
	}, func(m *machine) {
		m.DiskFault = nil
		r.start(m)
	})
}

func (r *run) rotPages() func() {
	r.note("pages rot")
	for _, m := range r.victims(wire.RoleExecutor) {
		paths := slices.DeleteFunc(m.Disk.Files(), func(path string) bool { return !isPage(path) || len(m.Disk.ReadFile(path)) == 0 })
		if len(paths) > 0 {
			path := pick(r, paths...)
			data := m.Disk.ReadFile(path)
			data[r.Rand.IntN(len(data))] ^= 1
			m.Disk.WriteFile(path, data)
			m.rottenPages = append(m.rottenPages, m.Disk.FS.PathBase(path))
			r.saw("fault/rotten page")
		}
	}
	return func() {}
}

// stopsForRot excuses one stop for each page that has rotted.
func (m *machine) stopsForRot() bool {
	if m.rotStops == len(m.rottenPages) || !m.isRot(m.Err) {
		return false
	}
	m.rotStops++
	return true
}

// isRot holds only for a wrong checksum in a file that has rotted. A wrong hash, or a short or missing file, is the executor's doing.
func (m *machine) isRot(err error) bool {
	return errors.Is(err, chainstate.ErrChecksum) &&
		slices.ContainsFunc(m.rottenPages, func(name string) bool { return strings.Contains(err.Error(), "/"+name+":") })
}
