package dispersal

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/protocol/wire"
)

// FuzzRebuild changes what a reader is told of a section: its length, its root and its shards.
func FuzzRebuild(f *testing.F) {
	small, section := wire.Coding{Needed: 2, Shards: 4}, []byte("a section")
	answer := func(ref *wire.SectionRef, shards *[]wire.IndexedShard) codec.Func {
		return func(c *codec.Coder) {
			ref.Code(c)
			codec.List(c, shards, wire.MaxMembers)
		}
	}
	ref, shards := commit(len(section), new(coder).encode(small, section, new([]byte)).shards)
	shards = shards[1:3]
	require.Equal(f, section, Rebuild(small, ref, shards).Data)
	codectest.Fuzz(f, func(t testing.TB, data []byte) {
		var told wire.SectionRef
		var given []wire.IndexedShard
		if codec.Decode(bytes.Clone(data), answer(&told, &given)) != nil {
			return
		}
		if got := Rebuild(small, told, given).Data; got != nil && told.Root == ref.Root {
			require.Equal(t, section, got)
		}
	}, codec.Encode(answer(&ref, &shards)))
}
