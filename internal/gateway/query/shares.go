package query

import (
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// What it costs to check an executor's share of a span or a listing.
const shareCost, shareCostPerByte = 60 * time.Microsecond, time.Nanosecond

// shares has each executor's latest signature, which may follow a late answer to an abandoned question.
type shares[T comparable] []struct {
	statement T
	signature wire.TreeSignature
	checking  bool // a newer one; any more are dropped meanwhile
}

// check tests a share of some size off the loop, against its executor's key, and then takes it if it holds.
func (s shares[T]) check(b *base, from wire.NodeID, size int, holds func(sig.KnownKey) bool, take func()) {
	share := &s[from.Index]
	if share.checking {
		return
	}
	share.checking = true
	key, valid := b.net.Executors(from.Chain).Key(from.Index), false
	b.cfg.Compute(shareCost+time.Duration(size)*shareCostPerByte, func() { valid = holds(key) }, func() {
		if share.checking = false; valid {
			take()
		}
	})
}

// add takes a signature that holds, and returns all of the same statement.
func (s shares[T]) add(executor uint8, statement T, signature wire.TreeSignature) (all []wire.TreeSignature, by wire.MemberSet) {
	s[executor].statement, s[executor].signature = statement, signature
	for i := range s {
		if s[i].statement == statement {
			all = append(all, s[i].signature)
			by.Add(uint8(i))
		}
	}
	return all, by
}

// asking is how a span or a listing has been asked for. Each try can put whole answers on the line. So it goes only to
// executors that owe one, and the next waits as long as the chain's answers have taken, and twice as long each time.
type asking struct {
	tries int
	since time.Time
	heard wire.MemberSet // executors whose shares are in hand
}

// ask sends a question to the preferred quorum of a chain's executors, and later to all. It returns when to ask again.
func (a *asking) ask(p *preference, chain wire.ChainID, question wire.Message) time.Time {
	committee, executors, now := p.net.Executors(chain), p.of(chain), p.cfg.Now()
	if a.tries++; a.tries == 1 {
		a.since, executors = now, executors[:committee.Quorum]
	}
	if a.heard.Count() >= committee.Quorum { // and yet they do not agree
		a.heard = wire.MemberSet{}
	}
	for _, executor := range executors {
		if !a.heard.Has(executor) {
			p.cfg.Send(question, committee.Nodes[executor])
		}
	}
	return now.Add(p.took[chain].Timeout(bulkPause.Above(2*p.view.RoundTrip), a.tries-1))
}

// answered is told who signed the answer.
func (a *asking) answered(p *preference, chain wire.ChainID, signers wire.MemberSet) {
	if a.tries > 1 {
		p.helped(chain, signers)
	}
	if a.tries > 0 {
		took := p.took[chain]
		took.Observe(min(p.cfg.Now().Sub(a.since), bulkPause.Most))
		p.took[chain] = took
	}
}
