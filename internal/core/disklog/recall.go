package disklog

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/node"
)

const (
	// Parts share a request if they lie less than recallGap apart, up to recallBytes in all.
	recallGap   = 128 << 10
	recallBytes = 2 << 20
	// keptBytes of parts are kept for keptFor. A reader that gives up on a slow answer and asks again then finds them. Any
	// later answer has to show that the archive still has them.
	keptFor      = 2 * time.Second
	keptBytes    = 16 << 20
	keptOverhead = 256
)

// Part names bytes of one segment.
type Part interface {
	comparable
	Stretch() Stretch
}

// Recaller is the part of a core that reads parts of archived segments: side by side, neighbours in one request, and each
// once for all who want it. It has Works of its own, so reads from the disk never wait for it. Its owner bounds the queue.
type Recaller[P Part, V any] struct {
	cfg  node.Config
	log  *Log
	open func(P, []byte) (V, error)
	idle int // further requests that may start

	parts map[P]*recalled[P, V]
	queue []*recalled[P, V] // oldest first
	kept  []*recalled[P, V] // those that were read, oldest first
	bytes int
	// expiring says that a timer is set for the oldest that is kept.
	expiring bool
}

type recalled[P Part, V any] struct {
	part  P
	at    Stretch
	value V

	taken   bool      // from the queue
	since   time.Time // zero until it is read
	waiters []func(V, error)
}

// NewRecaller returns one that has at most so many requests on their way. open runs in a Work. It checks a part's bytes,
// which are too few if the file is short, and returns what is to be kept of them.
func NewRecaller[P Part, V any](cfg node.Config, log *Log, requests int, open func(P, []byte) (V, error)) *Recaller[P, V] {
	return &Recaller[P, V]{cfg: cfg, log: log, open: open, idle: requests, parts: map[P]*recalled[P, V]{}}
}

func (p *recalled[P, V]) bytes() int { return int(p.at.To-p.at.From) + keptOverhead }

// Kept returns a part that was read lately. Nobody may change it.
func (r *Recaller[P, V]) Kept(part P) (value V, ok bool) {
	if p := r.parts[part]; p != nil && !p.since.IsZero() {
		return p.value, true
	}
	return value, false
}

// Queued counts the parts that wait for a request.
func (r *Recaller[P, V]) Queued() int { return len(r.queue) }

// Recall queues a part that is not kept, until Start. done is a later event. IsDamage tells whether its error calls for
// another copy.
func (r *Recaller[P, V]) Recall(part P, done func(V, error)) {
	p := r.parts[part]
	if p == nil {
		p = &recalled[P, V]{part: part, at: part.Stretch()}
		r.parts[part], r.queue = p, append(r.queue, p)
	}
	p.waiters = append(p.waiters, done)
}

// Start begins as many requests as it may.
func (r *Recaller[P, V]) Start() {
	for ; r.idle > 0 && len(r.queue) > 0; r.idle-- {
		group, all := r.nextGroup()
		found, failures := make([]V, len(group)), make([]error, len(group))
		var err error
		r.cfg.Work(func() {
			var data []byte
			data, err = r.log.WithArchive().readUpTo(all)
			for i, p := range group {
				if failures[i] = err; err == nil {
					from, to := min(int(p.at.From-all.From), len(data)), min(int(p.at.To-all.From), len(data))
					found[i], failures[i] = r.open(p.part, slices.Clone(data[from:to]))
				}
			}
		}, func() {
			r.idle++
			if err != nil && !IsDamage(err) { // each of the queued would wait as long to learn the same
				for _, p := range r.queue {
					group, found, failures = append(group, p), append(found, p.value), append(failures, err)
				}
				r.queue = nil
			}
			for i, p := range group {
				r.settle(p, found[i], failures[i])
			}
			r.Start()
		})
	}
}

// nextGroup takes the oldest part from the queue, and with it those that follow closely in the log. The slower the archive,
// the longer the queue, and the more each request brings.
func (r *Recaller[P, V]) nextGroup() (group []*recalled[P, V], all Stretch) {
	first := r.queue[0]
	for _, p := range r.queue {
		if p == first || (p.at.From >= first.at.From && p.at.To <= first.at.From+recallBytes) {
			group = append(group, p)
		}
	}
	slices.SortStableFunc(group, func(a, b *recalled[P, V]) int { return cmp.Compare(a.at.From, b.at.From) })
	all = first.at
	count := 0
	for ; count < len(group) && group[count].at.From < all.To+recallGap; count++ {
		all.To, group[count].taken = max(all.To, group[count].at.To), true
	}
	r.queue = slices.DeleteFunc(r.queue, func(p *recalled[P, V]) bool { return p.taken })
	return group[:count], all
}

func (r *Recaller[P, V]) settle(p *recalled[P, V], value V, err error) {
	waiters := p.waiters
	if p.waiters = nil; err != nil {
		delete(r.parts, p.part)
	} else {
		p.value, p.since = value, r.cfg.Now()
		r.kept, r.bytes = append(r.kept, p), r.bytes+p.bytes()
		r.trim()
	}
	for _, done := range waiters {
		done(value, err)
	}
}

func (r *Recaller[P, V]) trim() {
	for now := r.cfg.Now(); len(r.kept) > 0 && (r.bytes > keptBytes || now.Sub(r.kept[0].since) >= keptFor); {
		oldest := r.kept[0]
		r.kept[0], r.kept, r.bytes = nil, r.kept[1:], r.bytes-oldest.bytes()
		delete(r.parts, oldest.part)
	}
	if len(r.kept) > 0 && !r.expiring {
		r.expiring = true
		r.cfg.After(keptFor/8, func() {
			r.expiring = false
			r.trim()
		})
	}
}

// readUpTo returns a stretch of one segment, or as much of it as the file has.
func (l Reader) readUpTo(s Stretch) ([]byte, error) {
	r, err := l.log.segments.acquire(s.From.Segment(), l.fromArchive)
	if err != nil {
		return nil, err
	}
	defer l.log.segments.release(r)
	data := make([]byte, s.To-s.From)
	n, err := r.ReadAt(data, s.From.offset())
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, r.explain(err)
	}
	return data[:n], nil
}

// Record is a Part that starts with a record, and ends where that is thought to.
type Record Stretch

// Stretch implements Part.
func (r Record) Stretch() Stretch { return Stretch(r) }

// OpenRecord is what a Recaller of records is opened with. A record that is longer than was thought is read again.
func (l *Log) OpenRecord(part Record, data []byte) ([]byte, error) {
	r, err := l.segments.acquire(part.From.Segment(), true)
	if err != nil {
		return nil, err
	}
	defer l.segments.release(r)
	h, ok := parseHeader(data, r.salt, part.From)
	if ok && h.isRecord() && part.From.Next(int(h.length)) > part.To {
		return l.WithArchive().Read(part.From)
	}
	if end := headerBytes + int(h.length); !ok || !h.isRecord() || end > len(data) || !h.matches(data[headerBytes:end]) {
		return nil, l.corrupt(part.From)
	}
	return data[headerBytes:][:h.length], nil
}
