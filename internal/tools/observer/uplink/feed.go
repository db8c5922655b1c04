package uplink

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// feed stands in for one sequencer's subscription. Each new one begins with another gateway, so the follower leaves a slow gateway
// just as it leaves a slow sequencer. A call that is under way then still delivers, in case the line is what is slow.
type feed struct {
	sequencer wire.NodeID
	reading   Reading
	via       *habit      // nil until a gateway is chosen
	unacked   []wire.Slot // delivered past the follower's last word
	active    bool
	restarts  int
	calling   bool
	failures  int // in a row
	hangUp    context.CancelFunc
	began     time.Time
	patience  time.Duration
}

// firstPatience is how long a call must have been open for a new subscription to end it. It doubles each time.
const firstPatience = time.Second

func (l *Links) follow(sequencer wire.NodeID, m wire.Follow) {
	f := l.feeds[sequencer]
	if f == nil {
		f = &feed{sequencer: sequencer, patience: firstPatience}
		l.feeds[sequencer] = f
	}
	if m.Restart || !f.active {
		f.reading.After, f.via, f.unacked, f.active = m.After, nil, nil, true
		f.restarts++
		if f.calling && time.Since(f.began) > f.patience {
			f.patience *= 2
			f.hangUp()
		}
	}
	f.reading.After = max(f.reading.After, m.After)
	f.unacked = slices.DeleteFunc(f.unacked, func(slot wire.Slot) bool { return slot <= m.After })
	l.poll(f)
}

func (l *Links) unfollow(sequencer wire.NodeID) {
	if f := l.feeds[sequencer]; f != nil {
		f.active = false
	}
}

// nextSource prefers a gateway that has not failed lately, and is not the one that was followed last.
func (l *Links) nextSource() *gateway {
	all, _ := l.chain.inTurn(new(habit))
	if all[0] == l.source && len(all) > 1 && !l.chain.shunned(all[1]) {
		all = all[1:]
	}
	l.source = all[0]
	return l.source
}

// Hold keeps further slices from the core, or lets them come again.
func (l *Links) Hold(held bool) {
	l.held = held
	for _, f := range l.feeds {
		l.poll(f)
	}
}

func (l *Links) poll(f *feed) {
	if l.held || !f.active || f.calling || len(f.unacked) > wire.FollowWindow-wire.MaxFoundSlices {
		return
	}
	if f.via == nil {
		f.via = &habit{first: l.nextSource()}
	}
	ctx, hangUp := context.WithTimeout(l.ctx, callLife)
	f.calling, f.hangUp, f.began = true, hangUp, time.Now()
	reading, via, restarts, failures := f.reading, f.via, f.restarts, f.failures
	if failures%2 == 1 { // the next slots may be lost, and a later one may show that they had nothing for the chain
		reading.stride = wholeLog
	}
	go func() {
		defer hangUp()
		next, err := once(ctx, l.chain.Gateways, via, l.chain.stepFrom(reading, math.MaxUint64))
		if err != nil && failures > 0 && ctx.Err() == nil {
			l.chain.complain(err)
			sleep(ctx, retryPause.Pause(failures-1))
		}
		reading, page := next.Reading, next.page
		l.post(func() {
			f.calling = false
			switch {
			case errors.Is(err, wire.ErrNewerRules):
				l.Stop(err)
			case err != nil:
				f.via, f.failures = nil, f.failures+1
			case f.restarts == restarts:
				f.reading, f.failures, f.patience = Reading{max(f.reading.After, reading.After), reading.stride}, 0, firstPatience
				for _, p := range page {
					f.unacked = append(f.unacked, p.Header.Slot)
				}
			}
			l.poll(f)
			l.deliver(f, page)
		})
	}()
}

func (l *Links) deliver(f *feed, page []*wire.ProvenSlice) {
	known := l.chain.Network.Clone()
	if known.Era() != l.network.Era() { // the core is about to start again
		return
	}
	l.network.Adopt(known)
	for _, p := range page {
		l.notePlaces(p)
		l.Core.Receive(f.sequencer, p)
	}
}
