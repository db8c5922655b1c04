package cohost

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/metric"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// requests is what a seat's turn has asked of the node.Commons.
type requests struct {
	digests []sig.Hash
	signs   []signRequest
	note    []byte
	noted   func(error)
}

type signRequest struct {
	digests int
	signed  func([]wire.TreeSignature)
}

func (s *seat) Sign(digests []sig.Hash, signed func([]wire.TreeSignature)) {
	s.digests, s.signs = append(s.digests, digests...), append(s.signs, signRequest{len(digests), signed})
}

func (s *seat) Note(note []byte, done func(error)) { s.note, s.noted = note, done }

func (s *seat) EarlierNote() []byte { return s.earlierNote }

// commons serves the requests of a round together.
type commons struct {
	cfg     node.Config
	notes   *run.SharedNotes
	signers []*seat
	digests []sig.Hash

	signatures, statements prometheus.Counter
}

func (c *commons) open(cfg node.Config, family metric.Family) (err error) {
	c.cfg = cfg
	c.signatures = family.Counter("signatures", "Signatures made for the statements of a round.")
	c.statements = family.Counter("statements", "Statements under those signatures.")
	c.notes, err = run.OpenSharedNotes(cfg)
	return err
}

// take reports whether the seat has to wait for serve.
func (c *commons) take(s *seat) (waits bool) {
	if done := s.noted; done != nil {
		s.noted = nil
		s.works++
		c.notes.Put(s.self.Chain, s.note, func(err error) { s.finished(func() { done(err) }) })
	}
	if len(s.signs) == 0 {
		return false
	}
	c.signers, c.digests = append(c.signers, s), append(c.digests, s.digests...)
	return true
}

func (c *commons) serve() {
	c.notes.Flush()
	if len(c.signers) == 0 {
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
		clear(s.signs)
		s.digests, s.signs, s.away = s.digests[:0], s.signs[:0], false
		s.carryOut()
	}
	clear(c.signers)
	c.signers, c.digests = c.signers[:0], c.digests[:0]
}
