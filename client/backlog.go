package client

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// A client that turns to a far gateway has a backlog, and an idle connection, which needs several round trips to reach
// the client's rate. Bundles have the longest way to go from there, so they are sent first.

// farFrameBytes ends a frame for a far gateway, which acts only on whole ones. It is about what TCP sends at first.
const farFrameBytes = 12 << 10

func (l *link) far() bool { return l.leastTrip > farBy }

// putBundlesFirst orders what waits for a far gateway. Each signer's submissions keep their order.
func (l *link) putBundlesFirst() {
	if !l.far() || len(l.unsent) < 2 {
		return
	}
	var first, rest []uint64
	hurried := map[PublicKey]bool{} // the signers of later ones that go first
	for _, tag := range slices.Backward(l.unsent) {
		var legs []wire.Leg
		if r := l.find(tag, false); r != nil {
			legs = r.submission.body.Legs
		}
		if len(legs) == 0 || (len(legs) == 1 && !hurried[legs[0].Signer]) {
			rest = append(rest, tag)
			continue
		}
		for i := range legs {
			hurried[legs[i].Signer] = true
		}
		first = append(first, tag)
	}
	l.unsent = append(rest, first...)
	slices.Reverse(l.unsent)
}
