package uplink

import (
	"context"
	"errors"
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// A download is broken off if it has taken rateAfter and is slower than the least rate, in bytes a second. That is halved
	// each time, in case the line is what is slow.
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
			return
		}
		if d.bytes += len(part.Data); d.waited > rateAfter && float64(d.bytes) < l.snapshots.leastRate*d.waited.Seconds() {
			l.chain.shun(d.via, errors.New("its snapshot comes too slowly"))
			l.snapshots.leastRate, d.waited, part.Data = l.snapshots.leastRate/2, 0, nil // which ends the download
		}
		l.Core.Receive(executor, part)
	})
}

func (d *download) count(calls int) {
	if d.open > 0 {
		d.waited += time.Since(d.since)
	}
	d.open, d.since = d.open+calls, time.Now()
}
