package cohost

import (
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxVerified signatures go into one batch. More would hardly be cheaper, and could not be checked in parallel.
const maxVerified = 64

// requests is what a seat's turn has asked of the node.Commons.
type requests struct {
	digests      []sig.Hash
	signs        []signRequest
	shares       []shareRequest
	checks       []checkRequest
	note         []byte
	finalization *wire.Decision
	noted        func(error)
}

type signRequest struct {
	digests int
	signed  func([]wire.TreeSignature)
}

type checkRequest struct {
	seat  *seat
	batch *sig.Batch
	done  func([]bool)
}

func (r *requests) awaitsSignature() bool { return len(r.signs) > 0 }

func (s *seat) Sign(digests []sig.Hash, signed func([]wire.TreeSignature)) {
	s.digests, s.signs = append(s.digests, digests...), append(s.signs, signRequest{len(digests), signed})
}

func (s *seat) Verify(batch *sig.Batch, done func([]bool)) {
	s.checks = append(s.checks, checkRequest{s, batch, done})
}

func (s *seat) Note(note []byte, finalization *wire.Decision, done func(error)) {
	s.note, s.finalization, s.noted = note, finalization, done
}

func (s *seat) EarlierFinalization() *wire.Decision { return s.earlierFinalization }

func (s *seat) EarlierNote() []byte { return s.earlierNote }

// provenBlocks has the latest blocks that a seat has seen to be final. Workers use it.
type provenBlocks struct {
	mu     sync.Mutex
	bySlot [256]sig.Hash
}

func (s *seat) Proven(slot wire.Slot, block sig.Hash) bool {
	p := &s.of.commons.proven
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bySlot[slot%wire.Slot(len(p.bySlot))] == block
}

func (s *seat) NoteProven(slot wire.Slot, block sig.Hash) {
	p := &s.of.commons.proven
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bySlot[slot%wire.Slot(len(p.bySlot))] = block
}

// commons serves the requests of a round together.
type commons struct {
	cfg     node.Config
	notes   *run.SharedNotes
	proven  provenBlocks
	sources sources
	signers []*seat
	checks  []checkRequest
	digests []sig.Hash
	pairs   *sig.Pairs
	shares  []shareRequest

	signatures, statements, batches, verified prometheus.Counter
}

func (c *commons) open(cfg node.Config, family metric.Family) (err error) {
	c.cfg, c.pairs = cfg, cfg.Network.Sequencers().Meet(sig.NewPairs(cfg.Key))
	c.signatures = family.Counter("signatures", "Signatures made for the statements or the reports of a round.")
	c.statements = family.Counter("statements", "Statements and reports under those signatures.")
	c.batches = family.Counter("check_batches", "Batches in which signatures of several chains were checked.")
	c.verified = family.Counter("checked_signatures", "Signatures in those batches.")
	c.notes, err = run.OpenSharedNotes(cfg)
	return err
}

// take reports whether the seat has to wait for serve.
func (c *commons) take(s *seat) (waits bool) {
	if done := s.noted; done != nil {
		s.noted = nil
		s.works++
		c.notes.PutFinalization(s.finalization)
		c.notes.Put(s.self.Chain, s.note, func(err error) { s.finished(func() { done(err) }) })
	}
	s.works += len(s.checks)
	c.checks, s.checks = append(c.checks, s.checks...), emptied(s.checks)
	c.shares, s.shares = append(c.shares, s.shares...), emptied(s.shares)
	if waits = s.awaitsSignature(); waits {
		c.signers = append(c.signers, s)
	}
	return waits
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

func (c *commons) serve() {
	c.notes.Flush()
	for len(c.checks) > 0 {
		c.startCheck()
	}
	c.sendShares()
	c.signStatements()
	for _, s := range c.signers {
		s.carryOut()
		s.comeBack()
	}
	c.signers = emptied(c.signers)
}

func (c *commons) startCheck() {
	var count, signatures int
	for ; count < len(c.checks) && signatures < maxVerified; count++ {
		signatures += c.checks[count].batch.Len()
	}
	requests := slices.Clone(c.checks[:count])
	c.checks = slices.Delete(c.checks, 0, count)
	c.batches.Inc()
	c.verified.Add(float64(signatures))
	var valid []bool
	c.cfg.Work(func() {
		var all sig.Batch
		all.Grow(signatures)
		for _, r := range requests {
			all.Join(r.batch)
		}
		valid = all.Verify()
	}, func() {
		for _, r := range requests {
			own := slices.Clip(valid[:r.batch.Len()])
			valid = valid[len(own):]
			r.seat.finished(func() { r.done(own) })
		}
	})
}

func (c *commons) signStatements() {
	c.digests = c.digests[:0]
	for _, s := range c.signers {
		c.digests = append(c.digests, s.digests...)
	}
	if len(c.digests) == 0 {
		return
	}
	signatures := c.cfg.Network.SignAll(0, c.cfg.Key, c.digests)
	c.signatures.Inc()
	c.statements.Add(float64(len(signatures)))
	for _, s := range c.signers {
		for _, request := range s.signs {
			own := slices.Clip(signatures[:request.digests])
			signatures = signatures[request.digests:]
			for i := range own {
				own[i].Executor = s.self.Index
			}
			request.signed(own)
		}
		s.digests, s.signs = s.digests[:0], emptied(s.signs)
	}
}
