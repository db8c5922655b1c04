package sequencer

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
)

var errInGap = errors.New("the page is yet to be backfilled")

// gap is the pages that a leap has passed over and that are yet to be backfilled: from one up to but without another. None of
// them is read. Their entries in the index are only hints, which lead to copies that may be false.
type gap struct {
	from, to pageNumber
	// The copies of the first so many pages are verified, and follow each other. They may still be of a second log with the same
	// keys, so they leave the gap only once a page of the present log follows them.
	checked   pageNumber
	peersOnly bool // copies have proven to be of another log, so no hint counts
	// inherited is what is left to search of the segments that the seat's earlier disks have archived.
	inherited disklog.Stretch
}

func (g gap) empty() bool { return g.from >= g.to }

func (g gap) has(number pageNumber) bool { return g.from <= number && number < g.to }

// next is the page that the backfill needs.
func (g gap) next() pageNumber { return g.from + g.checked }

// noteWritten takes a page of the present log that has been stored.
func (g *gap) noteWritten(p *page) {
	if number := p.number(); g.has(number) && (number == g.from || (p.backfilled && number == g.next())) {
		g.from, g.checked = number+1, max(g.next(), number+1)-(number+1)
	}
}

// Code implements codec.Value.
func (g *gap) Code(c *codec.Coder) {
	c.Version(1)
	codec.Uint(c, &g.from)
	codec.Uint(c, &g.to)
	codec.Uint(c, &g.checked)
	c.Bool(&g.peersOnly)
	codec.Uint(c, &g.inherited.From)
	codec.Uint(c, &g.inherited.To)
}

// gapFile keeps the gap in node.GapFile, and is safe for concurrent use.
type gapFile struct {
	cfg      node.Config
	changing sync.Mutex
	current  atomic.Pointer[gap]
}

func (f *gapFile) path() string { return f.cfg.FS.PathJoin(f.cfg.Dir, node.GapFile) }

func (f *gapFile) get() gap { return *f.current.Load() }

// load is given how many entries the index has. If the file is damaged, all but the last have to be verified again.
func (f *gapFile) load(cfg node.Config, indexed pageNumber) error {
	f.cfg = cfg
	g := new(gap)
	f.current.Store(g)
	switch data, err := disklog.ReadFile(cfg.FS, f.path()); {
	case err == nil:
		return codec.Decode(data, g)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case disklog.IsDamage(err):
		g.to = max(indexed, 2) - 1
		return nil
	default:
		return err
	}
}

// change is durable when it returns.
func (f *gapFile) change(edit func(*gap)) (err error) {
	f.changing.Lock()
	defer f.changing.Unlock()
	g := f.get()
	switch edit(&g); {
	case g == f.get():
	case g.empty():
		g, err = gap{}, removeMark(f.cfg, node.GapFile)
	default:
		err = disklog.WriteFile(f.cfg.FS, f.path(), codec.Encode(&g))
	}
	if err == nil {
		f.current.Store(&g)
	}
	return err
}

// widen comes before the first page past a leap is written. The pages between an earlier gap and this one are verified again.
func (f *gapFile) widen(by gap) error {
	return f.change(func(g *gap) {
		if g.empty() {
			*g = by
		}
		if g.to = max(g.to, by.to); by.from < g.from {
			g.from, g.checked = by.from, 0
		}
	})
}
