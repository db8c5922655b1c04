package admission

import (
	"hash/maphash"
	"math"
	"strconv"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// seed keeps anyone from choosing whose account to share. Only the equality of hashes matters, so runs still replay.
var seed = maphash.MakeSeed()

// Caller is whoever hands submissions in: an API key or an address.
type Caller uint64

// CallerOf gives equal names the same Caller.
func CallerOf(name any) Caller { return Caller(maphash.Comparable(seed, name)) }

// String is a name that no other caller has.
func (c Caller) String() string { return "#" + strconv.FormatUint(uint64(c), 36) }

// Claim is what one leg takes of the gateway's window and of its chain's.
type Claim struct {
	caller Caller
	// The signer is not verified yet. A forger gains nothing by that, since each caller's senders are its own.
	sender uint64
	mark   mark // in the gateway's window
	bytes  int32
	chain  wire.ChainID
	weight uint8  // of its signature
	unpaid uint32 // gas
}

// NewClaim weighs a leg. It is safe for concurrent use.
func NewClaim(caller Caller, signer *sig.PublicKey, chain wire.ChainID, bytes int) Claim {
	return Claim{
		caller: caller, sender: maphash.Bytes(seed, signer[:]),
		bytes: int32(bytes), chain: chain, weight: uint8(sig.KindOf(signer).Weight()),
	}
}

// Caller is whoever handed the leg in.
func (c Claim) Caller() Caller { return c.caller }

// Sender is equal for the legs that one caller hands in for one signer and chain.
func (c Claim) Sender() uint64 { return c.sender + uint64(c.caller) + uint64(c.chain) }

func (c Claim) cost() int { return int(c.weight) + int(c.bytes)/costBytes }

// account is what is kept of a caller beside its flows.
type account struct {
	flows    int
	spent    spending // of the gateway's quota
	failures Failures
	// The weights of its signatures that did not hold: by Ed25519, and by wallets and passkeys.
	forged, forgedCostly ledger.Bucket
}

// flow is one caller's work for one chain. Windows, queues and quotas are shared among flows.
type flow struct {
	chain   *chain
	caller  Caller
	account *account
	spans   int // that have ended since it began

	// Its cost in the gateway's window, in the chain's, and in neither since it is parked.
	unsaved, flying, parked int
	spent                   spending // of the chain's quota
	queue
}

// flowOf gives a claim's caller one, unless it has one.
func (c *Control) flowOf(claim Claim) *flow {
	chain := c.wake(claim.chain)
	if f := chain.lastFlow; f != nil && f.caller == claim.caller {
		return f
	}
	f := chain.flows[claim.caller]
	if f == nil {
		f = &flow{chain: chain, caller: claim.caller, account: c.accounts[claim.caller]}
		if f.account == nil {
			f.account = new(account)
			c.accounts[claim.caller] = f.account
		}
		f.account.flows++
		chain.flows[claim.caller] = f
	}
	chain.lastFlow = f
	return f
}

// forgetCallers lets what callers have spent fade, and forgets those that have nothing left to their name.
func (c *Control) forgetCallers(now time.Time) {
	elapsed := now.Sub(c.swept).Abs()
	if elapsed < spanLasts {
		return
	}
	c.swept = now
	kept := spending(math.Exp(-float64(elapsed) / float64(ledger.QuotaBurst)))
	for _, chain := range c.awake {
		chain.lastFlow = nil
		for caller, f := range chain.flows {
			f.spans++
			if f.spent *= kept; f.flying+f.parked+f.waiting == 0 && f.spent.negligible(chain.quota) {
				f.account.flows--
				delete(chain.flows, caller)
			}
		}
	}
	for caller, a := range c.accounts {
		if a.spent *= kept; a.flows == 0 && a.spent.negligible(c.quota) && max(a.forged, a.forgedCostly, a.failures.debt).Debt(wire.TimeOf(now)) == 0 {
			delete(c.accounts, caller)
		}
	}
}

// forgedWeight is how much a caller's bad signatures may weigh in a second: some 2% of a core for the costly kinds, and 5% for Ed25519.
const forgedWeight = 1000

var errForged = refusal.New(refusal.OverQuota, "too many of the caller's signatures do not hold").After(time.Second)

// forgeries returns the bucket for a leg's kind of signature.
func (a *account) forgeries(claim Claim) *ledger.Bucket {
	if claim.weight > 1 {
		return &a.forgedCostly
	}
	return &a.forged
}

// Forged charges the check of a submission with a bad signature to its caller. Windows would not hold a forger back, since they learn only from
// what is saved.
func (c *Control) Forged(claims []Claim, now time.Time) {
	for _, claim := range claims {
		b := c.flowOf(claim).account.forgeries(claim)
		*b = b.Charge(wire.TimeOf(now), uint64(claim.weight), forgedWeight)
	}
}

// owesForForgeries reports whether a leg's caller has had too many bad signatures of its kind.
func (a *account) owesForForgeries(claim Claim, now time.Time) bool {
	return a.forgeries(claim).Debt(wire.TimeOf(now)) > time.Second
}
