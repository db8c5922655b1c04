package explorer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harborline.example/harborline/internal/protocol/wire"
)

// mark orders the outcomes of all chains: by slot, chain and index. The zero mark is past them all.
type mark struct {
	wire.Position
	chain wire.ChainID
}

func (m mark) compare(other mark) int {
	return cmp.Or(cmp.Compare(m.Slot, other.Slot), cmp.Compare(m.chain, other.chain), cmp.Compare(m.Index, other.Index))
}

func (m mark) String() string {
	if m.Slot == 0 {
		return ""
	}
	return fmt.Sprintf("%s-%d", m.Position, m.chain)
}

func parseMark(text string) (m mark, err error) {
	if text == "" {
		return m, nil
	}
	position, chain, _ := strings.Cut(text, "-")
	number, err := strconv.ParseUint(chain, 10, 32)
	if m.chain = wire.ChainID(number); err == nil {
		m.Position, err = wire.ParsePosition(position)
	}
	return m, err
}

// cursorOn gives a chain's outcomes that come before the mark.
func (m mark) cursorOn(chain wire.ChainID) wire.Position {
	switch {
	case m.Slot == 0 || chain == m.chain:
		return m.Position
	case chain < m.chain:
		return wire.Position{Slot: m.Slot + 1}
	}
	return wire.Position{Slot: m.Slot}
}

// bookmark is where a page of history begins.
type bookmark struct {
	mark
	// owed has a later mark for each chain that was left out of earlier pages, and has yet to catch up with the others.
	owed map[wire.ChainID]mark
}

func (b bookmark) markOf(chain wire.ChainID) mark {
	if m, owed := b.owed[chain]; owed {
		return m
	}
	return b.mark
}

// next follows a page of some chains that has all their outcomes down to end. The silent ones stay where they were.
func (b bookmark) next(end mark, answered, silent []wire.ChainID) bookmark {
	downToEnd := func(m mark) mark {
		if m.Slot == 0 || end.compare(m) < 0 {
			return end
		}
		return m
	}
	next := bookmark{downToEnd(b.mark), map[wire.ChainID]mark{}}
	for _, chain := range answered {
		next.owed[chain] = downToEnd(b.markOf(chain))
	}
	for _, chain := range silent {
		next.owed[chain] = b.markOf(chain)
	}
	maps.DeleteFunc(next.owed, func(_ wire.ChainID, m mark) bool { return m == next.mark })
	return next
}

// String writes "MARK~CHAIN_MARK~CHAIN_MARK".
func (b bookmark) String() string {
	parts := []string{b.mark.String()}
	for _, chain := range slices.Sorted(maps.Keys(b.owed)) {
		parts = append(parts, fmt.Sprintf("%d_%s", chain, b.owed[chain]))
	}
	return strings.Join(parts, "~")
}

func (e *explorer) parseBookmark(text string) (b bookmark, err error) {
	first, rest, hasOwed := strings.Cut(text, "~")
	if b.mark, err = parseMark(first); err != nil || !hasOwed {
		return b, err
	}
	b.owed = map[wire.ChainID]mark{}
	for part := range strings.SplitSeq(rest, "~") {
		digits, at, _ := strings.Cut(part, "_")
		number, err := strconv.ParseUint(digits, 10, 32)
		if err != nil || !e.network.HasChain(wire.ChainID(number)) {
			return b, fmt.Errorf("no chain has the number %.32q", digits)
		}
		if b.owed[wire.ChainID(number)], err = parseMark(at); err != nil {
			return b, err
		}
	}
	return b, nil
}
