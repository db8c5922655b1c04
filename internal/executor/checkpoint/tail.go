package checkpoint

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// A tail is one file with what has happened since the newest checkpoint, in steps. A step costs one write and one sync, where
// a checkpoint takes several files, a merge and an index. Each is stored as
//
//	| its length: 4 | its CRC-32C: 4 | the step |
//
// The checksum starts from that of the owner and of the slot and root that the step follows. So the file is overwritten from its
// start after each checkpoint, and whatever is torn, rotten, foreign or left from an earlier one only ends the tail.

const (
	stepVersion    = 1
	stepFrontBytes = lengthBytes + crc32.Size
)

// Step is what happened in some final slots. Its fields are those of a Checkpoint.
type Step struct {
	End     history.Mark
	Block   sig.Hash
	Head    Head
	Changes []state.Changes
	IDs     []resolve.IDChunk
	Records []*history.Record
}

// Code implements codec.Value.
func (s *Step) Code(c *codec.Coder) {
	c.Version(stepVersion)
	s.End.Code(c)
	s.Block.Code(c)
	s.Head.with(new(bool)).Code(c)
	codec.Each(c, &s.Changes, math.MaxInt32, func(c *codec.Coder, changes *state.Changes) { c.Bytes((*[]byte)(changes), math.MaxInt32) })
	codec.List(c, &s.IDs, math.MaxInt32)
}

func (s *Step) encode() []byte {
	const allElse, perRecord, perChunk = 1 << 10, 256, 24
	size := allElse + len(s.Head.Chain)
	for _, changes := range s.Changes {
		size += binary.MaxVarintLen32 + len(changes)
	}
	for _, chunk := range s.IDs {
		size += perChunk + len(chunk.Records)
	}
	for _, r := range s.Records {
		size += perRecord + r.Bytes()
	}
	data := codec.Append(make([]byte, stepFrontBytes, size), s)
	for _, r := range s.Records {
		data = codec.Append(data, r)
	}
	return data
}

var errRecords = errors.New("a step's records do not lead to its root")

func decodeStep(data []byte, root sig.Hash) (*Step, error) {
	s := new(Step)
	data, err := codec.DecodePrefix(data, s)
	for len(data) > 0 && err == nil {
		var r *history.Record
		if r, data, err = history.DecodeRecord(data); err == nil && r.Before.Root != root {
			err = errRecords
		} else if err == nil {
			s.Records, root = append(s.Records, r), r.Root
		}
	}
	if err == nil && root != s.End.Root {
		err = errRecords
	}
	return s, err
}

// Tail is the place for a next step. Its methods block.
type Tail struct {
	fs     vfs.FS
	path   string
	owner  sig.Hash
	after  wire.SlotRoot
	offset int64
}

// Tail is the start of the one in a file that follows the newest checkpoint. It does not block.
func (a *Series) Tail(path string) Tail {
	return Tail{fs: a.fs, path: path, owner: a.owner, after: a.End().SlotRoot}
}

// Bytes is how much lies before this place.
func (t Tail) Bytes() int { return int(t.offset) }

func (t Tail) checksum(step []byte) uint32 {
	return crc32.Update(crc32.Checksum(codec.Append(t.owner[:], &t.after), castagnoli), castagnoli, step)
}

// Append writes a step, and returns the place after it. The file's name is durable only once its folder has been synced.
func (t Tail) Append(s *Step) (Tail, error) {
	data := s.encode()
	binary.BigEndian.PutUint32(data, uint32(len(data)-stepFrontBytes))
	binary.BigEndian.PutUint32(data[lengthBytes:], t.checksum(data[stepFrontBytes:]))
	file, err := t.fs.OpenReadWrite(t.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return t, err
	}
	if _, err = file.WriteAt(data, t.offset); err == nil {
		err = file.SyncData()
	}
	t.after, t.offset = s.End.SlotRoot, t.offset+int64(len(data))
	return t, cmp.Or(err, file.Close())
}

// Read joins the steps that can be read from here on. It returns nil if there are none.
func (t Tail) Read() (all *Step) {
	file, err := t.fs.Open(t.path)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }() // it was only read
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	for s := t.next(file, info.Size()); s != nil; s = t.next(file, info.Size()) {
		if all != nil {
			s.Changes, s.IDs, s.Records = append(all.Changes, s.Changes...), append(all.IDs, s.IDs...), append(all.Records, s.Records...)
		}
		all = s
	}
	return all
}

func (t *Tail) next(file vfs.File, size int64) *Step {
	var front [stepFrontBytes]byte
	if n, _ := file.ReadAt(front[:], t.offset); n < len(front) {
		return nil
	}
	from, length := t.offset+stepFrontBytes, int64(binary.BigEndian.Uint32(front[:]))
	if from+length > size {
		return nil
	}
	data := make([]byte, length)
	if n, _ := file.ReadAt(data, from); n < len(data) || t.checksum(data) != binary.BigEndian.Uint32(front[lengthBytes:]) {
		return nil
	}
	s, err := decodeStep(data, t.after.Root)
	if err != nil || s.End.Slot <= t.after.Slot {
		return nil
	}
	t.after, t.offset = s.End.SlotRoot, from+length
	return s
}

// Take moves the finished image of a checkpoint over the step that follows it.
func (im *Image) Take(s *Step) {
	for _, changes := range s.Changes {
		im.State.Apply(changes)
	}
	im.Head = s.Head
	im.IDs = slices.DeleteFunc(append(im.IDs, s.IDs...), func(chunk resolve.IDChunk) bool { return chunk.Second < s.Head.ForgetIDs })
	slices.SortStableFunc(im.IDs, byPlace)
}
