// Package relay gives observers what an executor gets from sequencers, storage nodes and its peers.
//
// It asks those nodes once for all observers, and keeps the answers for a while. What is live and what is old have queues and
// memory of their own, so an observer that catches up delays none that keeps up. Slices and sections are proven. An executor's
// answer is passed on as it came, and the observer holds it to a signed root.
//
// Every method is an event. A callback may run before the method returns, must not block, and must not call the gateway.
package relay

import (
	"time"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// liveSlots is how many of the newest slots count as live.
	liveSlots = 256
	// These bound the open calls for live slots, for old ones, and to one executor. No caller gets over half of what is free.
	maxLiveCalls, maxOldCalls, maxExecutorCalls = 4096, 128, 64
)

var (
	errCrowded = refusal.New(refusal.Overloaded, "the gateway has all the calls of observers that it can take").After(200 * time.Millisecond)
	errNoData  = refusal.New(refusal.Unavailable, "too few sequencers or storage nodes answer").After(time.Second)
)

// age tells live slots from old ones.
type age int

const (
	live age = iota
	old
	ages
)

// Service is the part of a gateway that serves observers.
type Service struct {
	cfg     node.Config
	view    *view.View
	queries *query.Service

	calls [ages]*ask.Budget[string]
	log
	sections [ages]*memo[sectionKey, query.Section]
	executors
	count func(kind string)
}

// New returns a service that has asked nothing.
func New(cfg node.Config, v *view.View, queries *query.Service) *Service {
	loads := metric.Of(cfg.Metrics, "gateway").CounterBy("kind", "relay_loads", "What was asked of other nodes for observers.")
	s := &Service{cfg: cfg, view: v, queries: queries, count: func(kind string) { loads.WithLabelValues(kind).Inc() }}
	s.calls = [ages]*ask.Budget[string]{ask.NewBudget[string](maxLiveCalls), ask.NewBudget[string](maxOldCalls)}
	for a := range ages {
		s.sections[a] = newMemo[sectionKey, query.Section](sectionBytesAtOnce, keptSectionBytes)
	}
	s.startLog()
	s.startExecutors()
	return s
}

// Receive takes any message, and passes over those that answer no question.
func (s *Service) Receive(from wire.NodeID, m wire.Message) {
	if found, ok := m.(*wire.FoundSlice); ok && from.Role == wire.RoleSequencer {
		s.hearSlice(&found.ProvenSlice)
	} else if lost, ok := m.(*wire.SlotLost); ok && from.Role == wire.RoleSequencer {
		s.hearLost(from.Index, *lost)
	} else if from.Role == wire.RoleExecutor && s.relayed.Len() > 0 {
		s.hearExecutor(from, m)
	}
}

// EndTurn sends what is due, and returns when it must be called again.
func (s *Service) EndTurn(now time.Time) time.Time {
	if timing.Due(s.earlyDeadline(), now) {
		s.releaseEarly()
	}
	s.asked.EndTurn(now)
	s.relayed.EndTurn(now)
	return timing.Earliest(s.earlyDeadline(), s.asked.Deadline(), s.relayed.Deadline())
}

func (s *Service) newest() wire.Slot { return s.view.Header.Slot }

func (s *Service) ageOf(slot wire.Slot) age {
	if slot <= s.newest()-min(s.newest(), liveSlots) {
		return old
	}
	return live
}

// admit takes room for a call. Unless it has refused the call, it returns the function that ends it. A caller that has gone
// keeps its room until then, since the other nodes do the work all the same.
func admit[T any](
	s *Service, budget *ask.Budget[string], caller string, done func(T, *refusal.Error),
) (end func(T, *refusal.Error), _ ask.Cancel) {
	var none T
	if !s.view.Joined {
		done(none, view.ErrBehind)
		return nil, ask.NothingToCancel
	} else if !budget.Take(0, caller) {
		done(none, errCrowded)
		return nil, ask.NothingToCancel
	}
	return func(reply T, no *refusal.Error) {
		if budget.Free(0, caller); done != nil {
			done(reply, no)
		}
	}, func() { done = nil }
}
