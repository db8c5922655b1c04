package access

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"regexp"

	"harborline.example/harborline/internal/base/sig"
)

// Settings are a gateway's terms for its clients. The zero value lets anyone in, within the default quota.
type Settings struct {
	// TLSCertificate and TLSKey are PEM files. With them the API is served over TLS only.
	TLSCertificate string `toml:"tls_certificate,omitempty"`
	TLSKey         string `toml:"tls_key,omitempty"`
	// RequireKey refuses callers without one of Keys.
	RequireKey bool `toml:"require_key,omitempty"`
	// Connections bounds all that are open, below what memory and descriptors allow. ConnectionsPerAddress bounds those of one address.
	Connections           int `toml:"connections,omitempty"`
	ConnectionsPerAddress int `toml:"connections_per_address,omitempty"`
	// TrustedProxies are the networks whose X-Forwarded-For header is believed. ConnectionsPerAddress spares them.
	TrustedProxies Proxies `toml:"trusted_proxies,omitempty"`
	// Quota is that of each address whose calls have no key, and the default for keys.
	Quota
	Keys []Key `toml:"key,omitempty"`
}

// Quota is what one caller may use. Zero stands for the default.
type Quota struct {
	// Streams bounds the WebSockets and the calls of Stream and Watch that are open, and Calls all other calls in progress.
	Calls   int `toml:"calls,omitempty"`
	Streams int `toml:"streams,omitempty"`
	// RequestsPerSecond counts each call, and each submission or read on a stream. A second's worth may come at once.
	RequestsPerSecond int `toml:"requests_per_second,omitempty"`
	// BytesPerSecond counts the bytes of submissions.
	BytesPerSecond int `toml:"bytes_per_second,omitempty"`
}

// Key lets its holders share a quota of their own, wherever they call from.
type Key struct {
	Name string `toml:"name"`
	// SHA256 is that of the key's text, which the gateway does not need to know.
	SHA256 sig.Hash `toml:"sha256"`
	Quota
}

const defaultConnectionsPerAddress = 1024

// The defaults leave three quarters of a gateway's calls to other callers. The rates are a little over what one gateway can
// take, since one caller may be a whole exchange; the gateway shares out its capacity by sender. All visitors of a page may
// share a key, so streams have no quota: a gateway that is full takes one from the caller who has most.
var defaultQuota = Quota{Calls: 4096, Streams: math.MaxInt32, RequestsPerSecond: 250_000, BytesPerSecond: 256 << 20}

func (q Quota) or(other Quota) Quota {
	return Quota{
		cmp.Or(q.Calls, other.Calls), cmp.Or(q.Streams, other.Streams),
		cmp.Or(q.RequestsPerSecond, other.RequestsPerSecond), cmp.Or(q.BytesPerSecond, other.BytesPerSecond),
	}
}

// NewKey returns the text of a random key, and the entry that lets it in.
func NewKey(name string) (secret string, _ Key) {
	secret = "hl_" + rand.Text()
	return secret, Key{Name: name, SHA256: sha256.Sum256([]byte(secret))}
}

var keyName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Check returns an error that starts with the wrong setting's name.
func (s *Settings) Check() error {
	if (s.TLSCertificate == "") != (s.TLSKey == "") {
		return errors.New("tls_certificate, tls_key: set both or neither")
	}
	err := errors.Join(s.check(), positive("connections", s.Connections),
		positive("connections_per_address", s.ConnectionsPerAddress))
	for i := 0; err == nil && i < len(s.Keys); i++ {
		if err = s.Keys[i].check(s.Keys[:i]); err != nil {
			err = fmt.Errorf("key %q: %w", s.Keys[i].Name, err)
		}
	}
	return err
}

func (k *Key) check(earlier []Key) error {
	if !keyName.MatchString(k.Name) {
		return errors.New("name: give 1 to 64 letters, digits, dots, hyphens or underscores")
	}
	if k.SHA256 == (sig.Hash{}) {
		return errors.New(`sha256: give the digest that "harborline api-key" printed`)
	}
	for _, other := range earlier {
		if other.Name == k.Name || other.SHA256 == k.SHA256 {
			return errors.New("an earlier key has its name or its sha256: remove one")
		}
	}
	return k.Quota.check()
}

func (q Quota) check() error {
	return errors.Join(positive("calls", q.Calls), positive("streams", q.Streams),
		positive("requests_per_second", q.RequestsPerSecond), positive("bytes_per_second", q.BytesPerSecond))
}

func positive(key string, value int) error {
	if value < 0 {
		return fmt.Errorf("%s: give a positive number, or leave it out for the default", key)
	}
	return nil
}
