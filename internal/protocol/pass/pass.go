// Package pass decides which legs a chain with sponsors takes. It needs the registry and no chain's state, so a gateway can
// refuse a leg before anything is stored.
//
// Executors run a leg whatever its pass. A leg's signer does not sign its pass, so a gateway could otherwise spoil one to use up an id.
package pass

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// Needed reports whether a chain wants a pass with a leg. A sponsor's own legs need none.
func Needed(chain *wire.Chain, leg *wire.Leg) bool {
	return len(chain.Options.Sponsors) > 0 && !slices.Contains(chain.Options.Sponsors, leg.Signer) && !bequeaths(chain, leg)
}

// bequeaths marks an owner's call with inherited keys. No option of the chain may keep that from opening it.
func bequeaths(chain *wire.Chain, leg *wire.Leg) bool {
	return leg.Method == authority.Inherit && leg.Signer == chain.Owner && len(leg.MoreCalls) == 0
}

// Check holds a leg, whose entry has so many bytes, to its chain's options. It leaves out the pass's signature and its rate.
func Check(chain *wire.Chain, leg *wire.Leg, bytes int, now wire.Time) *refusal.Error {
	if no := check(chain, leg, uint64(bytes), now); no != nil {
		return no.On(chain.Name)
	}
	return nil
}

func check(chain *wire.Chain, leg *wire.Leg, bytes uint64, now wire.Time) *refusal.Error {
	switch p, most := leg.Pass, uint64(chain.Options.MaxLegBytes); {
	case most != 0 && bytes > most && !bequeaths(chain, leg):
		return refusal.New(refusal.TooLarge, "the leg has %d bytes with its header, and the chain takes at most %d", bytes, most)
	case !Needed(chain, leg):
		return nil
	case p == nil:
		return refusal.New(refusal.NoPass, "the chain takes a leg only with a sponsor's pass for its signer")
	case !slices.Contains(chain.Options.Sponsors, p.Sponsor):
		return refusal.New(refusal.NoPass, "the pass is from %s, who is not one of the chain's sponsors", p.Sponsor)
	case p.Expiry < now:
		return refusal.New(refusal.NoPass, "the pass expired at %s", p.Expiry.Std().UTC().Format(time.RFC3339))
	case p.Calls == 0 || p.PeriodSeconds == 0:
		return refusal.New(refusal.NoPass, "the pass allows no calls, or has no period")
	case bytes > p.Bytes:
		return refusal.New(refusal.TooLarge, "the leg has %d bytes with its header, and its pass allows %d", bytes, p.Bytes)
	}
	return nil
}
