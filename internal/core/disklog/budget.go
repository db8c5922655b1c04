package disklog

import "time"

const (
	// DefaultScrubBytes a day are about 1,000 lists and one segment.
	DefaultScrubBytes = 128 << 20
	// A request counts as the bytes that a bucket would send for its price.
	getBytes, listBytes = 4 << 10, 64 << 10

	day = 24 * time.Hour
)

// budget is a token bucket that holds the bytes of one day, and is full at first.
type budget struct {
	daily int64
	until time.Time // when it is out of debt
}

func (b *budget) spend(now time.Time, bytes int64) {
	cost := time.Duration(min(float64(bytes)/float64(b.daily), 365) * float64(day))
	if full := now.Add(-day); b.until.Before(full) {
		b.until = full
	}
	b.until = b.until.Add(cost)
}

// wait is how long it stays in debt.
func (b *budget) wait(now time.Time) time.Duration { return max(b.until.Sub(now), 0) }
