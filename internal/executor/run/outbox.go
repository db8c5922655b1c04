package run

import (
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Up to keptResults messages are used again, if each has at most keptBytes. Fresh memory is in no cache.
const keptResults, keptBytes = 16, 64 << 10

// Outbox holds a turn's answers to gateways, so that all their statements share one signature.
type Outbox struct {
	cfg      node.Config
	digests  []sig.Hash
	blanks   []blank
	messages []addressed
	results  []*wire.Results
	lent     int // of those, since the last were sent
}

// blank is a place for the signature of one of the digests.
type blank struct {
	into   *wire.TreeSignature
	digest int
}

type addressed struct {
	message wire.Message
	to      wire.NodeID
}

// NewOutbox returns an empty outbox.
func NewOutbox(cfg node.Config) *Outbox { return &Outbox{cfg: cfg} }

// Sign has a statement's signature filled in before the turn's messages leave.
func (o *Outbox) Sign(digest sig.Hash, into *wire.TreeSignature) {
	if len(o.digests) == 0 || o.digests[len(o.digests)-1] != digest {
		o.digests = append(o.digests, digest)
	}
	o.blanks = append(o.blanks, blank{into, len(o.digests) - 1})
}

// Send queues a message, which must not change until the end of the turn.
func (o *Outbox) Send(m wire.Message, to ...wire.NodeID) {
	for _, id := range to {
		o.messages = append(o.messages, addressed{m, id})
	}
}

// lend returns a message with an old attestation and excerpt, which is the caller's until the turn's messages leave.
func (o *Outbox) lend() *wire.Results {
	if o.lent == keptResults {
		return new(wire.Results)
	} else if o.lent == len(o.results) {
		o.results = append(o.results, new(wire.Results))
	}
	o.lent++
	return o.results[o.lent-1]
}

// Flush signs and sends.
func (o *Outbox) Flush() {
	switch {
	case len(o.digests) == 0:
		o.send(nil)
	case o.cfg.Commons == nil:
		o.send(o.cfg.Network.SignAll(o.cfg.Self.Index, o.cfg.Key, o.digests))
	default:
		o.cfg.Commons.Sign(o.digests, o.send)
	}
}

func (o *Outbox) send(signatures []wire.TreeSignature) {
	for _, b := range o.blanks {
		*b.into = signatures[b.digest]
	}
	for _, m := range o.messages {
		o.cfg.Send(m.message, m.to)
	}
	for _, m := range o.results[:o.lent] {
		if m.Bytes() > keptBytes {
			*m = wire.Results{}
		}
	}
	o.lent = 0
	clear(o.blanks)
	clear(o.messages)
	o.digests = o.digests[:0]
	o.blanks = o.blanks[:0]
	o.messages = o.messages[:0]
}
