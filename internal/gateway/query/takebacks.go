package query

import "harborline.example/harborline/internal/protocol/wire"

// An executor that has yet to learn of a takeback still signs the old outcomes, and nothing in a signature tells the two apart.
// But none reaches the slot of that change without knowing it.

// MayBeVoid reports whether a message has outcomes that its chain may have taken back, from an executor that has not shown that it
// knows of that. It then asks for such a sign, so that the answer to a later try counts.
func (s *Service) MayBeVoid(from wire.NodeID, m wire.Message) bool {
	if from.Role != wire.RoleExecutor {
		return false
	}
	taken := s.net.Takebacks(from.Chain)
	through := taken.Through()
	if s.knowing[from] >= through {
		return false
	}
	var reached wire.Slot
	switch m := m.(type) {
	case *wire.Results:
		reached = m.Attestation.Slot
	case *wire.SpanShare:
		reached = m.Span.Until
	case *wire.LiveSpan:
		reached = m.Span.Until
	case *wire.SpanMissing:
		reached = m.From
	}
	if reached >= through {
		s.knowing[from] = through
		return false
	}
	void := reached > 0 && taken.Cover(reached)
	if void {
		s.cfg.Send(&wire.AskSpan{From: through, Until: through, Short: true}, from)
	}
	return void
}

// lastTakeback is the slot that admitted a chain's, or zero.
func (b *base) lastTakeback(chain wire.ChainID) wire.Slot { return b.net.Takebacks(chain).Through() }
