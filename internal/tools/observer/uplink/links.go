package uplink

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// keptPlaces is far more sections than a core has queued.
	keptPlaces = 1 << 17
	// maxOpenQuestions bounds the calls for single slices and to executors. A core asks again for what is dropped.
	maxOpenQuestions = 128
	// rootLife keeps the questions to a dead executor from using those up.
	rootLife = 6 * time.Second
)

// Links is an observer's node.Env. What the core sends to a sequencer or an executor becomes a call to a gateway, and the answer
// seems to come from that node. Its methods are events.
type Links struct {
	node.Env
	// Core gets the answers. It is set in the first event.
	Core node.Core

	ctx     context.Context
	chain   *Chain
	network *wire.Network // the core's
	post    func(event func())
	served  func(wire.Message)

	feeds  map[wire.NodeID]*feed
	held   bool
	source *gateway // that a feed has last asked
	// places has those of the batches in recent slices, in two generations.
	places    [2]map[sig.Hash]wire.Place
	open      map[openQuestion]bool
	forRoots  map[wire.NodeID]*habit
	snapshots snapshots
}

type openQuestion struct {
	to   wire.NodeID
	what string
}

// NewLinks makes calls until ctx ends. post has an event run, and served takes the core's answers to its own users.
func NewLinks(ctx context.Context, cfg node.Config, chain *Chain, post func(event func()), served func(wire.Message)) *Links {
	return &Links{
		Env: cfg.Env, ctx: ctx, chain: chain, network: cfg.Network, post: post, served: served, feeds: map[wire.NodeID]*feed{},
		places: [2]map[sig.Hash]wire.Place{{}, {}}, open: map[openQuestion]bool{}, snapshots: snapshots{leastRate: firstLeastRate},
		forRoots: map[wire.NodeID]*habit{},
	}
}

// SendLazy implements node.Env.
func (l *Links) SendLazy(m wire.Message, to ...wire.NodeID) { l.Send(m, to...) }

// Send implements node.Env.
func (l *Links) Send(m wire.Message, to ...wire.NodeID) {
	if len(to) == 0 || (l.chain.options.OnlyLog && restsOnExecutors(m)) {
		return
	}
	switch m := m.(type) {
	case *wire.Follow:
		l.follow(to[0], *m)
	case *wire.Unfollow:
		l.unfollow(to[0])
	case *wire.AskSlice:
		l.findSlice(to[0], m.Slot)
	case *wire.AskSnapshot:
		l.seekSnapshots(to)
	case *wire.AskSnapshotPart:
		l.fetchPart(to[0], *m)
	case *wire.AskSignedRoot:
		for _, executor := range to {
			l.askRoot(executor, *m)
		}
	case *wire.AskRecords:
		l.relay(new(*m), to)
	case *wire.AskCheckpointPiece:
		l.relay(new(*m), to)
	default:
		if to[0].Role == wire.RoleGateway {
			l.served(m)
		}
	}
}

// restsOnExecutors reports whether the answer to a question would stand in for running the chain's calls.
func restsOnExecutors(question wire.Message) bool {
	switch question.(type) {
	case *wire.AskSnapshot, *wire.AskRecords, *wire.AskCheckpointPiece:
		return true
	}
	return false
}

// inquire gives the core an answer from a node, unless the same question is open.
func (l *Links) inquire(to wire.NodeID, question wire.Message, get func() (wire.Message, error)) {
	key := openQuestion{to, string(wire.AppendMessage(nil, question))}
	if l.open[key] || len(l.open) >= maxOpenQuestions {
		return
	}
	l.open[key] = true
	go func() {
		answer, err := get()
		l.post(func() {
			if delete(l.open, key); err != nil {
				return
			}
			if found, ok := answer.(*wire.FoundSlice); ok {
				l.notePlaces(&found.ProvenSlice)
			}
			l.Core.Receive(to, answer)
		})
	}()
}

// findSlice leaves a question for the newest slot unanswered. A gateway could name an old one, so the core's clock goes by the machine's.
func (l *Links) findSlice(sequencer wire.NodeID, slot wire.Slot) {
	if slot == 0 || l.held {
		return
	}
	l.inquire(sequencer, &wire.AskSlice{Slot: slot}, func() (wire.Message, error) {
		p, err := l.chain.Slice(l.ctx, slot)
		if err != nil {
			return nil, err
		}
		return &wire.FoundSlice{ProvenSlice: *p}, nil
	})
}

func (l *Links) askRoot(executor wire.NodeID, question wire.AskSignedRoot) {
	h := cmp.Or(l.forRoots[executor], new(habit))
	l.forRoots[executor] = h
	l.inquire(executor, &question, func() (wire.Message, error) {
		ctx, cancel := context.WithTimeout(l.ctx, rootLife)
		defer cancel()
		return once(ctx, l.chain.Gateways, h, func(ctx context.Context, via *gateway) (wire.Message, error) {
			answer, err := l.chain.ask(ctx, via, executor.Index, &question)
			if err != nil {
				return nil, err
			}
			root, key := answer.(*wire.SignedRoot), l.network.Executors(executor.Chain).Key(executor.Index)
			if !key.Verify(wire.RootDigest(l.network, executor.Chain, root.SlotRoot), root.Signature) {
				return nil, errors.Join(errors.New("the root is not signed"), errBlameless)
			}
			return root, nil
		})
	})
}

// relay is for answers that only the core can judge. Each goes through a random gateway, so no liar spoils every try.
func (l *Links) relay(question wire.Message, executors []wire.NodeID) {
	if startsAnew(question) {
		l.snapshots.forPieces = &habit{loyal: true}
	}
	h := l.snapshots.forPieces
	for _, executor := range executors {
		l.inquire(executor, question, func() (wire.Message, error) {
			return once(l.ctx, l.chain.Gateways, h, func(ctx context.Context, via *gateway) (wire.Message, error) {
				return l.chain.ask(ctx, via, executor.Index, question)
			})
		})
	}
}

// startsAnew is false for a further piece of what a gateway has begun to give.
func startsAnew(question wire.Message) bool {
	if records, ok := question.(*wire.AskRecords); ok {
		return records.Offset == 0
	}
	return question.(*wire.AskCheckpointPiece).Offset == 0
}

func (l *Links) notePlaces(p *wire.ProvenSlice) {
	if len(l.places[0]) >= keptPlaces {
		l.places = [2]map[sig.Hash]wire.Place{{}, l.places[0]}
	}
	for _, b := range p.Slice.Batches {
		l.places[0][b.Root] = wire.Place{Slot: p.Header.Slot, Batch: b.Index}
	}
}

// Sections is a retrieval.Elsewhere.
func (l *Links) Sections(sections []retrieval.Section, done func([][]byte)) {
	wanted := make([]Placed, len(sections))
	for i, s := range sections {
		place, ok := l.places[0][s.Batch]
		if !ok {
			place = l.places[1][s.Batch]
		}
		wanted[i] = Placed{s, place}
	}
	go func() {
		ctx, cancel := context.WithTimeout(l.ctx, sectionsLife)
		defer cancel()
		found, _ := l.chain.Sections(ctx, wanted) // the core asks again for what it still wants
		l.post(func() { done(found) })
	}()
}

// sectionsLife ends the search for sections that the core may no longer want, such as those of a lost batch.
const sectionsLife = callLife + 5*time.Second
