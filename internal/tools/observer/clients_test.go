package observer_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

func TestAnObserverTakesAGatewaysTermsForClientsAndRevokesKeys(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	write := func(name string, data []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	private, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	write("api.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}))
	write("api.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}))
	const terms = "[clients]\ntls_certificate = 'api.crt'\ntls_key = 'api.key'\nrequire_key = true\n"
	write("clients.toml", []byte(terms+w.run(0, "api-key shop "+filepath.Join(dir, "shop"))))
	secret, err := os.ReadFile(filepath.Join(dir, "shop"))
	require.NoError(t, err)

	url, roots := "https"+strings.TrimPrefix(w.observe("--clients "+filepath.Join(dir, "clients.toml")).url, "http"), x509.NewCertPool()
	roots.AddCert(lender.Certificate())
	follow := func(key string, each func()) error {
		o, err := client.NewObserver(url, client.Options{APIKey: key, TLS: &tls.Config{RootCAs: roots}})
		require.NoError(t, err)
		defer o.Close()
		for _, err = range o.Changes(t.Context(), "notes", client.FromNow) {
			if err == nil {
				each()
			}
		}
		return err
	}
	require.Equal(t, client.CodeUnauthorized, client.CodeOf(follow("", t.FailNow)))
	heartbeats := 0
	require.Equal(t, client.CodeUnauthorized, client.CodeOf(follow(strings.TrimSpace(string(secret)), func() {
		if heartbeats++; heartbeats == 1 {
			write("clients.toml", []byte(terms))
		}
		require.Less(t, heartbeats, 60, "the revoked key still works")
	})))
	require.NotZero(t, heartbeats)
}
