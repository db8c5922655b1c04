package record

import (
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
)

// State reads a chain's keys. It gives nil for one without a value.
type State func(key string) []byte

// An account is four keys, so that a call of a contract holds neither its balance nor its nonce. All but code and counters are
// words, which are stored big-endian without leading zeros.

// NonceKey has an account's nonce.
func NonceKey(a common.Address) string { return "n/" + string(a[:]) }

// Nonce returns the account and its new nonce, if that is what the write is of.
func (w Write) Nonce() (_ common.Address, nonce uint64, ok bool) {
	address, ok := strings.CutPrefix(w.Key, "n/")
	if !ok {
		return common.Address{}, 0, false
	}
	return common.BytesToAddress([]byte(address)), new(uint256.Int).SetBytes(w.Value).Uint64(), true
}

// BalanceKey has what an account's purse lacks of its balance.
func BalanceKey(a common.Address) string { return "b/" + string(a[:]) }

// PurseKey is a counter with a part of an account's balance, from which its gas is paid.
func PurseKey(a common.Address) string { return "p/" + string(a[:]) }

// PurseUnit is a purse's, in wei.
const PurseUnit = 1_000_000

// CodeHashKey has the hash of an account's code, if it has any.
func CodeHashKey(a common.Address) string { return "h/" + string(a[:]) }

// CodeKey has the code with a hash. It is written once, and never deleted.
func CodeKey(hash common.Hash) string { return "c/" + string(hash[:]) }

// SlotKey has a word of a contract's storage.
func SlotKey(a common.Address, slot common.Hash) string { return "s/" + string(a[:]) + string(slot[:]) }

// OwnerOf returns the account whose storage, counter or balance a key has.
func OwnerOf(key string) (_ common.Address, is bool) {
	if len(key) < len("s/")+common.AddressLength || !slices.Contains([]string{"s/", "k/", "b/", "p/"}, key[:2]) {
		return common.Address{}, false
	}
	return common.Address([]byte(key[2:][:common.AddressLength])), true
}

// FeesKey is a counter of all the gas that has been paid for, on a chain with a recipient of fees.
const FeesKey = "fees"

// Word reads a key that holds one.
func (s State) Word(key string) *uint256.Int { return new(uint256.Int).SetBytes(s(key)) }

// Nonce is an account's.
func (s State) Nonce(a common.Address) uint64 { return s.Word(NonceKey(a)).Uint64() }

// Balance is an account's.
func (s State) Balance(a common.Address) *uint256.Int {
	sum := uint256.NewInt(s.Count(PurseKey(a)))
	return sum.Mul(sum, uint256.NewInt(PurseUnit)).Add(sum, s.Word(BalanceKey(a)))
}

// Code is an account's, or nil.
func (s State) Code(a common.Address) []byte {
	if hash := s(CodeHashKey(a)); hash != nil {
		return s(CodeKey(common.BytesToHash(hash)))
	}
	return nil
}

// Slot is a word of a contract's storage.
func (s State) Slot(a common.Address, slot common.Hash) common.Hash {
	return common.BytesToHash(s(SlotKey(a, slot)))
}

// Count reads a key that holds one of the chain's counters.
func (s State) Count(key string) uint64 {
	count, _ := app.DecodeCounter(s(key))
	return count
}

// A contract's counter has 256 bits, and the chain's have 63. So it is kept as limbs, each of which sums 16 bits of every
// amount. A limb has room for 2^47 of those.
const (
	Limbs    = 16
	LimbBits = 16
)

// LimbKey has one limb of a contract's counter. The lowest is 0.
func LimbKey(owner common.Address, name common.Hash, limb int) string {
	return "k/" + string(owner[:]) + string(name[:]) + string(rune(limb))
}

// Counter is the sum of a contract's counter, modulo 2^256.
func (s State) Counter(owner common.Address, name common.Hash) *uint256.Int {
	sum := new(uint256.Int)
	for limb := Limbs - 1; limb >= 0; limb-- {
		sum.Lsh(sum, LimbBits).AddUint64(sum, s.Count(LimbKey(owner, name, limb)))
	}
	return sum
}
