package transport

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// A node has links to those of its own release, the one before and the one after, and sends them all the same bytes. It passes over
// what the later one has added (wire.DecodeNewer). Releases before wire.RollingRules each had a wire.LinkVersion of their own. A node
// that dials offers those too, so that it can tell such a peer from one that is down.

// warnEvery is the least pause between warnings of one kind.
const warnEvery = 10 * time.Second

var (
	errOutdated = errors.New("the peer runs an older release")
	errFarNewer = errors.New("the peer runs a release that is two or more ahead of this one")
)

func (t *Transport) knows() wire.Rules { return t.Network.Program().Knows }

// meet takes the rules in a peer's greeting.
func (t *Transport) meet(c *conn, knows wire.Rules) error {
	switch own := t.knows(); {
	case knows < own-1:
		return errOutdated
	case knows > own+1:
		return errFarNewer
	default:
		c.newer = knows > own
		return nil
	}
}

// protocolOf names a version of the links and the network's era, so that a mismatch fails the handshake.
func (t *Transport) protocolOf(version int) string { return protocolName(version, t.Network.Era()) }

func protocolName(version int, era sig.Hash) string {
	return fmt.Sprintf("harborline/%d/%s", version, era)
}

func (t *Transport) protocol() string { return t.protocolOf(wire.LinkVersion) }

func (t *Transport) olderProtocols() (names []string) {
	for version := wire.LinkVersion - 1; version > 0; version-- {
		names = append(names, t.protocolOf(version))
	}
	return names
}

// outdatedPeers are those that answered their last dial with an older version.
type outdatedPeers struct {
	count prometheus.Gauge

	mu     sync.Mutex
	seats  map[peerID]bool
	warned time.Time
}

// noteDial takes the outcome of each attempt to connect.
func (t *Transport) noteDial(peer peerID, err error) {
	o := &t.outdated
	o.mu.Lock()
	defer o.mu.Unlock()
	if errors.Is(err, errOutdated) {
		o.seats[peer] = true
	} else {
		delete(o.seats, peer)
	}
	if o.count.Set(float64(len(o.seats))); o.seats[peer] && time.Since(o.warned) >= warnEvery {
		o.warned = time.Now()
		t.Log.Warn("a peer runs an older release, and has no link to this node: restart it with this release, "+
			"without waiting for others to be ready", "peer", t.nameOf(peer), "outdated_peers", len(o.seats))
	}
}

// Outdated reports whether a peer ran an older release when it was last dialled. Any goroutine may call it.
func (t *Transport) Outdated(peer wire.NodeID) bool {
	t.outdated.mu.Lock()
	defer t.outdated.mu.Unlock()
	return t.outdated.seats[t.peerOf(peer)]
}
