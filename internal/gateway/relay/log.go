package relay

import (
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// Of each age, slicesAtOnce are asked for, which leaves the gateway's own questions room at a sequencer.
	slicesAtOnce, keptSliceBytes = 16, 16 << 20
	sliceLife                    = 10 * time.Second
	// slotPatience is how long a call waits for a slot that the gateway does not have yet.
	slotPatience = 2 * time.Second
	sliceCost    = 2 * time.Millisecond // more than its proof takes, so that it is checked beside the events
)

var slicePause = timing.Backoff{Least: 20 * time.Millisecond, Most: time.Second}

type slice struct {
	*wire.ProvenSlice
	bytes   int
	refused *refusal.Error // in place of the slice
}

type sliceCaller func(*wire.ProvenSlice, *refusal.Error)

type log struct {
	slices  [ages]*memo[wire.AskSlice, slice]
	asked   *ask.Table[wire.AskSlice, sliceCaller]
	headers [liveSlots]*wire.FinalHeader // by slot, in a ring
	early   []*earlyCall
	lost    query.LostWords
}

// earlyCall waits for a slot.
type earlyCall struct {
	slot  wire.Slot
	since time.Time
	goOn  func(came bool)
}

func (s *Service) startLog() {
	for a := range ages {
		s.slices[a] = newMemo[wire.AskSlice, slice](slicesAtOnce, keptSliceBytes)
	}
	s.asked = ask.NewTable(ask.Policy[wire.AskSlice, sliceCaller]{
		Send: func(m wire.AskSlice, _ sliceCaller, try int) {
			all := s.cfg.Network.Sequencers().Nodes
			s.cfg.Send(&m, all[(int(s.view.Nearest)+try)%len(all)])
		},
		Pause:  func(try int) time.Duration { return slicePause.Above(2 * s.view.RoundTrip).Pause(try) },
		GiveUp: func(_ wire.AskSlice, done sliceCaller) { done(nil, errNoData) }, Life: sliceLife,
	})
}

// Slot is told that the view has a new slot.
func (s *Service) Slot() {
	s.headers[s.newest()%liveSlots] = s.view.Final
	s.releaseEarly()
}

// await calls goOn once the gateway has a slot, or has waited for it in vain.
func (s *Service) await(slot wire.Slot, goOn func(came bool)) {
	if slot <= s.newest() {
		goOn(true)
	} else {
		s.early = append(s.early, &earlyCall{slot, s.cfg.Now(), goOn})
	}
}

func (s *Service) releaseEarly() {
	calls := s.early
	s.early = nil
	for _, c := range calls {
		if came := c.slot <= s.newest(); came || s.cfg.Now().Sub(c.since).Abs() >= slotPatience {
			c.goOn(came)
		} else {
			s.early = append(s.early, c)
		}
	}
}

// earlyDeadline is when the oldest call has waited too long, or zero.
func (s *Service) earlyDeadline() time.Time {
	if len(s.early) == 0 {
		return time.Time{}
	}
	return s.early[0].since.Add(slotPatience)
}

func (s *Service) notReached(slot wire.Slot) *refusal.Error {
	return refusal.New(refusal.SlotNotReached, "slot %d is past the newest, %d", slot, s.newest()).After(slicePause.Most)
}

// RelayLog waits for a slot past after. It gives a chain's slice of until, or of the newest slot if that is earlier, and then the
// slices that are not empty, back toward after. It stops short of that where a wire.FoundSlices must.
func (s *Service) RelayLog(
	caller string, chain wire.ChainID, after, until wire.Slot, done func(*wire.FoundSlices, *refusal.Error),
) ask.Cancel {
	if after = max(after, s.cfg.Network.Registered(chain)); until <= after {
		done(nil, refusal.New(refusal.NotFound, "the chain has no slot past %d and up to %d", after, until))
		return ask.NothingToCancel
	}
	end, cancel := admit(s, s.calls[s.ageOf(after+1)], caller, done)
	if end != nil {
		s.await(after+1, func(came bool) {
			if came {
				(&walk{Service: s, caller: caller, chain: chain, after: after, end: end}).from(min(until, s.newest()))
			} else {
				end(nil, s.notReached(after+1))
			}
		})
	}
	return cancel
}

