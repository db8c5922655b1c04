//go:build !linux || portable

package transport

import (
	"os"
	"sync"

	"harborline.example/harborline/internal/base/system"
)

// poller watches each socket with goroutines, and treats none as lazy. The build tag "portable" picks it on Linux
// too, for testing.
type poller struct {
	wake  func()
	files map[int]*os.File // copies of the sockets, for Go's poller

	mu      sync.Mutex
	changed map[int]bool
}

func newPoller() (*poller, error) {
	return &poller{files: map[int]*os.File{}, changed: map[int]bool{}}, nil
}

func (p *poller) start(wake func()) { p.wake = wake }

func (p *poller) add(fd int, _ bool) error {
	copied, err := system.Dup(uintptr(fd))
	if err != nil {
		return err
	}
	p.files[fd] = os.NewFile(uintptr(copied), "link")
	raw, _ := p.files[fd].SyscallConn() // it fails only for a nil file
	note := func(uintptr) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !p.changed[fd] {
			p.changed[fd] = true
			go p.wake() // not on this goroutine, since the turn may close the file, which waits for it
		}
		return false
	}
	// These return on close.
	go func() { _ = raw.Read(note) }()
	go func() { _ = raw.Write(note) }()
	return nil
}

func (p *poller) remove(fd int) {
	p.files[fd].Close()
	delete(p.files, fd)
}

func (p *poller) prompt(events []event) (_ []event, lazyWoke bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for fd := range p.changed {
		events = append(events, event{fd: fd, readable: true, ending: true})
	}
	clear(p.changed)
	return events, false
}

func (*poller) lazy(events []event) []event { return events }
func (*poller) wakeForLazy()                {}
func (*poller) close() error                { return nil }
