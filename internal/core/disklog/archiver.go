package disklog

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/core/node"
)

const (
	moveEvery = time.Second
	// maxMoves segments are on their way at once. At 14 MB/s of new shards each may then take 9 s.
	maxMoves = 2
	// After a failure the archiver rests, for twice as long each time.
	maxMoveRest = 8 * time.Second
)

// Owner is the part of a core that keeps a log.
type Owner interface {
	// Movable reports whether a sealed segment may leave the disk: no start needs it, and nothing is dropping it.
	Movable(Segment) bool
	// Suspect names archived records that may be lost. The owner should get those that it needs from other nodes, and
	// keep their positions until it has them. A stretch may span many segments.
	Suspect([]Stretch)
}

// Rewriter is an Owner that puts old records at the log's end, so that the segments' numbers do not say which is the oldest.
type Rewriter interface {
	// InTurn is given the segments on the disk, of which so many are due. It returns the sealed ones that should go now,
	// oldest first. If that is urgent, none may wait for another.
	InTurn(segments []Segment, due int, urgent bool) []Segment
}

// Archiver is the part of a core that moves a log's sealed segments to the archive, oldest first, and scrubs
// them there. Nothing waits for it: while the archive fails, the segments stay on the disk.
type Archiver struct {
	cfg   node.Config
	log   *Log
	room  *Room
	owner Owner

	moving    []Segment
	failed    Segment // the last that did; the next try takes a later one, so that one bad file stops no others
	rest      time.Duration
	restUntil time.Time
	copies    copies
	scrub     *scrub // nil without an archive
	crowding  crowding
	marking   sync.Mutex // moves run side by side, and each may write a mark

	moved, movedBytes prometheus.Counter
	backlog, crowded  prometheus.Gauge
}

// OpenArchived is Open for the one log of a core that may go to its archive.
func OpenArchived(cfg node.Config, name string, opts Options) (*Log, error) {
	opts.eras = erasOf(cfg.Network)
	if opts.SegmentBytes = cfg.Archiving.SegmentBytes; cfg.Archiving.Archive != nil {
		opts.archive = meter(cfg.Archiving.Archive, cfg.Metrics)
	}
	return Open(cfg.FS, cfg.FS.PathJoin(cfg.Dir, name), opts)
}

// NewArchiver starts one, which does nothing if the log has no archive.
func NewArchiver(cfg node.Config, log *Log, room *Room, owner Owner) *Archiver {
	a := &Archiver{cfg: cfg, log: log, room: room, owner: owner, copies: copies{sealed: map[Segment]bool{}, checked: cfg.Now()}}
	if log.segments.archive == nil {
		return a
	}
	family := metric.Of(cfg.Metrics, "archive")
	a.moved = family.Counter("moved_segments", "Segments that were copied, verified and deleted from the disk.")
	a.movedBytes = family.Counter("moved_bytes", "Bytes of those segments.")
	damaged := family.Counter("damaged_segments", "Archived segments that were found damaged or missing.")
	a.backlog = family.Gauge("backlog_bytes", "At most so much is due for the archive and still on the disk.")
	a.crowded = family.Gauge("crowded", "1 if more nodes of this one's committee use its archive than may fail together.")
	if a.sharing() != nil {
		a.watchSharing()
	}
	node.Every(cfg, moveEvery, a.startMoves)
	a.scrub = startScrub(cfg, log, owner, damaged)
	if a.scrub.readsAll() {
		age := family.Gauge("oldest_read_age_seconds", "How long the archived segment that was read longest ago has gone unread. Only a read shows rot.")
		node.Every(cfg, stepEvery, func() { age.Set(a.Unread().Seconds()) })
	}
	return a
}

// Vouches reports whether the archive can be taken to hold all that the owner has not been told to suspect. It cannot
// until it has been checked after a start or after a loss, nor while it does not answer.
func (a *Archiver) Vouches() bool { return a.scrub == nil || a.scrub.vouches() }

// Unread is how long the archived segment that was read longest ago has gone unread.
func (a *Archiver) Unread() time.Duration {
	if a.scrub == nil || a.scrub.round == nil || a.scrub.last() == 0 {
		return 0
	}
	return a.scrub.round.Unread(a.cfg.Now())
}

// UnreadDays is Unread in whole days. The Archiver may be nil.
func (a *Archiver) UnreadDays() uint32 {
	if a == nil {
		return 0
	}
	return uint32(a.Unread() / day)
}

// Moving reports whether a segment is on its way to the archive.
func (a *Archiver) Moving(segment Segment) bool { return slices.Contains(a.moving, segment) }

func (a *Archiver) startMoves() {
	defer a.startCopy()
	all, keep := a.log.Segments(), 1 // the last is not sealed
	if !a.room.tight {
		keep += int(a.cfg.Archiving.KeepBytes / int64(a.log.opts.SegmentBytes))
	}
	due := all[:max(len(all)-keep, 0)]
	a.backlog.Set(float64(len(due) * a.log.opts.SegmentBytes))
	if owner, rewrites := a.owner.(Rewriter); rewrites && len(all) > 0 {
		due = owner.InTurn(all, len(due), a.room.tight || a.failed != 0)
	}
	next := slices.Index(due, a.failed) + 1
	for _, segment := range slices.Concat(due[next:], due[:next]) {
		if len(a.moving) >= maxMoves || a.crowding == shutOut || a.cfg.Now().Before(a.restUntil) {
			return
		}
		if !a.Moving(segment) && a.owner.Movable(segment) {
			a.move(segment)
		}
	}
}

func (a *Archiver) move(segment Segment) {
	a.moving = append(a.moving, segment)
	var size int64
	var damage []Stretch
	var err error
	var found crowding
	claim := a.claimArchive()
	a.cfg.Work(func() {
		if found, err = claim(); err == nil && found != shutOut {
			size, damage, err = a.log.move(segment)
		}
	}, func() {
		a.moving = slices.DeleteFunc(a.moving, func(s Segment) bool { return s == segment })
		if a.noteCrowding(found); err != nil {
			if a.rest == 0 {
				a.cfg.Log.Warn("moving a segment to the archive failed; it stays on the disk meanwhile", "error", err)
			}
			a.rest = min(max(2*a.rest, moveEvery), maxMoveRest)
			a.failed, a.restUntil = segment, a.cfg.Now().Add(a.rest)
			a.log.segments.archive.failures.WithLabelValues("move").Inc()
			return
		}
		if found == shutOut {
			return
		}
		if a.rest != 0 {
			a.cfg.Log.Info("the archive takes segments again")
		}
		a.rest, a.failed = 0, 0
		a.moved.Inc()
		a.movedBytes.Add(float64(size))
		a.scrub.report(damage, false)
		a.startMoves()
	})
}

// metered counts what is read from an archive.
type metered struct {
	node.Archive
	readBytes prometheus.Counter
	failures  *prometheus.CounterVec
}

func meter(archive node.Archive, registry prometheus.Registerer) *metered {
	family := metric.Of(registry, "archive")
	m := &metered{archive, family.Counter("read_bytes", "Bytes read from the archive, also to verify it."),
		family.CounterBy("op", "failures", "Moves to the archive, and reads from it, that failed.")}
	m.failures.WithLabelValues("move")
	m.failures.WithLabelValues("read")
	return m
}

func (m *metered) Get(name string, offset int64, length int) ([]byte, error) {
	data, err := m.Archive.Get(name, offset, length)
	if m.readBytes.Add(float64(len(data))); err != nil {
		m.failures.WithLabelValues("read").Inc()
	}
	return data, err
}
