package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/dispersal"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestAGatewayCannotPassOffABatchAsRebuilt(t *testing.T) {
	data := bytes.Repeat([]byte("section"), 10)
	stores := dispersal.Seal(&wire.BatchHeader{Coding: wire.Coding{Needed: 2, Shards: 4}},
		[]dispersal.Section{{Chain: 1, Data: data}})
	soundShards := codec.Encode(&wire.ShardAnswer{Shards: []wire.IndexedShard{
		{Index: 0, Shard: stores[0].Shards[0]}, {Index: 1, Shard: stores[1].Shards[0]},
	}})
	invalid, err := proveSections(&stores[0].Header, []*pb.Section{{Data: data}})
	require.NoError(t, err)
	require.Zero(t, invalid)
	for name, sections := range map[string][]*pb.Section{
		"left out":               nil,
		"changed":                {{Data: bytes.ToUpper(data)}},
		"called invalid":         {{}},
		"with a false proof too": {{InvalidProof: soundShards}},
	} {
		_, err := proveSections(&stores[0].Header, sections)
		require.Error(t, err, name)
	}

	stores[0].Header.Sections[0].Length-- // which leaves a byte in the padding
	invalid, err = proveSections(&stores[0].Header, []*pb.Section{{InvalidProof: soundShards}})
	require.NoError(t, err)
	require.Equal(t, 1, invalid)
}
