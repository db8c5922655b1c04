package relay

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// An executor has answerLife for a question. Its queue is its own bound, so none is kept here.
	answerLife                     = 5 * time.Second
	answersAtOnce, keptAnswerBytes = 1 << 20, 64 << 20
	keptRootBytes                  = 8 << 20
	// An executor has one snapshot on offer for a gateway, so all its observers take that one. It is given to newcomers until it has
	// been unused for offerIdle, and for at most offerLife and what it takes to send at leastOfferRate bytes a second.
	offerIdle, offerLife, leastOfferRate = 5 * time.Second, 30 * time.Second, 1 << 20
)

var (
	errSilentExecutor = refusal.New(refusal.Unavailable, "the executor does not answer, or does not have that").After(time.Second)
	errNoRoot         = refusal.New(refusal.NotFound, "roots are given only for snapshots, and for the last %d slots", wire.ComparedSlots)
	errNoOffer        = refusal.New(refusal.NotFound, "that is no part of the snapshot that is on offer")
)

type question struct {
	to      wire.NodeID
	encoded string
}

// relayed is a question that an executor has been asked.
type relayed struct {
	wire.Message
	done func(answer wire.Message)
}

type offer struct {
	wire.Snapshot
	made, used time.Time
	roots      map[uint8]*[]byte // of its slot, by executor, which may not sign so old a one again
}

type executors struct {
	executorCalls  map[wire.NodeID]*ask.Budget[string]
	sharedCalls    *ask.Budget[string]
	answers, roots *memo[question, []byte]
	relayed        *ask.Table[question, *relayed]
	offers         map[wire.NodeID]*offer
}

func (s *Service) startExecutors() {
	s.executorCalls, s.offers = map[wire.NodeID]*ask.Budget[string]{}, map[wire.NodeID]*offer{}
	s.answers, s.roots = newMemo[question, []byte](answersAtOnce, keptAnswerBytes), newMemo[question, []byte](answersAtOnce, keptRootBytes)
	s.sharedCalls = ask.NewBudget[string](maxLiveCalls)
	s.relayed = ask.NewTable(ask.Policy[question, *relayed]{
		Send: func(q question, r *relayed, try int) {
			if _, isRoot := r.Message.(*wire.AskSignedRoot); isRoot || try == 0 { // the executor may not have had that root yet
				s.cfg.Send(r.Message, q.to)
			}
		},
		Pause:  timing.Backoff{Least: 4 * time.Millisecond, Most: answerLife / 10}.Pause,
		GiveUp: func(_ question, r *relayed) { r.done(nil) }, Life: answerLife,
	})
}

// RelayQuestion gives the encoded answer of one of a chain's executors to a wire.Relayed question.
func (s *Service) RelayQuestion(
	caller string, chain wire.ChainID, executor uint32, m wire.Message, done func([]byte, *refusal.Error),
) ask.Cancel {
	seats := s.cfg.Network.Executors(chain).Nodes
	if executor >= uint32(len(seats)) || !wire.Relayed(m) {
		done(nil, refusal.New(refusal.Malformed, "that is no question for one of the chain's %d executors", len(seats)))
		return ask.NothingToCancel
	}
	to := seats[executor]
	if answer, no := s.fromOffers(to, m); answer != nil || no != nil {
		done(answer, no)
		return ask.NothingToCancel
	}
	key, kept := question{to, string(wire.AppendMessage(nil, m))}, s.answers
	root, isRoot := m.(*wire.AskSignedRoot)
	if isRoot {
		kept = s.roots
	}
	if s.executorCalls[to] == nil {
		s.executorCalls[to] = ask.NewBudget[string](maxExecutorCalls)
	}
	budget := s.executorCalls[to]
	if isRoot { // observers' answers wait for these, so snapshots and history must not crowd them out
		budget = s.calls[live]
	} else if kept.find(key) != nil || len(kept.callers[key]) > 0 { // it costs the executor nothing more
		budget = s.sharedCalls
	}
	end, cancel := admit(s, budget, caller, done)
	if end == nil {
		return cancel
	}
	kept.get(key, 1, func(loaded func(*[]byte, int)) { s.askExecutor(key, m, loaded) }, func(answer *[]byte) {
		if answer == nil {
			end(nil, errSilentExecutor)
			return
		}
		for i := 0; isRoot && i < len(seats); i++ {
			if o := s.offerOf(seats[i]); o != nil && o.Slot == root.Slot {
				o.roots[to.Index] = answer
			}
		}
		end(*answer, nil)
	})
	return cancel
}

func (s *Service) askExecutor(key question, m wire.Message, loaded func(*[]byte, int)) {
	s.count("executor")
	s.relayed.Open(key, &relayed{m, func(answer wire.Message) {
		if answer == nil {
			if _, ofPart := m.(*wire.AskSnapshotPart); ofPart { // the executor may have forgotten its offer
				delete(s.offers, key.to)
			}
			loaded(nil, 0)
			return
		}
		encoded := wire.AppendMessage(nil, answer)
		if snapshot, ok := answer.(*wire.Snapshot); ok {
			s.offers[key.to] = &offer{*snapshot, s.cfg.Now(), s.cfg.Now(), map[uint8]*[]byte{}}
			loaded(&encoded, -1)
		} else {
			loaded(&encoded, len(encoded))
		}
	}}, s.cfg.Now())
}

// offerOf returns nil unless an executor's snapshot is still on offer.
func (s *Service) offerOf(executor wire.NodeID) *offer {
	o, now := s.offers[executor], s.cfg.Now()
	if o == nil || now.Sub(o.used).Abs() > offerIdle || now.Sub(o.made).Seconds() > offerLife.Seconds()+float64(o.Bytes/leastOfferRate) {
		return nil
	}
	return o
}

// fromOffers returns nothing for a question that the offers do not decide.
func (s *Service) fromOffers(to wire.NodeID, m wire.Message) ([]byte, *refusal.Error) {
	switch m := m.(type) {
	case *wire.AskSnapshot:
		if o := s.offerOf(to); o != nil {
			return wire.AppendMessage(nil, &o.Snapshot), nil
		}
	case *wire.AskSnapshotPart:
		o := s.offers[to]
		if o == nil || o.Slot != m.Slot || m.Index >= o.Parts {
			return nil, errNoOffer
		}
		o.used = s.cfg.Now()
	case *wire.AskSignedRoot:
		// Each root costs an executor a signature, so there are few to be had.
		allowed := m.Slot <= s.newest()+fewSlots && m.Slot+wire.ComparedSlots > s.newest() // another gateway may be a little ahead
		for _, seat := range s.cfg.Network.Executors(to.Chain).Nodes {
			if o := s.offers[seat]; o != nil && o.Slot == m.Slot {
				if allowed = true; o.roots[to.Index] != nil {
					return *o.roots[to.Index], nil
				}
			}
		}
		if !allowed {
			return nil, errNoRoot
		}
	}
	return nil, nil
}

func (s *Service) hearExecutor(from wire.NodeID, answer wire.Message) {
	if m := wire.QuestionOf(answer); m != nil {
		key := question{from, string(wire.AppendMessage(nil, m))}
		if r := s.relayed.Get(key); r != nil {
			s.relayed.Close(key)
			r.done(answer)
		}
	}
}
