// Package egress connects a user's program to a gateway or an observer: through the proxy that the environment names, and at
// whichever of a name's addresses answers. Nodes do not use it among themselves.
package egress

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"
)

// mostAnswerBytes bounds a proxy's answer to CONNECT.
const mostAnswerBytes = 64 << 10

// Route is the way to one server. Behind a proxy every connection is a tunnel, so that calls and streams fare alike.
type Route struct {
	proxy  *url.URL // nil for none
	secure *tls.Config
	err    error
}

// To returns the route to the server with a URL, by HTTPS_PROXY, HTTP_PROXY and NO_PROXY. Loopback is never reached through a
// proxy. One with an https URL needs a certificate that the system trusts, or else the authorities in secure, which may be nil.
func To(server string, secure *tls.Config) Route {
	u, err := url.Parse(server)
	if err == nil {
		u, err = httpproxy.FromEnvironment().ProxyFunc()(u)
	}
	return Route{u, secure, err}
}

// HasProxy reports whether the route leads through one.
func (r Route) HasProxy() bool { return r.proxy != nil }

// DialContext connects to the server's address. It goes on until ctx ends.
func (r Route) DialContext(ctx context.Context, network, address string) (conn net.Conn, err error) {
	switch {
	case r.err != nil:
		return nil, r.err
	case r.proxy == nil:
		return direct{}.DialContext(ctx, network, address)
	case r.proxy.Scheme == "http" || r.proxy.Scheme == "https":
		conn, err = r.tunnel(ctx, address)
	default:
		conn, err = r.socks(ctx, network, address)
	}
	if err != nil {
		return nil, fmt.Errorf("the proxy %s: %w", r.proxy.Host, err) // its URL may hold a password
	}
	return conn, nil
}

func (r Route) socks(ctx context.Context, network, address string) (net.Conn, error) {
	dialer, err := proxy.FromURL(r.proxy, direct{})
	if socks, ok := dialer.(proxy.ContextDialer); ok {
		return socks.DialContext(ctx, network, address)
	}
	return nil, fmt.Errorf("its URL must begin with http, https or socks5: %w", err)
}

func (r Route) tunnel(ctx context.Context, address string) (net.Conn, error) {
	port := cmp.Or(r.proxy.Port(), map[string]string{"http": "80", "https": "443"}[r.proxy.Scheme])
	plain, err := direct{}.DialContext(ctx, "tcp", net.JoinHostPort(r.proxy.Hostname(), port))
	if err != nil {
		return nil, err
	}
	conn, keep := plain, context.AfterFunc(ctx, func() { plain.Close() })
	if r.proxy.Scheme == "https" {
		conn = tls.Client(plain, r.proxyTLS())
	}
	if err = r.connect(conn, address); !keep() {
		err = context.Cause(ctx)
	}
	if err != nil {
		plain.Close()
		return nil, err
	}
	return conn, nil
}

// connect leaves nothing of the server's in its buffer, since a server speaks only when it is spoken to.
func (r Route) connect(conn net.Conn, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user := r.proxy.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, mostAnswerBytes)), request) //nolint:bodyclose // the body is the tunnel
	if err == nil && answer.StatusCode/100 != 2 {
		err = fmt.Errorf("it opens no tunnel to %s: %d %s", address, answer.StatusCode, http.StatusText(answer.StatusCode))
	}
	return err
}

// proxyTLS trusts the system's authorities beside the caller's, since those may be meant for the server alone.
func (r Route) proxyTLS() *tls.Config {
	name := r.proxy.Hostname()
	return &tls.Config{ServerName: name, InsecureSkipVerify: true, VerifyConnection: func(s tls.ConnectionState) error {
		options := x509.VerifyOptions{DNSName: name, Intermediates: x509.NewCertPool()}
		for _, certificate := range s.PeerCertificates[1:] { // a client's handshake fails without the first
			options.Intermediates.AddCert(certificate)
		}
		_, err := s.PeerCertificates[0].Verify(options)
		if err != nil && r.secure != nil && r.secure.RootCAs != nil {
			options.Roots = r.secure.RootCAs
			_, err = s.PeerCertificates[0].Verify(options)
		}
		return err
	}}
}
