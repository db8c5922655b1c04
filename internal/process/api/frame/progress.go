package frame

import "time"

const (
	// MaxStall is the longest that a transfer may seem to stand still. Buffers on the way take a reply in large steps.
	MaxStall = time.Minute
	// leastBytesPerSecond is what a transfer must keep up. It bounds how long a message of any size is held.
	leastBytesPerSecond = 2 << 10
	// ChunkBytes is how much of a reply is written under one deadline.
	ChunkBytes = 64 << 10
)

// Extend returns a transfer's deadline once so many more bytes have passed.
func Extend(deadline time.Time, bytes int) time.Time {
	earned := deadline.Add(time.Duration(bytes) * time.Second / leastBytesPerSecond)
	if latest := time.Now().Add(MaxStall); latest.Before(earned) {
		return latest
	}
	return earned
}

// Heartbeat is the longest that a gateway is silent on a stream that is in use, and has so many requests open. With many, a pause of
// the gateway holds up enough of them to be worth noticing early.
func Heartbeat(open int) time.Duration {
	if open >= 32 {
		return 10 * time.Millisecond
	}
	return 40 * time.Millisecond
}
