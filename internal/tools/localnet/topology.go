package localnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strconv"

	"harborline.example/harborline/internal/process/layout"
)

// Shape is the size of a network. Executors is for each chain.
type Shape struct{ Sequencers, Storage, Gateways, Executors int }

// Place returns a topology with every node on the host that next gives it. It has each shared group that a chain names.
func (s Shape) Place(name string, chains []layout.Chain, next func() string) *layout.Topology {
	hosts := func(n int) (list []string) {
		for range n {
			list = append(list, next())
		}
		return list
	}
	t := &layout.Topology{
		Name: name, FirstPort: layout.DefaultFirstPort,
		Gateways: hosts(s.Gateways), Sequencers: hosts(s.Sequencers), Storage: hosts(s.Storage),
	}
	for _, chain := range chains {
		if chain.Shared == "" {
			chain.Executors = hosts(s.Executors)
		} else if !slices.ContainsFunc(t.Shared, func(group layout.SharedGroup) bool { return group.Name == chain.Shared }) {
			t.Shared = append(t.Shared, layout.SharedGroup{Name: chain.Shared, Executors: hosts(s.Executors)})
		}
		t.Chains = append(t.Chains, chain)
	}
	return t
}

// Scratch returns a topology on loopback that is unlikely to meet any other. On Linux, where all of 127/8 is
// loopback, each node has an address of its own, none of them 127.0.0.1.
func (s Shape) Scratch(name string, chains []layout.Chain) (*layout.Topology, error) {
	const localhost = "127.0.0.1"
	next, ports := func() string { return localhost }, 3*(s.Sequencers+s.Storage+s.Gateways+s.Executors*len(chains))
	if runtime.GOOS == "linux" {
		block, n := 1+rand.IntN(254), 0
		next, ports = func() string {
			n++
			return fmt.Sprintf("127.%d.%d.%d", block, n/250, 1+n%250)
		}, 3
	}
	t := s.Place(name, chains, next)
	var err error
	t.FirstPort, err = FreePorts(t.Gateways[0], ports)
	return t, err
}

// FreePorts returns the first of a run of free ports, below those that systems hand to outgoing connections.
func FreePorts(host string, count int) (int, error) {
	for range 20 {
		if first := 10_000 + rand.IntN(20_000); PortsFree(host, first, count) {
			return first, nil
		}
	}
	return 0, errors.New("found no run of free ports on loopback")
}

// PortsFree reports whether so many ports from the first on can be listened on.
func PortsFree(host string, first, count int) bool {
	for port := first; port < first+count; port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
