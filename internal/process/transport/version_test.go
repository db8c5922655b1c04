package transport_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAPeerOfAnOlderReleaseIsKnownAsSuchUntilItIsUpgraded(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	network := networkWithReceiverOn(listener)
	key, template := ed25519.PrivateKey(sim.Key(receiver)[:]), &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	old := tls.NewListener(listener, &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		NextProtos:   []string{"harborline/1/" + network.ID.String()}, ClientAuth: tls.RequireAnyClientCert,
	})
	from := open(t, network, sim.Key(sender), listen(t, "127.0.0.1:0"))
	conn, err := old.Accept()
	require.NoError(t, err)
	require.Error(t, conn.(*tls.Conn).Handshake())
	require.NoError(t, conn.Close())
	require.Eventually(t, func() bool { return from.Outdated(receiver) }, patience, time.Millisecond)
	require.False(t, from.Outdated(wire.NodeID{Role: wire.RoleSequencer, Index: 2}), "that one is down")

	open(t, network, sim.Key(receiver), listener)
	require.Eventually(t, func() bool {
		from.send(&wire.Hurry{})
		return !from.Outdated(receiver)
	}, patience, 10*time.Millisecond)
}

func TestOnlyNeighbouringReleasesHaveLinks(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	network := networkWithReceiverOn(listener)
	old := open(t, network, sim.Key(receiver), listener)
	newer := func(by wire.Rules) end {
		return open(t, network.RunBy(wire.Program{Knows: wire.NewestRules + by}), sim.Key(sender), listen(t, "127.0.0.1:0"))
	}
	far := newer(2)
	far.send(&wire.Hurry{})
	require.Eventually(t, func() bool { return far.Outdated(receiver) }, patience, time.Millisecond)
	require.Empty(t, old.inbox)
	far.close()

	next, tip := newer(1), &wire.Tip{Request: 1, View: 2}
	next.Post(func() {
		for _, message := range [][]byte{{254, 1}, append(wire.AppendMessage(nil, tip), 1, 2, 3)} {
			next.SendParcel(node.Parcel{Message: message}, receiver)
		}
	})
	require.Equal(t, delivery{sender, tip}, <-old.inbox)
}
