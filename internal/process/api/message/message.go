// Package message decodes the API's requests and encodes its replies, in protobuf and in JSON, at a cost in memory
// that is known beforehand.
//
// Two bytes of a request can become an object of a hundred. So a request is counted before it is decoded, and one
// with many objects is decoded only once they are paid for. An application's JSON goes into a reply as text, and is
// never made into objects.
package message

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// Codecs replaces a handler's codecs. Each request that it receives must then go through Decode.
func Codecs() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(codec{"proto", binaryFormat}),
		connect.WithCodec(codec{"json", jsonFormat}),
		connect.WithCodec(codec{"json; charset=utf-8", jsonFormat}),
	)
}

type format = byte

const (
	binaryFormat format = iota
	jsonFormat
)

type codec struct {
	name   string
	format format
}

func (c codec) Name() string { return c.name }

func asMessage(v any) (proto.Message, error) {
	m, ok := v.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is no protobuf message", v)
	}
	return m, nil
}
