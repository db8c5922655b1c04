package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// slotsAtOnce are read from the gateways in a search for lost batches.
	slotsAtOnce = 32
	// maxBridge is how many slots without a lost batch are read, to join the lost ones around them into one span.
	maxBridge = 64
	// bridgePatience is how long that may take.
	bridgePatience = 10 * time.Second
)

// Witnesses is whom a search for lost batches asks.
type Witnesses interface {
	Overview(ctx context.Context, slot wire.Slot) (*client.Overview, error)
	// LastReport returns the slot that the chain's newest report covers, among those admitted up to a slot.
	LastReport(ctx context.Context, chain string, upTo wire.Slot) (wire.Slot, error)
	// Ran asks an executor itself how far it has come. It returns nil without an answer.
	Ran(ctx context.Context, executor wire.NodeID) *Head
	// Debts asks a storage node itself. It returns nil if the node gives no answer.
	Debts(ctx context.Context, node wire.NodeID, from wire.Slot) *wire.Debts
	// Kept asks a storage node itself for the indexes of its shards. It returns nil if the node gives no answer.
	Kept(ctx context.Context, node wire.NodeID, sections []wire.SectionName) []wire.ShardAnswer
}

// Head is how far an executor has come.
type Head struct {
	Ran   wire.Slot // also before a crash
	Holds wire.Slot // in its present state
}

// LastRun reads an executor's answer for Witnesses.Ran. It is nil until that has loaded a state of the present era.
func LastRun(n *wire.Network, executor wire.NodeID, state *wire.LogState) *Head {
	state = state.OfSeat(executor.Chain)
	if loaded := state.Slot+state.Complete > 0 || state.Owed > 0; loaded && state.Era == n.Era() {
		return &Head{Ran: max(state.Slot, state.Complete), Holds: state.Complete}
	}
	return nil
}

// Finding is the batches that cannot be rebuilt, and have not been given up.
type Finding struct {
	wire.Loss
	Count  uint64      `json:"count"`
	Bytes  uint64      `json:"bytes"`
	First  wire.Slot   `json:"first_slot"`
	Last   wire.Slot   `json:"last_slot"`
	Chains []ChainLoss `json:"chains"`
	// Silent names the storage nodes that gave no answer, and so count as having their shards.
	Silent []string `json:"silent"`
	// LiveUntil is zero once the loss can be given up. Before that, it is when the submissions in its batches have expired.
	LiveUntil wire.Time `json:"live_until,omitempty"`
}

// ChainLoss counts a chain's lost sections.
type ChainLoss struct {
	Chain string `json:"chain"`
	Run   uint64 `json:"run"`
	Unrun uint64 `json:"unrun"`
	Keepers

	reported wire.Slot
	heads    []*Head   // by seat
	kept     wire.Slot // of the last that it has run
	from     wire.Slot // of the first that it has not run
}

type search struct {
	Finding
	Witnesses
	n       *wire.Network
	newest  wire.Slot
	gone    []wire.NodeID
	silent  map[wire.NodeID]bool
	striped pack.Shelves // by the last answers
	// readers may get a batch from a pack that they have not named (gone.go).
	readers map[wire.LostBatch][]wire.NodeID
	chains  map[wire.ChainID]*ChainLoss
	open    map[uint8]int // by storage group: the span that its next lost batches extend
	read    wire.Slot     // the last slot that was taken
}

// FindLoss finds the batches of which so many storage nodes say that they lack them that the rest cannot rebuild them. A node
// that is silent counts as having its shards and stripes, unless it is among those that are gone for good.
func FindLoss(ctx context.Context, w Witnesses, n *wire.Network, newest wire.Slot, gone []wire.NodeID) (*Finding, error) {
	s := &search{
		Witnesses: w, n: n, newest: newest, gone: gone,
		silent: map[wire.NodeID]bool{}, chains: map[wire.ChainID]*ChainLoss{}, open: map[uint8]int{},
	}
	for from := wire.Slot(1); from <= newest; {
		lacking, through, err := s.debts(ctx, from)
		if err == nil {
			err = s.weigh(ctx, lacking)
		}
		if err != nil {
			return nil, err
		}
		from = through + 1
	}
	for _, id := range slices.Sorted(maps.Keys(s.chains)) {
		s.chains[id].Keepers = s.keepersOf(id)
		if s.Chains = append(s.Chains, *s.chains[id]); s.chains[id].from != 0 {
			s.Unrun = append(s.Unrun, wire.Unrun{Chain: id, From: s.chains[id].from})
		}
	}
	if err := s.noteLiveCopies(ctx); err != nil {
		return nil, err
	}
	return &s.Finding, ctx.Err()
}

