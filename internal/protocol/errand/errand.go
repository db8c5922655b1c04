// Package errand has the bytes of errands: bundles that a program has placed, and that anybody may carry.
//
// An errand is JSON, and its id is the hash of exactly those bytes. Its home announces them in events. Every leg of its bundle is
// the call named Call, with those bytes as its arguments. Package app has the rules by which chains judge such a leg.
//
// A courier needs to know these:
//
//  1. The home announces the bytes in parts, and counts the errand as open. Its id is the SHA-256 of "harborline/errand/1", a zero
//     byte and those bytes. The home's events also name one fixed account, the board, whose history is its list of errands.
//  2. Any key may sign a leg. The leg fails as errand_shape unless the header has just the errand's chains, in order, and its deciding
//     leg and open amounts. It fails as unknown_method in a bundle that was ordered before version 6 of the rules.
//  3. The home's leg fails as no_errand unless the errand is open and its end has not come. It closes the errand, and sends
//     {"_errand":"ID"} to each other chain.
//  4. Every other leg needs that message. No application can send or receive one that begins so.
//  5. Each leg makes its calls as the party, and its result lists theirs.
package errand

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// The built-in calls.
const (
	Call  = wire.ErrandCall // every leg of an errand's bundle makes it
	Lapse = "_lapse"        // the home makes it at the errand's end
	// Answer is the one built-in call that a party may make. It sends a query's answer, and acts for nobody.
	Answer = "_answer"
)

// Limits of one errand.
const (
	MaxBytes = 4 << 10
	MaxLife  = 10 * time.Minute
	MaxDepth = 4
)

// Terms are all that an errand says.
type Terms struct {
	Home    wire.ChainID `json:"home"`
	Party   string       `json:"party"`
	Until   wire.Time    `json:"until"` // the first time of its home at which it cannot be carried
	Depth   uint8        `json:"depth"` // 1, or one more than that of the errand in which it was placed
	Memo    string       `json:"memo,omitempty"`
	Decider wire.ChainID `json:"decider,omitempty"`
	Amounts []Amount     `json:"amounts,omitempty"`
	Legs    []Leg        `json:"legs"`
}

// Amount is a wire.OpenAmount in JSON.
type Amount struct {
	Name   string       `json:"name"`
	Setter wire.ChainID `json:"setter"`
	Min    uint64       `json:"min"`
	Max    uint64       `json:"max"`
}

// Leg is what the party does on one chain. The home's may be nothing.
type Leg struct {
	Chain wire.ChainID `json:"chain"`
	Calls []Step       `json:"calls,omitempty"`
}

// Step is one call of a Leg.
type Step struct {
	Method string          `json:"call"`
	Args   json.RawMessage `json:"args,omitempty"`
}

// IDOf returns the id of an errand's bytes.
func IDOf(data []byte) sig.Hash { return sig.DigestBytes("harborline/errand/1", data) }

// PartyAccount is a party's account on every chain. Nobody has its key.
func PartyAccount(home wire.ChainID, party string) sig.PublicKey {
	if address, _ := hex.DecodeString(strings.TrimPrefix(party, "0x")); len(address) == addressBytes && PartyOf([addressBytes]byte(address)) == party {
		return AddressAccount(home, [addressBytes]byte(address))
	}
	return sig.PublicKey(sig.DigestBytes("harborline/party/1", append(binary.BigEndian.AppendUint32(nil, uint32(home)), party...)))
}

const addressBytes = 20

// PartyOf is the name of the party that an address is on an EVM chain.
func PartyOf(address [addressBytes]byte) string { return "0x" + hex.EncodeToString(address[:]) }

// AddressAccount is the PartyAccount of such a party. It shows the address, so that its home can credit any payment to it there. The home's
// number and a tag follow, which a key would need 2^96 tries to have.
func AddressAccount(home wire.ChainID, address [addressBytes]byte) (account sig.PublicKey) {
	copy(account[:], address[:])
	binary.BigEndian.PutUint32(account[addressBytes:], uint32(home))
	copy(account[addressBytes+4:], "\xdd\xdd\xdd\xdd\xdd\xdd\xdd\xdd")
	return account
}

// Chains lists those of the legs, in order.
func (t *Terms) Chains() (chains []wire.ChainID) {
	for _, leg := range t.Legs {
		chains = append(chains, leg.Chain)
	}
	return chains
}

// OpenAmounts are those that the bundle's header must have.
func (t *Terms) OpenAmounts() (amounts wire.OpenAmounts) {
	for _, a := range t.Amounts {
		amounts = append(amounts, wire.OpenAmount(a))
	}
	return amounts
}

// Check returns why no bundle could have the terms, if that is so.
func (t *Terms) Check() error {
	h := wire.Header{Amounts: t.OpenAmounts()}
	for _, leg := range t.Legs {
		if leg.Chain == 0 || h.LegOn(leg.Chain) >= 0 {
			return errors.New("each leg of an errand needs a chain of its own")
		} else if len(leg.Calls) > wire.MaxLegCalls {
			return fmt.Errorf("a leg has at most %d calls", wire.MaxLegCalls)
		}
		if at := slices.IndexFunc(leg.Calls, Step.unfit); at >= 0 {
			return fmt.Errorf("an errand makes only an application's own calls, and not %+.20q", leg.Calls[at].Method)
		}
		h.Legs = append(h.Legs, wire.LegRef{Chain: leg.Chain})
	}
	switch {
	case len(t.Party) == 0 || len(t.Party) > wire.MaxNameBytes || !utf8.ValidString(t.Party):
		return fmt.Errorf("a party's name is a text of 1 to %d bytes", wire.MaxNameBytes)
	case len(t.Legs) > wire.MaxLegs || h.LegOn(t.Home) < 0:
		return fmt.Errorf("an errand has at most %d chains, with its home", wire.MaxLegs)
	case t.Depth == 0 || t.Depth > MaxDepth:
		return fmt.Errorf("errands can be placed inside each other only %d deep", MaxDepth)
	case t.Decider != 0 && (len(t.Legs) == 1 || h.LegOn(t.Decider) < 0):
		return errors.New("the deciding leg must be one of several legs")
	}
	return h.CheckAmounts()
}

// unfit keeps a party from the built-in calls, and so from gaining a key. Their names are too long, or begin with an underscore.
func (s Step) unfit() bool {
	return s.Method == "" || len(s.Method) > wire.MaxNameBytes || (strings.HasPrefix(s.Method, "_") && s.Method != Answer)
}

const wordMark = `{"_errand":"`

// Word is the message by which a home vouches for an errand to each of its other chains.
func Word(id sig.Hash) []byte { return fmt.Appendf(nil, `%s%x"}`, wordMark, id[:]) }

// IsWord reports whether a message could pass for a Word. No application may send or receive such a one.
func IsWord(message []byte) bool { return bytes.HasPrefix(message, []byte(wordMark)) }
