package traffic

import (
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Watched is the account that one client of the crowd watches, on each chain that funds it.
type Watched struct {
	Account sig.PublicKey
	Chains  []wire.ChainID
}

// Crowd draws a user for each of so many clients, evenly.
func (g *Generator) Crowd(clients int) []Watched {
	users, crowd := make([]int, clients), make([]Watched, clients)
	for i := range users {
		own := newRandom(g.config.Seed, streamCrowd, uint64(i))
		users[i] = own.below(g.config.Users)
	}
	for i, account := range g.keys.publics(users) {
		crowd[i].Account = account
		for rank, funded := range g.members {
			if funded.has(users[i]) {
				crowd[i].Chains = append(crowd[i].Chains, g.chains[rank].ID)
			}
		}
	}
	return crowd
}