// noteLiveCopies sets LiveUntil, if the log would not take the loss yet.
func (s *search) noteLiveCopies(ctx context.Context) error {
	through := s.n.NeedsLapse(&wire.Change{Loss: &s.Loss})
	if through == 0 {
		return nil
	}
	ordered, err := s.Overview(ctx, through)
	if err != nil {
		return err
	}
	o, err := s.Overview(ctx, s.newest-min(s.newest-1, s.n.Params.Deadline))
	if until := ordered.Header.Time.Add(s.n.Params.Lifetime()); err == nil && o.Header.Time <= until {
		s.LiveUntil = until
	}
	return err
}

// debtors has, for each batch, the seats of the storage nodes that say they lack it.
type debtors map[wire.LostBatch][]uint8

// debts asks every storage node, and returns what they lack up to a slot that all the answers reach.
func (s *search) debts(ctx context.Context, from wire.Slot) (lacking debtors, through wire.Slot, _ error) {
	nodes := slices.DeleteFunc(slices.Clone(s.n.Storage().Nodes), func(id wire.NodeID) bool { return s.silent[id] })
	answers := make([]*wire.Debts, len(nodes))
	var asking sync.WaitGroup
	for i, id := range nodes {
		asking.Go(func() { answers[i] = s.Debts(ctx, id, from) })
	}
	asking.Wait()
	lacking, through, s.striped = debtors{}, s.newest, pack.Shelves{}
	told := unstriped{}
	for i, id := range nodes {
		answer, gone := answers[i], slices.Contains(s.gone, id)
		if answer == nil {
			if s.silent[id] = true; !gone {
				s.Silent = append(s.Silent, s.n.Name(id))
			}
			continue
		} else if gone {
			return nil, 0, s.notGone(id)
		}
		if told[id] = answer.Unstriped; answer.More {
			through = min(through, max(answer.Through, from))
		}
		group, _ := s.n.Position(id.Index)
		s.striped.Add(id, group, answer)
		for _, b := range answer.Batches {
			lacking[b] = append(lacking[b], id.Index)
		}
	}
	through, err := s.addDoubted(ctx, lacking, told, spans.Of(from-1, through))
	if err != nil {
		return nil, 0, err
	}
	maps.DeleteFunc(lacking, func(b wire.LostBatch, seats []uint8) bool {
		group, _ := s.n.Position(seats[0])
		holders := s.n.FirstSize(group) - len(seats) - len(s.gone)
		return b.Slot < from || b.Slot > through || holders >= s.n.FirstThresholds(group).Shards()
	})
	return lacking, through, nil
}

// ErrUnsure says that the search cannot go on with what the operator has told it.
var ErrUnsure = errors.New("what is lost cannot be told yet")

func (s *search) notGone(id wire.NodeID) error {
	return fmt.Errorf("%w: %s is named as gone, but it answers", ErrUnsure, s.n.Name(id))
}

