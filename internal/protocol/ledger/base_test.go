package ledger_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/testing/pinned"
)

func metered(g *wire.Genesis) { g.Chains[0].Quota = 1 << 20 }

func TestAPagesFirstBlockCommitsToEveryByteOfItsBase(t *testing.T) {
	l := pooltest.New(t, metered)
	for i := range uint64(ledger.PageSlots) {
		l.Submit(l.Certificate(wire.Lane{}, i, 1000, 1, 2))
		require.Equal(t, i == 0, l.Next().Block.Body.Base != [32]byte{})
	}
	encoded := codec.Encode(l.State)
	first := &l.Next().FinalBlock

	for i := range encoded {
		var other ledger.State
		if encoded[i] ^= 1; codec.Decode(encoded, &other) == nil {
			require.ErrorIs(t, ledger.VerifyBase(l.Network, &other, first), ledger.ErrBase, "byte %d", i)
		}
		encoded[i] ^= 1
	}
	var base ledger.State
	require.NoError(t, codec.Decode(encoded, &base))
	require.ErrorIs(t, ledger.VerifyBase(l.Network, &base, first), wire.ErrNoQuorum)
	_, _, err := ledger.Apply(l.Network, &base, &first.Block)
	require.NoError(t, err)
}

func TestSequencersWhoseOldBucketsDifferAgreeOnEveryBase(t *testing.T) {
	replayed, stored := pooltest.New(t, legacy, metered), pooltest.New(t, legacy, metered)
	stored.State.Quotas().Charge(stored.Network, stored.State.Time, &stored.Certificate(wire.Lane{}, 0, 1000, 1).Header, 0)
	require.NotEqual(t, codec.Encode(replayed.State), codec.Encode(stored.State))
	replayed.Next()
	stored.Next()
	require.Equal(t, codec.Encode(replayed.State), codec.Encode(stored.State))
}

func TestFourthRulesKeepTheirStates(t *testing.T) { replayReleased(t, 4) }

func TestFifthRulesKeepTheirStates(t *testing.T) { replayReleased(t, 5) }

// replayReleased applies the blocks that the release with those rules built, since a later one builds none under them but the switch.
// The state has the hash of its block, which covers the slices, the lagging chains and the bases.
func replayReleased(t *testing.T, rules uint8) {
	l, sum := pooltest.New(t, metered, func(g *wire.Genesis) { g.Version = rules }), pinned.Sum(t, rules)
	packed, err := os.ReadFile(fmt.Sprintf("testdata/version-%d.blocks.gz", rules))
	require.NoError(t, err)
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	blocks, err := io.ReadAll(unpacked)
	require.NoError(t, err)
	for state := l.State; len(blocks) > 0; {
		var block wire.Block
		blocks, err = codec.DecodePrefix(blocks, &block)
		require.NoError(t, err)
		_, state, err = ledger.Apply(l.Network, state, &block)
		require.NoError(t, err)
		sum.Write(codec.Encode(state))
	}
}

func TestTheNewestRulesKeepTheirStates(t *testing.T) {
	for rules := wire.RollingRules; rules <= wire.NewestRules; rules++ {
		buildUnder(t, rules)
	}
}

func buildUnder(t *testing.T, rules wire.Rules) {
	l, sum := pooltest.New(t, metered, func(g *wire.Genesis) { g.Version = uint8(rules) }), pinned.Sum(t, rules)
	for i := range uint64(10 * ledger.PageSlots) {
		if i < 2*ledger.PageSlots {
			l.Submit(l.Certificate(wire.Lane{}, i, 1000, 1, 2))
		}
		l.Next()
		sum.Write(codec.Encode(l.State))
	}
}
