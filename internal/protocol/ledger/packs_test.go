package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/testing/pinned"
	"harborline.example/harborline/internal/testing/sim"
)

var storage0 = wire.NodeID{Role: wire.RoleStorage}

func certified(t *testing.T, n *wire.Network, first, last, until wire.Slot) *wire.PackCertificate {
	coding, err := pack.CodingFor(n, 0, n.Group(0).Size())
	require.NoError(t, err)
	cert := &wire.PackCertificate{Pack: wire.Pack{Coding: coding, First: first, Last: last, Bytes: 100, IndexBytes: 5}}
	for i, id := range n.Group(0).Nodes {
		signature := sim.Key(id).Sign(cert.Pack.ReceiptDigest(n, until))
		cert.Receipts = append(cert.Receipts, wire.PackReceipt{Endorsement: wire.Endorsement{Index: uint8(i), Signature: signature}, Until: until})
	}
	return cert
}

// underEach runs a test under each version of the rules that has packs. The first run has the test's own name, which its sum goes by.
func underEach(t *testing.T, test func(*testing.T, wire.Rules)) {
	test(t, 6)
	for rules := wire.Rules(7); rules <= wire.NewestRules; rules++ {
		t.Run(fmt.Sprint(int(rules)), func(t *testing.T) { test(t, rules) })
	}
}

func logOfFourSlots(t *testing.T, rules wire.Rules) *pooltest.Log {
	l := pooltest.New(t, func(g *wire.Genesis) { g.Version = uint8(rules) })
	for range 4 {
		l.Next()
	}
	return l
}

func TestOrderedPacksAdjoinAndNameTheSlotOfTheLast(t *testing.T) {
	underEach(t, orderedPacksAdjoinAndNameTheSlotOfTheLast)
}

func orderedPacksAdjoinAndNameTheSlotOfTheLast(t *testing.T, rules wire.Rules) {
	l := logOfFourSlots(t, rules)
	require.NoError(t, l.Pool.AddPack(storage0, certified(t, l.Network, 3, 4, 9)))
	require.False(t, l.Pool.HasWork(l.State, l.NextTime()), "it would leave a hole")
	for _, last := range []wire.Slot{2, 4} {
		before, cert := l.State.Packed(0), certified(t, l.Network, last-1, last, 9)
		require.NoError(t, l.Pool.AddPack(storage0, cert))
		entry := l.Next()
		require.Equal(t, []wire.OrderedPack{{PackCertificate: *cert, Prev: before.At}}, entry.Block.Body.Packs)
		require.Equal(t, ledger.Packed{Through: last, At: entry.Slot()}, l.State.Packed(0))
		require.Empty(t, entry.Touched(), "no slice shows it to a client")

		var body wire.Body
		require.NoError(t, codec.Decode(codec.Encode(&entry.Block.Body), &body))
		require.Equal(t, entry.Block.Body.Packs, body.Packs)
	}
	require.Empty(t, l.Next().Block.Body.Packs)
	var stored ledger.State
	require.NoError(t, codec.Decode(codec.Encode(l.State), &stored))
	require.Equal(t, ledger.Packed{Through: 4, At: 6}, stored.Packed(0))
	pinned.Sum(t, rules).Write(codec.Encode(l.State))
}

func TestApplyRefusesEachFalsePack(t *testing.T) {
	underEach(t, applyRefusesEachFalsePack)
}

func applyRefusesEachFalsePack(t *testing.T, rules wire.Rules) {
	with := func(first, last, until wire.Slot) func(*pooltest.Log, *wire.Body) {
		return func(l *pooltest.Log, b *wire.Body) {
			b.Packs[0].PackCertificate = *certified(t, l.Network, first, last, until)
		}
	}
	for name, c := range map[string]struct {
		want  error
		spoil func(*pooltest.Log, *wire.Body)
	}{
		"a hole":            {ledger.ErrPack, with(2, 3, 5)},
		"its own slot":      {ledger.ErrPack, with(1, 5, 5)},
		"expired receipts":  {ledger.ErrPack, with(1, 2, 4)},
		"a signer too few":  {ledger.ErrPack, func(_ *pooltest.Log, b *wire.Body) { b.Packs[0].Receipts = b.Packs[0].Receipts[1:] }},
		"a false signature": {ledger.ErrPack, func(_ *pooltest.Log, b *wire.Body) { b.Packs[0].Receipts[0].Signature[0]++ }},
		"two of one group": {ledger.ErrFull, func(l *pooltest.Log, b *wire.Body) {
			b.Packs = append(b.Packs, wire.OrderedPack{PackCertificate: *certified(t, l.Network, 3, 4, 5), Prev: 5})
		}},
	} {
		l := logOfFourSlots(t, rules)
		parent := l.State
		require.NoError(t, l.Pool.AddPack(storage0, certified(t, l.Network, 1, 2, 5)))
		block := l.Next().Block
		c.spoil(l, &block.Body)
		_, _, err := ledger.Apply(l.Network, parent, &block)
		require.ErrorIs(t, err, c.want, name)
	}
}

func TestOldRulesOrderNoPack(t *testing.T) {
	l := pooltest.New(t, legacy)
	_, parent := ledger.NewDraft(l.State, 1, l.NextTime()).Seal(nil, wire.InTurn)
	require.ErrorIs(t, ledger.NewDraft(parent, 2, l.NextTime()).AddPack(certified(t, l.Network, 1, 1, 9)), ledger.ErrPack)
}

func TestThePoolKeepsTheCertificateThatExpiresLast(t *testing.T) {
	underEach(t, thePoolKeepsTheCertificateThatExpiresLast)
}

func thePoolKeepsTheCertificateThatExpiresLast(t *testing.T, rules wire.Rules) {
	l := logOfFourSlots(t, rules)
	forged := certified(t, l.Network, 1, 2, 99)
	forged.Receipts[0].Until++
	require.ErrorIs(t, l.Pool.AddPack(storage0, forged), pool.ErrInvalid)
	for _, until := range []wire.Slot{5, 7, 6} {
		require.NoError(t, l.Pool.AddPack(storage0, certified(t, l.Network, 1, 2, until)))
	}
	require.EqualValues(t, 7, l.Next().Block.Body.Packs[0].Until())
}
