package wire

import (
	"maps"
	"slices"

	"harborline.example/harborline/internal/base/codec"
)

// Withdrawal asks the log to end a bundle that keeps other calls waiting on the reporting chain.
//
// No slice shows it. The ledger instead casts a no in the name of each overdue chain whose leg does not decide. Chains and
// clients count only a chain's first verdict, so that no ends the bundle unless the chain's own verdict came before it.
type Withdrawal struct {
	Place Place
	// Header is the bundle's, encoded. Its hash is the id, so no chain can mislead the ledger about which leg decides.
	Header []byte
}

const (
	// MaxWithdrawals is how many one report may have.
	MaxWithdrawals = 512
	// WithdrawalsPerLeg is how many of an honest chain's the log admits for one entry: one for each of the WithdrawalTurns.
	WithdrawalsPerLeg = 2
)

// Withdrawn is the reason in a no that the ledger casts.
var Withdrawn = Reason{Cause: TimedOut, Detail: "its verdict was overdue while other calls waited for the bundle"}

// WithdrawalTurns says when a bundle's missing verdicts become overdue: in any slot after these.
type WithdrawalTurns struct {
	// Silent is for a chain that has not reported on the bundle's slot, nor on any other for a heartbeat. One that is only
	// busy goes on reporting. The calls that wait still have some patience left.
	Silent Slot
	// Stalled is for any chain, since a leg's wait has ended by then, and its report has had the time to land. It is zero
	// if the bundle's only other leg decides, because such a leg may wait longer.
	Stalled Slot
}

// LegWait is how long a leg may wait for other calls while its bundle holds keys elsewhere.
func (p Params) LegWait() Slot { return p.Patience + (p.Patience+1)/2 }

// ReportMargin is the time that the rules leave a working chain's report to reach the log.
func (p Params) ReportMargin() Slot { return max(p.Patience, p.ReportAge/4) }

// TurnsToWithdraw returns those of a bundle with so many legs.
func (p Params) TurnsToWithdraw(place Place, legs int, decider ChainID) WithdrawalTurns {
	turns := WithdrawalTurns{Silent: place.Slot + max(p.Heartbeat, p.ReportMargin()*4/5)}
	if legs > 2 || decider == 0 {
		turns.Stalled = max(place.Slot+p.LegWait()+p.ReportMargin(), turns.Silent)
	}
	return turns
}

// Casting is what the answer to a block's withdrawals depends on.
type Casting struct {
	Params Params
	Slot   Slot
	Chains int // how many the registry has
	// LastReport gives the slot that a chain's newest report is of, and the one that admitted it. The block's own count.
	LastReport func(ChainID) (of, in Slot)
}

// For returns the noes for the withdrawals in a block's reports, as reports by ascending chain. Slices show them after the block's
// own, so a verdict in the same block comes first.
//
// It need not know who has voted, since a no for such a chain is ignored as its second verdict. It must never cast one for a
// deciding leg, whose chain may have built later verdicts on its yes. A no that counts stands for a yes that is missing, so the
// deciding leg has not run yet.
func (c Casting) For(reports []Report) (cast []Report) {
	noes := map[ChainID][]Verdict{}
	for i := range reports {
		r := &reports[i]
		for _, w := range r.Withdrawals {
			var h Header
			if codec.Decode(w.Header, &h) != nil || h.LegOn(r.Chain) < 0 {
				continue
			}
			no := Verdict{ID: h.ID(), Place: w.Place, Chains: h.Chains(), Reason: Withdrawn}
			for _, chain := range no.Chains {
				if chain != r.Chain && chain != h.Decider && c.overdue(chain, w.Place, &h) {
					noes[chain] = append(noes[chain], no)
				}
			}
		}
	}
	for _, chain := range slices.Sorted(maps.Keys(noes)) {
		for verdicts := range slices.Chunk(noes[chain], MaxVerdicts) {
			cast = append(cast, Report{Chain: chain, Verdicts: verdicts})
		}
	}
	return cast
}

// overdue reports whether a chain has had its time for a verdict. The log alone shows that, so no liar can blame a prompt chain.
func (c Casting) overdue(chain ChainID, place Place, h *Header) bool {
	if chain == Overview || uint64(chain) > uint64(c.Chains) || place.Slot >= c.Slot {
		return false
	}
	turns := c.Params.TurnsToWithdraw(place, len(h.Legs), h.Decider)
	of, in := c.LastReport(chain)
	silent := of < place.Slot && c.Slot > in+c.Params.Heartbeat
	return (c.Slot > turns.Silent && silent) || (turns.Stalled != 0 && c.Slot > turns.Stalled)
}

// Cast reports whether the ledger made this report of a slice, for withdrawals. It then has only noes, and says nothing of
// its chain's progress. No admitted report is of slot 0.
func (r *Report) Cast() bool { return r.Slot == 0 }

// MadeBy reports whether a report of a slice is one that a chain's executors signed.
func (r *Report) MadeBy(chain ChainID) bool { return r.Chain == chain && !r.Cast() }

// codeWithdrawals begins a report. The chain's number has a further bit if there are any, so other reports keep their bytes.
func (r *Report) codeWithdrawals(c *codec.Coder) {
	const hasAny = 1 << 32
	number := uint64(r.Chain)
	if len(r.Withdrawals) > 0 {
		number |= hasAny
	}
	if codec.Uint(c, &number); c.Decoding() {
		if r.Chain, r.Withdrawals = ChainID(number), nil; uint64(r.Chain) != number&^hasAny {
			c.Fail("a report's chain is out of range")
		}
	}
	if number&hasAny != 0 {
		if codec.List(c, &r.Withdrawals, MaxWithdrawals); len(r.Withdrawals) == 0 {
			c.Fail("a report lacks the withdrawals that it announces")
		}
	}
}

// Code implements codec.Value.
func (w *Withdrawal) Code(c *codec.Coder) {
	w.Place.Code(c)
	c.Bytes(&w.Header, MaxSubmissionBytes)
}
