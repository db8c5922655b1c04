package storage

import (
	"cmp"
	"errors"
	"slices"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxReads requests are read from disk at once. Others queue, and past these limits are answered as busy.
	maxReads           = 4
	maxQueued          = 2048
	maxQueuedPerSender = 128
	// Once an answer has maxAnswerBytes, its further sections are answered as busy.
	maxAnswerBytes = 4 << 20
	// maxDamages bounds what reads report between two rounds. The rest is found again.
	maxDamages = 1024
)

// server answers AskShards.
type server struct {
	reading int
	queue   []*read
	queued  map[wire.NodeID]int
}

type read struct {
	from     wire.NodeID
	ask      *wire.AskShards
	respond  func(*wire.Shards) // nil unless a stranger asks, or the node itself
	search   bool               // for lost batches
	known    []location         // by section: from a page or the intake, or zero
	paged    []askedPage        // answered as busy, until they are recalled
	located  bool               // its pages have been recalled
	answers  []wire.ShardAnswer
	bytes    int
	damages  []damage
	archived []askedPiece // answered as busy, until they are recalled
}

// askedPiece is where the piece for one of a request's sections lies.
type askedPiece struct {
	section int
	pieceAt
}

// askedPage is the page that would have the batch of one of a request's sections.
type askedPage struct {
	section int
	pageAt
}

func (n *Node) serve(r *read) {
	s, count := &n.server, len(r.ask.Sections)
	for i := 0; i < count && r.ask.Audit && r.from.Role == wire.RoleGateway; i++ {
		n.packs.Audit(r.ask.Sections[i].Slot)
	}
	if n.books.broken || len(s.queue) >= maxQueued || s.queued[r.from] >= maxQueuedPerSender {
		n.shed(r)
		return
	}
	r.known, r.answers = make([]location, count), make([]wire.ShardAnswer, count)
	n.queueRead(r)
}

func (n *Node) queueRead(r *read) {
	n.server.queue = append(n.server.queue, r)
	n.server.queued[r.from]++
	n.startReads()
}

func (n *Node) sendShards(r *read, answers []wire.ShardAnswer) {
	if m := (&wire.Shards{Request: r.ask.Request, Answers: answers}); r.respond != nil {
		r.respond(m)
	} else {
		n.cfg.Send(m, r.from)
	}
}

func (n *Node) shed(r *read) {
	n.sendShards(r, slices.Repeat([]wire.ShardAnswer{{Cause: wire.StorageBusy}}, len(r.ask.Sections)))
	n.metrics.shedReads.Inc()
}

func (n *Node) startReads() {
	for s := &n.server; s.reading < maxReads && !n.books.broken && len(s.queue) > 0; s.reading++ {
		r := s.queue[0]
		s.queue[0], s.queue = nil, s.queue[1:]
		s.queued[r.from]--
		for i, name := range r.ask.Sections {
			if b := n.intake.recent[name.Batch]; b != nil {
				r.known[i] = b.location()
			}
		}
		lacking := n.lacking()
		n.readIndex(func(x *index) error { return r.run(x, n.log, lacking) }, func(err error) { n.finishRead(r, err) })
	}
}

// run is a read's Work. Pieces that lie side by side take one read of the disk, since repair asks for whole records.
func (r *read) run(x *index, log *disklog.Log, lacking wire.StorageCause) (err error) {
	if err := r.locate(x); err != nil || len(r.paged) > 0 {
		return err
	}
	var adjacent []askedPiece
	for i, name := range r.ask.Sections {
		if r.bytes >= maxAnswerBytes {
			r.answers[i].Cause = wire.StorageBusy
			continue
		}
		offset, size := r.known[i].find(name.Chain)
		if size == 0 {
			r.answers[i].Cause = cmp.Or(r.answers[i].Cause, lacking)
			continue
		}
		p := askedPiece{i, pieceAt{archived{name.Batch, r.known[i].At, cmp.Or(r.known[i].Slot, name.Slot)}, offset, size}}
		if last := len(adjacent) - 1; last >= 0 && adjacent[last].Stretch().To != p.Stretch().From {
			r.readAdjacent(log, adjacent)
			adjacent = adjacent[:0]
		}
		adjacent, r.bytes = append(adjacent, p), r.bytes+size
	}
	if len(adjacent) > 0 {
		r.readAdjacent(log, adjacent)
	}
	return r.dropKnownDamages(x)
}

