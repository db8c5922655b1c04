package disklog

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/node"
)

// BlockWriter replaces single blocks of a file durably, by direct writes, and one at a time. A nil one refuses every write.
type BlockWriter struct {
	file  vfs.File
	block []byte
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
	return &BlockWriter{file, alignedBuffer(diskBlockBytes, false)[:t.blockBytes()]}
}

// Write gives the block at an offset this data, and zeros after it. The offset must be a multiple of 4 KiB. Like
// node.Env.WriteDirect, it gives done node.ErrWouldBlock if only a Work can do the write.
func (w *BlockWriter) Write(env node.Env, data []byte, offset int64, done func(error)) {
	if w == nil || len(data) > len(w.block) {
		env.After(0, func() { done(node.ErrWouldBlock) })
		return
	}
	clear(w.block[copy(w.block, data):])
	env.WriteDirect(w.file, w.block, offset, done)
}

// Close closes the file.
func (w *BlockWriter) Close() error {
	if w == nil {
		return nil
	}
	return w.file.Close()
}
