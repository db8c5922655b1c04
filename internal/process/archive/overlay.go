package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
)

// Overlay returns an archive with the files of another, to which it never writes. New files go to a folder, which it makes.
func Overlay(ctx context.Context, base node.Archive, dir string) node.Archive {
	return overlay{base, &bounded{ctx, folder(dir), "files", make(chan struct{}, maxCalls)}, dir}
}

type overlay struct {
	base, own node.Archive
	dir       string
}

func (o overlay) unused() bool {
	_, err := os.Stat(o.dir)
	return errors.Is(err, fs.ErrNotExist)
}

func (o overlay) Put(name string, data *io.SectionReader) error {
	if err := durable.MkdirAll(durable.OS, o.dir, 0o700); err != nil {
		return err
	}
	return o.own.Put(name, data)
}

func (o overlay) Get(name string, offset int64, length int) ([]byte, error) {
	if !o.unused() {
		if data, err := o.own.Get(name, offset, length); !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
	}
	return o.base.Get(name, offset, length)
}

func (o overlay) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := o.base.List(prefix)
	if err != nil || o.unused() {
		return files, err
	}
	own, err := o.own.List(prefix)
	covered := map[string]bool{}
	for _, file := range own {
		covered[file.Name] = true
	}
	return append(slices.DeleteFunc(files, func(file node.ArchivedFile) bool { return covered[file.Name] }), own...), err
}
