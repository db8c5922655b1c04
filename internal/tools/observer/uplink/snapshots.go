package uplink

import (
	"context"
	"errors"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A download is broken off if it has taken rateAfter and is slower than the least rate, in bytes a second. That is halved
	// each time, in case the line is what is slow, unless a failed call explains the wait.
	rateAfter, firstLeastRate = 30 * time.Second, 1 << 20
)

// mostBytesOfState bounds a chain's snapshots, and its genesis data.
func mostBytesOfState(chain *wire.Chain) uint64 {
	const timesItsLimit = 8
	return timesItsLimit * max(chain.StateLimit, wire.DefaultStateLimit)
}

// snapshots keeps a download to the gateway that has made its offer. Each search goes through one random gateway, so that the
// quickest liar does not win them all.
type snapshots struct {
	offers    map[wire.NodeID]*download
	leastRate float64
	forPieces *habit // of history and of named checkpoints
}

type download struct {
	wire.Snapshot
	via    *gateway
	open   int           // calls
	waited time.Duration // while some were
	since  time.Time
	bytes  int
	failed bool // a call has
}

func (l *Links) seekSnapshots(executors []wire.NodeID) {
	all, _ := l.chain.inTurn(new(habit))
	l.snapshots.offers = map[wire.NodeID]*download{}
	for _, executor := range executors {
		l.askVia(all[0], executor, new(wire.AskSnapshot), func(answer wire.Message) {
			offer, ok := answer.(*wire.Snapshot)
			if ok && offer.Bytes <= mostBytesOfState(l.network.Chain(executor.Chain)) && l.snapshots.offers[executor] == nil {
				l.snapshots.offers[executor] = &download{Snapshot: *offer, via: all[0]}
				l.Core.Receive(executor, offer)
			}
		})
	}
}

// askVia calls done as an event, with nil if the call has failed.
func (l *Links) askVia(via *gateway, executor wire.NodeID, question wire.Message, done func(wire.Message)) {
	go func() {
		ctx, cancel := context.WithTimeout(l.ctx, callLife)
		defer cancel()
		answer, err := l.chain.ask(ctx, via, executor.Index, question)
		if err != nil {
			if answer = nil; !errors.Is(err, errBlameless) {
				l.chain.shun(via, err)
			}
		}
		l.post(func() { done(answer) })
	}()
}

// fetchPart answers a marker itself, once no call is open. The core then asks again for the parts that have not come.
func (l *Links) fetchPart(executor wire.NodeID, question wire.AskSnapshotPart) {
	d := l.snapshots.offers[executor]
	if d == nil {
		return
	}
	if question.Index >= d.Parts {
		if d.open == 0 {
			l.After(0, func() { l.Core.Receive(executor, &wire.SnapshotPart{AskSnapshotPart: question}) })
		}
		return
	}
	d.count(1)
	l.askVia(d.via, executor, &question, func(answer wire.Message) {
		d.count(-1)
		part, ok := answer.(*wire.SnapshotPart)
		if !ok {
			d.failed = true
			return
		}
		if l.snapshots.tooSlow(d, len(part.Data)) {
			l.chain.shun(d.via, errors.New("its snapshot comes too slowly"))
			part.Data = nil // which ends the download
		}
		l.Core.Receive(executor, part)
	})
}

// tooSlow counts a part, and reports whether the download should be broken off.
func (s *snapshots) tooSlow(d *download, bytes int) bool {
	if d.bytes += bytes; d.waited <= rateAfter || float64(d.bytes) >= s.leastRate*d.waited.Seconds() {
		return false
	}
	if d.waited = 0; !d.failed {
		s.leastRate /= 2
	}
	return true
}

func (d *download) count(calls int) {
	if d.open > 0 {
		d.waited += time.Since(d.since)
	}
	d.open, d.since = d.open+calls, time.Now()
}
