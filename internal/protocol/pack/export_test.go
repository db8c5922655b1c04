package pack

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

const FrameBytes, MaxOpenBytes, MaxPlainBytes = frameBytes, maxOpenBytes, maxPlainBytes

var Leaf = leaf

func Expand(f Frame, stored []byte) ([]byte, error) { return expand(f, stored, nil) }

func (b *Builder) SetCompressor(compress func(plain, buffer []byte) []byte) { b.compress = compress }

// Held is the memory of the open frames.
func (b *Builder) Held() (bytes int) {
	for _, frame := range b.open {
		bytes += cap(frame.records)
	}
	return bytes
}

func SectionRecord(ref Ref, content Content) *Section {
	return &Section{ref.Place, ref.Coding, content, ref.SectionRef}
}

func EncodeIndex(frames []Frame) []byte { return codec.Encode((*frameList)(&frames)) }

// Stripe codes any bytes as a pack's body, as a lying builder could.
func Stripe(p wire.Pack, body []byte, sink Sink) (*Built, error) {
	s, err := newStriper(p.Coding, sink)
	if err != nil {
		return nil, err
	} else if err := s.write(body); err != nil {
		return nil, err
	}
	return s.finish(p)
}

// Records decodes a frame's records as those of either kind of stream.
func Records(f Frame, plain []byte) {
	_ = eachRecord(f, plain, func(*blockRecord) bool { return true })
	_ = eachRecord(f, plain, func(*Section) bool { return true })
}
