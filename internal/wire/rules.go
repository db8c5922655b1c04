package wire

// Rules numbers the versions of all that decides what a slot may hold and what its calls do. The log says which
// version each slot has, so that old slots replay to the same roots for ever.
type Rules uint8

const (
	// LegacyRules are those of release 0.1.0. They are kept only to replay its slots.
	LegacyRules Rules = 1
	// NewestRules are those of a new network.
	NewestRules Rules = 2
)

// Legacy reports whether these are the LegacyRules. The zero value is not.
func (r Rules) Legacy() bool { return r == LegacyRules }

// RulesAt returns the rules of a slot. Those of slot 0 built the chains' first states.
func (n *Network) RulesAt(Slot) Rules { return Rules(n.Genesis.Version) }
