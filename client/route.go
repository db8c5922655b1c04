package client

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// route orders the gateways for a request.
type route struct {
	home  *link
	chain ChainID // spreads the chains of a lost gateway over the others
}

// A gateway is far if the round trip to it is over twice that to the nearest, and farBy more. That takes
// farTrips to tell, since the first includes making the connection, and any may meet a busy machine.
const farBy, farTrips = 20 * time.Millisecond, 3

// mostShare is the largest share of the traffic that one chain is assumed to have.
const mostShare = 0.25

// spread gives each chain its usual gateways: the least loaded so far, if a chain's traffic is in inverse proportion
// to its position in the registry. A chain has one, unless it would be more than one gateway's share. All clients
// with the same gateways agree, which keeps sections few.
func spread(chains int, links []*link) [][]*link {
	var total float64
	for chain := 1; chain <= chains; chain++ {
		total += 1 / float64(chain)
	}
	homes, load := make([][]*link, chains+1), make([]float64, len(links))
	homes[0] = links
	for chain := 1; chain <= chains; chain++ {
		pieces := math.Ceil(float64(len(links)) * min(1/total, mostShare) / float64(chain))
		for range int(pieces) {
			lightest := slices.Index(load, slices.Min(load))
			homes[chain] = append(homes[chain], links[lightest])
			load[lightest] += 1 / float64(chain) / pieces
		}
	}
	return homes
}

// near leaves out the gateways in other regions, each way to which would add to every wait.
func near(links []*link) []*link {
	nearest := time.Duration(math.MaxInt32)
	for _, l := range links {
		if l.leastTrip > 0 {
			nearest = min(nearest, l.leastTrip)
		}
	}
	return slices.DeleteFunc(slices.Clone(links), func(l *link) bool {
		return l.trips >= farTrips && l.leastTrip > 2*nearest+farBy
	})
}

// rehome runs with mu held, when a gateway has turned out to be nearer than was known.
func (c *Client) rehome() {
	f := *c.fleet.Load()
	byDistance := func(a, b *link) int { return cmp.Compare(a.leastTrip, b.leastTrip) }
	c.span = slices.SortedFunc(slices.Values(f.links), byDistance)[len(f.links)/2].leastTrip
	if usual := near(f.links); !slices.Equal(usual, f.usual()) {
		f.homes = spread(len(f.homes)-1, usual)
		c.fleet.Store(&f)
	}
}

func (c *Client) routeTo(chain ChainID) route { return c.routeFor(chain, 0) }

// routeFor keeps each sender at one of a chain's usual gateways, so that its calls stay in order. It deals the chains
// that were registered later out in turn.
func (c *Client) routeFor(chain ChainID, sender uint16) route {
	f := c.fleet.Load()
	if int(chain) >= len(f.homes) {
		return route{home: f.usual()[int(chain)%len(f.usual())], chain: chain}
	}
	return route{home: f.homes[chain][int(sender)%len(f.homes[chain])], chain: chain}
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
