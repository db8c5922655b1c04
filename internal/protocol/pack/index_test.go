package pack_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestALyingBuildersIndexTakesAVoucherNoMemory(t *testing.T) {
	const chains, each = 10, 50_000
	s := storyOf(make([]byte, 1<<20)) // which leaves room for the bytes of all those frames
	block := codec.Encode(s.blocks[0])
	frames := []pack.Frame{{First: wire.Place{Slot: 1}, Stored: uint32(len(block)), Plain: uint32(len(block))}}
	for i := range chains * each {
		frames = append(frames, pack.Frame{Chain: wire.ChainID(1 + i/each), First: wire.Place{Slot: 1, Batch: uint16(i % each)}, Stored: 1, Plain: 1})
	}
	index := pack.EncodeIndex(frames)
	v, err := pack.NewVerifier(s.network, wire.Pack{
		Coding: sevenOfTwelve, First: 1, Last: 1, LastBlock: s.lastBlock(), Bytes: uint64(len(block) + chains*each + len(index)), IndexBytes: uint32(len(index)),
	}, s.lastBlock())
	require.NoError(t, err)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, v.AddWanted(index))
	err = v.AddWanted(block)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2*len(index)))
	require.ErrorIs(t, err, pack.ErrUnsound)
}
