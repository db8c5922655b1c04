package checkpoint

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
)

// Head is what a checkpoint holds whole.
type Head struct {
	Chain     []byte   // resolve's snapshot
	Link      sig.Hash // as in the newest history.Record
	ForgetIDs uint64   // as in resolve.Output
	Effort    uint64   // as in wire.Snapshot
}

func (h *Head) with(onGenesis *bool) codec.Value {
	return codec.Func(func(c *codec.Coder) {
		c.Version(formatVersion)
		c.Bool(onGenesis)
		codec.Uint(c, &h.ForgetIDs)
		codec.Uint(c, &h.Effort)
		c.Bytes(&h.Chain, math.MaxInt32)
		h.Link.Code(c)
	})
}

// Part locates a part of a snapshot.
type Part struct {
	file  *file
	kind  kind
	index uint32
	span  *state.Span // in place of the others
}

// Parts lists the snapshot of the newest checkpoint in the order that an Image wants, with a bound on its size.
// It does not block.
func (a *Series) Parts() (parts []Part, bytes uint64) {
	parts, bytes = a.segmentParts()
	if a.pages.files == nil {
		return parts, bytes
	}
	// The pages come last, since they stay readable when later checkpoints have deleted all else.
	spans, spanBytes := a.pages.files.Spans(partBytes)
	for i := range spans {
		parts = append(parts, Part{span: &spans[i]})
	}
	return parts, bytes + spanBytes + uint64(len(spans))
}

func (a *Series) segmentParts() (parts []Part, bytes uint64) {
	add := func(f *file, k kind) {
		for index := range f.counts[k] {
			parts = append(parts, Part{file: f, kind: k, index: index})
		}
		bytes += f.bytes[k]
	}
	if len(a.states) > 0 {
		add(a.states[len(a.states)-1], kindHead)
	}
	for _, f := range a.states {
		add(f, kindState)
	}
	for _, s := range a.segments {
		if s.idsUntil >= a.forgetIDs {
			add(&s.file, kindIDs)
		}
	}
	return parts, bytes
}

// Read returns the bytes of one of this series's parts.
func (a *Series) Read(p Part) ([]byte, error) {
	if p.span != nil {
		return readSpan(p.span)
	}
	r := a.reader()
	defer r.close()
	data, err := r.get(p.file, p.kind, p.index)
	if p.kind == kindIDs && err == nil {
		return r.unpackIDs([]byte{byte(p.kind)}, data, a.segments[p.file.name.number-a.historyFrom])
	}
	if p.kind == kindState {
		return a.pages.appendLacking([]byte{byte(p.kind)}, data, p.file.name.number), err
	}
	return append([]byte{byte(p.kind)}, data...), err
}

// Image is a loaded snapshot.
type Image struct {
	Head  Head
	State *state.Loader
	IDs   []resolve.IDChunk

	head    []byte
	begun   bool
	genesis Genesis
}

// Genesis gives a loader the chain's first state.
type Genesis func(*state.Loader) error

var errPart = errors.New("the snapshot has a part that is empty, of an unknown kind or out of order")

// NewImage starts loading a snapshot. It calls genesis if the parts are changes to that.
func NewImage(into *state.Loader, genesis Genesis) *Image {
	return &Image{State: into, genesis: genesis}
}

// Add takes the next part, which may be a liar's.
func (im *Image) Add(part []byte) error {
	switch {
	case len(part) == 0:
		return errPart
	case kind(part[0]) == kindHead && !im.begun:
		im.head = append(im.head, part[1:]...)
		return nil
	}
	if err := im.begin(); err != nil {
		return err
	}
	return im.add(kind(part[0]), part[1:])
}

// Finish follows the last part.
func (im *Image) Finish() error {
	slices.SortStableFunc(im.IDs, byPlace)
	return im.begin()
}

// Load builds the image of the newest checkpoint, whose pages stay where they are. memory is as for Pages.
func (a *Series) Load(memory int, genesis Genesis) (*Image, error) {
	parts, _ := a.segmentParts()
	im := NewImage(a.Pages(memory).Load(a.pages.files), genesis)
	return im, im.AddAll(len(parts), func(i int) ([]byte, error) { return a.Read(parts[i]) })
}

// AddAll takes all of a snapshot's parts, and finishes.
func (im *Image) AddAll(count int, read func(index int) ([]byte, error)) error {
	for i := range count {
		part, err := read(i)
		if err == nil {
			err = im.Add(part)
		}
		if err != nil {
			return err
		}
	}
	return im.Finish()
}

func byList(a, b resolve.IDChunk) int {
	return cmp.Or(cmp.Compare(a.Second, b.Second), cmp.Compare(a.Kind, b.Kind))
}

func byPlace(a, b resolve.IDChunk) int { return cmp.Or(byList(a, b), cmp.Compare(a.Offset, b.Offset)) }

func (im *Image) begin() (err error) {
	if im.begun {
		return nil
	}
	var onGenesis bool
	if err := codec.Decode(im.head, im.Head.with(&onGenesis)); err != nil {
		return err
	}
	if im.begun = true; onGenesis {
		err = im.genesis(im.State)
	}
	return err
}

func (im *Image) add(k kind, data []byte) (err error) {
	switch k {
	case kindState:
		im.State.Apply(data)
	case kindPages:
		im.State.AddSorted(data)
	case kindIDs:
		for len(data) > 0 && err == nil {
			var chunk resolve.IDChunk
			if data, err = codec.BorrowPrefix(data, &chunk); chunk.Second >= im.Head.ForgetIDs {
				im.IDs = append(im.IDs, chunk)
			}
		}
	default:
		err = errPart
	}
	return cmp.Or(err, im.State.Err())
}
