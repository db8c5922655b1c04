// Package kubernetes writes the manifests that run a network's folder in a cluster. Each node has a StatefulSet, a Service and a
// Secret of its own, since a pod that could read several keys would count as several liars.
package kubernetes

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxObjectBytes is what Kubernetes lets a Secret or a ConfigMap hold.
const maxObjectBytes = 1 << 20

// node is one process.
type node struct {
	name, dir, image, zone string
	role                   wire.Role
	// committee names the nodes of which only one may be stopped at a time.
	committee string
	// machines is how many its zone needs, so that none has more of its committee than may be absent.
	machines  int
	resources layout.Resources
	ports     []port
	// public and secret have its files, by their paths from its folder.
	public, secret map[string][]byte
}

// port is where the node listens, and where its Service does.
type port struct {
	name           string
	listen, served int
}

// Gateways keep nothing on disk.
func (n *node) hasDisk() bool { return n.role != wire.RoleGateway }

// Only these tell a new disk from a lost one.
func (n *node) needsMark() bool { return n.role == wire.RoleSequencer || n.role == wire.RoleStorage }

func resourcesOf(k *layout.Kubernetes, role wire.Role) layout.Resources {
	both := map[wire.Role][2]layout.Resources{
		wire.RoleSequencer: {k.Sequencer, {CPU: "1", Memory: "2Gi", Disk: "100Gi"}},
		wire.RoleStorage:   {k.Storage, {CPU: "500m", Memory: "2Gi", Disk: "200Gi"}},
		wire.RoleExecutor:  {k.Executor, {CPU: "250m", Memory: "4Gi", Disk: "50Gi"}},
		wire.RoleGateway:   {k.Gateway, {CPU: "2", Memory: "4Gi"}},
	}[role]
	set, usual := both[0], both[1]
	return layout.Resources{CPU: cmp.Or(set.CPU, usual.CPU), Memory: cmp.Or(set.Memory, usual.Memory), Disk: cmp.Or(set.Disk, usual.Disk)}
}

// findNodes returns the members whose addresses are in the cluster's namespace.
func findNodes(dir string, k *layout.Kubernetes, network *wire.Network, apps layout.Bundled) (nodes []*node, _ error) {
	leads, named := leadingChains(network), map[string]sig.PublicKey{}
	shares := map[share][]*node{}
	for _, id := range network.Nodes() {
		member := network.Member(id)
		name, served, err := k.ServiceAt(member.Address)
		if key, taken := named[name]; err == nil && (name == "" || key == member.Key) { // a shared executor has many seats
			continue
		} else if taken {
			err = fmt.Errorf("another node has the Service %s: give each a host name of its own", name)
		}
		n := &node{name: name, image: k.Image, role: id.Role, committee: id.Role.String(), resources: resourcesOf(k, id.Role)}
		own := network.Sequencers()
		switch {
		case err != nil:
		case id.Role == wire.RoleGateway:
			own = network.Gateways()
		case id.Role == wire.RoleStorage:
			group, _ := network.Position(id.Index)
			n.committee, own = fmt.Sprint("storage-group-", group), network.Group(group)
		case id.Role == wire.RoleExecutor:
			n.committee, own = fmt.Sprint("chain-", leads[id.Chain]), network.Executors(id.Chain)
			n.image, err = k.ImageFor(network.Chain(id.Chain).Name, network.Chain(id.Chain).App, apps)
		}
		var found bool
		if n.dir, found = layout.Find(dir, network, id); err == nil && !found {
			err = fmt.Errorf("its address is in the cluster, but no folder has its key: put that folder in %s", filepath.Join(dir, "nodes"))
		}
		if err == nil {
			err = cmp.Or(n.readSettings(served), n.readFiles())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", network.Name(id), err)
		}
		nodes, named[name] = append(nodes, n), member.Key
		shares[share{own, n.zone}] = append(shares[share{own, n.zone}], n)
	}
	for share, members := range shares {
		spare := share.committee.Absent
		if members[0].role == wire.RoleGateway {
			spare = len(share.committee.Held()) - 1
		}
		for _, n := range members {
			if spare > 0 { // or else the loss of any machine stops it
				n.machines = (len(members) + spare - 1) / spare
			}
		}
	}
	return nodes, nil
}

