package message

import (
	"bytes"
	"crypto/rand"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/structpb"

	pb "harborline.example/harborline/proto/harborline/v1"
)

// eachValue visits the values in a reply that Value has made, with their text.
func eachValue(m proto.Message, visit func(value *structpb.Value, text []byte)) {
	switch m := m.(type) {
	case *pb.StreamResponse: // it has none, and is most of the traffic
		return
	case *structpb.Value:
		if text := m.ProtoReflect().GetUnknown(); len(text) > 0 {
			visit(m, text)
		}
		return
	}
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range v.List().Len() {
				eachValue(v.List().Get(i).Message().Interface(), visit)
			}
		default:
			eachValue(v.Message().Interface(), visit)
		}
		return true
	})
}

// Cost is about how much memory a reply takes until it has been sent.
func Cost(v any) int {
	const (
		copies         = 3  // the message, its encoding, and the room that a growing buffer leaves
		jsonItemGrowth = 24 // two copies of a number in protobuf
	)
	m, ok := v.(proto.Message)
	if !ok {
		return 0
	}
	cost := copies * proto.Size(m)
	eachValue(m, func(_ *structpb.Value, text []byte) { cost += jsonItemGrowth * shapeOfJSON(text).items })
	return cost
}

// Expand makes objects of a reply's values, for a caller within the process.
func Expand(m proto.Message) {
	eachValue(m, func(value *structpb.Value, text []byte) {
		_ = proto.Unmarshal(toBinary(text), value) // the encoding is our own
	})
}

func (c codec) Marshal(v any) ([]byte, error) { return c.MarshalAppend(nil, v) }

// MarshalAppend lets Connect use its own buffers. It uses up the message's values.
func (c codec) MarshalAppend(out []byte, v any) ([]byte, error) {
	m, err := asMessage(v)
	if err != nil {
		return nil, err
	}
	if c.format == jsonFormat {
		return marshalJSON(out, m)
	}
	// Unknown fields are written as they are.
	eachValue(m, func(value *structpb.Value, text []byte) { value.ProtoReflect().SetUnknown(toBinary(text)) })
	return proto.MarshalOptions{}.MarshalAppend(out, m)
}

// marshalJSON encodes each value as a string of a random mark and its number, and then puts its text in that place.
func marshalJSON(out []byte, m proto.Message) ([]byte, error) {
	mark := rand.Text()
	var texts [][]byte
	eachValue(m, func(value *structpb.Value, text []byte) {
		value.Kind = &structpb.Value_StringValue{StringValue: mark + strconv.Itoa(len(texts))}
		texts = append(texts, text)
	})
	rest, err := protojson.Marshal(m)
	if err != nil {
		return nil, err
	}
	for range texts {
		before, after, _ := bytes.Cut(rest, []byte(`"`+mark))
		number, after, _ := bytes.Cut(after, []byte(`"`))
		i, _ := strconv.Atoi(string(number))
		out, rest = appendJSON(append(out, before...), texts[i]), after
	}
	return append(out, rest...), nil
}
