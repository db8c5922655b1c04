package recovery

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// Each gateway may have maxGuestQuestions waiting. Further ones are dropped.
	maxGuestQuestions = 64
	// An answer is looked after every guestTick, and is followed by a rest of guestRest times what it took.
	guestTick, guestRest = 2 * time.Millisecond, 3
)

// Guests serves the gateways that ask for state and history in observers' places. It answers one question at a time, takes the
// gateways in turn, and rests after each answer. So all observers together take at most a quarter of a core and of the disk's time.
type Guests struct {
	disk    *disk
	courier *Courier
	genesis func() ([]byte, error)

	all     []*guest
	turn    int
	serving bool

	data     []byte // of the genesis, while it is being asked for
	dataUsed bool   // since the last chores
	loading  bool
}

type guest struct {
	offer
	questions []wire.Message
}

// NewGuests comes after Start.
func (c *Checkpointer) NewGuests(courier *Courier) *Guests {
	return &Guests{disk: &c.disk, courier: courier, genesis: c.backfill.origin.Data}
}

// Receive takes a gateway's wire.Relayed question.
func (g *Guests) Receive(from wire.NodeID, question wire.Message) {
	for len(g.all) <= int(from.Index) {
		g.all = append(g.all, &guest{offer: offer{disk: g.disk, to: wire.NodeID{Role: wire.RoleGateway, Index: uint8(len(g.all))}}})
	}
	if asker := g.all[from.Index]; len(asker.questions) < maxGuestQuestions {
		asker.questions = append(asker.questions, question)
	}
	if !g.serving {
		g.serveNext()
	}
}

func (g *Guests) serveNext() {
	g.serving = false
	for range g.all {
		g.turn = (g.turn + 1) % len(g.all)
		if asker := g.all[g.turn]; len(asker.questions) > 0 {
			question := asker.questions[0]
			g.serving, asker.questions = true, asker.questions[1:]
			g.answer(asker, question)
			g.rest(asker, leastCost(question))
			return
		}
	}
}

// leastCost is what it takes to send a piece of history, which may be in memory already.
func leastCost(question wire.Message) time.Duration {
	const byteCost = 4 * time.Nanosecond
	if m, ok := question.(*wire.AskRecords); ok {
		return time.Duration(min(m.Length, maxPieceBytes)) * byteCost
	}
	return 0
}

func (g *Guests) rest(asker *guest, took time.Duration) {
	if asker.reading > 0 || asker.serving || g.loading || g.courier.serving[asker.to] {
		g.disk.cfg.After(guestTick, func() { g.rest(asker, took+guestTick) })
	} else {
		g.disk.cfg.After(min(guestRest*took, time.Second), g.serveNext)
	}
}

func (g *Guests) answer(asker *guest, question wire.Message) {
	switch m := question.(type) {
	case *wire.AskSnapshot:
		asker.offerSnapshot()
	case *wire.AskSnapshotPart:
		asker.servePart(m)
	case *wire.AskRecords:
		asker.serveRecords(m)
	case *wire.AskCheckpointPiece:
		g.courier.serve(asker.to, m)
	case *wire.AskGenesisPiece:
		g.serveGenesis(asker.to, m)
	}
}

func (g *Guests) serveGenesis(to wire.NodeID, m *wire.AskGenesisPiece) {
	data := g.data
	var err error
	g.loading = true
	g.disk.cfg.Work(func() {
		if data == nil {
			data, err = g.genesis()
		}
	}, func() {
		if g.loading = false; err == nil {
			g.data, g.dataUsed = data, true
			rest := data[min(uint64(m.Index)*wire.GenesisPieceBytes, uint64(len(data))):]
			g.disk.cfg.Send(&wire.GenesisPiece{AskGenesisPiece: *m, Data: rest[:min(len(rest), wire.GenesisPieceBytes)]}, to)
		}
	})
}

// Chores frees what is no longer asked for. It is called every ChoresEvery.
func (g *Guests) Chores() {
	for _, asker := range g.all {
		asker.forgetUnused()
	}
	if !g.dataUsed {
		g.data = nil
	}
	g.dataUsed = false
}
