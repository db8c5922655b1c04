package result

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"harborline.example/harborline/internal/testing/bench/record"
)

// Millis is a time in milliseconds. What never happened took infinitely long, which JSON writes as null.
type Millis float32

var forever = Millis(math.Inf(1))

func millis(d time.Duration) Millis { return Millis(d.Seconds() * 1000) }

// between is the time from one moment to another, which may be Never.
func between(from, until record.Time) Millis {
	if until == record.Never {
		return forever
	}
	return millis(until - from)
}

func (m Millis) String() string {
	if m == forever {
		return "never"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 32)
}

// MarshalJSON writes a number or null.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == forever {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 2, 32), nil
}

// Times sums up a set of waits. All are zero if Count is.
type Times struct {
	P50   Millis `json:"p50"`
	P99   Millis `json:"p99"`
	P999  Millis `json:"p999"`
	Max   Millis `json:"max"`
	Count int    `json:"count"`
}

// timesOf takes the wait of each rank, from 1. A percentile is the least wait that at least that share of all are within.
func timesOf(count int, ranked func(rank int) Millis) Times {
	if count == 0 {
		return Times{}
	}
	at := func(perMille int) Millis { return ranked((count*perMille + 999) / 1000) }
	return Times{P50: at(500), P99: at(990), P999: at(999), Max: at(1000), Count: count}
}

// summarize sorts waits.
func summarize(waits []Millis) Times {
	slices.Sort(waits)
	return timesOf(len(waits), func(rank int) Millis { return waits[rank-1] })
}

// series is exact waits. Sort it before taking windows.
type series []wait

type wait struct {
	Due  record.Time
	Took Millis
}

func (s series) sort() { slices.SortFunc(s, func(a, b wait) int { return cmp.Compare(a.Due, b.Due) }) }

// window returns the waits that began in a stretch of time.
func (s series) window(from, until record.Time) series {
	find := func(at record.Time) int { return sort.Search(len(s), func(i int) bool { return s[i].Due >= at }) }
	return s[find(from):find(until)]
}

func (s series) times(from, until record.Time) Times {
	var waits []Millis
	for _, w := range s.window(from, until) {
		waits = append(waits, w.Took)
	}
	return summarize(waits)
}

// worstWindow is the highest p99 of any five seconds, which are tried every 100 ms, and when those begin.
func (s series) worstWindow(length time.Duration) (worst, begins Millis) {
	const width, step = 5 * time.Second, 100 * time.Millisecond
	for from := time.Duration(0); from == 0 || from+width <= length; from += step {
		if p99 := s.times(from, from+width).P99; p99 > worst {
			worst, begins = p99, millis(from)
		}
	}
	return worst, begins
}
