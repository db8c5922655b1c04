package ethereum

import (
	"context"
	"fmt"
	"math/big"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/port"
)

// View is the contract at one block. If Err says that the node has shown none, each question fails with that.
type View struct {
	*Contract
	Block *types.Header
	Err   error
	ctx   context.Context
}

// Final shows what no reorganization can undo.
func (c *Contract) Final(ctx context.Context) *View { return c.at(ctx, rpc.FinalizedBlockNumber) }

// Latest shows the newest block.
func (c *Contract) Latest(ctx context.Context) *View { return c.at(ctx, rpc.LatestBlockNumber) }

func (c *Contract) at(ctx context.Context, tag rpc.BlockNumber) *View {
	block, err := Ask(ctx, func(ctx context.Context) (*types.Header, error) {
		return c.Node.HeaderByNumber(ctx, big.NewInt(tag.Int64()))
	})
	if err != nil {
		return &View{Contract: c, Block: &types.Header{Number: new(big.Int)}, Err: fmt.Errorf("asking Ethereum for its %s block: %w", tag, err)}
	}
	return &View{Contract: c, Block: block, ctx: ctx}
}

func (v *View) run(call goethereum.CallMsg) ([]byte, error) {
	if v.Err != nil {
		return nil, v.Err
	}
	call.To = new(common.Address(v.Address))
	return Ask(v.ctx, func(ctx context.Context) ([]byte, error) { return v.Node.CallContract(ctx, call, v.Block.Number) })
}

func (v *View) call(method string, args ...any) (results []any, _ error) {
	data, err := v.run(goethereum.CallMsg{Data: must(ABI.Pack(method, args...))})
	if v.Err != nil {
		return nil, v.Err
	} else if err == nil && len(data) == 0 {
		return nil, fmt.Errorf("the Ethereum node shows no contract at %s, or none that is final yet", v.Address)
	} else if err == nil {
		results, err = ABI.Unpack(method, data)
	}
	if err != nil {
		return nil, fmt.Errorf("asking the contract at %s: %w", v.Address, err)
	}
	return results, nil
}

func get[T any](v *View, method string, args ...any) (value T, _ error) {
	results, err := v.call(method, args...)
	if err != nil {
		return value, err
	}
	return *abi.ConvertType(results[0], new(T)).(*T), nil
}

// State is all that the contract shows without being asked for a token, a leaf or an entry. Its times are in seconds.
type State struct {
	Network                    common.Hash
	Delay, Silence, FirstBlock uint64
	Guardian, Timelock         port.Address
	Wardens                    []port.Address
	Threshold                  uint64
	Entries, NextNumber        uint64
	Closed                     bool
	Accepted                   Statement
	AcceptedAt                 uint64
	// Proposed is nil unless a statement waits for its delay or a veto.
	Proposed   *Statement
	ProposedAt uint64
}

// State asks in one request, so it returns all or nothing.
func (v *View) State() (*State, error) {
	s, proposed, wardens := new(State), new(Statement), []common.Address(nil)
	fields := []struct {
		method string
		into   any
	}{
		{"network", (*[32]byte)(&s.Network)}, {"delay", &s.Delay}, {"silence", &s.Silence}, {"firstBlock", &s.FirstBlock},
		{"guardian", (*common.Address)(&s.Guardian)}, {"owner", (*common.Address)(&s.Timelock)}, {"getWardens", &wardens},
		{"threshold", &s.Threshold}, {"entryCount", &s.Entries}, {"nextNumber", &s.NextNumber}, {"closed", &s.Closed},
		{"getAccepted", &s.Accepted}, {"acceptedAt", &s.AcceptedAt}, {"getProposed", proposed}, {"proposedAt", &s.ProposedAt},
	}
	var calls [][]byte
	for _, field := range fields {
		calls = append(calls, ABI.Methods[field.method].ID)
	}
	answers, err := get[[][]byte](v, "multicall", calls)
	if err != nil {
		return nil, err
	} else if len(answers) != len(fields) {
		return nil, fmt.Errorf("%s is not a port's contract", v.Address)
	}
	for i, field := range fields {
		results, err := ABI.Unpack(field.method, answers[i])
		if err != nil {
			return nil, fmt.Errorf("the contract's %s: %w", field.method, err)
		} else if number, is := results[0].(*big.Int); is {
			results[0] = number.Uint64()
		}
		abi.ConvertType(results[0], field.into)
	}
	if s.Wardens = addresses[port.Address](wardens); s.ProposedAt != 0 && !s.Closed {
		s.Proposed = proposed
	}
	return s, nil
}

// HashAfter is the running hash of so many entries. It is zero if the block has fewer.
func (v *View) HashAfter(entries uint64) (common.Hash, error) {
	return get[common.Hash](v, "hashAfter", entries)
}

// Refunded reports whether a deposit has gone back to its sender.
func (v *View) Refunded(number uint64) (bool, error) { return get[bool](v, "refunded", number) }

// Room is a token's daily cap, and how much of it can be paid out now.
type Room struct{ Cap, Out uint64 }

// Room returns a token's.
func (v *View) Room(token port.Address) (Room, error) {
	results, err := v.call("getToken", token)
	if err != nil {
		return Room{}, err
	}
	return Room{results[1].(*big.Int).Uint64(), results[3].(*big.Int).Uint64()}, nil
}

// Owed is what a leaf has yet to be paid.
func (v *View) Owed(leaf Leaf, isExit bool) (uint64, error) {
	results, err := v.call("paid", leaf.Hash(isExit))
	if err != nil {
		return 0, err
	}
	return leaf.Amount + leaf.Tip - results[0].(*big.Int).Uint64(), nil
}

// Read returns the first result of any of the contract's views, for tests. A failure stays in Err, and gives zero.
func Read[T any](v *View, method string, args ...any) (value T) {
	value, v.Err = get[T](v, method, args...)
	return value
}

// Wardens is Read for the present ones.
func (v *View) Wardens() []port.Address {
	return addresses[port.Address](Read[[]common.Address](v, "getWardens"))
}
