package record

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// Watcher is what one client of the crowd got.
type Watcher struct {
	traffic.Watched
	Sightings []Sighting
	// Moves counts the connections that it lost. LongestMove is the most time from such a loss until all its watches had news again.
	Moves       int
	LongestMove time.Duration
	// Failure is why it had not caught up in the end, or what it was sent that does not hold.
	Failure string
}

// Sighting is an outcome that has reached a watcher.
type Sighting struct {
	ID    wire.ID
	Chain wire.ChainID
	At    Time
}
