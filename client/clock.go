package client

import (
	"sync"
	"time"

	"harborline.example/harborline/internal/wire"
)

// NotBeforeMargin is how far this machine's clock may be ahead of the log, unnoticed, without delaying a submission.
const NotBeforeMargin = 2 * time.Second

// clockLeads has, by network id, how far this machine's clock was last seen ahead of the log. It belongs to no Client,
// since Build takes none.
var clockLeads sync.Map

// noteLogTime takes a reading of the log's clock. It needs no proof, since it can only make NotBefore earlier.
func noteLogTime(n *Network, t wire.Time) { clockLeads.Store(n.ID, max(time.Since(t.Std()), 0)) }

func defaultNotBefore(n *Network) wire.Time {
	seen, _ := clockLeads.Load(n.ID)
	lead, _ := seen.(time.Duration)
	return wire.TimeOf(time.Now()).Add(-min(lead, n.Params.Lifetime()) - NotBeforeMargin)
}
