package packing

import (
	"io"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
)

// archive is one with every optional method, and whose failures show. A missing file is none, since each stripe is looked for before
// it is stored.
type archive struct {
	node.Archive
	failures prometheus.Counter // or nil
}

func (a *archive) count(err error) error {
	if a.failures != nil && disklog.AnswerOf(err) == disklog.Unavailable {
		a.failures.Inc()
	}
	return err
}

func (a *archive) Put(name string, data *io.SectionReader) error {
	return a.count(a.Archive.Put(name, data))
}

func (a *archive) Get(name string, offset int64, length int) ([]byte, error) {
	data, err := a.Archive.Get(name, offset, length)
	return data, a.count(err)
}

func (a *archive) Peek(name string) int64 {
	if peeker, is := a.Archive.(node.Peeker); is {
		return peeker.Peek(name)
	}
	return 0
}

func (a *archive) Sync(name string) error {
	if syncer, is := a.Archive.(node.Syncer); is {
		return a.count(syncer.Sync(name))
	}
	return nil
}
