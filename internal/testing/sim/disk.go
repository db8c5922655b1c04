package sim

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/core/node"
)

// Dir is every core's folder on its own disk.
const Dir = "data"

const sectorBytes = 512

// Disk is a node's files and stores.
type Disk struct {
	FS     *vfs.MemFS
	stores map[string]*store
}

// NewDisk returns a disk as creating a network leaves it.
func NewDisk() *Disk {
	d := emptyDisk()
	d.WriteFile(d.FS.PathJoin(Dir, node.NewDiskMark), nil)
	d.syncDir(Dir)
	return d
}

func emptyDisk() *Disk {
	d := &Disk{FS: vfs.NewCrashableMem(), stores: map[string]*store{}}
	check(d.FS.MkdirAll(Dir, 0o700))
	d.syncDir("")
	return d
}

// Files lists the paths of all files, sorted.
func (d *Disk) Files() []string { return d.filesUnder(Dir) }

func (d *Disk) filesUnder(path string) (files []string) {
	if !must(d.FS.Stat(path)).IsDir() {
		return []string{path}
	}
	for _, name := range slices.Sorted(slices.Values(must(d.FS.List(path)))) {
		files = append(files, d.filesUnder(d.FS.PathJoin(path, name))...)
	}
	return files
}

// ReadFile returns a file's content, or nil if there is no such file.
func (d *Disk) ReadFile(path string) []byte {
	f, err := d.FS.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	data := make([]byte, must(f.Stat()).Size())
	must(io.ReadFull(f, data))
	return data
}

// WriteFile overwrites the start of a file, durably, also under a node that has it open.
func (d *Disk) WriteFile(path string, data []byte) {
	f := must(d.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer f.Close()
	must(f.WriteAt(slices.Clone(data), 0))
	check(f.Sync())
	d.syncDir(d.FS.PathDir(path))
}

// Durable reports whether some file would hold these bytes after any crash.
func (d *Disk) Durable(data []byte) bool {
	synced := &Disk{FS: d.FS.CrashClone(vfs.CrashCloneCfg{})}
	return slices.ContainsFunc(synced.Files(), func(path string) bool {
		return bytes.Contains(synced.ReadFile(path), data)
	})
}

// Rot flips one bit in a random file that is not empty, and returns that file's path if there was one.
func (d *Disk) Rot(r *rand.Rand) string {
	files := slices.DeleteFunc(d.Files(), func(path string) bool { return len(d.ReadFile(path)) == 0 })
	if len(files) == 0 {
		return ""
	}
	path := files[r.IntN(len(files))]
	data := d.ReadFile(path)
	data[r.IntN(len(data))] ^= 1 << r.IntN(8)
	d.WriteFile(path, data)
	return path
}

func (d *Disk) syncDir(path string) {
	dir := must(d.FS.OpenDir(path))
	defer dir.Close()
	check(dir.Sync())
}

func (d *Disk) openStore(name string) (kv.Store, error) {
	if d.stores[name] == nil {
		d.stores[name] = newStore()
	}
	return d.stores[name], nil
}

func (d *Disk) afterKill(r *rand.Rand) *Disk {
	next := &Disk{FS: d.FS, stores: map[string]*store{}}
	for _, name := range slices.Sorted(maps.Keys(d.stores)) {
		next.stores[name] = d.stores[name].afterCrash(r)
	}
	return next
}

// afterCrash keeps what was synced, and in half of the files some of the rest. It does not leave that choice to
// CrashClone, which draws in map order.
func (d *Disk) afterCrash(r *rand.Rand, harm *Harm) *Disk {
	next := d.afterKill(r)
	next.FS = d.FS.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range next.Files() {
		synced, written := next.ReadFile(path), d.ReadFile(path)
		switch {
		case len(written) < len(synced) || bytes.Equal(synced, written):
		case r.IntN(2) != 0:
			harm.Dropped++
		default:
			harm.Torn++
			next.WriteFile(path, tear(r, synced, written))
		}
	}
	return next
}

// tear mixes the sectors of two versions of a file, and cuts it at a length between theirs. A sector that was
// being written may also lose what it held before.
func tear(r *rand.Rand, synced, written []byte) []byte {
	torn := make([]byte, len(synced)+r.IntN(len(written)-len(synced)+1))
	copy(torn, synced)
	for at := 0; at < len(torn); at += sectorBytes {
		sector := torn[at:min(at+sectorBytes, len(torn))]
		switch fate := r.IntN(8); {
		case fate == 0 && !bytes.HasPrefix(written[at:], sector):
			for i := range sector {
				sector[i] = byte(r.Uint32())
			}
		case fate > 1:
			copy(sector, written[at:])
		}
	}
	return torn
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
