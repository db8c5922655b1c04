package gateway

import (
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// joinTeller sends wire.Joined ahead of each question about a chain's past.
type joinTeller struct {
	node.Env
	g *Gateway
}

func (t joinTeller) Send(m wire.Message, to ...wire.NodeID) {
	if wire.AsksOfThePast(m) {
		t.Env.Send(&wire.Joined{Time: t.g.joinedAt.Time}, to...)
	}
	t.Env.Send(m, to...)
}
