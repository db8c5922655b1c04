package traffic

import (
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/protocol/wire"
)

// The shares of reads that are not a final read of one chain.
const (
	provisionalShare = 0.15
	snapshotShare    = 0.05
)

// Read is one read of the workload. If it has several questions, they are to be answered at one slot.
type Read struct {
	Provisional bool
	Questions   []Question
}

// Question is a query of one chain.
type Question struct {
	Chain wire.ChainID
	wire.Question

	keyless chainAccount // that it asks about
}

// Read returns read number i. It asks about what the submissions change, with their skews.
func (g *Generator) Read(i uint64) Read {
	r := newRandom(g.config.Seed, streamRead, i)
	kind := r.unit()
	if kind < snapshotShare && len(g.chains) > 1 {
		var read Read
		user := g.users.draw(&r)
		for _, chain := range g.shapes.draw(&r) {
			holder := bank.Holder{Account: g.keys.public(g.members[chain].near(user, &r))}
			read.Questions = append(read.Questions, g.question(chain, bank.QueryBalance, holder))
		}
		return read
	}
	return Read{Provisional: kind > 1-provisionalShare, Questions: []Question{g.drawQuestion(&r)}}
}

// drawQuestion asks about an account half of the time, and otherwise about a book, a table or a payee.
func (g *Generator) drawQuestion(r *random) Question {
	chain := g.anyChain.draw(r)
	holder := bank.Holder{Account: g.keys.public(g.sender(chain, r))}
	var keyless chainAccount
	switch name, own := g.chains[chain].App, r.chance(0.5); {
	case name == exchange.Name && own:
		return g.question(chain, exchange.QueryPositions, holder)
	case name == exchange.Name:
		return g.question(chain, exchange.QueryBook, exchange.Depth{Market: uint8(g.markets.draw(r))})
	case name == cards.Name && !own:
		return g.question(chain, cards.QueryTable, cards.At{Table: uint32(g.keysOf.draw(r))})
	case !own:
		holder.Account = g.payee(chain, r, &keyless)
	}
	q := g.question(chain, bank.QueryBalance, holder)
	q.keyless = keyless
	return q
}

func (g *Generator) question(chain int, query string, args any) Question {
	return Question{Chain: g.chains[chain].ID, Question: wire.Question{Query: query, Args: encode(args)}}
}
