package client

import (
	"cmp"
	"slices"
)

// fleet is the gateways in use. It is replaced whole when the registry's gateways change, or which are near.
type fleet struct {
	revision uint32 // of the members
	links    []*link
	homes    [][]*link // by ChainID: the usual gateways of each chain in the genesis
}

// usual returns the gateways that are near enough to be some chain's.
func (f *fleet) usual() []*link { return f.homes[0] }

func (c *Client) links() []*link { return c.fleet.Load().links }

// followGateways connects to the gateways that the registry has gained, and leaves those that it has lost or moved.
// If it lists none that the options allow, nothing changes.
func (c *Client) followGateways() {
	if f := c.fleet.Load(); f != nil && f.revision == c.network.LineupRevision() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	n, old := c.network.Clone(), cmp.Or(c.fleet.Load(), new(fleet))
	next := &fleet{revision: n.LineupRevision()}
	for _, id := range n.Gateways().Held() {
		index := int(id.Index)
		url := cmp.Or(c.options.URLs[index], n.Gateway(id.Index).URL)
		if at := slices.IndexFunc(old.links, func(l *link) bool { return l.index == index && l.url == url }); at >= 0 {
			next.links = append(next.links, old.links[at])
		} else if c.ctx.Err() == nil && (len(c.options.Gateways) == 0 || slices.Contains(c.options.Gateways, index)) {
			next.links = append(next.links, newLink(c, index, url))
		}
	}
	if len(next.links) == 0 {
		next.links = old.links
	}
	next.homes = spread(len(n.Genesis.Chains), near(next.links))
	c.fleet.Store(next)
	for _, l := range next.links {
		if !slices.Contains(old.links, l) {
			c.running.Go(l.run)
		}
	}
	for _, l := range old.links {
		if !slices.Contains(next.links, l) {
			l.retire()
		}
	}
}
