package access

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// Proxies are the networks whose X-Forwarded-For header is believed.
type Proxies []netip.Prefix

// Origin is the address that a request counts for. Each proxy is believed about the hop before it, which it has appended to
// X-Forwarded-For.
func (p Proxies) Origin(r *http.Request) netip.Addr {
	ip := ipOf(r.RemoteAddr)
	if !p.has(ip) {
		return machineOf(ip)
	}
	for _, hop := range slices.Backward(strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")) {
		before := ipOf(strings.TrimSpace(hop))
		if !p.has(ip) || !before.IsValid() {
			break
		}
		ip = before
	}
	return machineOf(ip)
}

func (p Proxies) has(ip netip.Addr) bool {
	return slices.ContainsFunc(p, func(network netip.Prefix) bool { return network.Contains(ip) })
}

// machineOf keeps the first 64 bits of an IPv6 address.
func machineOf(ip netip.Addr) netip.Addr {
	if network, err := ip.Prefix(64); err == nil {
		return network.Addr()
	}
	return ip
}

// ipOf takes an address with or without a port. All that is not IP counts as one address.
func ipOf(text string) netip.Addr {
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap()
	}
	ip, _ := netip.ParseAddr(text)
	return ip.Unmap()
}
