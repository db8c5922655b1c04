package client

import (
	"net/http"
	"net/netip"

	"connectrpc.com/connect"
)

// overTransport returns what the generated clients call through: t, with the options' TLS settings and API key.
func (o *Options) overTransport(t *http.Transport) connect.HTTPClient {
	t.TLSClientConfig = o.TLS.Clone()
	return keyedTransport{t, o.APIKey}
}

// keyedTransport follows no redirect, so that a gateway cannot send the client, or its key, elsewhere.
type keyedTransport struct {
	*http.Transport
	key string
}

func (t keyedTransport) Do(r *http.Request) (*http.Response, error) {
	if t.key != "" {
		host := r.URL.Hostname()
		if ip, _ := netip.ParseAddr(host); r.URL.Scheme != "https" && host != "localhost" && !ip.IsLoopback() {
			r.Body.Close()
			return nil, refused(CodeUnauthorized, "%s has no TLS, so the API key is not sent to it", r.URL.Host)
		}
		r.Header.Set("Authorization", "Bearer "+t.key)
	}
	return t.RoundTrip(r)
}
