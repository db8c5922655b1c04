package gateway

import (
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
)

const (
	// checkGroup submissions are worth a check of their own ahead of the beat. It takes about a millisecond, and
	// larger groups are hardly cheaper. Groups grow to mostCheckGroup while submissions queue.
	checkGroup, mostCheckGroup = 64, 256
	maxChecks                  = 8 // of one lane at a time
)

// check is a group of submissions whose signatures are being checked.
type check struct {
	flights []*flight
	valid   []bool // for each leg; nil until it is done
}

// enqueue takes a submission whose signatures are not checked yet. They wait for the lane's beat, as the submission
// would anyway, so that all clients' signatures share a few large checks.
func (l *lane) enqueue(f *flight) {
	l.unchecked, l.uncheckedBytes = append(l.unchecked, f), l.uncheckedBytes+f.size
	l.admitter.count(f, 1)
	l.startChecks(checkGroup)
	l.schedule()
}

// startChecks goes on while least submissions are waiting, or enough bytes for a batch.
func (l *lane) startChecks(least int) {
	for (len(l.unchecked) >= least || l.uncheckedBytes >= fullBatchBytes) && len(l.checks) < maxChecks {
		n := min(len(l.unchecked), mostCheckGroup)
		c := &check{flights: l.unchecked[:n:n]}
		l.unchecked, l.checks = l.unchecked[n:], append(l.checks, c)
		for _, f := range c.flights {
			l.uncheckedBytes -= f.size
		}
		if len(l.unchecked) == 0 {
			l.unchecked = make([]*flight, 0, min(n, checkGroup))
		}
		var valid []bool
		l.cfg.Work(func() { valid = verifyLegs(c.flights) }, func() {
			c.valid = valid
			l.finishChecks()
		})
	}
}

// verifyLegs runs in a Work. No event changes the id or the body of a flight that is not accepted yet.
func verifyLegs(flights []*flight) []bool {
	var signatures sig.Batch
	for _, f := range flights {
		for i := range f.body.Legs {
			signatures.Add(f.body.Legs[i].Signer, f.id, f.body.Legs[i].Signature)
		}
	}
	return signatures.Verify()
}

// finishChecks passes submissions on in the order in which they came.
func (l *lane) finishChecks() {
	for len(l.checks) > 0 && l.checks[0].valid != nil {
		c := l.checks[0]
		l.checks[0], l.checks = nil, l.checks[1:]
		for _, f := range c.flights {
			l.admitter.count(f, -1)
			l.flights.accept(f, l.badLeg(f, c.valid))
			c.valid = c.valid[len(f.legs):]
		}
		if l.awaited > 0 {
			if l.awaited--; l.awaited == 0 {
				l.sealOnBeat()
			}
		}
	}
	l.startChecks(checkGroup)
	l.schedule()
}

func (l *lane) badLeg(f *flight, valid []bool) *refusal.Error {
	for n := range f.legs {
		if !valid[n] {
			name := l.net.Chain(f.legs[n].chain).Name
			return refusal.New(refusal.BadSignature, "the signature of leg %d does not hold", n).On(name)
		}
	}
	return nil
}
