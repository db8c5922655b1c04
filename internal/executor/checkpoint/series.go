// Package checkpoint keeps an executor's checkpoints, and its recent outcomes and roots, in a kv.Store.
//
// Each checkpoint is one atomic batch, a segment, with what happened since the last. All its keys sort before those
// of earlier segments, so the store only appends and has nothing to merge. Old changes are made obsolete by a walk,
// which adds a part of the whole state to each segment: once a walk has ended, no earlier segment's state is needed.
// Loading therefore reads a small multiple of the state's size, however long the history. After a snapshot,
// history is extended backwards by segments that hold nothing else.
//
// A series value is immutable, and describes the store after one checkpoint. Its methods block, and may run at
// the same time as one Save. Nothing read from here is known to be right until it is checked against a root.
package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/kv"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const formatVersion = 2

// ErrMissing says that the store lacks a value. A reader with an older Series sees that after a Save has pruned.
var ErrMissing = errors.New("the store lacks a part of its checkpoint")

// ErrForeign says that a store is sound, but not this chain's.
var ErrForeign = errors.New("the store belongs to another chain or network; give this executor a folder of its own")

// kind is a part of a segment. Those that are deleted together are neighbours.
type kind uint8

const (
	kindManifest kind = iota
	kindPrints        // history: the index of the records
	kindRecord        // history: one for each slot that changed the root
	kindIDs           // history: the ids that were used up
	kindState         // state: changes, and a part of a walk
	kindHead          // state: the rest of the chain
	kindCount
)

// key lays out | the segment's number, inverted: 8 | kind: 1 | index: 4 |.
func key(segment uint64, k kind, index uint32) []byte {
	return binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint64(nil, ^segment), byte(k)), index)
}

// Mark is a chain's position after a slot.
type Mark struct {
	wire.SlotRoot
	Time wire.Time // the chain's
}

// Code implements codec.Value.
func (m *Mark) Code(c *codec.Coder) {
	m.SlotRoot.Code(c)
	codec.Uint(c, &m.Time)
}

type segment struct {
	number   uint64
	end      Mark
	counts   [kindCount]uint32
	bytes    [kindCount]uint64
	idsUntil uint64 // the last second in which one of its ids expires
	prints   prints
}

// manifest is the first value of each segment. That of the newest one describes the store.
type manifest struct {
	owner       sig.Hash
	stateFrom   uint64 // the first segment whose state is needed
	historyFrom uint64 // the first whose history is kept
	stateKept   uint64 // the first whose state has not been deleted
	onGenesis   bool   // the state is a list of changes to the genesis state
	forgetIDs   uint64
	effort      uint64
	// Since is where history begins: everything is kept that came in a later slot.
	Since Mark
}

func (m *manifest) with(s *segment) codec.Value {
	return codec.Func(func(c *codec.Coder) {
		c.Version(formatVersion)
		m.owner.Code(c)
		c.Bool(&m.onGenesis)
		m.Since.Code(c)
		s.end.Code(c)
		for _, n := range []*uint64{&m.stateFrom, &m.historyFrom, &m.stateKept, &m.forgetIDs, &m.effort, &s.idsUntil} {
			codec.Uint(c, n)
		}
		for k := range kindCount {
			codec.Uint(c, &s.counts[k])
			codec.Uint(c, &s.bytes[k])
		}
	})
}

// Series is a store as of one checkpoint.
type Series struct {
	manifest
	store    kv.Store
	segments []segment // oldest first, numbered without gaps
	walkFrom uint64    // the segment in which the present walk began
	unpruned int       // saves since the last pruning
}

// New clears a store, and starts a series at genesis. The owner names the network and the chain.
func New(store kv.Store, owner sig.Hash, genesis Mark) (*Series, error) {
	batch := store.NewBatch()
	deleteAll(batch)
	first := manifest{owner: owner, stateFrom: 1, historyFrom: 1, stateKept: 1, onGenesis: true, Since: genesis}
	return &Series{manifest: first, store: store}, batch.Commit()
}

func deleteAll(batch kv.Batch) { batch.DeleteRange([]byte{0}, key(0, kindCount, 0)) }

// Open reads the newest checkpoint's description. It returns nil if the store is empty.
func Open(store kv.Store, owner sig.Hash) (*Series, error) {
	var first []byte
	err := store.Scan(nil, nil, func(key, _ []byte) bool {
		first = append(first, key...)
		return false
	})
	if err != nil || first == nil {
		return nil, err
	}
	if len(first) != len(key(0, 0, 0)) {
		return nil, errors.New("the store holds something other than checkpoints")
	}
	a, newest := &Series{store: store}, ^binary.BigEndian.Uint64(first)
	if _, err := a.readSegment(newest, &a.manifest); err != nil {
		return nil, err
	}
	if a.owner != owner {
		return nil, ErrForeign
	}
	for number := min(a.stateKept, a.historyFrom, newest); number <= newest; number++ {
		s, err := a.readSegment(number, new(manifest))
		if err == nil && number >= a.historyFrom {
			s.prints, err = a.readPrints(number)
		}
		if err != nil {
			return nil, err
		}
		a.segments = append(a.segments, s)
	}
	return a, nil
}

func (a *Series) readSegment(number uint64, m *manifest) (segment, error) {
	s := segment{number: number}
	value, err := a.get(number, kindManifest, 0)
	if err == nil {
		err = codec.Decode(value, m.with(&s))
	}
	return s, err
}

// get returns a value without its first byte, which repeats the kind.
func (a *Series) get(number uint64, k kind, index uint32) ([]byte, error) {
	value, err := a.store.Get(key(number, k, index))
	if err != nil {
		return nil, err
	}
	if len(value) == 0 || value[0] != byte(k) {
		return nil, fmt.Errorf("%w: segment %d, kind %d, index %d", ErrMissing, number, k, index)
	}
	return value[1:], nil
}

// End is the position of the newest checkpoint.
func (a *Series) End() Mark {
	if len(a.segments) == 0 {
		return a.Since
	}
	return a.segments[len(a.segments)-1].end
}

// Effort is that of the newest checkpoint's Head.
func (a *Series) Effort() uint64 { return a.effort }
