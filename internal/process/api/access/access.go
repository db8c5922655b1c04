// Package access decides who may use a gateway's API, and how much of it.
//
// A caller is an API key or, without one, an address. IPv6 addresses count by their first 64 bits, since one machine
// commonly has all of those. A caller that is over its quota is refused before the gateway does any work for it, and
// no other caller notices. All quotas are each gateway's own.
package access

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/protocol/refusal"
)

const (
	// forgetAfter is how long an address without connections is remembered: until its quota has filled up again,
	// so that reconnecting gains nothing.
	forgetAfter = 2 * time.Second
	// maxIdleAddresses bounds those. Past it, new addresses are refused.
	maxIdleAddresses = 1 << 16
	// fullRetryAfter is the advice to a client that finds no room for its connection.
	fullRetryAfter = time.Second
)

// Guard holds every caller to its quota. It is safe for concurrent use.
type Guard struct {
	settings            Settings
	keys                atomic.Pointer[keyring]
	requests            *prometheus.CounterVec
	limited             *prometheus.CounterVec
	gauge, roomGauge    prometheus.Gauge
	keyless             prometheus.Counter
	memory              memory
	calls, keylessCalls pool
	unplaced            unplaced
	callers             atomic.Uint64 // ever made
	room                atomic.Pointer[Room]

	mu          sync.Mutex
	connections int
	backlogs    int // of those
	addresses   map[netip.Addr]*address
	swept       time.Time
}

type address struct {
	*Caller
	connections, backlogs, calls int
	idleSince                    time.Time
}

// New returns a guard for settings that have passed Check. It counts what it refuses in limited, by the limit's name.
func New(s Settings, room Room, registry prometheus.Registerer, limited *prometheus.CounterVec) *Guard {
	s.Quota = s.or(defaultQuota)
	s.ConnectionsPerAddress = cmp.Or(s.ConnectionsPerAddress, defaultConnectionsPerAddress)
	family := metric.Of(registry, "api")
	requests := family.CounterBy("key", "requests", "Requests within their quota, by API key.")
	g := &Guard{
		settings: s, requests: requests, addresses: map[netip.Addr]*address{},
		calls: pool{limit: MaxCalls}, keylessCalls: pool{limit: MaxCalls},
		limited: limited, keyless: requests.WithLabelValues(""),
		gauge:     family.Gauge("connections", "Clients' open connections."),
		roomGauge: family.Gauge("connection_limit", "How many connections the gateway has room for."),
		memory:    memory{gauge: family.Gauge("memory_bytes", "Memory that calls hold for their requests and replies.")},
	}
	g.keys.Store(new(keyring))
	g.setKeys(s.Keys)
	g.SetRoom(room)
	return g
}

// SetRoom says what the process has room for, which the settings may lower. Connections past it stay open.
func (g *Guard) SetRoom(room Room) {
	if most := g.settings.Connections; most > 0 && most < room.Connections {
		room.Connections, room.Bound = most, `its setting "connections"`
	}
	g.room.Store(&room)
	g.roomGauge.Set(float64(room.Connections))
}

// Room returns the room that is in force.
func (g *Guard) Room() Room { return *g.room.Load() }

// Connections counts those that have a place.
func (g *Guard) Connections() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.connections
}

// Full returns the refusal that any new connection would get, or nil.
func (g *Guard) Full() *refusal.Error {
	if used := g.Connections(); used >= g.Room().Connections {
		return g.full(used)
	}
	return nil
}

func (g *Guard) full(used int) *refusal.Error {
	room, rest := g.Room(), ""
	if used < room.Connections {
		rest = ", and keeps the rest for addresses that have few"
	}
	return refusal.New(refusal.Overloaded, "the gateway is full: it has %d of the %d connections that %s allows%s",
		used, room.Connections, room.Bound, rest).After(fullRetryAfter)
}

// Internal returns a caller for what the gateway asks of itself.
func (g *Guard) Internal(name string) *Caller { return g.newCaller(name, g.settings.Quota, g.keyless) }

// Identify returns the caller of a request that came through Listen, and a function to call when the request has ended.
// A key that is given has to be right, also where none is required. A public request needs none.
func (g *Guard) Identify(r *http.Request, public bool) (_ *Caller, done func(), _ *refusal.Error) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if keys := *g.keys.Load(); strings.EqualFold(scheme, "Bearer") && len(keys) > 0 {
		if caller := keys[sha256.Sum256([]byte(strings.TrimSpace(secret)))]; caller != nil {
			return caller, func() {}, nil
		}
		return nil, nil, g.unauthorized("this gateway does not know the API key")
	} else if g.settings.RequireKey && !public {
		return nil, nil, g.unauthorized("this gateway takes only calls with an API key")
	}
	ip := g.settings.TrustedProxies.Origin(r)
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.entry(ip)
	if a == nil {
		g.limited.WithLabelValues("addresses").Inc()
		return nil, nil, refusal.New(refusal.Overloaded, "the gateway has too many callers").After(retryAfter)
	}
	a.calls++
	return a.Caller, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		a.calls--
		a.idleSince = time.Now()
	}, nil
}

func (g *Guard) trusts(ip netip.Addr) bool { return g.settings.TrustedProxies.has(ip) }

func (g *Guard) unauthorized(message string) *refusal.Error {
	g.limited.WithLabelValues("api key").Inc()
	return refusal.New(refusal.Unauthorized, "%s", message)
}

// entry returns that of an address, or nil if it has none and there is no room. It is called with mu held.
func (g *Guard) entry(ip netip.Addr) *address {
	if now := time.Now(); now.Sub(g.swept) > forgetAfter {
		g.swept = now
		maps.DeleteFunc(g.addresses, func(_ netip.Addr, a *address) bool {
			return a.connections+a.calls == 0 && now.Sub(a.idleSince) > forgetAfter
		})
	}
	ip = machineOf(ip)
	if g.addresses[ip] == nil && len(g.addresses) < g.connections+maxIdleAddresses {
		g.addresses[ip] = &address{Caller: g.newCaller("this address", g.settings.Quota, g.keyless)}
		if g.settings.RequireKey {
			g.addresses[ip].pool = &g.keylessCalls
		}
	}
	return g.addresses[ip]
}

// connect returns the entry that now counts the connection, or else why there is no room for it.
func (g *Guard) connect(remote string) (*address, *refusal.Error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	ip, limit := ipOf(remote), g.Room().Connections
	var a *address
	if g.connections < limit {
		a = g.entry(ip)
	}
	switch {
	case a == nil || (!hasRoom(a.connections, g.connections, limit) && !g.trusts(ip)):
		g.limited.WithLabelValues("connections").Inc()
		return nil, g.full(g.connections)
	case a.connections >= g.settings.ConnectionsPerAddress && !g.trusts(ip):
		g.limited.WithLabelValues("connections of one address").Inc()
		return nil, refusal.New(refusal.OverQuota, "this address may have %d connections at once", a.connections).After(fullRetryAfter)
	}
	a.connections++
	g.connections++
	g.gauge.Inc()
	return a, nil
}

func (g *Guard) disconnect(a *address) {
	g.mu.Lock()
	defer g.mu.Unlock()
	a.connections--
	a.idleSince = time.Now()
	g.connections--
	g.gauge.Dec()
}