// locate finds each section's batch in the index, or else its page.
func (r *read) locate(x *index) (err error) {
	var last pageAt
	for i, name := range r.ask.Sections {
		if i > 0 && name.Batch == r.ask.Sections[i-1].Batch && r.known[i].At == 0 {
			r.known[i] = r.known[i-1]
		} else if r.known[i].At == 0 {
			if r.known[i], err = x.locate(name.Batch); err != nil {
				return err
			}
		}
		if r.known[i].At != 0 || r.located || name.Slot == 0 {
			continue
		}
		if !last.slots.Has(name.Slot) {
			refs, err := x.pagesOf(slots{After: name.Slot - 1, Until: name.Slot})
			if err != nil {
				return err
			} else if len(refs) == 0 {
				continue
			}
			last = refs[0].at()
		}
		r.paged = append(r.paged, askedPage{i, last})
	}
	return nil
}

// dropKnownDamages leaves out the batches that are debts already, since each report keeps the node from being ready.
func (r *read) dropKnownDamages(x *index) (err error) {
	r.damages = slices.DeleteFunc(r.damages, func(d damage) bool {
		l, locateErr := x.locate(*d.root)
		owed, owesErr := x.owes(*d.root, l)
		err = cmp.Or(err, locateErr, owesErr)
		return owed
	})
	return err
}

func (r *read) readAdjacent(log *disklog.Log, pieces []askedPiece) {
	first := pieces[0]
	data := make([]byte, pieces[len(pieces)-1].Stretch().To-first.Stretch().From)
	err := log.ReadPart(first.at, first.offset, data)
	for i, p := range pieces {
		switch {
		case err == nil:
			shards, err := decodePiece(p.root, data[p.Stretch().From-first.Stretch().From:][:p.size])
			r.answers[p.section] = r.answer(p, shards, err)
		case len(pieces) > 1 && disklog.IsDamage(err): // some of them may be whole
			r.readAdjacent(log, pieces[i:i+1])
		default:
			r.answers[p.section] = r.answer(p, nil, err)
		}
	}
}

// answer also notes what a failed read calls for.
func (r *read) answer(p askedPiece, shards piece, err error) wire.ShardAnswer {
	switch {
	case err == nil:
		return wire.ShardAnswer{Shards: shards}
	case errors.Is(err, disklog.ErrArchived):
		r.archived = append(r.archived, p)
	case disklog.IsDamage(err):
		r.damages = append(r.damages, damage{from: p.at, to: p.at + 1, root: new(p.root)})
		return wire.ShardAnswer{Cause: wire.StorageCatchingUp}
	}
	return wire.ShardAnswer{Cause: wire.StorageBusy}
}

func (n *Node) finishRead(r *read, err error) {
	if n.server.reading--; err != nil {
		n.shed(r)
	} else if len(r.paged) > 0 {
		n.recallPages(r)
	} else {
		n.report(r.damages)
		n.recall(r)
	}
	n.startReads()
}

// reply asks the packs for what the node has no shard of.
func (n *Node) reply(r *read) {
	if r.bytes < maxAnswerBytes || r.search {
		n.packs.Complete(r.from, r.ask, r.search, r.answers, func() { n.sendAnswers(r) })
	} else {
		n.sendAnswers(r)
	}
}

func (n *Node) sendAnswers(r *read) {
	for i := range r.answers {
		if a := &r.answers[i]; a.Cause == wire.StorageNotFound {
			a.Cause = n.lacking() // the batch may have turned into a debt meanwhile
		} else if r.ask.One && !r.search && len(a.Shards) > 1 {
			a.Shards = a.Shards[:1]
		}
	}
	n.sendShards(r, r.answers)
	n.metrics.servedBytes.Add(float64(r.bytes))
}

// report stops the node from signing until it knows what the damage has cost.
func (n *Node) report(damages []damage) {
	k := &n.books
	for _, d := range damages {
		if d.root == nil || len(k.damages) < maxDamages {
			k.damages = append(k.damages, d)
		}
	}
	if len(damages) > 0 {
		n.judge()
		n.settle()
	}
}
