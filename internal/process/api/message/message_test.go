package message

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"harborline.example/harborline/internal/protocol/refusal"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// shown returns what a client decodes of a result.
func shown(t *testing.T, f format, text string) any {
	reading := func() *pb.Reading { return &pb.Reading{Result: Value([]byte(text))} }
	data, err := codec{format: f}.Marshal(&pb.ReadResponse{Readings: []*pb.Reading{reading(), reading()}})
	require.NoError(t, err)
	if f == jsonFormat {
		var reply struct{ Readings []struct{ Result any } }
		require.NoError(t, json.Unmarshal(data, &reply), string(data))
		return reply.Readings[1].Result
	}
	var reply pb.ReadResponse
	require.NoError(t, proto.Unmarshal(data, &reply))
	return reply.GetReadings()[1].GetResult().AsInterface()
}

func TestANumberThatAFloatWouldRoundIsShownAsAString(t *testing.T) {
	for _, f := range []format{binaryFormat, jsonFormat} {
		require.Equal(t,
			[]any{"-9007199254740993", "9007199254740993.0", "0.12345678901234567890", "1e400", "1e-400", 0x1p53, 0.1, 1e21},
			shown(t, f, `[-9007199254740993, 9007199254740993.0, 0.12345678901234567890, 1e400, 1e-400,
				9007199254740992, 0.10, 1e+21]`))
	}
}

func FuzzBothFormatsShowTheSameValue(f *testing.F) {
	for _, text := range []string{
		"", "{", "null", ` {"a" : [1, -2.5e3, true, false, null, {}, []], "b\"": "\u00e9\\", "": {"c": "]"}} `,
		"\"\xff\"", `"\ud800"`, `["` + strings.Repeat("a", 20_000) + `"]`,
		strings.Repeat("[", 5000) + strings.Repeat("]", 5000),
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, shown(t, jsonFormat, text), shown(t, binaryFormat, text))
	})
}

func decode(f format, data []byte, m proto.Message, take func(int) *refusal.Error) *refusal.Error {
	if err := (codec{format: f}).Unmarshal(data, m); err != nil {
		panic(err)
	}
	return Decode(m, take)
}

func TestNoObjectIsMadeBeforeItIsPaidFor(t *testing.T) {
	full := refusal.New(refusal.OverQuota, "no room")
	for _, c := range []struct {
		format format
		data   []byte
		want   refusal.Code
	}{
		{binaryFormat, bytes.Repeat([]byte{0x0a, 0}, MaxItems+1), refusal.TooLarge},
		{binaryFormat, bytes.Repeat([]byte{0x0a, 0}, MaxItems), refusal.OverQuota},
		{binaryFormat, bytes.Repeat([]byte{0x7b}, 100_000), refusal.TooLarge}, // nested groups
		{jsonFormat, []byte(`{"queries": [` + strings.Repeat("{},", MaxItems/2) + "{}]}"), refusal.TooLarge},
		{jsonFormat, []byte(`{"queries": [` + strings.Repeat("{},", 10_000) + "{}]}"), refusal.OverQuota},
	} {
		var no *refusal.Error
		allocations := testing.AllocsPerRun(1, func() {
			no = decode(c.format, c.data, new(pb.ReadRequest), func(int) *refusal.Error { return full })
		})
		require.Equal(t, c.want, no.Code)
		require.Less(t, allocations, 20.0)
	}
}

func TestNestingIsLimitedInBothFormats(t *testing.T) {
	args := structpb.NewNullValue()
	for range MaxDepth + 1 {
		args = structpb.NewStructValue(&structpb.Struct{Fields: map[string]*structpb.Value{"a": args}})
	}
	request := &pb.ReadRequest{Queries: []*pb.Query{{Arguments: &pb.Query_Args{Args: args}}}}
	for f, marshal := range []func(proto.Message) ([]byte, error){proto.Marshal, protojson.Marshal} {
		data, err := marshal(request)
		require.NoError(t, err)
		require.Equal(t, refusal.TooLarge, decode(format(f), data, new(pb.ReadRequest), nil).Code)
	}
}

func TestAStreamsArgumentsStayExact(t *testing.T) {
	for _, args := range []string{"[9007199254740993]", "[1e-400]", "[1.0]"} {
		var m pb.StreamRequest
		require.Nil(t, decode(jsonFormat, []byte(`{"reads": [{"request": {"queries": [{"args": `+args+`}]}}]}`),
			&m, func(int) *refusal.Error { return nil }))
		require.Equal(t, args, string(m.GetReads()[0].GetRequest().GetQueries()[0].GetRawArgs()))
	}
}
