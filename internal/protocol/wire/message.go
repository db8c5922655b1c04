package wire

import (
	"bytes"
	"fmt"
	"reflect"

	"harborline.example/harborline/internal/base/codec"
)

// Message is a pointer to one of the types that nodes send each other. On a link it is one byte for its kind,
// then its encoding.
type Message = codec.Value

// AppendMessage adds a message's kind and encoding to buf.
func AppendMessage(buf []byte, m Message) []byte {
	if p, ok := m.(*ProvenSlice); ok && p.totals != nil {
		m = (*briefSlice)(p)
	}
	kind, ok := kindOf[reflect.TypeOf(m)]
	if !ok {
		panic(fmt.Sprintf("%T is not a message", m))
	}
	return codec.Append(append(buf, kind), m)
}

// bulkAnswerBytes is half of what an executor's round of reads can produce, so a flood of large results is over it.
const bulkAnswerBytes = 64 << 10

// IsBulk reports whether a message carries history, repairs or large results. Those have links of their own, so that
// nothing that a slot waits for queues behind them.
func IsBulk(m Message) bool {
	switch m := m.(type) {
	case *Views: // a few blocks fill a gap that a vote waits for
		return len(m.Blocks) > 4
	case *SpanShare: // a short one is most likely for a live watcher
		return len(m.Data) > ShortSpanBytes
	case *LiveSpan:
		return len(m.Data) > ShortSpanBytes
	case *ListingShare:
		return len(m.Data) > ShortSpanBytes
	case *Answers: // large results would hold up the chain's outcomes
		size := 0
		for i := range m.Answers {
			size += len(m.Answers[i].Reading.Result)
		}
		return size > bulkAnswerBytes
	case *Shards: // an empty one answers a ping
		return len(m.Answers) > 0
	case *History, *PreparedHistory, *Base, *SnapshotPart, *CheckpointPiece, *GenesisPiece, *Records, *FoundSlices, *FoundChunk:
		return true
	}
	return false
}

// DecodeMessage reads a message. It must be given data for good, since a Store, a Push and PassedShards point into that.
func DecodeMessage(data []byte) (Message, error) {
	m, _, err := WeighMessage(data)
	return m, err
}

// WeighMessage is DecodeMessage, and also returns how much memory the message takes beside data.
func WeighMessage(data []byte) (m Message, memory int, err error) {
	if len(data) == 0 || constructors[data[0]] == nil {
		return nil, 0, fmt.Errorf("%w: unknown kind of message", codec.ErrMalformed)
	}
	m = constructors[data[0]]()
	memory, err = codec.DecodeWithin(data[1:], m, roomFor(data))
	return arrived(m), memory, err
}

// arrived returns a decoded message as the type that its receivers know.
func arrived(m Message) Message {
	if b, ok := m.(*briefSlice); ok {
		return (*ProvenSlice)(b)
	}
	return m
}

// DecodeNewer is WeighMessage for what a later release may have sent. That may add kinds, for which the message is nil, and fields
// at a message's end, which are left out. So it must do without an answer to a new kind, and take a field's absence for its old
// meaning. Any other change needs a version of the rules that the receiver has.
func DecodeNewer(data []byte) (m Message, memory int, err error) {
	if len(data) > 0 && constructors[data[0]] == nil {
		return nil, 0, nil
	} else if len(data) == 0 {
		return WeighMessage(data)
	}
	m = constructors[data[0]]()
	rest, memory, err := codec.DecodePrefixWithin(data[1:], m, roomFor(data))
	if known := len(data) - len(rest); err == nil && len(rest) > max(known, smallAddition) { // or a small message would keep much memory
		return WeighMessage(bytes.Clone(data[:known]))
	}
	return arrived(m), memory, err
}

const smallAddition = 64

// DecodeUntrusted is codec.Decode for what another party has sent, with the bound on memory that messages have.
func DecodeUntrusted(data []byte, v codec.Value) error {
	_, err := codec.DecodeWithin(data, v, roomFor(data))
	return err
}

// roomFor is how much memory another party's bytes may take once they are decoded. Long lists of true items take up to
// six times their bytes, and a full registry up to 120 MiB. The few lists of tiny items, such as a chain's MaxOpenReads
// refusals or MaxLineupChanges suspensions, fit in the least.
func roomFor(data []byte) int {
	const least, perByte = 8 << 20, 8
	return min(least+perByte*len(data), MaxMessageMemory)
}

// MaxMessageMemory bounds the lists of any decoded message.
const MaxMessageMemory = 128 << 20
