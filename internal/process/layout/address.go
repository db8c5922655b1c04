package layout

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

const maxPort = 65535

func splitAddress(address string) (host string, port int, ok bool) {
	host, digits, _ := net.SplitHostPort(address)
	port, err := strconv.Atoi(digits)
	return host, port, err == nil && port >= 1 && port <= maxPort
}

var hostName = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9_.-]{0,252})$`)

func validHost(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsUnspecified()
	}
	return hostName.MatchString(host) && strings.Trim(host, "0123456789.") != "" // which would be a wrong address
}

func splitNodeAddress(address string) (host string, port int, _ error) {
	host, port, ok := splitAddress(address)
	if !ok || !validHost(host) || port == maxPort {
		return "", 0, fmt.Errorf("%q is not a node's address: give a host and a port, as in 10.0.0.7:7500", address)
	}
	return host, port, nil
}

func parseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || !validHost(u.Hostname()) ||
		u.User != nil || u.RawQuery+u.Fragment != "" {
		return nil, fmt.Errorf("%q is not a URL: give one such as https://gateway.example.com:7400", text)
	}
	return u, nil
}

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && ip.IsLoopback())
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
