package cli

import (
	"context"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"harborline.example/harborline/internal/tools/localnet"
)

// A chain is asked a question every loopCheckEvery, and is searched for a loop if that takes loopPatience.
const loopCheckEvery, loopPatience = 3 * time.Second, 2 * time.Second

// maxDebugBytes bounds what is read of a log or a dump of stacks at once.
const maxDebugBytes = 4 << 20

const (
	appFrame = "harborline.example/harborline/app."
	// callFrame is the frame under an application's own, in a stack.
	callFrame = appFrame + "(*invocation["
)

var loggedPanic = regexp.MustCompile(`slot=(\d+) panic=(".*")`)

// debugger tells a chain's author where their code panics or loops, which no outcome can say.
type debugger struct {
	in        *Invocation
	chain     string
	logged    map[string]int64 // how much of each log has been seen
	lastPanic uint64           // its slot
	checked   time.Time
	loops     map[string]bool // the handlers that the author has been told of since the chain last answered
	overdue   bool            // an executor has given up on a query since the last search
}

func newDebugger(in *Invocation, chain string) *debugger {
	return &debugger{in: in, chain: chain, logged: map[string]int64{}, loops: map[string]bool{}, checked: time.Now()}
}

func (d *debugger) look(nodes []*localnet.Node) {
	for _, node := range nodes {
		d.showPanics(node.LogPath())
	}
	if time.Since(d.checked) >= loopCheckEvery {
		d.showLoop(nodes)
		d.checked = time.Now()
	}
}

// showPanics shows each once, though every executor logs it. It skips what a log had when it was first seen.
func (d *debugger) showPanics(path string) {
	log, err := os.Open(path)
	if err != nil {
		return
	}
	defer log.Close()
	end, _ := log.Seek(0, io.SeekEnd)
	from, seen := d.logged[path]
	if d.logged[path] = end; !seen {
		return
	}
	news, _ := io.ReadAll(io.NewSectionReader(log, from, min(end-from, maxDebugBytes)))
	d.overdue = d.overdue || strings.Contains(string(news), "a query has not returned")
	for _, match := range loggedPanic.FindAllStringSubmatch(string(news), -1) {
		slot, _ := strconv.ParseUint(match[1], 10, 64)
		if text, err := strconv.Unquote(match[2]); err == nil && slot > d.lastPanic {
			d.lastPanic = slot
			cause, stack, _ := strings.Cut(text, "\ngoroutine ")
			_, stack, _ = strings.Cut(stack, "\npanic(")
			d.in.note("A call in slot %d panicked, and so failed: %s\n%s", slot, cause, ownFrames(stack, 2))
		}
	}
}

func (d *debugger) showLoop(nodes []*localnet.Node) {
	ctx, cancel := context.WithTimeout(d.in.ctx, loopPatience)
	defer cancel()
	if _, err := d.in.client.Describe(ctx, d.chain); err == nil {
		if clear(d.loops); !d.overdue {
			return
		}
	}
	d.overdue = false
	for _, node := range nodes {
		for stack := range strings.SplitSeq(d.stacks(node), "\n\n") {
			if handler := handlerOf(stack); handler != "" && !d.loops[handler] {
				d.loops[handler] = true
				d.in.note("A call or query of %s has not returned, and is still running here:\n%s\n"+
					"If that never returns, fix it and run this command again.", d.chain, ownFrames(stack, 1))
			}
		}
	}
}

// stacks gives those of a node's goroutines, or nothing if it does not answer.
func (d *debugger) stacks(node *localnet.Node) string {
	ctx, cancel := context.WithTimeout(d.in.ctx, loopPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.AdminURL()+"/debug/pprof/goroutine?debug=2",
		nil)
	if err != nil {
		return ""
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	dump, _ := io.ReadAll(io.LimitReader(response.Body, maxDebugBytes))
	return string(dump)
}

// ownFrames cuts a stack down to the application's part, after some lines of heading.
func ownFrames(stack string, heading int) string {
	own, _, _ := strings.Cut(stack, callFrame)
	lines := strings.Split(strings.TrimSpace(own), "\n")
	return "  " + strings.Join(lines[min(heading, len(lines)):], "\n  ")
}

// handlerOf names the function of the call or query that a stack is in, if it is in one.
func handlerOf(stack string) (handler string) {
	own, _, found := strings.Cut(stack, callFrame)
	if !found {
		return ""
	}
	for line := range strings.Lines(own) {
		if args := strings.LastIndex(line, "("); args > 0 && line[0] != '\t' && !strings.HasPrefix(line, appFrame) {
			handler = line[:args]
		}
	}
	return handler
}
