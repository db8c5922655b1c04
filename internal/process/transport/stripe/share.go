package stripe

// FullAt is the part of its packets that a path must lose to be taken for full.
const FullAt = 0.05

// The share goes by samplePackets. A smaller sample would mistake the packets that one timeout sends again for that.
const (
	samplePackets = 1000
	mostLost      = FullAt * samplePackets
)

// share is how many connections may carry messages that are not urgent.
//
// However full the path, each connection sends two packets a round trip, so many of them would drown it, and the urgent
// messages with it. Their number therefore behaves like a window: it halves while the loss is heavy, and grows again after.
type share struct {
	conns      int // zero for all
	sent, lost int // packets of this sample
}

// least reports whether the share can fall no further. Second copies are then given up too.
func (s *share) least() bool { return s.conns == 1 }

func (s *share) review(all int) {
	switch {
	case s.lost >= mostLost && s.conns == 0:
		*s = share{conns: max(all/4, 1)} // most have seldom been full
	case s.lost >= mostLost:
		*s = share{conns: max(s.conns/2, 1)}
	case s.sent >= samplePackets && s.conns > 0 && s.lost < mostLost/2:
		*s = share{conns: s.conns + 1 + s.conns/2}
	case s.sent >= samplePackets:
		*s = share{conns: s.conns}
	}
	if s.conns > all {
		s.conns = 0
	}
}
