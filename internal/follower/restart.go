package follower

import "harborline.example/harborline/internal/wire"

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
