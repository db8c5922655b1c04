package client

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/process/api/frame"
)

// A busy client times one submission at a time at each gateway, from its sending to the word that it is saved. That leaves out the
// chains, whose speed is not the gateway's doing. A gateway that gets no submissions, but whose time is needed, gets probes.
//
// A probe is a copy of a transaction that has just committed. A chain runs an id once, so it has no effect and can pass nobody, and
// no caller waits for it.
//
// All of this runs with the dispatcher's mutex held.

const (
	// A submission of more than timedBytes would time the line.
	timedBytes = 16 << 10
	// A client sends one probe for each commitsPerProbe at most, and saves up for probeBurst.
	commitsPerProbe, probeBurst = 32, 16
)

// stopwatch times a gateway. Its times leave out the way there and back, so that distance is not taken for sickness.
type stopwatch struct {
	tag   uint64 // of the submission that is timed, or zero
	began time.Duration
	// isProbe says that the tag is no request's. probe has the bytes of one until they are sent.
	isProbe bool
	probe   []byte

	last, stopped time.Duration // the last time, and when it was taken
	usual         timing.Estimate
	late          time.Duration // how much too long it has lately taken

	proven   timing.Estimate // from sending an attempt to its verified commit
	provenAt time.Duration
}

// probing is what a client's probes have in common.
type probing struct {
	until time.Duration // some gateway is slow enough to be worth comparing
	debt  int           // in commits
}

// timed is how long the present timing has run.
func (l *link) timed(now time.Duration) time.Duration {
	if l.stopwatch.tag == 0 {
		return 0
	}
	return max(now-l.stopwatch.began-l.leastTrip, 1)
}

// allows returns how long another gateway may take by this one's example, or zero if this one has not been timed since then. A gateway
// can say "saved" as early as it likes, so another may always take as long as this one needs for a verified commit.
func (l *link) allows(since, now time.Duration) time.Duration {
	w := &l.stopwatch
	if w.stopped < since && (w.tag == 0 || w.began > since) {
		return 0
	}
	allowed := max(l.timed(now), w.last, w.usual.Mean()) * 3 / 2
	if now < w.provenAt+longestTrip {
		allowed = max(allowed, w.proven.Mean()-l.leastTrip)
	}
	return allowed + checkEvery
}

// startTiming follows the sending of a submission. A gateway may look for one that is resent, and not save it.
func (d *dispatcher) startTiming(l *link, r *request, now time.Duration) {
	if w := &l.stopwatch; w.tag == 0 && d.fleet().busy && r.size <= timedBytes && !r.exposed() {
		w.tag, w.began = r.tag, now
	}
}

// stopTiming takes a tag that the gateway has saved or ended.
func (l *link) stopTiming(tag uint64, now time.Duration) {
	if w := &l.stopwatch; tag == w.tag && tag != 0 {
		w.last, w.stopped = l.timed(now), now
		w.usual.Observe(w.last)
		l.dropTiming(tag)
	}
}

// dropTiming takes a tag whose time would say nothing of the gateway: it is refused, given up, or queued for a busy chain.
func (l *link) dropTiming(tag uint64) {
	if w := &l.stopwatch; tag == w.tag {
		wasProbe := w.isProbe
		if w.tag, w.isProbe, w.probe = 0, false, nil; wasProbe {
			l.cancel(tag)
		}
	}
}

// noteCommit may make a probe of a request that has committed through l.
func (d *dispatcher) noteCommit(l *link, r *request, now time.Duration) {
	p := &d.probing
	p.debt = max(p.debt-1, 0)
	if !d.mayShift || p.debt > commitsPerProbe*(probeBurst-1) || len(r.chains) > 1 || r.size > timedBytes || len(r.earlier) > 0 {
		return
	}
	var next *link // the one that has waited longest
	for _, other := range d.fleet().usual() {
		w := &other.stopwatch
		wanted := now < other.lagsUntil || (now < p.until && len(other.attempts) == 0)
		if wanted && other != l && w.tag == 0 && other.condition(now) > silent && (next == nil || w.began < next.stopwatch.began) {
			next = other
		}
	}
	if next != nil && next.socket.Load() != nil {
		w := &next.stopwatch
		w.tag, w.began, w.isProbe, w.probe = d.newTag(), now, true, r.signed
		p.debt += commitsPerProbe
		wake(next.woken)
		d.expectSpeech(now)
	}
}

// addProbe puts the probe that waits, if one does, into a frame.
func (l *link) addProbe(f *frame.Request) {
	if w := &l.stopwatch; w.probe != nil && len(f.Submits) < frame.MaxItems {
		f.Submits, w.probe = append(f.Submits, frame.Submit{Tag: w.tag, Submission: w.probe}), nil
	}
}
