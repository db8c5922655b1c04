package client

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// fleet is the gateways in use. It is replaced whole when the registry's gateways change, which are near, or which is the home.
type fleet struct {
	revision uint32 // of the members
	links    []*link
	homes    [][]*link // by ChainID: the usual gateways of each chain in the genesis
	busy     bool
	home     route // of a client that is not busy
	settled  bool  // all its requests go there
}

// usual returns the gateways that are near enough to be some chain's.
func (f *fleet) usual() []*link { return f.homes[0] }

// follow brings the fleet up to the registry, with connect for each new gateway. If the registry lists none that the
// options allow, nothing changes.
func (d *dispatcher) follow(connect func(index int, url string) *link) {
	if f := d.fleet(); len(f.links) > 0 && f.revision == d.network.LineupRevision() {
		return
	}
	d.lock()
	defer d.unlock()
	n, old := d.network.Clone(), d.fleet()
	next := &fleet{revision: n.LineupRevision(), busy: old.busy || d.options.AllGateways, home: old.home, settled: old.settled}
	for _, id := range n.Gateways().Held() {
		index := int(id.Index)
		url := cmp.Or(d.options.URLs[index], n.Gateway(id.Index).URL)
		if at := slices.IndexFunc(old.links, func(l *link) bool { return l.index == index && l.url == url }); at >= 0 {
			next.links = append(next.links, old.links[at])
		} else if !d.closed && (len(d.options.Gateways) == 0 || slices.Contains(d.options.Gateways, index)) {
			next.links = append(next.links, connect(index, url))
		}
	}
	if len(next.links) == 0 {
		next.links = old.links
	}
	next.homes = spread(len(n.Genesis.Chains), near(next.links))
	d.changeFleet(func(f *fleet) { *f = *next })
	for _, l := range old.links {
		if !slices.Contains(next.links, l) {
			l.retire()
		}
	}
}

// route orders the gateways for a request.
type route struct {
	home *link
	step int // spreads the traffic of a lost gateway over the others
}

// A gateway is far if the round trip to it is over twice that to the nearest, and farBy more. That takes
// farTrips to tell, since the first includes making the connection, and any may meet a busy machine.
const farBy, farTrips = 20 * time.Millisecond, 3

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
		pieces := math.Ceil(float64(len(links)) / total / float64(chain))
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
func (d *dispatcher) rehome() {
	f := d.fleet()
	byDistance := func(a, b *link) int { return cmp.Compare(a.leastTrip, b.leastTrip) }
	d.span = slices.SortedFunc(slices.Values(f.links), byDistance)[len(f.links)/2].leastTrip
	if usual := near(f.links); !slices.Equal(usual, f.usual()) {
		d.changeFleet(func(f *fleet) {
			if f.homes = spread(len(f.homes)-1, usual); !slices.Contains(usual, f.home.home) {
				f.leaveHome()
			}
		})
	}
}

// routeFor keeps each sender at one of a chain's usual gateways. It deals the chains
// that were registered later out in turn.
//
// One of the first chains can be all of a gateway's load. So if that is lost, its senders do not all move to the same one.
func (f *fleet) routeFor(chain ChainID, sender uint16) route {
	if f.settled && !f.busy {
		return f.home
	}
	if int(chain) >= len(f.homes) {
		return route{home: f.usual()[int(chain)%len(f.usual())], step: int(chain)}
	}
	homes := f.homes[chain]
	r := route{home: homes[int(sender)%len(homes)], step: int(chain)}
	if int(chain) <= len(f.usual()) {
		r.step += int(sender) / len(homes)
	}
	return r
}

// choice returns a route's gateways by preference, from rank 0. Its home may have left the registry.
func (f *fleet) choice(r route, rank int) *link {
	links := f.links
	n, home := len(links), slices.Index(links, r.home)
	if home < 0 {
		home = r.step % n
	}
	if rank %= n; rank == 0 {
		return links[home]
	}
	return links[(home+1+(r.step+rank)%(n-1))%n]
}

// rankOf is the reverse of choice, or zero for a gateway that has left.
func (f *fleet) rankOf(r route, l *link) int {
	for rank := range f.links {
		if f.choice(r, rank) == l {
			return rank
		}
	}
	return 0
}

// choose returns the route's first gateway in the best condition, counting from a rank. It returns nil if none is
// connected. It is called with the dispatcher's mutex held.
//
// A request that leaves a slow home turns to a near gateway if one is sound, since a far one might be slower still.
func (f *fleet) choose(r route, from int, now time.Duration) (best *link, rank int) {
	if from <= 1 && r.home != nil && r.home.avoids(r, now) {
		for i := 1; i < len(f.links); i++ {
			if l := f.choice(r, i); l.condition(now) == sound && slices.Contains(f.usual(), l) {
				return l, i
			}
		}
	}
	bestCondition := down
	for i := from; i < from+len(f.links) && bestCondition < sound; i++ {
		if l := f.choice(r, i); l.condition(now) > bestCondition {
			best, rank, bestCondition = l, i%len(f.links), l.condition(now)
		}
	}
	return best, rank
}
