package disklog

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/core/node"
)

// BlockWriter replaces blocks of a file durably, by direct writes, and one at a time. A nil one refuses every write.
type BlockWriter struct {
	file       vfs.File
	blockBytes int64
	buffer     []byte
}

// OpenBlockWriter returns nil if a file cannot take direct writes. It belongs in a Work.
func OpenBlockWriter(fs vfs.FS, path string) *BlockWriter {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil
	}
	t := newTail(file)
	if t.preferDirect(true); !t.direct {
		_ = file.Close() // nothing was written
		return nil
	}
	return &BlockWriter{file: file, blockBytes: t.blockBytes()}
}

// Write gives the blocks at an offset this data, and zeros after it. The offset must be a multiple of 4 KiB. Like
// node.Env.WriteDirect, it gives done node.ErrWouldBlock if only a Work can do the write.
func (w *BlockWriter) Write(env node.Env, data []byte, offset int64, done func(error)) {
	if w == nil {
		env.After(0, func() { done(node.ErrWouldBlock) })
		return
	}
	size := int(roundUp(int64(len(data)), w.blockBytes))
	if size > cap(w.buffer) {
		w.buffer = alignedBuffer(size, false)
	}
	blocks := w.buffer[:size]
	clear(blocks[copy(blocks, data):])
	env.WriteDirect(w.file, blocks, offset, done)
}

// Close closes the file.
func (w *BlockWriter) Close() error {
	if w == nil {
		return nil
	}
	return w.file.Close()
}
