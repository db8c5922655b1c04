package simulate

import (
	"maps"
	"time"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// indexer follows one chain through all disasters with a cursor, as the manual's recipe does. At the end it must have just the
// outcomes that the chain has.
type indexer struct {
	*believer
	chain  wire.ChainID
	cursor wire.Cursor
	rows   map[wire.Slot]wire.Outcomes
}

func newIndexer(r *run) *indexer {
	x := &indexer{believer: newBeliever(r), chain: pick(r, r.honestChains...), rows: map[wire.Slot]wire.Outcomes{}}
	x.cursor.Slot = 1
	x.poll()
	return x
}

func (x *indexer) poll() {
	x.After(200*ms, x.poll)
	x.onGateway(func(m *machine, g *gateway.Gateway) {
		from, cursor := accountOf(m, g), x.cursor
		if x.learn(m.learnt) != nil || x.goesBack() {
			return
		}
		cancel := g.Span(gateway.SpanRequest{Chain: x.chain, From: cursor.Slot}, func(reply *gateway.SpanReply, no *refusal.Error) {
			if no == nil && x.cursor == cursor {
				x.take(from(), reply)
			}
		})
		x.After(time.Second, func() {
			if m.Core == g {
				m.Do(cancel)
			}
		})
	})
}

func (x *indexer) goesBack() bool {
	back := x.network.RollbackOf(x.cursor)
	if back != nil {
		x.saw("disaster/an indexer goes back")
		maps.DeleteFunc(x.rows, func(slot wire.Slot, _ wire.Outcomes) bool { return slot > back.Kept })
		x.cursor, _ = wire.ParseCursor(back.Cursor) // the network has made it
	}
	return back != nil
}

func (x *indexer) take(from account, reply *gateway.SpanReply) {
	judge, err := x.judge(from)
	if err != nil || x.goesBack() || judge.Check(&reply.Span)[0] != nil {
		return
	}
	slots, _ := wire.SplitSpan(reply.Data) // the chain is honest
	for _, slot := range slots {
		x.rows[slot.Slot] = append(x.rows[slot.Slot], slot.Outcomes...)
	}
	x.cursor = judge.CursorAt(wire.Position{Slot: reply.Span.Statement.Until + 1})
	x.cursor.Whole = true
}

// check waits until the indexer has caught up, and compares it with the twin.
func (x *indexer) check() {
	head := x.witness.head
	if !x.await(func() string {
		if x.cursor.Slot > head && x.network.Era() == x.registry.Era() {
			return ""
		}
		return "the indexer is at " + x.cursor.String()
	}) {
		return
	}
	for slot := wire.Slot(1); slot <= head; slot++ {
		record, rows := x.log.twin(x.chain).records[slot], x.rows[slot]
		same := len(rows) == 0
		if record != nil && len(record.Pages) > 0 {
			same = len(rows) > 0 && rows.Tree().Root() == record.Tree.Root()
		}
		x.holds(exactIndex, same, "the indexer has %d outcomes of slot %d on chain %d, which are not the twin's", len(rows), slot, x.chain)
	}
}