// share names the members of a committee in one zone.
type share struct {
	committee *wire.Committee
	zone      string
}

// leadingChains gives each chain the first of those to which shared executors join it. A pod can have only one disruption budget.
func leadingChains(network *wire.Network) []wire.ChainID {
	leads := make([]wire.ChainID, network.ChainCount()+1)
	for i := 1; i < len(leads); i++ {
		for reached := []wire.ChainID{wire.ChainID(i)}; len(reached) > 0; reached = reached[1:] {
			if leads[reached[0]] != 0 {
				continue
			}
			leads[reached[0]] = wire.ChainID(i)
			for _, member := range network.Executors(reached[0]).Members {
				for _, seat := range network.Seats(member.Key) {
					if seat.Role == wire.RoleExecutor && leads[seat.Chain] == 0 {
						reached = append(reached, seat.Chain)
					}
				}
			}
		}
	}
	return leads
}

func (n *node) readSettings(served int) error {
	s, err := layout.ReadSettings(n.dir)
	if err != nil {
		return err
	} else if n.zone = s.Zone; n.zone == "" {
		return fmt.Errorf("%s: zone: name the zone that the node is to run in", layout.SettingsPath(n.dir))
	} else if s.Archive != nil && s.Archive.Folder != "" {
		return fmt.Errorf("%s: archive.folder: a pod mounts only its own disk: use a bucket", layout.SettingsPath(n.dir))
	}
	if s.Clients != nil && s.Clients.TLSKey != "" {
		if err := cmp.Or(n.checkInside(s.Clients.TLSKey), n.checkInside(s.Clients.TLSCertificate)); err != nil {
			return err
		}
	}
	if s.Archive != nil && !filepath.IsLocal(s.Archive.Credentials) {
		return n.outside(s.Archive.Credentials)
	}
	for _, a := range []struct {
		name, key, address string
		served             int // or zero, for the port that it listens on
	}{{"peers", "listen", s.Listen, served}, {"admin", "admin", s.Admin, served + 1}, {"api", "api", s.API, 0}} {
		if a.address == "" {
			continue
		}
		host, digits, _ := net.SplitHostPort(a.address) // ReadSettings has checked it
		if ip, _ := netip.ParseAddr(host); host != "" && !ip.IsUnspecified() {
			return fmt.Errorf(`%s: %s: Services and probes reach a pod from outside: give "0.0.0.0:%s"`, layout.SettingsPath(n.dir), a.key, digits)
		}
		listen, _ := strconv.Atoi(digits)
		n.ports = append(n.ports, port{a.name, listen, cmp.Or(a.served, listen)})
	}
	return nil
}

// checkInside takes a path from the working directory.
func (n *node) checkInside(path string) error {
	if way, err := filepath.Rel(n.dir, path); err != nil || !filepath.IsLocal(way) {
		return n.outside(path)
	}
	return nil
}

func (n *node) outside(path string) error {
	return fmt.Errorf("%s: the pod gets only the files of the node's folder: copy %s there, and name it from there", layout.SettingsPath(n.dir), path)
}

// readFiles takes any file that it does not know for a secret. The genesis and the registry are those of the network's folder.
func (n *node) readFiles() error {
	names, err := layout.GivenFiles(n.dir)
	if err != nil {
		return err
	}
	n.public, n.secret = map[string][]byte{}, map[string][]byte{}
	for _, name := range names {
		path, into := filepath.Join(n.dir, name), n.secret
		if slices.Contains(commonFiles, name) {
			continue
		} else if path == layout.SettingsPath(n.dir) || filepath.Base(name) == layout.ChainGenesisFile {
			into = n.public
		}
		if err := readInto(into, filepath.ToSlash(name), path); err != nil {
			return err
		}
	}
	return nil
}

// commonFiles are the same for all nodes.
var commonFiles = []string{layout.GenesisFile, wire.RegistryFile}

// readInto adds a file to those of one Secret or ConfigMap.
func readInto(files map[string][]byte, name, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	size := info.Size()
	for _, data := range files {
		size += int64(len(data))
	}
	if size > maxObjectBytes {
		return fmt.Errorf("%s is too large: Kubernetes holds at most 1 MiB of files in a Secret or a ConfigMap", path)
	}
	files[name], err = os.ReadFile(path)
	return err
}
