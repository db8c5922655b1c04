package wire_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAMessageOfTinyItemsIsRefusedBeforeItsMemoryIsSpent(t *testing.T) {
	amendments := slices.Repeat([]wire.Amendment{{Change: wire.Change{Rules: 1}}}, 100_000)
	for _, m := range []wire.Message{
		&wire.ProvenSlice{Amendments: amendments},
		&wire.Answers{Answers: slices.Repeat([]wire.Answer{{Status: wire.ReadBusy}}, 200_000)},
		&wire.AskReads{Reads: make([]wire.Read, wire.MaxList)},
	} {
		data := wire.AppendMessage(nil, m)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := wire.DecodeMessage(data)
		runtime.ReadMemStats(&after)
		require.ErrorIs(t, err, codec.ErrMalformed, "%T", m)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(data)), "%T", m)
	}
}

func TestTheDensestTrueValuesFitTheirRoom(t *testing.T) {
	refusals := &wire.Answers{Answers: slices.Repeat([]wire.Answer{{Status: wire.ReadBusy}}, 2*wire.MaxOpenReads)}
	require.NoError(t, wire.DecodeUntrusted(codec.Encode(refusals), new(wire.Answers)))

	upgrades := make([]wire.Upgrade, wire.MaxUpgrades)
	for i := range upgrades {
		upgrades[i] = wire.Upgrade{Slot: wire.Slot(i + 1), Version: uint32(i % 2)}
	}
	executors := make([]wire.Member, 1)
	for _, chain := range []wire.Chain{
		{Executors: executors}, {Executors: executors, Upgrades: upgrades},
		{Executors: executors, HoldsFor: make([]wire.ChainID, wire.MaxChains)},
	} {
		change := wire.Change{Chain: chain}
		count := (wire.MaxHistoryBytes + wire.AdminReserveBytes) / len(codec.Encode(&change))
		full := wire.ProvenRegistry{Amendments: slices.Concat(
			slices.Repeat([]wire.Amendment{{Change: change}}, count),
			slices.Repeat([]wire.Amendment{{Change: wire.Change{Admins: new(wire.Admins)}}}, wire.MaxLineupChanges))}
		require.NoError(t, wire.DecodeUntrusted(codec.Encode(&full), new(wire.ProvenRegistry)))
	}
}
