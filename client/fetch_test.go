package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestAGatewayCannotPassOffABatchAsRebuilt(t *testing.T) {
	data := bytes.Repeat([]byte("section"), 10)
	stores := dispersal.Seal(&wire.BatchHeader{Coding: wire.Coding{Needed: 2, Shards: 4}},
		[]dispersal.Section{{Chain: 1, Data: data}})
	firstShards := func() []byte {
		return codec.Encode(&wire.ShardAnswer{Shards: []wire.IndexedShard{
			{Index: 0, Shard: stores[0].Shards[0]}, {Index: 1, Shard: stores[1].Shards[0]},
		}})
	}
	valid, err := proveSections(&stores[0].Header, nil, []*pb.Section{{Data: data}})
	require.NoError(t, err)
	require.Equal(t, data, valid[1])
	for name, sections := range map[string][]*pb.Section{
		"left out":               nil,
		"changed":                {{Data: bytes.ToUpper(data)}},
		"called invalid":         {{}},
		"with a false proof too": {{InvalidProof: firstShards()}},
	} {
		_, err := proveSections(&stores[0].Header, nil, sections)
		require.Error(t, err, name)
	}

	// These shards are of the right size for the coding that the header then claims, and no codeword of it.
	stores = dispersal.Seal(&wire.BatchHeader{Coding: wire.Coding{Needed: 3, Shards: 4}},
		[]dispersal.Section{{Chain: 1, Data: []byte("ab")}})
	stores[0].Header.Coding.Needed = 2
	valid, err = proveSections(&stores[0].Header, nil, []*pb.Section{{InvalidProof: firstShards()}})
	require.NoError(t, err)
	require.Empty(t, valid)
}
