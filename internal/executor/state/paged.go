package state

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
)

const (
	// maxLoadedBytes bounds what is kept of one slot's reads from files.
	maxLoadedBytes, loadedKeyBytes = 64 << 20, 64
	// maxFlushBytes of files are rewritten for one checkpoint at most. It bounds its time, and the room that it needs.
	maxFlushBytes = 1 << 30
	// leastExcess is how far changes may always pass their memory while files are being written.
	leastExcess = 64 << 20
)

// paged is a state on disk: its files, and for each the changes since it was written.
type paged struct {
	files   *Files
	changes []fileChanges
	size    Size
	memory  int // of all changes
}

// fileChanges are those to one file. The frozen ones are being written, and the recent ones came later.
type fileChanges struct{ recent, frozen *delta }

func newPaged(files *Files, size Size) *paged {
	return &paged{files: files, changes: make([]fileChanges, len(files.list)), size: size}
}

// find returns a copy of a changed key's value, or else the file to read it from.
func (p *paged) find(at *path, key []byte) ([]byte, *file) {
	i := p.files.find(at)
	value, changed := p.changes[i].get(key)
	if !changed {
		return nil, p.files.list[i]
	}
	return bytes.Clone(value), nil
}

func (c *fileChanges) get(key []byte) (value []byte, changed bool) {
	if value, changed = c.recent.get(key); changed {
		return value, true
	}
	return c.frozen.get(key)
}

// set leaves the size to its caller.
func (p *paged) set(key, value []byte) {
	c := &p.changes[p.files.IndexOf(key)]
	if c.recent == nil {
		c.recent = newDelta()
	}
	p.memory -= c.recent.memory()
	c.recent.set(key, value)
	p.memory += c.recent.memory()
}

var readers = sync.Pool{New: func() any { return new(reader) }}

// get returns a copy of a key's value.
func (f *file) get(at *path, key []byte) ([]byte, error) {
	r := readers.Get().(*reader)
	value, err := r.get(f, at, key)
	value, r.file = bytes.Clone(value), nil
	readers.Put(r)
	return value, err
}

// loaded has what was read from files since the last slot, so that a key's write, or a second run of its call, does not read it
// again. An entry holds for as long as its key is to be found in that file.
type loaded struct {
	mu     sync.Mutex
	values map[string]loadedValue
	bytes  int
}

type loadedValue struct {
	from  *file
	value []byte
}

func (l *loaded) get(f *file, at *path, key []byte) ([]byte, error) {
	l.mu.Lock()
	known := l.values[string(key)]
	l.mu.Unlock()
	if known.from == f {
		return known.value, nil
	}
	value, err := f.get(at, key)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes += loadedKeyBytes + len(key) + len(value); err == nil && l.bytes <= maxLoadedBytes {
		if l.values == nil {
			l.values = map[string]loadedValue{}
		}
		l.values[string(key)] = loadedValue{f, value}
	}
	return value, err
}

func (l *loaded) clear() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.values)
	l.bytes = 0
}

// walk is State.Walk. It takes all the changes to a file at once, but not the frozen ones, which are on their way into it.
func (p *paged) walk(cursor *Cursor, limit int) (part Changes, done bool) {
	for i := p.files.find(&cursor.path); i < len(p.changes); i++ {
		if len(part) >= limit {
			cursor.path = p.files.list[i].prefix.first
			return part, false
		}
		for key, value := range p.changes[i].recent.all() {
			part = part.Add(key, value)
		}
	}
	return part, true
}

// eachKey needs the files to stay as they are.
func (p *paged) eachKey(visit func(key []byte)) error {
	var r reader
	for i, f := range p.files.list {
		c := &p.changes[i]
		content, err := r.whole(f)
		if err != nil {
			return err
		}
		content.each(func(key, _ []byte) {
			if _, changed := c.get(key); !changed {
				visit(key)
			}
		})
		for key, value := range c.frozen.all() {
			if _, changed := c.recent.get(key); !changed && value != nil {
				visit(key)
			}
		}
		for key, value := range c.recent.all() {
			if value != nil {
				visit(key)
			}
		}
	}
	return nil
}

