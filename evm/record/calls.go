package record

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// The methods of an EVM chain.
const (
	// MethodTx takes the bytes of a signed Ethereum transaction. The submission's own signer only carries it, and has no authority.
	// Its result is Records.
	MethodTx = wire.EVMTransaction
	// MethodCalls takes a Leg, and returns a LegResult.
	MethodCalls = wire.EVMCalls
	// MethodTick does nothing. Its outcome closes a block, or makes an empty one.
	MethodTick = wire.EVMTick
)

// IsLeg reports whether a method's result is a LegResult, unless it is empty. That of an errand is.
func IsLeg(method string) bool { return method == MethodCalls || method == wire.ErrandCall }

// Limits of one Leg.
const (
	MaxCalls  = 16
	MaxLegGas = wire.MaxEVMLegGas
)

// Leg is calls from the address of the leg's signer. Each pays for its gas, and none uses a nonce.
type Leg struct {
	Deposit     bool   `json:"deposit,omitempty" doc:"first credit the next payment from the coin's chain"`
	Calls       []Call `json:"calls,omitempty" doc:"all succeed, or the bundle aborts"`
	LateDeposit bool   `json:"lateDeposit,omitempty" doc:"like deposit, but after those calls, so any leg may get an open amount"`
	Then        []Call `json:"then,omitempty" doc:"run once open amounts are credited, and may fail without aborting the bundle"`
}

// AllCalls lists its Calls and its Then.
func (l *Leg) AllCalls() (all []*Call) {
	for _, calls := range [][]Call{l.Calls, l.Then} {
		for i := range calls {
			all = append(all, &calls[i])
		}
	}
	return all
}

// Call is one call of a Leg.
type Call struct {
	To       common.Address `json:"to"`
	Value    *uint256.Int   `json:"value,omitempty" doc:"in wei, as a string"`
	Function string         `json:"function,omitempty" doc:"such as transfer(address,uint256)"`
	Args     []any          `json:"args,omitempty" doc:"of the function: strings, and lists for arrays and tuples"`
	Data     hexutil.Bytes  `json:"data,omitempty" doc:"in place of function and args, which a wallet's user can read"`
	Gas      uint64         `json:"gas,omitempty" doc:"by default all that the leg has left"`
}

// LegResult is what a Leg did.
type LegResult struct {
	Calls   []CallResult `json:"calls,omitempty"`
	Then    []CallResult `json:"then,omitempty"`
	Records []byte       `json:"records"`
}

// MaxOutputBytes is how much of a call's return data its CallResult has.
const MaxOutputBytes = 1024

// CallResult is what a Call did.
type CallResult struct {
	Failed bool          `json:"failed,omitempty"`
	Gas    uint64        `json:"gas" doc:"the most that any of its runs used, before refunds"`
	Output hexutil.Bytes `json:"output,omitempty"`
}

// AddressOf is the address for which an account signs legs, and gets deposits.
func AddressOf(account app.Account) common.Address {
	if sig.KindOf(&account) == sig.Ethereum {
		return common.Address(account[:common.AddressLength])
	}
	return common.BytesToAddress(crypto.Keccak256([]byte("harborline/address/1"), account[:]))
}

// unsignable is an s that tools decode, since it is in range and lacks the top bit. It is over half of the curve's order, so no signed
// transaction can have the hash of a leg's call.
var unsignable = new(big.Int).Rsh(common.MaxHash.Big(), 1)

// firstLegNonce is far beyond any wallet's, since tools take a mined transaction with their sender and nonce for a replacement of
// their own. Indexers keep nonces in 31 bits.
const firstLegNonce = 2_147_483_000

// Transaction decodes the record's. A leg's call is shown as an ordinary transaction, so that every tool can decode it. It has
// its bundle's id as r, and its record's position in its nonce. The rules are those of the outcome's slot.
func (list Records) Transaction(i int, method string, id wire.ID, rules wire.Rules) (*types.Transaction, error) {
	tx := new(types.Transaction)
	if err := tx.UnmarshalBinary(list[i].Tx); err != nil || !IsLeg(method) {
		return tx, err
	} else if rules > wire.NewestRules { // they may show the call otherwise, and all servers must give it one hash
		return nil, wire.ErrNewerRules
	}
	nonce := uint64(i)
	if !quirk.Of(quirk.Under(rules)).LowLegNonces {
		nonce += firstLegNonce
	}
	return types.NewTx(&types.DynamicFeeTx{
		ChainID: tx.ChainId(), To: tx.To(), Value: tx.Value(), Data: tx.Data(), Gas: tx.Gas(), GasFeeCap: tx.GasFeeCap(),
		R: new(big.Int).SetBytes(id[:]), S: unsignable, Nonce: nonce,
	}), nil
}
