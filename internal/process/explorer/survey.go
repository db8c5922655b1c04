package explorer

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// staleAfter is the age past which a sample no longer counts as current.
	staleAfter = 5 * time.Second
	// surveyWait is how long an overview waits for the survey. A chain with a silent executor is shown a round late.
	surveyWait = 200 * time.Millisecond
)

// survey has what only executors know: each chain's open legs, and its rate of outcomes.
type survey struct {
	mu     sync.Mutex
	chains map[string]*sample
	totals []total // of the last minute
}

type sample struct {
	asking    bool
	taken     time.Time
	executors []*pb.ExecutorRoots
	load      load
}

// load is the median of what a chain's executors say, so that one that lies or is catching up does not count.
type load struct {
	OpenLegs       *float64 `json:"open_legs"` // nil if unknown
	CallsPerSecond *float64 `json:"calls_per_second"`
}

// total is the whole network's rate of outcomes.
type total struct {
	Unix           int64   `json:"unix"`
	CallsPerSecond float64 `json:"calls_per_second"`
}

// take asks every chain that has answered its last question, and returns the loads and the totals so far.
func (s *survey) take(source Source, chains []*pb.ChainStatus) ([]load, []total) {
	answered := make(chan struct{}, len(chains))
	asked := s.ask(source, chains, answered)
	for late := time.After(surveyWait); asked > 0; asked-- {
		select {
		case <-answered:
		case <-late:
			asked = 0
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now, loads := time.Now(), make([]load, len(chains))
	sum, known := total{Unix: now.Unix()}, false
	for i, chain := range chains {
		if sample := s.chains[chain.GetName()]; now.Sub(sample.taken) < staleAfter {
			loads[i] = sample.load
		}
		if rate := loads[i].CallsPerSecond; rate != nil {
			sum.CallsPerSecond, known = sum.CallsPerSecond+*rate, true
		}
	}
	s.totals = slices.DeleteFunc(s.totals, func(t total) bool { return t.Unix <= now.Add(-time.Minute).Unix() })
	if known {
		s.totals = append(s.totals, sum)
	}
	return loads, slices.Clone(s.totals)
}

func (s *survey) ask(source Source, chains []*pb.ChainStatus, answered chan<- struct{}) (asked int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.chains == nil {
		s.chains = map[string]*sample{}
	}
	for _, chain := range chains {
		name := chain.GetName()
		if s.chains[name] == nil {
			s.chains[name] = new(sample)
		}
		last := s.chains[name]
		if last.asking {
			continue
		}
		last.asking, asked = true, asked+1
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), computeLife)
			defer cancel()
			began := time.Now()
			reply, _ := source.Roots(ctx, &pb.RootsRequest{Chain: name}) // a failure is a sample of no executors
			s.mu.Lock()
			defer s.mu.Unlock()
			*last = last.next(began, reply.GetExecutors())
			answered <- struct{}{}
		}()
	}
	return asked
}

func (s *sample) next(now time.Time, executors []*pb.ExecutorRoots) sample {
	var open, rates []float64
	for i, executor := range executors {
		if !executor.GetAnswered() {
			continue
		}
		open = append(open, float64(executor.GetOpenLegs()))
		if i >= len(s.executors) || now.Sub(s.taken) > longestWait {
			continue
		}
		// The count starts again when an executor does.
		if before := s.executors[i]; before.GetAnswered() && before.GetOutcomes() <= executor.GetOutcomes() {
			rates = append(rates, float64(executor.GetOutcomes()-before.GetOutcomes())/now.Sub(s.taken).Seconds())
		}
	}
	return sample{taken: now, executors: executors, load: load{median(open), median(rates)}}
}

func median(values []float64) *float64 {
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	return new(float64(int64(values[(len(values)-1)/2]*10)) / 10)
}
