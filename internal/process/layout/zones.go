package layout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Zone is hosts that may all fail at once.
type Zone struct {
	Name  string   `toml:"name"`
	Hosts []string `toml:"hosts"`
}

// Counts says how many nodes are spread over the zones, where a topology lists no hosts. Zero stands for the default.
type Counts struct {
	Sequencers uint8 `toml:"sequencers,omitempty"`
	// Storage counts the nodes of all groups together.
	Storage  uint8 `toml:"storage,omitempty"`
	Gateways uint8 `toml:"gateways,omitempty"`
	// Executors is for each chain, and each group of shared executors.
	Executors uint8 `toml:"executors,omitempty"`
}

const defaultSequencers, defaultGroupSize, defaultExecutors = 7, 12, 3

// CheckZone refuses what is not a zone's name.
func CheckZone(name string) error {
	if !wire.ValidZone(name) {
		return fmt.Errorf("%q is not a zone's name: give up to 63 letters, digits, dots, hyphens or underscores", name)
	}
	return nil
}

// ZoneOf returns the zone of a member's host, or nothing if the topology has no zones.
func (t *Topology) ZoneOf(m wire.Member) string {
	host, _, _ := splitAddress(m.Address)
	for _, zone := range t.Zones {
		if slices.Contains(zone.Hosts, host) {
			return zone.Name
		}
	}
	return ""
}

func (t *Topology) checkZones() error {
	names, hosts := map[string]bool{}, map[string]bool{}
	for _, zone := range t.Zones {
		switch err := CheckZone(zone.Name); {
		case err != nil:
			return fmt.Errorf("zone: %w", err)
		case names[zone.Name]:
			return fmt.Errorf("zone %q: name: an earlier zone has it: choose another", zone.Name)
		case len(zone.Hosts) == 0:
			return fmt.Errorf("zone %q: hosts: list at least one", zone.Name)
		}
		names[zone.Name] = true
		for _, host := range zone.Hosts {
			if !validHost(host) {
				return fmt.Errorf("zone %q: %q is not a host: give a name or an address, without a port", zone.Name, host)
			} else if hosts[host] {
				return fmt.Errorf("zone %q: the host %s is listed twice: give each host one zone", zone.Name, host)
			}
			hosts[host] = true
		}
	}
	return nil
}

// spread fills in each list of hosts that a topology with zones leaves out.
func (t *Topology) spread() error {
	c := t.Counts
	switch {
	case len(t.Zones) == 0 && c != Counts{}:
		return errors.New("counts: add a [[zone]] table for each zone to spread the nodes over, or list their hosts")
	case len(t.Zones) == 0:
		return nil
	case (c.Sequencers > 0 && t.Sequencers != nil) || (c.Storage > 0 && t.Storage != nil) || (c.Gateways > 0 && t.Gateways != nil):
		return errors.New("counts: give a role either a count or a list of hosts")
	}
	if err := t.checkZones(); err != nil {
		return err
	}
	groups, executors := max(int(t.StorageGroups), 1), cmp.Or(int(c.Executors), defaultExecutors)
	s := spreader{zones: t.Zones, nodes: map[string]int{}}
	s.fill(&t.Sequencers, cmp.Or(int(c.Sequencers), defaultSequencers), 1)
	s.fill(&t.Storage, cmp.Or(int(c.Storage), groups*defaultGroupSize), groups)
	s.fill(&t.Gateways, cmp.Or(int(c.Gateways), len(t.GatewayURLs), max(len(t.Zones), groups, 2)), 1)
	for i := range t.Shared {
		s.fill(&t.Shared[i].Executors, executors, 1)
	}
	for i := range t.Chains {
		if chain := &t.Chains[i]; chain.Shared == "" {
			s.fill(&chain.Executors, executors, 1)
		}
	}
	return nil
}

// spreader chooses hosts.
type spreader struct {
	zones []Zone
	nodes map[string]int // that it has given to each host
}

// fill chooses the hosts of so many seats, which belong in turn to some committees, unless they have hosts. A seat goes to the zone
// that has fewest of its committee, there to the host that has fewest of them, and among equals to the host with the fewest nodes.
func (s *spreader) fill(hosts *[]string, seats, committees int) {
	if *hosts != nil {
		return
	}
	type share struct {
		committee  int
		zone, host string // the host is empty for the whole zone
	}
	members := map[share]int{}
	for seat := range seats {
		var best share
		var least []int
		for _, zone := range s.zones {
			for _, host := range zone.Hosts {
				at := share{seat % committees, zone.Name, host}
				if load := []int{members[share{at.committee, at.zone, ""}], members[at], s.nodes[host]}; least == nil || slices.Compare(load, least) < 0 {
					best, least = at, load
				}
			}
		}
		members[best]++
		members[share{best.committee, best.zone, ""}]++
		s.nodes[best.host]++
		*hosts = append(*hosts, best.host)
	}
}
