package admission

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/refusal"
)

// All gateways see a quota's debt in the log. A caller who has lately spent a whole burst may add to it only while it is
// under one burst, and one who has spent nothing up to one and a half. So the debt that a flood keeps up leaves room for
// callers who want less, at any gateway, and those who all want more get equal parts. The sequencers allow for that much,
// as long as no gateway has over a burst on its way.

var errQuota = refusal.New(refusal.OverQuota, "the byte quota is used up").After(retryAfter)

// quota is a chain's or the gateway's, as of the newest slot.
type quota struct {
	burst   float64 // in bytes; zero if there is no limit
	owed    float64 // in bytes
	unsaved int     // bytes that this gateway has accepted, and the log has not charged
}

func (q *quota) follow(bytesPerSecond uint64, debt time.Duration) {
	q.burst, q.owed = float64(bytesPerSecond)*ledger.QuotaBurst.Seconds(), float64(bytesPerSecond)*debt.Seconds()
}

// spending is the bytes that a caller has had accepted, fading with the time of a burst.
type spending float64

func (s spending) negligible(q quota) bool { return float64(s) <= q.burst/64 || q.burst == 0 }

// allows reports whether a caller who has spent so much may add to the debt.
func (q *quota) allows(spent spending) bool {
	unsaved, thrift := float64(q.unsaved), max(q.burst-float64(spent), 0)
	return q.burst == 0 || (unsaved < q.burst && q.owed+unsaved < q.burst+thrift/2)
}

// worthWaiting reports whether a caller would stay within an equal part, and the others' debt is soon paid.
func (q *quota) worthWaiting(spent spending, callers int) bool {
	return float64(spent) <= q.burst/float64(max(callers, 2)) &&
		q.owed+float64(q.unsaved) < q.burst*float64(ledger.QuotaBurst+mostPatience)/float64(ledger.QuotaBurst)
}

// judgeQuotas reports whether both of a leg's quotas allow it. If not it has to wait, or else is refused.
func (c *Control) judgeQuotas(f *flow, claim Claim) (allowed bool, _ *refusal.Error) {
	chain, bytes := f.chain, spending(claim.bytes)
	atChain, atGateway := chain.quota.allows(f.spent), c.quota.allows(f.account.spent)
	switch {
	case !atChain && !chain.quota.worthWaiting(f.spent+bytes, len(chain.flows)):
		return false, chain.errQuota
	case !atGateway && !c.quota.worthWaiting(f.account.spent+bytes, len(c.accounts)):
		return false, errQuota
	}
	return atChain && atGateway, nil
}

// OverQuota reports whether one of the quotas that these claims count against is used up for all callers.
func (c *Control) OverQuota(claims []Claim) bool {
	return !c.quota.allows(0) || slices.ContainsFunc(claims, func(claim Claim) bool { return !c.wake(claim.chain).quota.allows(0) })
}

// followQuotas must follow each slot, and each change of the registry.
func (c *Control) followQuotas() {
	c.quota.follow(c.net.Gateway(c.self).Quota, c.quotas.Gateway(c.self).Debt(c.view.Header.Time))
	for _, chain := range c.awake {
		c.followQuota(chain)
	}
}

func (c *Control) followQuota(chain *chain) {
	chain.quota.follow(c.net.Chain(chain.id).Quota, c.quotas.Chain(chain.id).Debt(c.view.Header.Time))
}
