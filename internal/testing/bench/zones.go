package bench

import (
	"fmt"
	"slices"

	"harborline.example/harborline/internal/process/layout"
)

// zoning has the hosts of each of a workload's zones.
type zoning [][]string

// dealZones deals the hosts of each list in turn to so many zones. A host stays in the first zone that it gets.
func dealZones(count int, lists ...[]string) zoning {
	z, dealt := make(zoning, count), map[string]bool{}
	for _, hosts := range lists {
		for i, host := range hosts {
			if count > 0 && !dealt[host] {
				dealt[host], z[i%count] = true, append(z[i%count], host)
			}
		}
	}
	return z
}

// hostsOf lists those of each role, chain and group of shared executors.
func hostsOf(t *layout.Topology) [][]string {
	lists := [][]string{t.Sequencers, t.Storage, t.Gateways}
	for _, chain := range t.Chains {
		lists = append(lists, chain.Executors)
	}
	for _, group := range t.Shared {
		lists = append(lists, group.Executors)
	}
	return lists
}

// tables names the zones that have hosts by their numbers.
func (z zoning) tables() (zones []layout.Zone) {
	for i, hosts := range z {
		if len(hosts) > 0 {
			zones = append(zones, layout.Zone{Name: fmt.Sprint(i), Hosts: hosts})
		}
	}
	return zones
}

// among returns those of some hosts that are in a zone.
func (z zoning) among(hosts []string, zone int) []string {
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return !slices.Contains(z[zone], host) })
}

func (z zoning) spannedBy(hosts []string) bool {
	for zone := range z {
		if len(z.among(hosts, zone)) == 0 {
			return false
		}
	}
	return true
}

// deal gives nodes to the hosts in turn, if there are any. The nodes belong in turn to some committees, each of which takes
// the zones in turn.
func (z zoning) deal(nodes, hosts []string, committees int) {
	if len(hosts) == 0 {
		return
	}
	turns := make([]int, len(z))
	for i := range nodes {
		if len(z) == 0 {
			nodes[i] = hosts[i%len(hosts)]
			continue
		}
		zone := i / committees % len(z)
		own := z.among(hosts, zone)
		nodes[i] = own[turns[zone]%len(own)]
		turns[zone]++
	}
}
