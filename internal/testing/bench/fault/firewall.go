package fault

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/tools/localnet"
)

const (
	sweepInterval = 100 * time.Millisecond
	// sweepsAfterChange covers the sockets that a sweep cannot see yet: those of a node that is still starting,
	// and connections waiting to be accepted.
	sweepsAfterChange = 15
	probeTimeout      = 100 * time.Millisecond
)

// firewall cuts nodes off by attaching packet filters to the sockets of this process and of its children.
//
// A socket's filter sees what arrives for it. So an isolated node's sockets drop everything, and all others drop
// what comes from that node's address. A listener passes its filter on to the connections that it accepts.
// Nothing is closed or refused: TCP sends again, backs off and hangs, as it does when a cable is pulled.
type firewall struct {
	nodes []*localnet.Node

	mu       sync.Mutex
	isolated map[*localnet.Node]int
	sweeps   int // left to do
}

// rule is what the sockets of one process must drop.
type rule struct {
	everything bool
	from       []netip.Addr
}

func newFirewall(nodes []*localnet.Node) *firewall {
	return &firewall{nodes: nodes, isolated: map[*localnet.Node]int{}}
}

func (f *firewall) isolate(ctx context.Context, victims []*victim) (func() error, error) {
	err := f.change(victims, +1)
	if err == nil {
		_, err = together(func(ctx context.Context, v *victim) (func() error, error) {
			return nil, f.probe(ctx, v.Node)
		})(ctx, victims)
	}
	return func() error { return f.change(victims, -1) }, err
}

func (f *firewall) change(victims []*victim, by int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, v := range victims {
		if f.isolated[v.Node] += by; f.isolated[v.Node] == 0 {
			delete(f.isolated, v.Node)
		}
	}
	f.sweeps = sweepsAfterChange
	return f.sweep()
}

// disturb says that a node has started, whose sockets have no filters.
func (f *firewall) disturb() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.isolated) > 0 {
		f.sweeps = sweepsAfterChange
	}
}

func (f *firewall) maintain(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(sweepInterval)
		f.mu.Lock()
		if f.sweeps > 0 {
			f.sweeps--
			_ = f.sweep() // What the system allowed a moment ago fails only for a process that is ending.
		}
		f.mu.Unlock()
	}
}

func (f *firewall) sweep() error {
	var hosts []netip.Addr
	for node := range f.isolated {
		host, err := netip.ParseAddr(node.Host)
		if err != nil {
			return err
		}
		hosts = append(hosts, host)
	}
	// This process goes alone. While it filters a child's socket it has a copy, which would get its own rule.
	if err := filterSockets(os.Getpid(), rule{from: hosts}); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(4)
	filter := func(pid int, r rule) {
		if pid != 0 {
			group.Go(func() error { return filterSockets(pid, r) })
		}
	}
	for node := range f.isolated {
		filter(node.PID(), rule{everything: true})
	}
	for _, node := range f.nodes {
		if f.isolated[node] == 0 {
			filter(node.PID(), rule{from: hosts})
		}
	}
	return group.Wait()
}

// probe confirms that a connection to the node hangs, and also one from its address to another node.
func (f *firewall) probe(ctx context.Context, node *localnet.Node) error {
	dial := func(from string, to *localnet.Node) error {
		dialer := net.Dialer{Timeout: probeTimeout, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		conn, err := dialer.DialContext(ctx, "tcp", to.Settings.Listen)
		if err == nil {
			return errors.Join(fmt.Errorf("a connection from %s to %s still gets through", from, to.Name), conn.Close())
		}
		return nil
	}
	hangs := func(from string, to *localnet.Node) error {
		if dial(from, to) == nil {
			return nil
		}
		// A node that is starting may have begun to listen only after the last sweep.
		return errors.Join(f.change(nil, 0), dial(from, to))
	}
	other := slices.IndexFunc(f.nodes, func(other *localnet.Node) bool { return other != node && other.PID() != 0 })
	if other < 0 {
		return hangs("127.0.0.1", node)
	}
	outward := make(chan error)
	go func() { outward <- hangs(node.Host, f.nodes[other]) }()
	return errors.Join(hangs("127.0.0.1", node), <-outward)
}
