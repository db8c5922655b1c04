package ethereum

import (
	"context"
	"fmt"
	"math/big"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"harborline.example/harborline/evm/port"
)

// blocksPerQuestion is within what the usual nodes allow for one eth_getLogs.
const blocksPerQuestion = 1000

// Contract is a port's contract, as one Ethereum node shows it.
type Contract struct {
	Node    *ethclient.Client
	Address port.Address
}

// View is the contract at one block. Its first failure stays in Err, and later answers are zero.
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
	block, err := c.Node.HeaderByNumber(ctx, big.NewInt(tag.Int64()))
	if err != nil {
		return &View{Contract: c, Block: &types.Header{Number: new(big.Int)}, Err: fmt.Errorf("asking Ethereum for its %s block: %w", tag, err)}
	}
	return &View{Contract: c, Block: block, ctx: ctx}
}

func (v *View) call(method string, args ...any) (results []any) {
	if v.Err != nil {
		return nil
	}
	data, err := v.Node.CallContract(v.ctx, goethereum.CallMsg{To: new(common.Address(v.Address)), Data: must(ABI.Pack(method, args...))}, v.Block.Number)
	if err == nil && len(data) == 0 {
		v.Err = fmt.Errorf("block %d of Ethereum has no contract at %s", v.Block.Number, v.Address)
	} else if err == nil {
		results, err = ABI.Unpack(method, data)
	}
	if err != nil {
		v.Err = fmt.Errorf("asking the contract for %s: %w", method, err)
	}
	return results
}

// Read returns the first result of one of the contract's views.
func Read[T any](v *View, method string, args ...any) (value T) {
	if results := v.call(method, args...); len(results) > 0 {
		value = *abi.ConvertType(results[0], new(T)).(*T)
	}
	return value
}

// Number is Read for a uint256 that the contract keeps small.
func (v *View) Number(method string, args ...any) uint64 {
	if results := v.call(method, args...); len(results) > 0 {
		return results[0].(*big.Int).Uint64()
	}
	return 0
}

// Wardens returns the present ones.
func (v *View) Wardens() []port.Address {
	return addresses[port.Address](Read[[]common.Address](v, "getWardens"))
}

// Room is a token's daily cap, and how much of it can be deposited and paid out now.
type Room struct {
	Cap uint64 `json:"cap"`
	In  uint64 `json:"can_enter"`
	Out uint64 `json:"can_leave"`
}

// Room returns a token's.
func (v *View) Room(token port.Address) Room {
	if results := v.call("getToken", token); len(results) > 0 {
		return Room{results[1].(*big.Int).Uint64(), results[2].(*big.Int).Uint64(), results[3].(*big.Int).Uint64()}
	}
	return Room{}
}

// Owed is what a leaf has yet to be paid.
func (v *View) Owed(leaf Leaf, isExit bool) uint64 {
	return leaf.Amount + leaf.Tip - v.Number("paid", leaf.Hash(isExit))
}

// Scan reads the contract's entries in order. Set Next to the first that is wanted, and Block to one that is not after it.
type Scan struct {
	Next, Block uint64
}

// More returns some of the next entries that a view has, or none if it has no more.
func (s *Scan) More(v *View) (entries []port.Entry) {
	began := s.Block
	for count := Read[uint64](v, "entryCount"); v.Err == nil && s.Next <= count && len(entries) == 0; {
		last := min(s.Block+blocksPerQuestion-1, v.Block.Number.Uint64())
		if entries, v.Err = v.entriesIn(s.Block, last, s.Next); v.Err != nil {
			return nil
		} else if s.Next += uint64(len(entries)); len(entries) > 0 {
			s.Block = entries[len(entries)-1].BlockNumber // a node that has left a log out is asked for it again
		} else if last < v.Block.Number.Uint64() {
			s.Block = last + 1
		} else {
			s.Block, v.Err = began, fmt.Errorf("the Ethereum node has no log of entry %d: it must keep the logs of old blocks", s.Next)
		}
	}
	return entries
}

func (v *View) entriesIn(first, last, next uint64) (entries []port.Entry, _ error) {
	event := ABI.Events["Entered"]
	logs, err := v.Node.FilterLogs(v.ctx, goethereum.FilterQuery{
		FromBlock: new(big.Int).SetUint64(first), ToBlock: new(big.Int).SetUint64(last),
		Addresses: []common.Address{common.Address(v.Address)}, Topics: [][]common.Hash{{event.ID}},
	})
	for i := 0; err == nil && i < len(logs); i++ {
		if len(logs[i].Topics) != 2 || logs[i].Topics[1].Big().Uint64() != next+uint64(len(entries)) {
			continue
		}
		var fields []any
		if fields, err = event.Inputs.Unpack(logs[i].Data); err == nil {
			entries = append(entries, abi.ConvertType(fields[0], new(entry)).(*entry).forPort())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("reading the contract's entries: %w", err)
	}
	return entries, nil
}
