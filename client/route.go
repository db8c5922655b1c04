package client

import (
	"slices"
	"time"
)

// route orders the gateways for a request.
type route struct {
	home  *link
	chain ChainID // spreads the chains of a lost gateway over the others
}

// spread gives each chain its usual gateway: the least loaded so far, if a chain's traffic is in inverse proportion
// to its position in the registry. All clients with the same gateways agree, which keeps sections few.
func spread(chains int, links []*link) []*link {
	homes, load := make([]*link, chains+1), make([]float64, len(links))
	homes[0] = links[0]
	for chain := 1; chain <= chains; chain++ {
		lightest := slices.Index(load, slices.Min(load))
		homes[chain] = links[lightest]
		load[lightest] += 1 / float64(chain)
	}
	return homes
}

// routeTo deals the chains that were registered later out in turn.
func (c *Client) routeTo(chain ChainID) route {
	f := c.fleet.Load()
	if int(chain) >= len(f.homes) {
		return route{home: f.links[int(chain)%len(f.links)], chain: chain}
	}
	return route{home: f.homes[chain], chain: chain}
}

// choice returns a route's gateways by preference, from rank 0. Its home may have left the registry.
func (c *Client) choice(r route, rank int) *link {
	links := c.links()
	n, home := len(links), slices.Index(links, r.home)
	if home < 0 {
		home = int(r.chain) % n
	}
	if rank %= n; rank == 0 {
		return links[home]
	}
	return links[(home+1+(int(r.chain)+rank)%(n-1))%n]
}

// choose returns the route's first gateway in the best condition, counting from a rank. It returns nil if none is
// connected.
func (c *Client) choose(r route, from int, now time.Duration) (best *link, rank int) {
	bestCondition := down
	for i := from; i < from+len(c.links()) && bestCondition < sound; i++ {
		if l := c.choice(r, i); l.condition(now) > bestCondition {
			best, rank, bestCondition = l, i%len(c.links()), l.condition(now)
		}
	}
	return best, rank
}
