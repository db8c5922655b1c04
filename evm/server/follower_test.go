package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// legsAroundASwitch gives a server three blocks with a leg each, of which the first is under version 4 of the rules.
func legsAroundASwitch(t *testing.T) *testServer {
	l, s := newTestLog(t), newTestServer(t)
	s.rulesAt = func(slot client.Slot) wire.Rules { return []wire.Rules{4, 4, 5, 5}[slot] }
	for value := range 3 {
		l.slot(time.Second, l.leg(0, 1, 1, value))
	}
	s.follow(l)
	return s
}

func TestALegsCallHasNoNonceOfAWallet(t *testing.T) {
	s := legsAroundASwitch(t)
	nonceIn := func(block quantity) quantity {
		return answerTo[struct{ Nonce quantity }](s, "eth_getTransactionByBlockNumberAndIndex", block, quantity(0)).Nonce
	}
	require.Equal(t, "0x94ca165edd1f7d08fc8506f5424dfe9b95bf06ea6f809a16fc2c540b7737f98c", s.store.numbered(1).hash.Hex(), "as release 0.4.0 made it")
	require.Greater(t, nonceIn(2), quantity(2e9))
	require.Less(t, nonceIn(2), quantity(1<<31))
}

func TestBlocksThatAnEarlierReleaseMadeAfterTheSwitchAreTakenBack(t *testing.T) {
	s := legsAroundASwitch(t)
	take := func() error { return s.follower.take(t.Context(), &client.Span{Next: "1"}) }
	require.NoError(t, take())
	s.stop()
	head := s.store.head()
	require.NoError(t, codec.Decode(append([]byte{1}, codec.Encode(head)[1:]...), head))
	require.Equal(t, &client.Rollback{Kept: 1}, client.RollbackOf(take()))
}

// viem would take the wallet's last leg, which has the same nonce, for its replacement, and return that one's receipt.
func TestALegsCallIsNeverPending(t *testing.T) {
	l, s := newTestLog(t), newTestServer(t)
	second := l.leg(0, 1, 1, 2)
	l.slot(time.Second)
	l.slot(time.Millisecond, second)
	s.follow(l)
	hashes, err := hashesOf(second.Result, second.ID, wire.NewestRules)
	require.NoError(t, err)
	require.NotNil(t, s.store.open.Load().transaction(hashes[0]))
	require.Nil(t, answerTo[*struct{}](s, "eth_getTransactionByHash", hashes[0]))
	l.slot(time.Second)
	s.follow(l)
	require.NotNil(t, answerTo[*struct{}](s, "eth_getTransactionByHash", hashes[0]))
}
