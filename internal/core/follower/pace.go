package follower

import (
	"cmp"
	"time"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// The sequencers own the pace, and every other role has it from here. A source that lies can only move it within its bounds,
// which costs its followers less than a late slice would.

// HearPace takes a Pace message from any node.
func (f *Follower) HearPace(from wire.NodeID, m *wire.Pace) {
	if from == f.Source() {
		f.pace = *m
	} else if f.rival != nil && from == f.sequencer(f.rival.source) {
		f.rival.pace = *m // it is not told again
	}
}

// Thrifty reports whether leaders take no batch on a hint.
func (f *Follower) Thrifty() bool { return f.pace.Thrifty }

// Beat is the time between trains, and so between a busy gateway's batches.
func (f *Follower) Beat() time.Duration {
	interval := f.cfg.Network.Params.SlotInterval()
	beat := cmp.Or(time.Duration(f.pace.BeatMicros)*time.Microsecond, interval)
	return min(max(beat, interval/ledger.MostBeats), wire.MaxStretch*interval)
}

// Interval is the beat under load.
func (f *Follower) Interval() time.Duration {
	return max(f.Beat(), f.cfg.Network.Params.SlotInterval())
}

// Stretch is by how much crowded machines have lengthened that, or the sequencers miss it. Whoever waits for the log allows for it.
func (f *Follower) Stretch() time.Duration {
	params := &f.cfg.Network.Params
	return params.StretchOf(min(f.Interval()+time.Duration(f.pace.LagMicros)*time.Microsecond, wire.MaxStretch*params.SlotInterval()))
}
