package server

import (
	"context"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline.example/harborline/internal/base/codec"
)

// term stands for a log's address, or for one of its topics with its position. Two that collide only cost a needless read.
type term uint64

// termOf takes position 0 for an address, and counts topics from 1.
func termOf(position int, bytes []byte) term { return term(xxhash.Sum64(bytes) + uint64(position)) }

// txIndexes are those of some of a block's transactions, in rising order.
type txIndexes []uint32

// Code implements codec.Value.
func (list *txIndexes) Code(c *codec.Coder) { codec.Uints(c, (*[]uint32)(list), math.MaxInt32) }

func termsIn(txs []*minedTx) map[term]txIndexes {
	terms := make(map[term]txIndexes, len(txs))
	for i, m := range txs {
		note := func(t term) {
			if list := terms[t]; len(list) == 0 || list[len(list)-1] != uint32(i) {
				terms[t] = append(list, uint32(i))
			}
		}
		for _, l := range m.record.Logs {
			note(termOf(0, l.Address[:]))
			for position := range l.Topics {
				note(termOf(1+position, l.Topics[position][:]))
			}
		}
	}
	return terms
}

const noBlock = math.MaxUint64

// termCursor is at the next block that has a term. It starts at block 0, which has no logs.
type termCursor struct {
	term    term
	block   uint64
	indexes []byte
}

// condition is met by any of its terms.
type condition []termCursor

// seek returns the first block from one on that meets the condition, or noBlock.
func (c condition) seek(d *disk, from uint64) uint64 {
	first := uint64(noBlock)
	for i := range c {
		at := &c[i]
		if at.block < from {
			key, data := d.first(numberKey(tableLogs, uint64(at.term), from), numberKey(tableLogs, uint64(at.term), noBlock))
			if at.block, at.indexes = noBlock, data; key != nil {
				_, at.block = numbersIn(key)
			}
		}
		first = min(first, at.block)
	}
	return first
}

// indexesIn takes the block that seek has returned.
func (c condition) indexesIn(d *disk, block uint64) (all txIndexes) {
	for _, at := range c {
		if at.block == block {
			var indexes txIndexes
			d.check(codec.Decode(at.indexes, &indexes))
			all = append(all, indexes...)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// candidates visits the transactions from one block up to before another that meet all conditions, of which there must be one.
// The conditions leap over each other's gaps, so the cost follows the rarest of them, and not the range.
func (d *disk) candidates(ctx context.Context, conditions []condition, from, end uint64, visit func(*minedTx) error) error {
	for number := max(from, 1); number < end && ctx.Err() == nil; {
		sought := number
		for _, c := range conditions {
			if number < end {
				number = c.seek(d, number)
			}
		}
		if number != sought {
			continue
		}
		indexes := conditions[0].indexesIn(d, number)
		for _, c := range conditions[1:] {
			others := c.indexesIn(d, number)
			indexes = slices.DeleteFunc(indexes, func(i uint32) bool { _, found := slices.BinarySearch(others, i); return !found })
		}
		b := d.block(number)
		for _, i := range indexes {
			if err := visit(d.transactionAt(b, uint(i))); err != nil {
				return err
			}
		}
		number++
	}
	return ctx.Err()
}
