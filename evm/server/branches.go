package server

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"

	"harborline.example/harborline/evm/machine"
)

// A contract tells that an errand has lapsed by a comparison, which comes out one way until the end and the other way after it. One
// that only computes with the time, as for interest, makes the same decisions in each second.

// branches has what a run's comparisons gave, by their places in the code. Places may share an entry, so its size is fixed.
type branches [1 << 14]struct {
	trail uint64 // of the results in their order
	seen  uint8  // a bit for each result
	timed bool   // an operand was the time itself
}

func branchesOf(s machine.Setting, told func(machine.Setting) any) *branches {
	b := new(branches)
	s.OnInstruction = func(pc uint64, op byte, _, _ uint64, scope tracing.OpContext, _ []byte, _ int, err error) {
		if err == nil { // or its operands may be missing
			b.note(pc, vm.OpCode(op), scope, s.Time)
		}
	}
	told(s)
	return b
}

func (b *branches) note(pc uint64, op vm.OpCode, scope tracing.OpContext, now uint64) {
	var holds bool
	stack, top := scope.StackData(), len(scope.StackData())-1
	switch op {
	case vm.LT:
		holds = stack[top].Lt(&stack[top-1])
	case vm.GT:
		holds = stack[top].Gt(&stack[top-1])
	case vm.SLT:
		holds = stack[top].Slt(&stack[top-1])
	case vm.SGT:
		holds = stack[top].Sgt(&stack[top-1])
	case vm.EQ:
		holds = stack[top].Eq(&stack[top-1])
	case vm.ISZERO:
		holds = stack[top].IsZero()
	case vm.JUMPI:
		holds = stack[top-1].IsZero()
	default:
		return
	}
	const prime = 1099511628211
	address, result := scope.Address(), uint8(1)
	if holds {
		result = 2
	}
	place := &b[(uint64(crc32.ChecksumIEEE(address[:]))+pc)%uint64(len(b))]
	place.trail, place.seen = (place.trail+uint64(result))*prime, place.seen|result
	if op >= vm.LT && op <= vm.SGT && (stack[top].CmpUint64(now) == 0 || stack[top-1].CmpUint64(now) == 0) {
		place.timed = true
	}
}

// flipsIn reports whether a comparison comes out otherwise in a later run. Unless earlier is nil, those do not count that had been otherwise
// in that run too, but for those of the time itself: a loop over the bits of a time differs in every second.
func (b *branches) flipsIn(later, earlier *branches) bool {
	for i, place := range b {
		if place.trail != later[i].trail && place.seen|later[i].seen == 3 &&
			(earlier == nil || place.timed || earlier[i].trail == place.trail || earlier[i].seen == 0) {
			return true
		}
	}
	return false
}

// showsTime reports whether an answer has the time itself as a word, so that its caller could make the comparison.
func showsTime(answer any, now uint64) bool {
	word := binary.BigEndian.AppendUint64(make([]byte, 24), now)
	parts, _ := answer.([]any)
	return slices.ContainsFunc(parts, func(part any) bool {
		data, _ := part.([]byte)
		return bytes.Contains(data, word)
	})
}
