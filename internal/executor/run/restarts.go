package run

import "harborline.example/harborline/internal/wire"

// Restarts tells when the log may have gone back under a running executor. That takes a quorum of sequencers on old
// disks, and each says that it has started.
type Restarts struct{ started wire.MemberSet }

// Hear takes an Unfollow from any node. It reports whether more sequencers have started than may lie, and then counts anew.
func (r *Restarts) Hear(n *wire.Network, from wire.NodeID) (many bool) {
	if from.Role != wire.RoleSequencer {
		return false
	}
	if r.started.Add(from.Index); r.started.Count() <= n.Sequencers().Faults() {
		return false
	}
	r.started = wire.MemberSet{}
	return true
}
