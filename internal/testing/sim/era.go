package sim

import (
	"errors"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// AdminKey is that of the one admin whom WithAdmin gives a made-up network.
var AdminKey = sig.NewKey(sig.Seed(sig.DigestBytes("harborline/sim-key/1", []byte("admin"))))

// WithAdmin is an edit for NewNetwork.
func WithAdmin(g *wire.Genesis) {
	g.Admins = wire.Admins{Keys: []sig.PublicKey{AdminKey.Public()}, Threshold: 1}
}

// Recovered returns a copy of n that has entered an era. The admins sign it, or else AdminKey does, and so does each
// sequencer that still has its key from the genesis. n must have the amendments of the kept block.
func Recovered(n *wire.Network, era wire.Era, admins ...*sig.Key) *wire.Network {
	r := must(n.PlanRecovery(era, n.Amendments()[:era.Kept.Last().Registry.Changes]))
	if len(admins) == 0 {
		admins = []*sig.Key{AdminKey}
	}
	for _, key := range admins {
		r.Approve(n, key)
	}
	for _, id := range n.Sequencers().Nodes {
		signature := Key(id).Sign(r.Era.RenunciationDigest(n))
		_ = r.AddRenunciation(n, wire.Endorsement{Index: id.Index, Signature: signature}) // the seat may have another key
	}
	n = n.Clone()
	return must(n, n.Learn(r.Registry()))
}

// Teach tells a running node of a registry, as an introduction does. In a later era the node starts again.
func (n *Node) Teach(known *wire.Network) {
	n.Do(func() {
		if err := node.Teach(n.Core, n.life.network, known); errors.Is(err, wire.ErrNewEra) {
			n.life.Stop(err)
		}
	})
}

// Ask puts a question to the node as transport.Ask does. The answer may come later, and never comes from a node that is down
// or isolated. It is nil if the question is not for the node's role.
func (n *Node) Ask(question wire.Message, answer func(wire.Message)) {
	if n.Isolated {
		return
	}
	n.Do(func() {
		node.Respond(n.Core, n.life.network, overLink(question), func(m wire.Message) { answer(overLink(m)) })
	})
}

func overLink(m wire.Message) wire.Message {
	if m == nil {
		return nil
	}
	return must(wire.DecodeMessage(wire.AppendMessage(nil, m)))
}

// enter starts a node that has just stopped again in a new era, as its process does, unless it is ended meanwhile.
func (n *Node) enter(known *wire.Network) {
	n.Network = known
	disk := n.Disk
	n.world.After(0, func() {
		if n.Disk == disk {
			_ = n.Start() // a failure stays in Err
		}
	})
}

func (n *Node) era() sig.Hash {
	if n.Up() {
		return n.life.network.Era()
	}
	return n.Network.Era()
}
