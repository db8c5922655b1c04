package timing

import "time"

// The bounds of a Doubt's length. It halves after ForgiveDoubt times its length without a relapse.
const (
	LeastDoubt   = 250 * time.Millisecond
	MostDoubt    = 64 * time.Second
	ForgiveDoubt = 8
)

// Doubt is a time in which a short cut that has failed is not taken. It doubles with each relapse, so one that keeps failing costs
// a share of the time that shrinks, and a rare hiccup costs little. The zero Doubt covers nothing.
type Doubt struct {
	Until  time.Time
	length time.Duration
}

// Relapse returns the doubt that follows a failure.
func (d Doubt) Relapse(now time.Time) Doubt {
	for quiet := now.Sub(d.Until); d.length >= LeastDoubt && quiet >= ForgiveDoubt*d.length; d.length /= 2 {
		quiet -= ForgiveDoubt * d.length
	}
	length := min(max(2*d.length, LeastDoubt), MostDoubt)
	return Doubt{now.Add(length), length}
}

// Covers is false for a moment before the doubt began, as when the clock was set back.
func (d Doubt) Covers(moment time.Time) bool {
	left := d.Until.Sub(moment)
	return left > 0 && left <= d.length
}
