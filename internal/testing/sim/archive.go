package sim

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"harborline.example/harborline/internal/core/node"
)

// Archive is a node.Archive in memory. Its exported fields may be changed at any time.
type Archive struct {
	Files     map[string][]byte
	Down      bool // every call fails
	Lying     bool // every byte read is wrong
	Forgetful bool // a Put succeeds, and stores nothing
	Gets      int
	// BadByte is, for some files, an offset at which reads fail.
	BadByte map[string]int

	order   map[string]int // in which the files were first put
	refused float64
	luck    *rand.Rand
}

// NewArchive returns an empty one, for one node.
func NewArchive() *Archive { return &Archive{Files: map[string][]byte{}, order: map[string]int{}} }

// Throttle has the archive refuse a share of its calls at random, as a bucket does with status 503.
func (a *Archive) Throttle(share float64, luck *rand.Rand) { a.refused, a.luck = share, luck }

func (a *Archive) refuses() bool { return a.Down || (a.refused > 0 && a.luck.Float64() < a.refused) }

var errArchiveDown = errors.New("the archive is down")

// Put implements node.Archive.
func (a *Archive) Put(name string, data *io.SectionReader) error {
	if a.refuses() {
		return errArchiveDown
	}
	file, err := io.ReadAll(data)
	if err == nil && !a.Forgetful {
		a.Files[name], a.order[name] = file, cmp.Or(a.order[name], len(a.order)+1)
	}
	return err
}

// Get implements node.Archive.
func (a *Archive) Get(name string, offset int64, length int) ([]byte, error) {
	file, found := a.Files[name]
	if a.Gets++; a.refuses() {
		return nil, errArchiveDown
	} else if !found {
		return nil, fs.ErrNotExist
	}
	if bad, has := a.BadByte[name]; has && int(offset) <= bad && bad < int(offset)+length {
		return nil, syscall.EIO
	}
	file = file[min(int(offset), len(file)):]
	data := make([]byte, min(length, len(file)))
	for i := range data {
		if data[i] = file[i]; a.Lying {
			data[i] ^= 0x55
		}
	}
	return data, nil
}

// Remove implements node.Remover.
func (a *Archive) Remove(name string) error {
	if a.refuses() {
		return errArchiveDown
	}
	delete(a.Files, name)
	return nil
}

// List implements node.Archive.
func (a *Archive) List(prefix string) (files []node.ArchivedFile, err error) {
	if a.refuses() {
		return nil, errArchiveDown
	}
	for name := range a.Files {
		if rest, has := strings.CutPrefix(name, path.Clean(prefix)); has && !strings.Contains(rest, "/") { // as a real one does
			stored := Epoch.Add(time.Duration(a.order[name]-1) * time.Second)
			files = append(files, node.ArchivedFile{Name: path.Base(name), Size: int64(len(a.Files[name])), Stored: stored})
		}
	}
	slices.SortFunc(files, func(a, b node.ArchivedFile) int { return cmp.Compare(a.Name, b.Name) })
	return files, nil
}
