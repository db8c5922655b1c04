package client

import (
	"os"
	"time"
)

var staysWithSigner = os.Getenv("STAY") != ""

// lastGateway returns the sound gateway that has the last unsaved call of one of r's signers, on any chain, or nil. A bundle must wait
// while the calls before it are at two gateways, so it pays to keep them at one.
func (d *dispatcher) lastGateway(r *request, now time.Duration) *link {
	for s := range r.queues {
		if last := d.lastUnsaved[s.Signer]; last != nil && last.link != nil && last.link.condition(now) == sound {
			return last.link
		}
	}
	return nil
}
