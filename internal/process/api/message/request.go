package message

import (
	"bytes"
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborline.example/harborline/internal/protocol/refusal"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// MaxItems bounds the items of a request.
	MaxItems = 1 << 17
	// MaxDepth bounds their nesting, in levels of JSON.
	MaxDepth = 64
	// protobufLevels is how many messages one level of JSON takes: a Value, a Struct and a map's entry.
	protobufLevels = 3
	// ItemBytes is about what an item takes once it is decoded.
	ItemBytes = 192
)

// Unmarshal decodes a protobuf request whose objects are no larger than its bytes, as with a stream's submissions.
// Connect does not tell a codec whose call it serves. So any other request waits for Decode in the message's unknown
// fields, after a byte for its format.
func (c codec) Unmarshal(data []byte, v any) error {
	m, err := asMessage(v)
	if err != nil {
		return err
	}
	if c.format == binaryFormat {
		if s := shapeOf(c.format, data, m); s.depth <= MaxDepth && s.items*ItemBytes <= len(data) {
			if unmarshalBinary(data, m) == nil {
				return nil
			}
			proto.Reset(m)
		}
	}
	m.ProtoReflect().SetUnknown(append([]byte{c.format}, data...))
	return nil
}

// Undecoded is the bytes of a request that Decode has yet to go through.
func Undecoded(v any) int {
	if m, ok := v.(proto.Message); ok {
		return len(m.ProtoReflect().GetUnknown())
	}
	return 0
}

// Decode finishes the decoding of a request. It first calls take with the bytes that the objects will need.
func Decode(v any, take func(bytes int) *refusal.Error) *refusal.Error {
	m, ok := v.(proto.Message)
	if !ok || Undecoded(m) == 0 {
		return nil
	}
	waiting := m.ProtoReflect().GetUnknown()
	format, data := waiting[0], waiting[1:]
	s := shapeOf(format, data, m)
	if s.items > MaxItems || s.depth > MaxDepth {
		return refusal.New(refusal.TooLarge, "a request has at most %d items, nested %d deep", MaxItems, MaxDepth)
	}
	if no := take(s.items * ItemBytes); no != nil {
		return no
	}
	unmarshal := unmarshalBinary
	if format == jsonFormat {
		unmarshal = unmarshalJSON
	}
	if err := unmarshal(data, m); err != nil { // either resets the message first
		return refusal.New(refusal.Malformed, "%.200s", err.Error())
	}
	return nil
}

func shapeOf(f format, data []byte, m proto.Message) (s shape) {
	if f == jsonFormat {
		return shapeOfJSON(data)
	}
	s.addBinary(data, m.ProtoReflect().Descriptor().Fields(), 0)
	return s
}

// addBinary counts a protobuf message. It stops past a limit, or where decoding would fail.
func (s *shape) addBinary(data []byte, fields protoreflect.FieldDescriptors, level int) {
	s.depth = max(s.depth, level/protobufLevels)
	for len(data) > 0 && s.items <= MaxItems && s.depth <= MaxDepth {
		number, kind, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			return
		}
		if kind == protowire.StartGroupType { // the schema has none, and skipping one recurses as deep as it nests
			s.depth = MaxDepth + 1
			return
		}
		size := protowire.ConsumeFieldValue(number, kind, data[tagBytes:])
		if size < 0 {
			return
		}
		value, field := data[tagBytes:tagBytes+size], fields.ByNumber(number)
		data = data[tagBytes+size:]
		switch {
		case field == nil:
		case kind == protowire.BytesType && field.Message() != nil:
			inner, _ := protowire.ConsumeBytes(value)
			s.items++
			s.addBinary(inner, field.Message().Fields(), level+1)
		case kind == protowire.BytesType && field.IsPacked():
			const numberBytes = 8 // each byte may be a number
			s.items += size * numberBytes / ItemBytes
		case field.IsList():
			s.items++
		}
	}
}

func unmarshalBinary(data []byte, m proto.Message) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, m)
}

// readText is the text of the arguments in a ReadRequest.
type readText struct {
	Queries []struct{ Args json.RawMessage }
}

func unmarshalJSON(data []byte, m proto.Message) error {
	// A misspelt field is refused, since a History without its account would list everyone's outcomes.
	err := protojson.Unmarshal(data, m)
	switch m.(type) {
	case *pb.SubmitRequest, *pb.FollowRequest:
		if err != nil {
			err = unmarshalSignedFile(data, m)
		}
	}
	if err != nil {
		return err
	}
	switch m := m.(type) {
	case *pb.ReadRequest:
		var text readText
		if json.Unmarshal(data, &text) == nil {
			text.keepExact(m)
		}
	case *pb.StreamRequest:
		var text struct{ Reads []struct{ Request readText } }
		if len(m.GetReads()) > 0 && json.Unmarshal(data, &text) == nil && len(text.Reads) == len(m.GetReads()) {
			for i, read := range m.GetReads() {
				text.Reads[i].Request.keepExact(read.GetRequest())
			}
		}
	}
	return nil
}

// unmarshalSignedFile takes the file that the command line writes for a submission, which is a request but for its version.
func unmarshalSignedFile(data []byte, m proto.Message) error {
	// This refuses a repeated field, which the map would hide.
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, m); err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	delete(fields, "version")
	request, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	return protojson.Unmarshal(request, m)
}

// keepExact passes the arguments on as text, since their numbers have been read as floats.
func (text readText) keepExact(read *pb.ReadRequest) {
	if len(text.Queries) != len(read.GetQueries()) {
		return
	}
	for i, query := range read.GetQueries() {
		var compact bytes.Buffer
		args := text.Queries[i].Args
		if query.GetArgs() != nil && json.Compact(&compact, args) == nil {
			query.Arguments = &pb.Query_RawArgs{RawArgs: compact.Bytes()}
		}
	}
}
