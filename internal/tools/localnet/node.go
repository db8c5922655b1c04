package localnet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// stopTimeout is how long a node gets to stop cleanly.
const stopTimeout = 30 * time.Second

// Node is one node, running or not. It is safe for concurrent use.
type Node struct {
	ID       wire.NodeID // of a shared executor: its first seat
	Name     string
	Seats    []wire.NodeID // all that it had when it was opened
	Host     string        // that it listens on and dials from
	Dir      string
	Settings layout.Settings
	Program  string // that runs it; this one if empty
	// Args, if set, are those of a process that is no node. It runs in its DataDir, and must exit when its standard input closes.
	Args []string

	mu      sync.Mutex
	process *process // the latest
}

type process struct {
	cmd    *exec.Cmd
	asked  atomic.Bool // to end
	exited chan struct{}
	err    error
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (n *Node) latest() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// DataDir is the node's disk.
func (n *Node) DataDir() string { return layout.DataDir(n.Dir) }

// LogPath is the file that takes the node's output.
func (n *Node) LogPath() string { return filepath.Join(n.Dir, layout.LogFile) }

// AdminURL is the base of /metrics, /readyz and /debug/pprof/.
func (n *Node) AdminURL() string { return "http://" + n.Settings.Admin }

// PID is the node's process, or 0 if it is not running.
func (n *Node) PID() int {
	if p := n.latest(); p.running() {
		return p.cmd.Process.Pid
	}
	return 0
}

// Start starts the node, unless it is running.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(n.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(cmp.Or(n.Program, program), "node", "--supervised", n.Dir)
	if n.Args != nil {
		cmd.Args, cmd.Dir = append(cmd.Args[:1], n.Args...), n.DataDir()
	}
	cmd.Stdout, cmd.Stderr = log, log
	// In a group of its own the child misses the terminal's Ctrl-C, and is hung up if it is orphaned while paused.
	cmd.SysProcAttr = system.OwnGroup()
	// The child ends when this pipe does, which cmd keeps open until Wait returns.
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	p := &process{cmd: cmd, exited: make(chan struct{})}
	n.process = p
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	return nil
}

// Signal signals the node's process.
func (n *Node) Signal(signal os.Signal) error {
	p := n.latest()
	if !p.running() {
		return fmt.Errorf("%s is not running", n.Name)
	}
	return p.cmd.Process.Signal(signal)
}

// Kill ends the node at once, and waits until it is gone.
func (n *Node) Kill() { n.end(syscall.SIGKILL) }

// Stop asks the node to stop, and kills it if that takes too long.
func (n *Node) Stop() error {
	defer time.AfterFunc(stopTimeout, n.Kill).Stop()
	if p := n.end(syscall.SIGTERM, system.Continue); p != nil && p.err != nil && !n.endedForGood() {
		return n.exitError(p)
	}
	return nil
}

// end returns the process that it ended, if one was running.
func (n *Node) end(signals ...os.Signal) *process {
	p := n.latest()
	if !p.running() {
		return nil
	}
	p.asked.Store(true)
	for _, signal := range signals {
		_ = p.cmd.Process.Signal(signal) // it fails only if the process has just ended
	}
	<-p.exited
	return p
}

// Failure says why the node's latest process ended, if it did so unasked.
func (n *Node) Failure() error {
	if p := n.latest(); p != nil && !p.running() && !p.asked.Load() {
		return n.exitError(p)
	}
	return nil
}

// Forget has the end of the node's latest process count as asked for.
func (n *Node) Forget() { n.latest().asked.Store(true) }

// ExitStatus is that of the node's latest process, or -1 if that is running or was killed.
func (n *Node) ExitStatus() int {
	if p := n.latest(); p != nil && !p.running() {
		return p.cmd.ProcessState.ExitCode()
	}
	return -1
}

func (n *Node) exitError(p *process) error {
	const tailBytes = 2000
	log, _ := os.ReadFile(n.LogPath())
	if at := bytes.LastIndex(log, []byte("\npanic: ")); at >= 0 {
		log = log[at:min(at+tailBytes, len(log))]
	}
	tail := bytes.TrimSpace(log[max(len(log)-tailBytes, 0):])
	return errors.New(
		n.Name + " ended with " + p.cmd.ProcessState.String() + ". From " + n.LogPath() + ":\n" + string(tail))
}

var probes = http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Ready asks the node whether it is ready.
func (n *Node) Ready(ctx context.Context) bool { return n.PID() != 0 && n.Serves(ctx, "") }

// Serves is Ready for one of an executor's chains. A shared executor may have been started by another process.
func (n *Node) Serves(ctx context.Context, chain string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.AdminURL()+"/readyz?chain="+chain, nil)
	if err != nil || (n.PID() == 0 && !n.Settings.Shared) {
		return false
	}
	response, err := probes.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
