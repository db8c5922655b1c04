package idset

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// RecordBytes is the size of a remembered id or a mark. Matching another sender's id in that much takes 2^128 tries.
const RecordBytes = 16

// maxChunkBytes keeps a chunk small enough for a part of a snapshot, however many records expire in one second.
const maxChunkBytes = 1 << 20

// Kind is what a record holds.
type Kind uint8

// The kinds.
const (
	IDs Kind = iota
	Marks
)

var tags = [...]string{IDs: "harborline/ids/1\x00", Marks: "harborline/lane-marks/1\x00"}

// Chunk is a run of the records of one kind that expire in one second.
type Chunk struct {
	Second  uint64
	Kind    Kind
	Offset  uint32 // how many such records come before
	Records []byte
}

// Code implements codec.Value. The kind shares an integer with the offset, so chunks that were stored without one read as ids.
func (chunk *Chunk) Code(c *codec.Coder) {
	start := uint64(chunk.Kind)<<32 | uint64(chunk.Offset)
	codec.Uint(c, &chunk.Second)
	codec.Uint(c, &start)
	c.Bytes(&chunk.Records, 1<<31-1)
	if start>>32 > uint64(Marks) {
		c.Fail("a chunk of remembered ids has the unknown kind %d", start>>32)
	} else if c.Decoding() {
		chunk.Kind, chunk.Offset = Kind(start>>32), uint32(start)
	}
}

// records is a bucket's list of one kind, in the order of the log. It has no pointers for the collector to follow.
type records struct {
	bytes     []byte
	flushed   int // of bytes
	inherited int // in a fork: how many records come before these
	running   hash.Hash
	sum       sig.Hash // of running
}

func (r *records) len() int        { return len(r.bytes) / RecordBytes }
func (r *records) count() int      { return r.inherited + r.len() }
func (r *records) at(i int) []byte { return r.bytes[i*RecordBytes:][:RecordBytes] }
func (r *records) hasNew() bool    { return r.flushed < len(r.bytes) }

// isSparse reports whether the list has far more room than it uses.
func (r *records) isSparse() bool { return cap(r.bytes) > len(r.bytes)/2*3+1024 }

func (r *records) reserve(count int) {
	r.bytes = append(make([]byte, 0, count*RecordBytes), r.bytes...)
}

// flush hashes the new records, and returns them in a chunk of the given second and kind.
func (r *records) flush(chunk Chunk) Chunk {
	if r.running == nil {
		r.running = sha256.New()
		r.running.Write(binary.BigEndian.AppendUint64([]byte(tags[chunk.Kind]), chunk.Second))
	}
	chunk.Offset, chunk.Records = uint32(r.flushed/RecordBytes), slices.Clip(r.bytes[r.flushed:])
	r.running.Write(chunk.Records)
	r.running.Sum(r.sum[:0])
	r.flushed = len(r.bytes)
	return chunk
}

// appendChunks adds all the records to a list, in chunks of the given second and kind.
func (r *records) appendChunks(list []Chunk, chunk Chunk) []Chunk {
	for part := range slices.Chunk(r.bytes, maxChunkBytes) {
		chunk.Records = part
		list = append(list, chunk)
		chunk.Offset += maxChunkBytes / RecordBytes
	}
	return list
}

func (r *records) inherit(from *records) (err error) {
	r.inherited, r.sum = from.count(), from.sum
	if from.running != nil {
		r.running, err = from.running.(hash.Cloner).Clone()
	}
	return err
}
