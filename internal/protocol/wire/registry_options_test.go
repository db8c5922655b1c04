package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

var eachOption = map[string]wire.ChainOptions{
	"sponsors": {Sponsors: []sig.PublicKey{{1}}}, "max_leg_bytes": {MaxLegBytes: 1},
	"unknown": {Unknown: []byte{0}},
}

func TestNodesAdmitNoBadOptionAndNoUnknownChange(t *testing.T) {
	for name, options := range map[string]wire.ChainOptions{
		"unknown options": {Unknown: []byte{0}}, "limit on a leg": {MaxLegBytes: wire.MinLegBytesLimit - 1},
		"sponsors": {Sponsors: []sig.PublicKey{{}}}, "different": {Sponsors: []sig.PublicKey{{1}, {1}}},
		"Ed25519": {Sponsors: []sig.PublicKey{sig.EthereumSigner([20]byte{1})}},
	} {
		change := wire.Change{Revision: 1, Chain: *network.Chain(1)}
		plain := change.Digest(network)
		change.Chain.Options = options
		require.NotEqual(t, plain, change.Digest(network))
		err := network.Allows(&wire.SignedChange{Change: change}, 1, 0)
		require.ErrorIs(t, err, wire.ErrChange)
		require.ErrorContains(t, err, name)

		g := *network.Genesis
		g.Chains = []wire.Chain{change.Chain}
		_, err = wire.NewNetwork(&g)
		require.ErrorContains(t, err, name)
	}
	unknown := wire.SignedChange{Change: wire.Change{Revision: 1, Unknown: &wire.UnknownChange{Kind: 200}}}
	require.ErrorContains(t, network.Allows(&unknown, 1, 0), "kind 200")
}

func TestAGenesisHasNoFieldThatItsIDLeavesOut(t *testing.T) {
	g := *network.Genesis
	g.Params.ObjectionSeconds = 1
	n, err := wire.NewNetwork(&g)
	require.NoError(t, err)
	require.NotEqual(t, network.ID, n.ID)
	g.Version = 3
	_, err = wire.NewNetwork(&g)
	require.ErrorContains(t, err, "version 3 has no objection_seconds")
}

// One lying leader could otherwise stop every client.
func TestASwitchMustNameTheClientFormatOfItsRules(t *testing.T) {
	g := *network.Genesis
	g.Version = 3
	n, err := wire.NewNetwork(&g)
	require.NoError(t, err)
	change := wire.SignedChange{Change: wire.SwitchTo(wire.RollingRules)}
	require.NoError(t, n.AllowsSwitch(&change))
	change.Change.ClientFormat++
	require.ErrorIs(t, n.AllowsSwitch(&change), wire.ErrChange)
}

func FuzzSizedChanges(f *testing.F) {
	seeds := [][]byte{
		codec.Encode(new(wire.SwitchTo(4))), codec.Encode(&wire.Change{Unknown: &wire.UnknownChange{Kind: 200, Body: []byte{1}}}),
	}
	for _, options := range eachOption {
		seeds = append(seeds, codec.Encode(&wire.Change{Chain: wire.Chain{Options: options}}))
	}
	for _, act := range []wire.Change{
		{Loss: codectest.Filled(new(wire.Loss))},
		{Appointment: codectest.Filled(new(wire.Appointment))},
		{Checkpoint: codectest.Filled(new(wire.Checkpoint))},
	} {
		act.Revision = 1
		seeds = append(seeds, codec.Encode(&act))
	}
	codectest.Fuzz(f, func(t testing.TB, data []byte) {
		if c := new(wire.Change); codec.Decode(data, c) == nil {
			require.Equal(t, data, codec.Encode(c))
			require.Error(t, network.Allows(&wire.SignedChange{Change: *c}, 1, 0))
		}
	}, seeds...)
}

func TestTheSourceOfKeysIsAnUnknownOptionToInstalledClients(t *testing.T) {
	options := wire.ChainOptions{KeysFrom: 2}
	encoded := codec.Encode(&options)
	require.Equal(t, codec.Encode(&wire.ChainOptions{Unknown: []byte("k\x00\x00\x00\x02")}), encoded)
	for _, options := range []wire.ChainOptions{options, {KeysFrom: 1, Unknown: []byte("later")}, {Unknown: []byte("k\x00\x00\x00\x00")}} {
		var decoded wire.ChainOptions
		require.NoError(t, codec.Decode(codec.Encode(&options), &decoded))
		require.Equal(t, options, decoded)
	}
	change := wire.Change{Revision: 1, Chain: *network.Chain(1)}
	change.Chain.Options = options
	require.ErrorContains(t, network.Allows(&wire.SignedChange{Change: change}, 1, 0), "never changes")
}
