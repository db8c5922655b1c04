package follower

import "harborline.example/harborline/internal/wire"

// Restarted takes an Unfollow from any node. A sequencer that has just started has forgotten its followers.
func (f *Follower) Restarted(node wire.NodeID) {
	if node == f.Source() {
		f.renew(true)
	}
}
