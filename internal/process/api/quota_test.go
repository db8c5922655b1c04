package api

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// status asks with a new Go client, which gives up soon.
func (f *fakeCore) status(t *testing.T, options client.Options) (err error) {
	options.URLs, options.RetryFor = map[int]string{0: f.url}, -1
	// A busy machine can outlast a client's wait for its first reply, which says nothing of the gateway.
	for range 10 {
		var c *client.Client
		c, err = client.New(network, options)
		require.NoError(t, err)
		_, err = c.Status(t.Context())
		if c.Close(); err == nil || !strings.Contains(err.Error(), "the gateway is silent") {
			break
		}
	}
	return err
}

func TestAPIKeys(t *testing.T) {
	secret, entry := access.NewKey("shop")
	f := serveTo(t, access.Settings{RequireKey: true, Keys: []access.Key{entry}})
	require.NoError(t, f.status(t, client.Options{APIKey: secret}))
	for _, wrong := range []string{"", secret + "x", entry.SHA256.String()} {
		require.Equal(t, client.CodeUnauthorized, client.CodeOf(f.status(t, client.Options{APIKey: wrong})), wrong)
	}
	reply, _ := f.post(t, "Status", "{}")
	require.Equal(t, http.StatusUnauthorized, reply.StatusCode)

	c, err := client.New(network, client.Options{URLs: map[int]string{0: f.url}})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Submit(t.Context(), transaction(t, "chain-1", 0))
	require.Equal(t, client.CodeUnauthorized, client.CodeOf(err), "%v", err)
	_, err = c.Refresh(t.Context())
	require.NoError(t, err, "the registry needs no key, though the stream has been refused")
}

func TestACallerOverItsQuotaLeavesOthersAlone(t *testing.T) {
	secret, entry := access.NewKey("shop")
	entry.RequestsPerSecond = 1000
	f := serveTo(t, access.Settings{Quota: access.Quota{RequestsPerSecond: 1}, Keys: []access.Key{entry}})
	var reply *http.Response
	for range 5 { // each on a new connection, which must not give a new quota
		reply, _ = f.post(t, "Status", "{}")
		http.DefaultClient.CloseIdleConnections()
	}
	require.Equal(t, http.StatusTooManyRequests, reply.StatusCode)
	require.Equal(t, "over_quota", reply.Header.Get(codeHeader))
	require.NoError(t, f.status(t, client.Options{APIKey: secret}))
}

func TestAStreamGetsItsQuotaAndRefusalsForTheRest(t *testing.T) {
	const sent, size = 200, 100 << 10
	for name, c := range map[string]struct {
		quota               access.Quota
		memo, sent, allowed int
	}{
		"requests": {access.Quota{RequestsPerSecond: 11}, 0, sent, 10}, // the call itself is one
		"bytes":    {access.Quota{BytesPerSecond: 1}, size, 10, 2},     // the largest submission always fits once
	} {
		stream, request := serveTo(t, access.Settings{Quota: c.quota}).stream(t), new(pb.StreamRequest)
		raw := transaction(t, "chain-1", c.memo).Bytes()
		for tag := range c.sent {
			request.Submits = append(request.Submits, &pb.StreamRequest_Submit{Tag: uint64(tag + 1), Submission: raw})
		}
		began := time.Now()
		require.NoError(t, stream.Send(request))
		saved, refused := 0, 0
		for saved+refused < c.sent {
			reply, err := stream.Receive()
			require.NoError(t, err)
			saved, refused = saved+len(reply.GetSaved()), refused+len(reply.GetRefused())
			for _, r := range reply.GetRefused() {
				require.Equal(t, "over_quota", r.GetRefusal().GetCode())
			}
		}
		require.GreaterOrEqual(t, saved, c.allowed, name)
		refilled := time.Since(began).Seconds() * float64(c.quota.RequestsPerSecond)
		require.LessOrEqual(t, saved, c.allowed+1+int(refilled), name)
	}
}

func TestOneCallerCannotTakeEveryStream(t *testing.T) {
	f := serveTo(t, access.Settings{Quota: access.Quota{Streams: 1}})
	ping := func() (closeStream func() error, err error) {
		stream := f.stream(t)
		_ = stream.Send(&pb.StreamRequest{Ping: 1}) // Receive tells why it failed
		_, err = stream.Receive()
		return stream.CloseRequest, err
	}
	closeFirst, err := ping()
	require.NoError(t, err)
	_, err = ping()
	require.ErrorContains(t, err, "may have 1 streams")
	require.NoError(t, closeFirst())
	require.Eventually(t, func() bool { _, err := ping(); return err == nil }, 10*time.Second, 10*time.Millisecond)
}

func TestConnectionsPastTheLimitAreClosed(t *testing.T) {
	for _, settings := range []access.Settings{{Connections: 1}, {ConnectionsPerAddress: 1}} {
		f := serveTo(t, settings)
		dial := func() net.Conn {
			conn, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
			require.NoError(t, err)
			require.NoError(t, conn.SetDeadline(time.Now().Add(transferTimeout/2)))
			return conn
		}
		first, second := dial(), dial()
		_, err := second.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, first.Close())
		require.NoError(t, second.Close())
		require.Eventually(t, func() bool {
			reply, err := http.Get(f.url)
			return err == nil && reply.Body.Close() == nil
		}, 10*time.Second, 10*time.Millisecond)
	}
}

// certify writes a new self-signed certificate, and returns the settings of a client that trusts it alone.
func certify(t *testing.T, s access.Settings) *tls.Config {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	certificate, roots := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), x509.NewCertPool()
	require.NoError(t, os.WriteFile(s.TLSCertificate, certificate, 0o600))
	require.NoError(t,
		os.WriteFile(s.TLSKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	require.True(t, roots.AppendCertsFromPEM(certificate))
	return &tls.Config{RootCAs: roots}
}

func TestTLSAndItsRenewal(t *testing.T) {
	dir := t.TempDir()
	settings := access.Settings{TLSCertificate: filepath.Join(dir, "api.crt"), TLSKey: filepath.Join(dir, "api.key")}
	trusting := certify(t, settings)
	f := serveTo(t, settings)
	require.Error(t, f.status(t, client.Options{}), "in the clear")
	f.url = strings.Replace(f.url, "http:", "https:", 1)
	require.ErrorContains(t, f.status(t, client.Options{}), "certificate")
	require.NoError(t, f.status(t, client.Options{TLS: trusting}))

	renewed := certify(t, settings)
	require.Eventually(t, func() bool {
		return f.status(t, client.Options{TLS: renewed}) == nil
	}, 10*time.Second, 50*time.Millisecond)
}

func (*fakeCore) Newest(done func(wire.Slot, *refusal.Error)) gateway.Cancel {
	done(1, nil)
	return func() {}
}
