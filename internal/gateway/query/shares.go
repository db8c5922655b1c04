package query

import (
	"time"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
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

// askExecutors sends a question to the preferred quorum of a chain's executors, or to all of them.
func (b *base) askExecutors(preferred *preference, chain wire.ChainID, question wire.Message, all bool) {
	committee, executors := b.net.Executors(chain), preferred.of(chain)
	if !all {
		executors = executors[:committee.Quorum]
	}
	for _, executor := range executors {
		b.cfg.Send(question, committee.Nodes[executor])
	}
}
