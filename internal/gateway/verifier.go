package gateway

import (
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	// A batch of verifyBatch signatures takes about a millisecond, and larger ones are hardly cheaper.
	verifyBatch  = 64
	maxVerifiers = 8
)

// petition gathers a committee's signatures of one digest, until those of a quorum have been found valid.
type petition struct {
	committee *wire.Committee
	digest    sig.Hash
	granted   func(quorum []wire.Endorsement) // called once

	valid    wire.Tally
	offered  wire.Tally // not checked yet
	checking wire.Tally
}

// has reports whether a member has given a signature that has not been found false.
func (p *petition) has(member uint8) bool {
	return p.valid.Has(member) || p.checking.Has(member) || p.offered.Has(member)
}

// verifier checks nodes' signatures beside the events. It checks no more than a quorum needs, and those that
// come while it is busy share a batch. Each petition is queued at most once, so their owners bound the queue.
type verifier struct {
	env     node.Env
	queue   []*petition
	queued  int // signatures
	running int
}

func (v *verifier) offer(p *petition, e wire.Endorsement) {
	if !p.has(e.Index) {
		p.offered.Add(e)
		v.enqueue(p)
		v.run()
	}
}

func (v *verifier) enqueue(p *petition) {
	need := p.committee.Quorum - len(p.valid)
	if need == 0 || len(p.checking) > 0 || len(p.offered) < need {
		return
	}
	p.checking, p.offered = p.offered[:need:need], p.offered[need:]
	v.queue, v.queued = append(v.queue, p), v.queued+need
}

func (v *verifier) run() {
	for v.queued > 0 && (v.running == 0 || (v.queued >= verifyBatch && v.running < maxVerifiers)) {
		var batch sig.Batch
		n := 0
		for ; n < len(v.queue) && batch.Len() < verifyBatch; n++ {
			p := v.queue[n]
			for _, e := range p.checking {
				batch.AddKnown(p.committee.Key(e.Index), p.digest, e.Signature)
			}
		}
		taken := v.queue[:n]
		v.queue, v.queued, v.running = v.queue[n:], v.queued-batch.Len(), v.running+1
		var valid []bool
		v.env.Work(func() { valid = batch.Verify() }, func() { v.settle(taken, valid) })
	}
}

func (v *verifier) settle(taken []*petition, valid []bool) {
	for _, p := range taken {
		for i, e := range p.checking {
			if valid[i] {
				p.valid.Add(e)
			}
		}
		valid, p.checking = valid[len(p.checking):], nil
		if quorum := p.valid.Quorum(p.committee); quorum != nil {
			p.granted(quorum)
		} else {
			v.enqueue(p)
		}
	}
	clear(taken)
	v.running--
	v.run()
}
