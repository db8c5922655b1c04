package workload

import (
	"math"
	"time"
)

// Duration is the length of all phases.
func (w *Workload) Duration() (total time.Duration) {
	for _, phase := range w.Phases {
		total += phase.Seconds.Duration()
	}
	return total
}

// Stretch is a phase in its place in the run.
type Stretch struct {
	From, Until time.Duration
	before      float64 // submissions due in earlier phases
	count       float64
	rate, slope float64 // the rate at From, and its change in a second
}

// Schedule says when the load reaches each number of submissions.
type Schedule []Stretch

// Schedule lays the phases end to end.
func (w *Workload) Schedule() Schedule {
	var schedule Schedule
	var last Stretch
	var lastRate float64
	for _, phase := range w.Phases {
		seconds := float64(phase.Seconds)
		s := Stretch{
			From: last.Until, Until: last.Until + phase.Seconds.Duration(),
			before: last.before + last.count, rate: phase.Rate,
		}
		if phase.Ramp {
			s.rate, s.slope = lastRate, (phase.Rate-lastRate)/seconds
		}
		s.count = (s.rate + phase.Rate) / 2 * seconds
		schedule, last, lastRate = append(schedule, s), s, phase.Rate
	}
	return schedule
}

// Count is the number of submissions.
func (s Schedule) Count() int {
	last := s[len(s)-1]
	return int(math.Ceil(last.before + last.count))
}

// Due is the time from the start at which the load reaches n submissions. It never falls as n grows.
func (s Schedule) Due(n float64) time.Duration {
	for _, stretch := range s {
		into := n - stretch.before
		if into >= stretch.count {
			continue
		}
		if into <= 0 {
			return stretch.From
		}
		// The root of rate*t + slope*t*t/2 = into, in the form that also holds for a slope of zero.
		t := 2 * into / (stretch.rate + math.Sqrt(max(stretch.rate*stretch.rate+2*stretch.slope*into, 0)))
		return min(stretch.From+Seconds(t).Duration(), stretch.Until-1)
	}
	return s[len(s)-1].Until - 1
}
