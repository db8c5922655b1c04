package wire

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// MaxTail bounds the blocks of a LogEnd that are not final.
const MaxTail = 1024

var errBrokenChain = errors.New("the headers do not form a chain")

// LogEnd proves how far a log has come. A notarized block belongs to it, since it may have become final without the
// knowledge of any sequencer that survives.
type LogEnd struct {
	Final FinalHeader
	Tail  []BlockHeader // the blocks after Final, oldest first
	// Notarization has votes to notarize the last block of Tail, or a descendant of it.
	Notarization Finality
}

// Last is the header of the last block.
func (e *LogEnd) Last() *BlockHeader {
	if len(e.Tail) > 0 {
		return &e.Tail[len(e.Tail)-1]
	}
	return &e.Final.Header
}

// View ranks the ends of one log. The end with the highest view has every final block that any of them has.
func (e *LogEnd) View() View {
	if later := e.Notarization.Descendants; len(e.Tail) > 0 && len(later) > 0 {
		return later[len(later)-1].View
	}
	return e.Last().View
}

// Verify needs a Network that has learnt the hand-overs before the last block.
func (e *LogEnd) Verify(n *Network) error {
	if err := e.Final.Finality.Verify(n, &e.Final.Header); err != nil || len(e.Tail) == 0 {
		return err
	}
	hashes := e.hashes()
	for i := range e.Tail {
		if e.Tail[i].Parent != hashes[i] {
			return errBrokenChain
		}
	}
	for _, later := range e.Notarization.Descendants {
		if later.Slot != 0 { // or the end would have the rank of a block that it leaves out
			return errors.New("only the empty blocks after a hand-over may follow the end of a log")
		}
	}
	return verifyQueued(n, func(n *Network, batch *sig.Batch) error {
		return e.Notarization.queueVotes(n, Notarize, e.Last(), batch)
	})
}

// EndAt returns the end of the log at a final slot, with a proof that needs no later era. If the slot is final only by an
// era's record, that may be an end before it.
func (n *Network) EndAt(final FinalHeader) LogEnd {
	for _, e := range slices.Backward(n.lineup().eras) {
		switch slot, last := final.Header.Slot, e.Kept.Last().Slot; {
		case slot == last && len(e.Kept.Tail) > 0:
			return e.Kept
		case slot >= e.Kept.Final.Header.Slot && slot <= last:
			final = e.Kept.Final
		}
	}
	return LogEnd{Final: final}
}

// hashes lists those of Final and Tail.
func (e *LogEnd) hashes() []sig.Hash {
	all := []sig.Hash{e.Final.Header.Hash()}
	for i := range e.Tail {
		all = append(all, e.Tail[i].Hash())
	}
	return all
}

// Code implements codec.Value.
func (e *LogEnd) Code(c *codec.Coder) {
	e.Final.Code(c)
	codec.List(c, &e.Tail, MaxTail)
	e.Notarization.Code(c)
}
