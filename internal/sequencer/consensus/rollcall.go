package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// rollCallLasts is how long a stopped log waits for nodes that do not answer.
const rollCallLasts = 2 * time.Second

// rollCall covers the log's last second, which storage may not have noted (fence.go). An executor syncs a finalization before it
// tells an outcome, and a gateway that is still up has its newest. So a stopped log goes on only once all of those and all
// sequencers have answered, or have had their time, and the node has every slot that they have proven.
//
// Only a quorum's signatures count, so a liar can cost no more than a node that is down.
type rollCall struct {
	began  time.Time     // zero until nothing else keeps the node from signing
	silent []wire.NodeID // the gateways and executors that are yet to answer
	proven *wire.Decision
}

func (e *Engine) askFinalizations() { e.cfg.Send(&wire.AskFinalization{}, e.rollCall.silent...) }

// HearFinalization takes an answer to wire.AskFinalization. It checks at most one of each node.
func (e *Engine) HearFinalization(from wire.NodeID, m *wire.Finalization) {
	r, d := &e.rollCall, m.Decision
	at := slices.Index(r.silent, from)
	if at < 0 {
		return
	}
	r.silent = slices.Delete(r.silent, at, at+1)
	if d == nil || d.Ballot.Kind != wire.Finalize || d.Ballot.View.Epoch() != e.epoch() || !e.inEra() || !e.isNews(d) {
		return
	}
	if wire.LaterDecision(r.proven, d) == d && e.committee.Verify(d.Ballot.Digest(e.cfg.Network), d.Votes) == nil {
		r.proven = d
	}
}

// passesRollCall is given how many peers sign, and how many have not answered.
func (e *Engine) passesRollCall(signing, unanswered int, now time.Time) bool {
	r := &e.rollCall
	if d := r.proven; d != nil && d.Ballot.View > e.Final().View {
		// As with a hand-over, a finalization without its block must not reach the journals.
		if e.isNews(d) && e.resolve(d.Ballot.Block) != nil {
			e.decide(d)
			e.again = true
		} else {
			e.explainWait(now, "an executor or a gateway has read slots that no sequencer that answers has: give them their own disks"+orRecover)
		}
		return false
	}
	if signing > e.committee.Absent { // every quorum has one of those, which has forgotten nothing
		return true
	}
	if r.began.IsZero() {
		r.began = now
		r.silent = slices.DeleteFunc(slices.Clone(e.cfg.Network.Nodes()), func(id wire.NodeID) bool {
			return id.Role != wire.RoleGateway && id.Role != wire.RoleExecutor
		})
		e.askFinalizations()
	}
	return len(r.silent)+unanswered == 0 || e.reached(now, r.began.Add(rollCallLasts))
}
