package disklog

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
)

// keptFile is a small file that the scrub replaces in the background. It has the data, and then their checksum in four
// bytes. No record rests on such a file.
type keptFile struct {
	cfg           node.Config
	path          string
	encode        func() []byte
	saving, stale bool
}

// loadKept returns no data if the file is missing or damaged.
func loadKept(cfg node.Config, dir, name string, encode func() []byte) (*keptFile, []byte) {
	f := &keptFile{cfg: cfg, path: cfg.FS.PathJoin(dir, name), encode: encode}
	file, err := cfg.FS.Open(f.path)
	if err != nil {
		return f, nil
	}
	data, err := io.ReadAll(file)
	_ = file.Close() // nothing was written through it
	end := len(data) - 4
	if err != nil || end < 0 || binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return f, nil
	}
	return f, data[:end]
}

// save writes what has changed. After a failure, the next call tries again.
func (f *keptFile) save() {
	if f.saving || !f.stale {
		return
	}
	data := f.encode()
	data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
	f.saving, f.stale = true, false
	var err error
	f.cfg.Work(func() {
		err = durable.Replace(f.cfg.FS, f.path, func(file vfs.File) error {
			_, err := file.Write(data)
			return err
		})
	}, func() {
		if f.saving = false; err != nil {
			f.stale = true
		} else {
			f.save()
		}
	})
}
