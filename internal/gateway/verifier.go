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

// petition gathers a committee's signatures, until those of a quorum have been found valid.
type petition struct {
	committee *wire.Committee
	digest    sig.Hash
	digests   []sig.Hash                      // if set, what each member has signed in place of digest
	granted   func(quorum []wire.Endorsement) // called once

	valid    wire.Tally
	offered  wire.Tally // not checked yet
	checking wire.Tally
}

// has reports whether a member has given a signature that has not been found false.
func (p *petition) has(member uint8) bool {
	return p.valid.Has(member) || p.checking.Has(member) || p.offered.Has(member)
}

// statementPetition is a petition of a statement, by the current executors of its chain.
type statementPetition struct {
	petition
	network    *wire.Network
	signatures []wire.TreeSignature // by executor
}

func newStatementPetition(n *wire.Network, s wire.Statement, granted func([]wire.TreeSignature)) *statementPetition {
	chain, _ := s.Subject()
	executors := n.Executors(chain)
	p := &statementPetition{network: n, signatures: make([]wire.TreeSignature, executors.Size())}
	p.committee, p.digest, p.digests = executors, s.Digest(n), make([]sig.Hash, executors.Size())
	p.granted = func(quorum []wire.Endorsement) {
		signatures := make([]wire.TreeSignature, len(quorum))
		for i, e := range quorum {
			signatures[i] = p.signatures[e.Index]
		}
		granted(signatures)
	}
	return p
}

// verifier checks nodes' signatures beside the events. It checks no more than a quorum needs, and those that
// come while it is busy share a batch. Each petition is queued at most once, so their owners bound the queue.
type verifier struct {
	env     node.Env
	memo    sig.Memo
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

func (v *verifier) offerStatement(p *statementPetition, executor uint8, s wire.TreeSignature) {
	if p.has(executor) {
		return
	}
	if signed, ok := s.Signed(p.network, p.digest); ok {
		s.Executor = executor
		p.signatures[executor], p.digests[executor] = s, signed
		v.offer(&p.petition, wire.Endorsement{Index: executor, Signature: s.Signature})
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
				digest := p.digest
				if p.digests != nil {
					digest = p.digests[e.Index]
				}
				batch.AddKnown(p.committee.Key(e.Index), digest, e.Signature)
			}
		}
		taken := v.queue[:n]
		v.queue, v.queued, v.running = v.queue[n:], v.queued-batch.Len(), v.running+1
		var valid []bool
		v.env.Work(func() { valid = v.memo.Verify(&batch) }, func() { v.settle(taken, valid) })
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
