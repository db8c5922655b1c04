package checkpoint

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// An export is one checkpoint in one file, which can outlive its series and travel to other executors:
//
//	| heading | part | part | ... |
//
// Each of them follows its length, in 4 bytes. The parts are those of a snapshot, so the root in the heading checks them.

const (
	exportVersion = 2
	// maxExportPart is the most that a snapshot's part can have, since each fits in a message.
	maxExportPart = wire.MaxFrameBytes
)

// Heading begins an export.
type Heading struct {
	Owner sig.Hash // as in New
	wire.SlotRoot
	Parts uint32
	// Era is the one in which the state was computed. Version 1 names none, and has zero here.
	Era sig.Hash
}

// Code implements codec.Value.
func (h *Heading) Code(c *codec.Coder) {
	version := uint8(exportVersion)
	c.VersionUpTo(&version, exportVersion)
	h.Owner.Code(c)
	h.SlotRoot.Code(c)
	if codec.Uint(c, &h.Parts); version > 1 {
		h.Era.Code(c)
	}
}

// Export writes the newest checkpoint, which is of this era.
func (a *Series) Export(to io.Writer, era sig.Hash) error {
	out := bufio.NewWriterSize(to, bufferBytes)
	put := func(data []byte) {
		_, _ = out.Write(binary.BigEndian.AppendUint32(nil, uint32(len(data)))) // the buffer keeps the first error
		_, _ = out.Write(data)
	}
	parts, _ := a.Parts()
	put(codec.Encode(&Heading{Owner: a.owner, SlotRoot: a.End().SlotRoot, Parts: uint32(len(parts)), Era: era}))
	for _, p := range parts {
		data, err := a.Read(p)
		if err != nil {
			return err
		}
		put(data)
	}
	return out.Flush()
}

// Import reads an export from its start.
type Import struct {
	Heading
	from io.Reader
}

// NewImport reads an export's heading.
func NewImport(from io.Reader, owner sig.Hash) (*Import, error) {
	im := &Import{from: from}
	data, err := im.Next()
	if err == nil {
		err = codec.Decode(data, &im.Heading)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("it is not a checkpoint: %w", err)
	case im.Owner != owner:
		return nil, errors.New("it is a checkpoint of another chain or network")
	}
	return im, nil
}

// Next returns the next part. It takes no more memory than the file has bytes.
func (im *Import) Next() ([]byte, error) {
	var length uint32
	if err := binary.Read(im.from, binary.BigEndian, &length); err != nil {
		return nil, err
	} else if length > maxExportPart {
		return nil, fmt.Errorf("a part has %d bytes, and the limit is %d", length, maxExportPart)
	}
	data, err := io.ReadAll(io.LimitReader(im.from, int64(length)))
	if err == nil && len(data) < int(length) {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

// Sum returns the SHA-256 and the length of an export, by which the log names it.
func Sum(from io.Reader) (sum sig.Hash, bytes uint64, err error) {
	h := sha256.New()
	length, err := io.Copy(h, from)
	return sig.Hash(h.Sum(nil)), uint64(length), err
}
