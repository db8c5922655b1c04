package follower

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A follower whose newest slot is older than farBehind is catching up.
	farBehind = 3 * time.Second
	// manyRepeats show that the source that was left had sent what the next was then asked for.
	manyRepeats = wire.FollowWindow / 8
)

var stayPause = timing.Backoff{Least: time.Second, Most: 16 * time.Second}

// repeats keeps a follower that is catching up over a slow link from blaming its sources. Each move has a window of
// slices sent again, which makes the link slower still. So while moves bring repeats, it stays longer and longer.
type repeats struct {
	count   int // slices that had been delivered already, since the last move
	futile  int // moves in a row that were followed by many
	movedAt time.Time
}

func (r *repeats) note() {
	if r.count++; r.count == manyRepeats {
		r.futile++
	}
}

func (r *repeats) moved(now time.Time) {
	if r.count < manyRepeats && now.Sub(r.movedAt) >= r.stay() {
		r.futile = max(r.futile-1, 0)
	}
	r.count, r.movedAt = 0, now
}

// stay is how long a source is kept that delivers, however slowly. One that is silent for a quarter of that is left.
func (r *repeats) stay() time.Duration {
	if r.futile == 0 {
		return 0
	}
	return stayPause.Pause(r.futile - 1)
}

func (r *repeats) staying(now time.Time) bool { return now.Sub(r.movedAt).Abs() < r.stay() }

// stillArriving takes a slice of a source that was left. If those outlast the stay, the next source's are queued behind them, and
// will be repeats. That makes the move futile before any has come.
func (r *repeats) stillArriving(now time.Time) {
	if since := now.Sub(r.movedAt); since > staleAfter && since >= r.stay() && since < stayPause.Most {
		r.futile++
	}
}
