package disklog

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/core/node"
)

const (
	// Each look takes a thread, so a disk with more than roomyBytes to spare is looked at roomyPause times as seldom.
	lookEvery              = 250 * time.Millisecond
	roomyBytes, roomyPause = 16 << 30, 8
	// With less than one part in tightShare of the disk free, every sealed segment goes to the archive. With less
	// than one in lowShare, or lowReserves times the reserve, the node warns.
	tightShare, lowShare = 5, 10
	lowReserves          = 2
	// The disk counts as full while it can make fewer files than reserveFiles, which are left as the reserve's bytes are.
	reserveFiles = 32
)

// Room is the part of a core that watches the disk's free space.
type Room struct {
	cfg              node.Config
	reserve, free    uint64
	every            time.Duration
	tight, low, full bool
	pressed          bool
	lowGauge         prometheus.Gauge
}

// WatchRoom starts watching. The disk counts as full while it has less than reserve bytes free, which are left
// for the writes that cannot be refused, or next to no inodes.
func WatchRoom(cfg node.Config, reserve uint64) *Room { return WatchRoomEvery(cfg, reserve, lookEvery) }

// WatchRoomEvery is WatchRoom at a pace of the caller's.
func WatchRoomEvery(cfg node.Config, reserve uint64, every time.Duration) *Room {
	low := metric.Of(cfg.Metrics, "disk").Gauge("low", "1 while the disk is running out of room.")
	r := &Room{cfg: cfg, reserve: reserve, every: every, lowGauge: low}
	r.note(measure(cfg.FS, cfg.Dir))
	return r
}

// Full reports whether the node should take no new data.
func (r *Room) Full() bool { return r.full }

// Tight reports whether all that can go to the archive should.
func (r *Room) Tight() bool { return r.tight || r.pressed }

// Press has the disk count as tight while its owner lacks the room for some work.
func (r *Room) Press(pressed bool) { r.pressed = pressed }

// Pressed reports whether it does.
func (r *Room) Pressed() bool { return r.pressed }

// Spent reports whether half of the reserve is gone too, so that the node should write nothing that can wait.
func (r *Room) Spent() bool { return r.free < r.reserve/2 }

// Free is the bytes that were free at the last look.
func (r *Room) Free() uint64 { return r.free }

// space is what a disk has left.
type space struct {
	vfs.DiskUsage
	files uint64
	known bool
}

func measure(fs vfs.FS, dir string) space {
	usage, err := fs.GetDiskUsage(dir)
	if err != nil { // a file system that cannot say still refuses the log's writes when it is full
		return space{vfs.DiskUsage{AvailBytes: 1 << 62}, math.MaxUint64, false}
	}
	return space{usage, freeFiles(fs, dir), true}
}

func (r *Room) look() {
	var usage space
	r.cfg.Work(func() { usage = measure(r.cfg.FS, r.cfg.Dir) }, func() { r.note(usage) })
}

// Work runs writes that may fill the disk faster than it is looked at, and looks again before done.
func (r *Room) Work(write, done func()) {
	var usage space
	r.cfg.Work(func() {
		write()
		usage = measure(r.cfg.FS, r.cfg.Dir)
	}, func() {
		r.judge(usage)
		done()
	})
}

func (r *Room) note(usage space) {
	if usage.known && usage.AvailBytes > r.reserve+roomyBytes {
		r.cfg.After(roomyPause*r.every, r.look)
	} else {
		r.cfg.After(r.every, r.look)
	}
	r.judge(usage)
}

func (r *Room) judge(usage space) {
	r.free = usage.AvailBytes
	free, lowAt := usage.AvailBytes, max(usage.TotalBytes/lowShare, lowReserves*r.reserve)
	// Each state ends a little later than it began, so that a disk at the edge does not fill the node's log.
	under := func(limit uint64, was bool) bool { return free < limit || (was && free < limit+limit/8) }
	noFiles := usage.files < reserveFiles || (r.full && usage.files < reserveFiles+reserveFiles/8)
	low, full := noFiles || under(lowAt, r.low), noFiles || under(r.reserve, r.full)
	switch {
	case noFiles && !r.full:
		r.cfg.Log.Warn("the disk is out of inodes; taking no new data until there are some", "free_inodes", usage.files)
	case full && !r.full:
		r.cfg.Log.Warn("the disk is full; taking no new data until there is room", "free_bytes", free)
	case r.full && !full:
		r.cfg.Log.Info("the disk has room again", "free_bytes", free)
	case low && !r.low:
		r.cfg.Log.Warn("the disk is filling up; add room, or see that [archive] in node.toml is set and works",
			"free_bytes", free, "full_at_bytes", r.reserve)
	}
	r.tight = noFiles || free < max(usage.TotalBytes/tightShare, 2*lowAt)
	r.low, r.full = low, full
	if low {
		r.lowGauge.Set(1)
	} else {
		r.lowGauge.Set(0)
	}
}
