// Package keyed makes calls that carry an API key.
package keyed

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"

	"harborline.example/harborline/internal/base/textfile"
)

// Check refuses to send a key anywhere but over TLS or loopback.
func Check(to *url.URL, key string) error {
	if ip, _ := netip.ParseAddr(to.Hostname()); key != "" && to.Scheme != "https" && to.Hostname() != "localhost" && !ip.IsLoopback() {
		return fmt.Errorf("%s has no TLS, so the API key is not sent to it", to.Host)
	}
	return nil
}

// Client follows no redirect, so that a server cannot send the caller, or its key, elsewhere.
type Client struct {
	Transport *http.Transport
	Key       string // may be empty
}

// Do implements connect.HTTPClient.
func (c Client) Do(r *http.Request) (*http.Response, error) {
	if err := Check(r.URL, c.Key); err != nil {
		r.Body.Close()
		return nil, err
	}
	if c.Key != "" {
		r.Header.Set("Authorization", "Bearer "+c.Key)
	}
	return c.Transport.RoundTrip(r)
}

// These environment variables hold an API key, and the path of a private authority's certificate.
const (
	EnvKey = "HARBORLINE_API_KEY"
	EnvCA  = "HARBORLINE_CA"
)

// FromEnvironment returns the key and the settings of TLS that a command calls with. Either may be empty.
func FromEnvironment() (key string, secure *tls.Config, _ error) {
	if path := os.Getenv(EnvCA); path != "" {
		secure = &tls.Config{RootCAs: x509.NewCertPool()}
		if pem, err := textfile.Read(path); err != nil {
			return "", nil, fmt.Errorf("$%s: %w", EnvCA, err)
		} else if !secure.RootCAs.AppendCertsFromPEM(pem) {
			return "", nil, fmt.Errorf("$%s: %s holds no certificate in PEM", EnvCA, path)
		}
	}
	return strings.TrimSpace(os.Getenv(EnvKey)), secure, nil
}

// BaseURL checks a server's URL as a person has typed it, and returns it without a last slash.
func BaseURL(text string) (string, error) {
	u, err := url.Parse(strings.TrimSpace(text))
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || u.RawQuery+u.Fragment != "" {
		return "", fmt.Errorf("%q is not a URL such as http://127.0.0.1:8700", text)
	}
	return strings.TrimRight(u.String(), "/"), nil
}
