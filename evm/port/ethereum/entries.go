package ethereum

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/big"
	"slices"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"harborline.example/harborline/evm/port"
)

const (
	// mostBlocks is what one eth_getLogs asks for at first.
	mostBlocks = 1000
	// widenAfter is how many answers in a row double a range that has been narrowed.
	widenAfter = 8
)

// Numbered is an entry with its number.
type Numbered struct {
	Number uint64
	port.Entry
}

// reach finds out how many blocks a node gives logs for. Nodes limit blocks, logs, bytes or age, and share no error for that, so any
// failure halves the range.
type reach struct{ halvings, answers int }

// read returns the entries in one range of blocks, and its length. It has at most so many blocks, and first gives its start for a length.
func (r *reach) read(v *View, most uint64, first func(length uint64) uint64) (_ []Numbered, length uint64, _ error) {
	for {
		length = max(min(mostBlocks>>r.halvings, most), 1)
		request := func(ctx context.Context) ([]types.Log, error) {
			return v.Node.FilterLogs(ctx, goethereum.FilterQuery{
				FromBlock: new(big.Int).SetUint64(first(length)), ToBlock: new(big.Int).SetUint64(first(length) + length - 1),
				Addresses: []common.Address{common.Address(v.Address)}, Topics: [][]common.Hash{{ABI.Events["Entered"].ID}},
			})
		}
		ask := askOnce[[]types.Log]
		if length == 1 {
			ask = Ask
		}
		logs, err := ask(v.ctx, request)
		if err == nil {
			if r.answers++; r.answers%widenAfter == 0 {
				r.halvings = max(r.halvings-1, 0)
			}
			entries, err := entriesOf(logs)
			return entries, length, err
		} else if length == 1 { // so the range was not the reason
			*r = reach{}
			return nil, 0, fmt.Errorf("reading the contract's entries in block %d: %w", first(1), err)
		}
		for r.answers = 0; mostBlocks>>r.halvings >= length; {
			r.halvings++
		}
	}
}

func entriesOf(logs []types.Log) (entries []Numbered, _ error) {
	for _, log := range logs {
		fields, err := ABI.Events["Entered"].Inputs.Unpack(log.Data)
		if err != nil || len(log.Topics) != 2 {
			return nil, fmt.Errorf("the Ethereum node shows a malformed log in block %d", log.BlockNumber)
		}
		entries = append(entries, Numbered{log.Topics[1].Big().Uint64(), abi.ConvertType(fields[0], new(entry)).(*entry).forPort()})
	}
	return entries, nil
}

func errNoLog(number uint64) error {
	return fmt.Errorf("the Ethereum node has no log of entry %d: it must keep the logs of old blocks", number)
}

// Scan reads the contract's entries in order. Set Next to the first that is wanted, and Block to one that is not after it.
type Scan struct {
	Next, Block uint64
	reach       reach
	began       uint64 // the first block that it has passed since its last entry
}

// More returns some of the next entries, or none once it has given all the count that a view has.
func (s *Scan) More(v *View, count uint64) (entries []port.Entry, _ error) {
	for head := v.Block.Number.Uint64(); s.Next <= count && len(entries) == 0; {
		if s.began = cmp.Or(s.began, s.Block); s.Block > head {
			s.Block = s.began // a node that has left a log out is asked for it again
			return nil, errNoLog(s.Next)
		}
		found, length, err := s.reach.read(v, head-s.Block+1, func(uint64) uint64 { return s.Block })
		if err != nil {
			return nil, err
		}
		s.Block += length
		for _, e := range found {
			if e.Number == s.Next {
				entries, s.Next, s.Block, s.began = append(entries, e.Entry), s.Next+1, e.BlockNumber, 0
			}
		}
	}
	return entries, nil
}

// Uncounted gives the entries that the accepted statement does not count, with the newest first. So it needs no block before theirs.
func (v *View) Uncounted(s *State) iter.Seq2[Numbered, error] {
	return func(yield func(Numbered, error) bool) {
		var r reach
		for next, end := s.Entries, v.Block.Number.Uint64()+1; next > s.Accepted.Entries; {
			if end <= s.FirstBlock {
				yield(Numbered{}, errNoLog(next))
				return
			}
			found, length, err := r.read(v, end-s.FirstBlock, func(length uint64) uint64 { return end - length })
			if end -= length; err != nil {
				yield(Numbered{}, err)
				return
			}
			for _, e := range slices.Backward(found) {
				if e.Number != next || next == s.Accepted.Entries {
					continue
				} else if next--; !yield(e, nil) {
					return
				}
			}
		}
	}
}
