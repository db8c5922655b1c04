package sequencer

import (
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// looksPerLimit is how often the pool's age is noted, and what has waited is sent to the leader (consensus/omissions.go).
const looksPerLimit = 8

// maxOmitted certificates from one peer are checked at a time.
const maxOmitted = 64

type omissions struct {
	lookedAt time.Time
	checking [wire.MaxMembers]int
}

// passOnOmitted follows each slot.
func (s *sequencer) passOnOmitted() {
	now, limit := s.cfg.Now(), s.engine.OmissionLimit()
	if now.Sub(s.omissions.lookedAt).Abs() < limit/looksPerLimit {
		return
	}
	s.omissions.lookedAt = now
	_, leader, tip := s.engine.Coming()
	certs, shares := s.pool.Age(now, limit/2, tip)
	if leader == s.cfg.Self {
		return
	}
	for _, cert := range certs {
		s.cfg.Send(&wire.Omitted{Certificate: *cert}, leader)
	}
	if len(shares.Reports) > 0 {
		s.cfg.Send(&wire.RelayedShares{ReportShares: shares}, leader)
	}
}

// takeOmitted checks the signatures first, so that a forgery takes no place in the pool and is not held against the gateway.
func (s *sequencer) takeOmitted(from wire.NodeID, cert *wire.Certificate) {
	checking, n := &s.omissions.checking[from.Index], s.engine.Final().Registry()
	var batch sig.Batch
	if *checking >= maxOmitted || !s.pool.Lacks(cert) ||
		n.Group(cert.Header.Coding.Group).Queue(&batch, wire.ReceiptDigest(n, cert.Header.Root()), cert.Receipts) != nil {
		return
	}
	*checking++
	cert.MACs = nil // of no use here, and of any size
	var valid bool
	s.cfg.Compute(time.Duration(batch.Len())*signatureCost, func() { valid = batch.AllValid() }, func() {
		if *checking--; valid {
			s.pool.AddProven(cert)
		}
	})
}