// walk is a call of RelayLog.
type walk struct {
	*Service
	caller string
	chain  wire.ChainID
	after  wire.Slot
	end    func(*wire.FoundSlices, *refusal.Error)

	found wire.FoundSlices
	bytes int
}

// fewSlots are quicker asked for one by one than in a page, which goes back further than needed.
const fewSlots = 4

func (w *walk) from(slot wire.Slot) {
	if len(w.found.Slices) == 0 || slot <= w.after+fewSlots || w.keptSlice(w.chain, slot) != nil {
		w.getSlice(w.chain, slot, w.take)
		return
	}
	w.count("page")
	w.queries.Slices(w.caller, w.chain, slot, func(page *wire.FoundSlices, no *refusal.Error) {
		if no != nil {
			w.end(nil, no)
			return
		}
		for i := range page.Slices {
			found := sized(&page.Slices[i])
			w.slices[w.ageOf(found.Header.Slot)].keep(wire.AskSlice{Topic: w.chain, Slot: found.Header.Slot}, found, 2*found.bytes)
		}
		w.getSlice(w.chain, slot, w.take)
	})
}

func (w *walk) take(next *slice) {
	if next.refused != nil {
		w.end(nil, next.refused)
		return
	}
	w.found.Slices, w.bytes = append(w.found.Slices, *next.ProvenSlice), w.bytes+next.bytes
	if next.Slice.Prev <= w.after || len(w.found.Slices) == wire.MaxFoundSlices || w.bytes >= wire.FoundSlicesBytes {
		w.end(&w.found, nil)
	} else {
		w.from(next.Slice.Prev)
	}
}

func sized(p *wire.ProvenSlice) *slice { return &slice{ProvenSlice: p, bytes: len(codec.Encode(p))} }

func (s *Service) keptSlice(chain wire.ChainID, slot wire.Slot) *slice {
	return findIn(s.slices, wire.AskSlice{Topic: chain, Slot: slot})
}

// findIn also finds what was live when it was loaded, and is old by now.
func findIn[K comparable, V any](memos [ages]*memo[K, V], key K) *V {
	if found := memos[live].find(key); found != nil {
		return found
	}
	return memos[old].find(key)
}

// getSlice calls done with a chain's slice of a final slot, or with a refusal if no sequencer gives it.
func (s *Service) getSlice(chain wire.ChainID, slot wire.Slot, done func(*slice)) {
	if found := s.keptSlice(chain, slot); found != nil {
		done(found)
		return
	}
	key := wire.AskSlice{Topic: chain, Slot: slot}
	memo := s.slices[s.ageOf(slot)]
	if len(s.slices[live].callers[key]) > 0 { // it has grown old while it was being asked for
		memo = s.slices[live]
	}
	memo.get(key, 1, func(loaded func(*slice, int)) {
		s.count("slice")
		s.asked.Open(key, func(p *wire.ProvenSlice, no *refusal.Error) {
			if no != nil {
				loaded(&slice{refused: no}, -1)
				return
			}
			found := sized(p)
			loaded(found, 2*found.bytes)
		}, s.cfg.Now())
	}, done)
}

// hearSlice checks no signature for a block whose overview the gateway has proven.
func (s *Service) hearSlice(heard *wire.ProvenSlice) {
	key := wire.AskSlice{Topic: heard.Topic, Slot: heard.Header.Slot}
	if s.asked.Get(key) == nil {
		return
	}
	p, proven := *heard, false
	p.Amendments, p.MACs = nil, nil
	accept := func() {
		if done := s.asked.Get(key); done != nil && proven {
			s.asked.Close(key)
			done(&p, nil)
		}
	}
	if own := s.headers[key.Slot%liveSlots]; own != nil && own.Header.Slot == key.Slot {
		p.Finality, proven = own.Finality, p.Header.Hash() == own.Header.Hash() && p.InHeader()
		accept()
	} else {
		s.cfg.Compute(sliceCost, func() { proven = p.Verify(s.cfg.Network) == nil }, accept)
	}
}

func (s *Service) hearLost(sequencer uint8, m wire.SlotLost) {
	key := wire.AskSlice{Topic: m.Topic, Slot: m.Slot}
	done := s.asked.Get(key)
	if done == nil {
		return
	}
	if no := s.lost.Add(s.cfg.Network, sequencer, m); no != nil {
		s.asked.Close(key)
		done(nil, no)
	}
}
