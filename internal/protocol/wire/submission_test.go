package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var network = sim.NewNetwork(sim.FullShape)

func bundle() *wire.Submission { return bundleBy(sig.PublicKey{9}) }

func bundleBy(signer sig.PublicKey) *wire.Submission {
	s := &wire.Submission{
		Header: wire.Header{
			Network: network.ID, Expiry: 1000, Salt: [8]byte{7}, Decider: 2,
			Messages: []wire.LegMessage{{From: 1, To: 2, Data: []byte("value")}},
		},
		Legs: []wire.Leg{{Method: "lock", Args: []byte(`{}`)}, {Method: "issue", Memo: []byte("memo")}},
	}
	for i := range s.Legs {
		s.Legs[i].Signer = signer
		s.Header.Legs = append(s.Header.Legs, wire.LegRef{Chain: wire.ChainID(i + 1), Digest: s.Legs[i].Digest()})
	}
	return s
}

func TestTheIDIsPinned(t *testing.T) {
	header := bundleBy(sig.PublicKey{}).Header
	header.Network = sig.Hash{1}
	require.Equal(t, "a730f1a0234e04d4101b4a341bc26516fd893a41c86b2075104f1d82b5dc0910", header.ID().String())
}

func TestCheckRefusesWhatIsNotWellFormed(t *testing.T) {
	require.NoError(t, bundle().Check(network))
	for name, c := range map[string]struct {
		spoil func(*wire.Submission)
		want  error
	}{
		"another network":       {func(s *wire.Submission) { s.Header.Network[0]++ }, wire.ErrWrongNetwork},
		"an unknown chain":      {func(s *wire.Submission) { s.Header.Legs[0].Chain = 9 }, wire.ErrUnknownChain},
		"two legs on one chain": {func(s *wire.Submission) { s.Header.Legs[0].Chain = 2 }, wire.ErrDuplicateChain},
		"a foreign decider":     {func(s *wire.Submission) { s.Header.Decider = 3 }, wire.ErrShape},
		"a message to nowhere":  {func(s *wire.Submission) { s.Header.Messages[0].To = 3 }, wire.ErrShape},
		"a start after its end": {func(s *wire.Submission) { s.Header.NotBefore = 1001 }, wire.ErrShape},
		"a missing leg":         {func(s *wire.Submission) { s.Legs = s.Legs[:1] }, wire.ErrShape},
		"a changed leg":         {func(s *wire.Submission) { s.Legs[1].Memo = nil }, wire.ErrShape},
	} {
		s := bundle()
		c.spoil(s)
		require.ErrorIs(t, s.Check(network), c.want, name)
	}
}

func TestALegCannotBeShownToAnotherChain(t *testing.T) {
	entry := wire.Entries(bundle().AppendEntry(nil, 0))[0]
	require.NoError(t, entry.Check(network, 1))
	require.ErrorIs(t, entry.Check(network, 2), wire.ErrShape)
	require.ErrorIs(t, entry.Check(network, 3), wire.ErrShape)
}

func TestAQuorumNeedsDistinctMembers(t *testing.T) {
	executors, digest := network.Executors(1), sig.Hash{5}
	by := func(i uint8) wire.Endorsement {
		return wire.Endorsement{Index: i, Signature: sim.Key(executors.Nodes[i]).Sign(digest)}
	}
	require.NoError(t, executors.Verify(digest, []wire.Endorsement{by(0), by(2)}))
	for _, quorum := range [][]wire.Endorsement{
		nil, {by(0)}, {by(1), by(1)}, {by(0), {Index: 3}}, {by(0), {Index: 1, Signature: by(0).Signature}},
	} {
		require.ErrorIs(t, executors.Verify(digest, quorum), wire.ErrNoQuorum)
	}
}

func TestAStartTimeIsSignedAndHasOneEncoding(t *testing.T) {
	plain, timed := bundle().Header, bundle().Header
	timed.NotBefore = 100
	require.NotEqual(t, plain.ID(), timed.ID())
	for now, live := range map[wire.Time]bool{99: false, 100: true, 1000: true, 1001: false} {
		require.Equal(t, live, timed.Live(now, network.Params), "at %d", now)
	}
	encoded, decoded := codec.Encode(&timed), wire.Header{}
	require.NoError(t, codec.Decode(encoded, &decoded))
	require.Equal(t, timed, decoded)
	const start = 1 + 32 + 2 // after the version, the network and the expiry
	require.Equal(t, []byte{2, 100}, []byte{encoded[0], encoded[start]})
	encoded[start] = 0
	require.Error(t, codec.Decode(encoded, new(wire.Header)))
}
