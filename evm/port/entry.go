package port

import (
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/app"
)

// Address is one on Ethereum.
type Address common.Address

func (a Address) String() string { return common.Address(a).Hex() }

// MarshalText writes the checksum too.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText refuses a wrong checksum, since money that is sent to a mistyped address is gone. Text in one case has none.
func (a *Address) UnmarshalText(text []byte) error {
	if err := (*common.Address)(a).UnmarshalText(text); err != nil {
		return fmt.Errorf("an address is 0x and 40 hex digits, and %+.50q is not", text)
	}
	if digits := string(text[2:]); digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && digits != a.String()[2:] {
		return fmt.Errorf("the address %s has a wrong checksum, so it must be mistyped: copy it again", text)
	}
	return nil
}

// Account is that of the wallet with this address.
func (a Address) Account() app.Account {
	return app.Account(append(a[:], walletPadding...))
}

const walletPadding = "\xee\xee\xee\xee\xee\xee\xee\xee\xee\xee\xee\xee"

// WalletOf returns the address of an account's first key, if that is a wallet.
func WalletOf(account app.Account) (Address, bool) {
	return Address(account[:len(Address{})]), string(account[len(Address{}):]) == walletPadding
}

// Kind says what an Entry is. Port.sol lists the fields that each uses.
type Kind uint8

// The kinds, in the contract's order.
const (
	Deposit Kind = iota
	Token
	Wardens
	Receiver
	Accepted
	Dropped
	Closed
)

// Entry is one thing that has happened to the contract. Entries are numbered from 1.
type Entry struct {
	Kind        Kind        `json:"kind"`
	Token       Address     `json:"token,omitzero"`
	Who         Address     `json:"who,omitzero"`
	Account     app.Account `json:"account,omitzero"`
	Amount      uint64      `json:"amount"`
	Symbol      string      `json:"symbol,omitempty"`
	Wardens     []Address   `json:"wardens,omitempty"`
	BlockNumber uint64      `json:"block"`
	Time        uint64      `json:"time"`
}
