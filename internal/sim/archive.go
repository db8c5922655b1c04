package sim

import (
	"errors"
	"io"
	"io/fs"
)

// Archive is a node.Archive in memory. Its exported fields may be changed at any time.
type Archive struct {
	Files map[string][]byte
	Down  bool // every call fails
	Lying bool // every byte read is wrong
	Gets  int
}

// NewArchive returns an empty one, for one node.
func NewArchive() *Archive { return &Archive{Files: map[string][]byte{}} }

var errArchiveDown = errors.New("the archive is down")

// Put implements node.Archive.
func (a *Archive) Put(name string, data *io.SectionReader) error {
	if a.Down {
		return errArchiveDown
	}
	file, err := io.ReadAll(data)
	if err == nil {
		a.Files[name] = file
	}
	return err
}

// Get implements node.Archive.
func (a *Archive) Get(name string, offset int64, length int) ([]byte, error) {
	file, found := a.Files[name]
	if a.Gets++; a.Down {
		return nil, errArchiveDown
	} else if !found {
		return nil, fs.ErrNotExist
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
