package ledger

import (
	"errors"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrVerdicts is the fault of a report that no honest executor makes.
var ErrVerdicts = errors.New("the report has more verdicts or withdrawals than its chain can have been asked for")

// leastLegBytes is under the size of any bundle's entry in a section.
const leastLegBytes = 200

// verdictCredit is how many verdicts a chain may still put in the log. An honest chain has at most one admitted for
// each entry that was ordered for it, so each section earns as many as it could hold entries. That ties a chain's
// reports to its quota, and never holds an honest one up.
//
// A verdict is admitted within a creditPeriod of its entry, or never. So credit lapses when the period after the
// one that earned it ends, and none can be hoarded.
type verdictCredit struct{ older, newer uint64 }

func creditPeriod(p wire.Params) wire.Slot { return p.Deadline + p.ReportAge + 1 }

func (c *verdictCredit) earn(sectionBytes uint32, perLeg uint64) {
	c.newer += perLeg * uint64(sectionBytes/leastLegBytes)
}

func (c *verdictCredit) covers(verdicts uint64) bool { return verdicts <= c.older+c.newer }

func (c *verdictCredit) spend(verdicts uint64) {
	fromOlder := min(verdicts, c.older)
	c.older, c.newer = c.older-fromOlder, c.newer-(verdicts-fromOlder)
}

// lapse begins a period.
func (c *verdictCredit) lapse() { c.older, c.newer = c.newer, 0 }

// metered reports whether a slot's verdicts need credit. Under the legacy rules none was earned, so they are free
// until the last entry of those slots has had its time.
func metered(n *wire.Network, slot wire.Slot) bool {
	return !n.RulesAt(slot - min(slot, creditPeriod(n.Params))).Legacy()
}

// Refuses returns why a chain may not have a report in a slot, whatever it builds on, or nil. n is that slot's registry.
func (s *State) Refuses(n *wire.Network, slot wire.Slot, r *wire.Report) error {
	switch {
	case n.Suspended(r.Chain):
		return ErrSuspended
	case metered(n, slot) && !s.topics.at(r.Chain).credit.covers(uint64(len(r.Verdicts))):
		return ErrVerdicts
	case len(r.Withdrawals) > 0 && !s.topics.at(r.Chain).withdrawals.covers(withdrawalsCost(r)):
		return ErrVerdicts
	}
	return nil
}

// Code implements codec.Value.
func (c *verdictCredit) Code(coder *codec.Coder) {
	codec.Uint(coder, &c.older)
	codec.Uint(coder, &c.newer)
}