// freeze picks the files whose rewriting frees most memory for its cost, until the other changes fit in theirs.
func (p *paged) freeze(memory int) (list []rewrite) {
	order := make([]int, len(p.changes))
	for i := range order {
		order[i] = i
	}
	gain := func(i int) float64 {
		return float64(p.changes[i].recent.memory()) / float64(p.files.list[i].packedBytes+mostPageBytes)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(gain(b), gain(a)) })
	count := 0
	for left, cost := p.memory, 0; left > memory && cost < maxFlushBytes; count++ {
		i := order[count]
		left, cost = left-p.changes[i].recent.memory(), cost+int(p.files.list[i].packedBytes)
	}
	for _, i := range slices.Sorted(slices.Values(order[:count])) {
		p.changes[i] = fileChanges{frozen: p.changes[i].recent}
		list = append(list, rewrite{p.files.list[i], p.changes[i].frozen})
	}
	return list
}

// with returns the state in which the files with frozen changes have been replaced.
func (p *paged) with(made []*file) *paged {
	next := &paged{files: new(Files), size: p.size}
	var split []*delta
	add := func(f *file, recent *delta) {
		next.files.list, next.changes = append(next.files.list, f), append(next.changes, fileChanges{recent: recent})
		next.memory += recent.memory()
	}
	for i, old := range p.files.list {
		switch c := p.changes[i]; {
		case c.frozen == nil:
			add(old, c.recent)
		case made[0].prefix == old.prefix:
			add(made[0], c.recent)
			made = made[1:]
		default:
			for split = append(split, c.recent); len(made) > 0 && old.prefix.has(&made[0].prefix.first); made = made[1:] {
				add(made[0], nil)
			}
		}
	}
	for _, recent := range split {
		for key, value := range recent.all() {
			next.set(key, value)
		}
	}
	return next
}

// Flush moves changes from memory into files, for one checkpoint.
type Flush struct {
	state    *State
	files    *Files
	rewrites []rewrite
}

// Flush takes the changes that the memory has no room for. If a state in memory has outgrown it, those are all its keys, and it is
// on disk from now on. Flush does not block, and returns nil for a state that stays in memory. The last one must have been written.
func (s *State) Flush() *Flush {
	if s.table != nil && s.folder.fitsMemory(s.table.size()) {
		return nil
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	memory := 0
	if s.table != nil {
		all := &delta{s.table, NewTable()}
		s.table, s.paged = nil, newPaged(&Files{[]*file{{folder: s.folder}}}, all.size())
		s.paged.changes[0].recent, s.paged.memory = all, all.memory()
		s.notePressure()
	} else {
		memory = s.folder.changesBytes(s.paged.size)
	}
	return &Flush{s, s.paged.files, s.paged.freeze(memory)}
}

// Files are the state's. Once Write has succeeded, they have every key that has not changed since the Flush began and that a
// walk does not meet. A nil Flush has none.
func (f *Flush) Files() *Files {
	if f == nil {
		return nil
	}
	return f.files
}

// Write makes the new files durable, and has the state and its tree go on from them. The tree must have had all the changes
// from before the Flush. Write blocks, may run beside all else, and may be called again.
func (f *Flush) Write() error {
	if f == nil || len(f.rewrites) == 0 {
		return nil
	}
	s := f.state
	made, err := s.folder.rewrite(f.rewrites, false)
	if err != nil {
		return err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	s.paged = s.paged.with(made)
	f.files, f.rewrites = s.paged.files, nil
	s.newest.Store(f.files)
	s.notePressure()
	return nil
}

// notePressure leaves out a state that is moving to the disk, whose keys take no more memory than they did before.
func (s *State) notePressure() {
	if s.table != nil {
		s.pressed.Store(!s.folder.fitsMemory(Size{s.table.Len(), s.table.Bytes() - leastExcess}))
		return
	}
	memory := s.folder.changesBytes(s.paged.size)
	s.pressed.Store(s.newest.Load() != nil && s.paged.memory > memory+max(memory/2, leastExcess))
}

// Pressed reports whether changes take so much memory that no more should be made until a Flush has been written. It never waits.
func (s *State) Pressed() bool { return s.pressed.Load() }

// DiskUse returns how many pages have been read, and how many bytes of files written, since the folder was opened.
func (s *State) DiskUse() (reads, written uint64) {
	if s.folder == nil {
		return 0, 0
	}
	return s.folder.reads.Load(), s.folder.written.Load()
}
