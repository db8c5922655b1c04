package follower

import "harborline.example/harborline/internal/protocol/wire"

// Restarted takes an Unfollow from any node. A sequencer that has just started has forgotten its followers, and
// may be on another disk.
func (f *Follower) Restarted(node wire.NodeID) {
	if node != f.Source() {
		return
	}
	if f.mark.Slot != 0 && f.wanted.Slot == 0 {
		f.asked = f.mark.Slot
		f.ask(f.asked, node)
	}
	f.renew(true)
}

// DoubtRestarts takes an Unfollow from any node. Once more sequencers have started than may lie, it doubts the log, which may
// now be that of old disks. It then counts anew.
func (f *Follower) DoubtRestarts(node wire.NodeID) {
	if node.Role != wire.RoleSequencer {
		return
	}
	if f.restarted.Add(node.Index); f.restarted.Count() > f.cfg.Network.Sequencers().Liars {
		f.restarted = wire.MemberSet{}
		if f.Require(f.mark); f.doubted {
			f.Wake(f.head + 1) // the marked block may be in archives that are down
		}
	}
}
