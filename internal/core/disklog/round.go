package disklog

import (
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// ReadAllWithin bounds how long rot goes unnoticed at a storage node or sequencer.
	ReadAllWithin = wire.MaxUnreadDays * day
	// roundTime is shorter, so that an outage of some days does not break that bound.
	roundTime = 84 * day

	roundName = "archived-read.v1"
)

// Round is the durable cursor that goes through files in order, so that each is read whole. It passes over none, so it catches up
// after an outage. A caller whose files are no segments numbers them from 1.
type Round struct {
	file *keptFile

	read   Segment   // the last that this round has read
	began  time.Time // from which the turns are counted
	unread Segment   // so many more files are read at the pace that follows rot
	// These say when this round and the one before read their files, with at most one mark a day.
	marks, earlier []readMark
}

// readMark says that the files from one on were read, or checked on their way to the archive, no earlier than a time.
type readMark struct {
	from Segment
	at   time.Time
}

// LoadRound goes by the clock if it has no file, so that a node which often loses its disk still comes to every segment.
// It then counts every file as read now.
func LoadRound(cfg node.Config, dir string, last Segment) *Round {
	return loadRound(cfg, dir, roundName, last)
}

func loadRound(cfg node.Config, dir, name string, last Segment) *Round {
	r, now := new(Round), cfg.Now()
	file, data := loadKept(cfg, dir, name, func() []byte { return codec.Encode(r) })
	if codec.Decode(data, r) != nil || len(r.earlier) == 0 {
		period := uint64(ReadAllWithin / time.Second)
		*r = Round{read: Segment(uint64(now.Unix()) % period * uint64(last) / period), began: now, earlier: []readMark{{1, now}}}
		r.marks = slices.Clone(r.earlier)
		r.keepPace(now, last)
		file.stale = true
	}
	r.file = file
	file.save()
	return r
}

// Code implements codec.Value.
func (r *Round) Code(c *codec.Coder) {
	codec.Uint(c, &r.read)
	codeTime(c, &r.began)
	codec.Uint(c, &r.unread)
	for _, marks := range []*[]readMark{&r.marks, &r.earlier} {
		codec.Each(c, marks, math.MaxUint16, func(c *codec.Coder, m *readMark) {
			codec.Uint(c, &m.from)
			codeTime(c, &m.at)
		})
	}
}

func codeTime(c *codec.Coder, t *time.Time) {
	seconds := uint64(t.Unix())
	if codec.Uint(c, &seconds); c.Decoding() {
		*t = time.Unix(int64(seconds), 0)
	}
}

// Next is the file whose turn comes first.
func (r *Round) Next(last Segment) Segment {
	if r.read >= last {
		return 1
	}
	return r.read + 1
}

// share is the part of a round in which so many of the files are read. It shrinks as the archive grows, so no file's turn
// comes later than it did in the round before.
func share(files, last Segment) time.Duration {
	return time.Duration(float64(roundTime) * float64(files) / float64(max(last, 1)))
}

// keepPace has the turns follow on from now, if the round is ahead of them or the clock has been set back.
func (r *Round) keepPace(now time.Time, last Segment) {
	if latest := now.Add(-share(r.read, last)); r.began.After(latest) {
		r.began = latest
	}
}

// Due reports whether the next file's turn has come, or it has waited for longer than a round, as after an outage. A mark
// may be a day older than the read.
func (r *Round) Due(now time.Time, last Segment) bool {
	r.keepPace(now, last)
	return last > 0 && (!now.Before(r.began.Add(share(r.read+1, last))) || now.Sub(r.oldestRead()) > roundTime+day)
}

// Advance notes that the next file has been read.
func (r *Round) Advance(now time.Time, segment, last Segment) {
	if len(r.marks) == 0 || now.Sub(r.marks[len(r.marks)-1].at).Abs() >= day {
		r.marks = append(r.marks, readMark{segment, now})
	}
	if r.read, r.unread = segment, r.unread-min(r.unread, 1); segment >= last {
		r.read, r.began, r.marks, r.earlier = 0, now, nil, append(r.marks, readMark{segment + 1, now})
	}
	r.keepPace(now, last)
	r.file.stale = true
	r.file.save()
}

// hurry has every file read soon, since an archive that has let one rot may have more.
func (r *Round) hurry(last Segment) {
	if r.unread == 0 {
		r.unread, r.file.stale = last, true
		r.file.save()
	}
}

// Unread is how long the file that was read longest ago has gone unread.
func (r *Round) Unread(now time.Time) time.Duration { return max(now.Sub(r.oldestRead()), 0) }

// oldestRead is when the next file was last read, or up to a day before.
func (r *Round) oldestRead() (at time.Time) {
	for i, m := range r.earlier {
		if i == 0 || m.from <= r.read+1 {
			at = m.at
		}
	}
	return at
}