// weigh reads the slots of the batches that may be lost, and takes them in their order.
func (s *search) weigh(ctx context.Context, lacking debtors) error {
	slots := []wire.Slot{s.read}
	for b := range lacking {
		slots = append(slots, b.Slot)
	}
	slices.Sort(slots)
	slots = slices.Compact(slots)
	stretches := make([][]*client.Overview, len(slots)-1)
	reading, readingCtx := errgroup.WithContext(ctx)
	reading.SetLimit(slotsAtOnce)
	for i := range stretches {
		reading.Go(func() (err error) {
			stretches[i], err = s.readBack(readingCtx, slots[i+1], slots[i])
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	held, err := s.takeStock(ctx, slices.Concat(stretches...), lacking)
	if err != nil {
		return err
	}
	for _, stretch := range stretches {
		for _, o := range slices.Backward(stretch) {
			if err := s.take(ctx, o, held); err != nil {
				return err
			}
		}
	}
	return nil
}

// readBack returns the overviews that are not empty, from a slot back to just after another, or the newest maxBridge of them.
// All but the first only serve to join spans, and may be lost slots, so it ends at one that does not come.
func (s *search) readBack(ctx context.Context, slot, after wire.Slot) (stretch []*client.Overview, _ error) {
	o, err := s.Overview(ctx, slot)
	if err != nil {
		return nil, err
	}
	bridging, cancel := context.WithTimeout(ctx, bridgePatience)
	defer cancel()
	for ; err == nil; o, err = s.Overview(bridging, o.Slice.Prev) {
		if stretch = append(stretch, o); after == 0 || o.Slice.Prev <= after || len(stretch) == maxBridge {
			break
		}
	}
	return stretch, ctx.Err()
}

func (s *search) take(ctx context.Context, o *client.Overview, held stock) error {
	if o.Slice.Prev > s.read { // the slots in between may have batches
		clear(s.open)
	}
	slot := o.Header.Slot
	s.read = slot
	var lost []*wire.OrderedBatch
	mixed := map[uint8]bool{} // the groups with a batch that is not lost
	for i := range o.Slice.Batches {
		b := &o.Slice.Batches[i]
		if group := b.Header.Coding.Group; held.isLost(slot, b) && s.n.GivenUp(slot, group, b.Root) == 0 {
			lost = append(lost, b)
		} else {
			mixed[group] = true
			delete(s.open, group)
		}
	}
	for _, b := range lost {
		s.Count, s.Bytes, s.First, s.Last = s.Count+1, s.Bytes+b.Header.Length(), cmp.Or(s.First, slot), slot
		group := b.Header.Coding.Group
		switch span, open := s.open[group]; {
		case mixed[group]:
			s.Batches = append(s.Batches, wire.LostBatch{Slot: slot, Root: b.Root})
		case open:
			s.Spans[span].Last = slot
		default:
			s.open[group], s.Spans = len(s.Spans), append(s.Spans, wire.LostSpan{Group: group, First: slot, Last: slot})
		}
		for _, section := range b.Header.Sections {
			if err := s.charge(ctx, section.Chain, slot); err != nil {
				return err
			}
		}
	}
	return nil
}

// charge counts a chain's lost section.
func (s *search) charge(ctx context.Context, id wire.ChainID, slot wire.Slot) (err error) {
	c := s.chains[id]
	if c == nil {
		c = &ChainLoss{Chain: s.n.Chain(id).Name}
		if c.reported, err = s.LastReport(ctx, c.Chain, s.newest); err != nil {
			return err
		}
		s.chains[id], c.heads = c, s.askHeads(ctx, id)
	}
	if slot > c.reported && c.from == 0 {
		if ran, err := s.quorumRan(id, slot); err != nil {
			return err
		} else if !ran {
			c.from = slot
		}
	}
	if c.from == 0 {
		c.Run, c.kept = c.Run+1, slot
	} else {
		c.Unrun++
	}
	return nil
}

// quorumRan reports whether clients may have been told outcomes of a slot that no report covers, as on a suspended chain.
func (s *search) quorumRan(id wire.ChainID, slot wire.Slot) (bool, error) {
	c, executors := s.chains[id], s.n.Executors(id)
	var ran int
	var silent []string
	for i, seat := range executors.Nodes {
		switch answers, gone := c.heads[i] != nil, slices.Contains(s.gone, seat); {
		case answers && gone:
			return false, s.notGone(seat)
		case answers && c.heads[i].Ran >= slot:
			ran++
		case !answers && !gone:
			silent = append(silent, s.n.Name(seat))
		}
	}
	if ran < executors.Quorum && ran+len(silent) >= executors.Quorum {
		return false, fmt.Errorf("%w: %s may have run the lost batch of slot %d and told its outcomes, but there is no answer from %s",
			ErrUnsure, c.Chain, slot, strings.Join(silent, ", "))
	}
	return ran >= executors.Quorum, nil
}

// Early reports whether the loss cannot be given up yet.
func (f *Finding) Early() bool {
	return f.LiveUntil != 0 || slices.ContainsFunc(f.Chains, func(c ChainLoss) bool { return len(c.Awaited) > 0 })
}

// Covers reports whether a loss gives up only what the finding has, empties only what it says was not run, and is not early.
func (f *Finding) Covers(l *wire.Loss) bool {
	inSpan := func(s wire.LostSpan) bool {
		return slices.ContainsFunc(f.Spans, func(own wire.LostSpan) bool {
			return own.Group == s.Group && own.First <= s.First && s.Last <= own.Last
		})
	}
	return !f.Early() && !slices.ContainsFunc(l.Spans, func(s wire.LostSpan) bool { return !inSpan(s) }) &&
		!slices.ContainsFunc(l.Batches, func(b wire.LostBatch) bool { return !slices.Contains(f.Batches, b) }) &&
		!slices.ContainsFunc(l.Unrun, func(u wire.Unrun) bool { return !slices.Contains(f.Unrun, u) })
}

// FirstPart returns as much of the loss as one change can carry, the oldest slots first, and whether that is all of it.
func (f *Finding) FirstPart() (part *wire.Loss, whole bool) {
	const room = wire.MaxLossBytes - 32 // for the change's own fields
	fitting := sort.Search(int(f.Last-f.First), func(i int) bool { return len(codec.Encode(f.upTo(f.First+wire.Slot(i)+1))) > room })
	last := f.First + wire.Slot(fitting)
	return f.upTo(last), last == f.Last
}

func (f *Finding) upTo(last wire.Slot) *wire.Loss {
	part := &wire.Loss{
		Batches: slices.DeleteFunc(slices.Clone(f.Batches), func(b wire.LostBatch) bool { return b.Slot > last }),
		Unrun:   slices.DeleteFunc(slices.Clone(f.Unrun), func(u wire.Unrun) bool { return u.From > last }),
	}
	for _, s := range f.Spans {
		if s.First <= last {
			part.Spans = append(part.Spans, wire.LostSpan{Group: s.Group, First: s.First, Last: min(s.Last, last)})
		}
	}
	return part
}
