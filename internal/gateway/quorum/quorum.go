// Package quorum gathers the signatures of a committee until those of a quorum have been found valid.
//
// It checks no more signatures than a quorum needs, and all that a turn brings share one check.
package quorum

import (
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// signatureCost is about what a node's signature adds to a check.
	signatureCost = 25 * time.Microsecond
	// groupSize signatures make a full check. Larger ones are hardly cheaper.
	groupSize = 128
	// keptShare of a check is left to each later queue that has signatures, so that none waits for ever.
	keptShare = groupSize / 8
	// maxChecks run at once, so that a backlog can use several processors.
	maxChecks = 8
)

// Verifier checks signatures for its collectors. Each is queued at most once, so their owners bound the queue.
type Verifier struct {
	env  node.Env
	memo sig.Memo // one signature of an executor covers all its statements of a turn
	// Readings have the second queue, and absences the third. A flood of those must not keep receipts and outcomes waiting.
	queues  [3][]*Collector
	queued  int // signatures
	running int
}

// NewVerifier returns an idle verifier.
func NewVerifier(env node.Env) *Verifier { return &Verifier{env: env} }

// Queued is how many signatures wait for a check.
func (v *Verifier) Queued() int { return v.queued }

// EndTurn starts the checks. While one runs, signatures wait for it or for a full group.
func (v *Verifier) EndTurn() {
	idle := v.running == 0
	for v.queued > 0 && v.running < maxChecks && (idle || v.queued >= groupSize) {
		var batch sig.Batch
		batch.Grow(min(v.queued, groupSize))
		var taken []*Collector
		for i, queue := range v.queues {
			count, room := 0, groupSize
			for _, later := range v.queues[i+1:] {
				room -= min(len(later), keptShare)
			}
			for ; count < len(queue) && (count == 0 || batch.Len() < room); count++ {
				queue[count].addTo(&batch)
			}
			taken, v.queues[i] = append(taken, queue[:count]...), queue[count:]
			clear(queue[:count])
		}
		v.queued -= batch.Len()
		v.running++
		var valid []bool
		v.env.Compute(time.Duration(batch.Len())*signatureCost,
			func() { valid = v.memo.Verify(&batch) }, func() { v.settle(taken, valid) })
	}
}

func (v *Verifier) settle(taken []*Collector, valid []bool) {
	v.running--
	for _, c := range taken {
		count := len(c.checking)
		c.settle(valid[:count])
		valid = valid[count:]
	}
}

// Collector gathers a committee's signatures of one digest.
type Collector struct {
	verifier  *Verifier
	committee *wire.Committee
	digest    sig.Hash
	digests   []sig.Hash // if set, what each member has signed in place of digest
	done      func([]wire.Endorsement)
	queue     int

	// A member is in at most one of these.
	offered, checking, valid wire.Tally
}

// Collect returns a collector that calls done once, as an event, with a quorum's valid signatures.
func (v *Verifier) Collect(c *wire.Committee, digest sig.Hash, done func([]wire.Endorsement)) *Collector {
	return &Collector{verifier: v, committee: c, digest: digest, done: done}
}

// Committee is whose signatures count.
func (c *Collector) Committee() *wire.Committee { return c.committee }

// Has reports whether a member has given a signature that has not been found false.
func (c *Collector) Has(member uint8) bool {
	return c.valid.Has(member) || c.checking.Has(member) || c.offered.Has(member)
}

// Checking reports whether it has enough signatures, should those that wait for their check hold.
func (c *Collector) Checking() bool { return len(c.checking) > 0 }

// Offer takes a member's signature.
func (c *Collector) Offer(e wire.Endorsement) {
	if int(e.Index) < c.committee.Size() && !c.Has(e.Index) {
		c.offered.Add(e)
		c.enqueue()
	}
}

// enqueue has signatures checked once there are enough to complete the quorum.
func (c *Collector) enqueue() {
	need := c.committee.Quorum - len(c.valid)
	if need == 0 || len(c.checking) > 0 || len(c.offered) < need {
		return
	}
	c.checking, c.offered = c.offered[:need:need], c.offered[need:]
	c.verifier.queues[c.queue] = append(c.verifier.queues[c.queue], c)
	c.verifier.queued += need
}

func (c *Collector) addTo(batch *sig.Batch) {
	for _, e := range c.checking {
		digest := c.digest
		if c.digests != nil {
			digest = c.digests[e.Index]
		}
		batch.AddKnown(c.committee.Key(e.Index), digest, e.Signature)
	}
}

func (c *Collector) settle(valid []bool) {
	for i, e := range c.checking {
		if valid[i] {
			c.valid.Add(e)
		}
	}
	c.checking = nil
	if quorum := c.valid.Quorum(c.committee); quorum != nil {
		c.done(quorum)
	} else {
		c.enqueue()
	}
}

// StatementCollector gathers the signatures of a statement by the executors that its chain had when it began.
type StatementCollector struct {
	Collector
	network    *wire.Network
	signatures []wire.TreeSignature // by executor
}

// CollectStatement is Collect for a chain's statement.
func (v *Verifier) CollectStatement(
	n *wire.Network, s wire.Statement, done func([]wire.TreeSignature),
) *StatementCollector {
	chain, _ := s.Subject()
	executors := n.Executors(chain)
	c := &StatementCollector{
		Collector: Collector{
			verifier: v, committee: executors, digest: s.Digest(n), digests: make([]sig.Hash, executors.Size()),
		},
		network: n, signatures: make([]wire.TreeSignature, executors.Size()),
	}
	switch s.(type) {
	case *wire.Reading:
		c.queue = 1
	case *wire.Absence:
		c.queue = 2
	}
	c.done = func(quorum []wire.Endorsement) {
		signatures := make([]wire.TreeSignature, len(quorum))
		for i, e := range quorum {
			signatures[i] = c.signatures[e.Index]
		}
		done(signatures)
	}
	return c
}

// Offer takes an executor's signature.
func (c *StatementCollector) Offer(executor uint8, s wire.TreeSignature) {
	if int(executor) >= len(c.signatures) || c.Has(executor) {
		return
	}
	if signed, ok := s.Signed(c.network, c.digest); ok {
		s.Executor = executor
		c.signatures[executor], c.digests[executor] = s, signed
		c.Collector.Offer(wire.Endorsement{Index: executor, Signature: s.Signature})
	}
}
