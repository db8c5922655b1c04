package observer_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/tools/cli"
	"harborline.example/harborline/internal/tools/indexer"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
	"harborline.example/harborline/observer"
)

const patience, tick = 3 * time.Minute, 20 * time.Millisecond

// TestMain has the test binary act as every program, by its first argument.
func TestMain(m *testing.M) {
	switch command := append(os.Args, "-")[1]; {
	case strings.HasPrefix(command, "-"):
		os.Exit(m.Run())
	case command == "observe", command == "replay", command == "versions", command == "check",
		command == "node" && strings.Contains(filepath.Base(os.Args[len(os.Args)-1]), "executor"):
		observer.Main(notesApp(1), notesApp(2))
	case command == "index":
		os.Args = os.Args[1:]
		os.Exit(cli.Execute(context.Background(), indexer.Command(), os.Args[1:]))
	}
	roles.RunIfChild()
	root := new(cobra.Command)
	root.AddCommand(cli.Commands()...)
	os.Exit(cli.Execute(context.Background(), root, os.Args[1:]))
}

type note struct {
	Name string `json:"name"`
	Text string `json:"text"`
}

var (
	notes = app.NewTable[string, note]("notes")
	edits = app.NewCounters[app.None]("edits")
	blobs = app.NewTable[string, json.RawMessage]("blobs")
	lists = app.NewTable[string, []wordy]("lists")
)

// A table has a field renamed if $RENAME is set.
var _ = func() any {
	if os.Getenv("RENAME") == "" {
		return app.NewTable[string, struct{ Serial uint64 }]("prints")
	}
	return app.NewTable[string, struct {
		Edition uint64 `stored:"Serial"`
	}]("prints")
}()

// wordy takes a byte to store, and about 60 to show.
type wordy struct{ ThisNameIsRepeatedInTheJSONOfEveryElementOfAList bool }

// notesApp counts wrongly if $MISCOUNT is set. Its second version migrates every note.
func notesApp(version uint32) *app.Application {
	a := app.New("notes", version)
	app.Call(a, "put", "", func(ctx *app.Context, n note) (app.None, error) {
		if _, found := notes.Get(ctx, n.Name); found && n.Text == "" {
			notes.Delete(ctx, n.Name)
		} else {
			notes.Set(ctx, n.Name, n)
		}
		return app.None{}, edits.Add(ctx, app.None{}, uint64(1+len(os.Getenv("MISCOUNT"))))
	})
	app.Call(a, "fill", "", func(ctx *app.Context, n note) (app.None, error) {
		for i := range 200 {
			notes.Set(ctx, fmt.Sprint(n.Name, i), n)
		}
		return app.None{}, nil
	})
	app.Call(a, "spend", "", func(ctx *app.Context, amount uint64) (app.None, error) {
		return app.None{}, edits.Take(ctx, app.None{}, amount)
	})
	app.Call(a, "fall", "", func(*app.Context, app.None) (app.None, error) { panic("out of ink") })
	app.Call(a, "keep", "", func(ctx *app.Context, data []byte) (app.None, error) {
		blobs.Set(ctx, string(data[:min(len(data), 40)]), data)
		return app.None{}, nil
	})
	app.Call(a, "list", "", func(ctx *app.Context, length uint32) (app.None, error) {
		lists.Set(ctx, "long", make([]wordy, length))
		return app.None{}, nil
	})
	app.Query(a, "get", "", func(v *app.View, name string) (string, error) {
		n, _ := notes.Get(v, name)
		return n.Text, nil
	})
	if version == 2 {
		app.MigrateTable(a, notes, func(ctx *app.Context, name string, n note) error {
			notes.Set(ctx, name, note{n.Name, strings.ToUpper(n.Text)})
			return nil
		})
	}
	return a
}

// world is a network of processes with the chain "notes".
type world struct {
	*testing.T
	dir    string
	net    *localnet.Net
	key    *client.Key
	client *client.Client
}

func newWorld(t *testing.T) *world { return newWorldOf(t, 3) }

func newWorldOf(t *testing.T, executors int) *world {
	if testing.Short() {
		t.Skip("starts a network")
	}
	t.Parallel()
	w := &world{T: t, dir: filepath.Join(t.TempDir(), "net"), key: client.GenerateKey()}
	topology, err := localnet.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Executors: executors}.Scratch("observed",
		[]layout.Chain{{Name: "notes", App: "notes", AppVersion: 1, Genesis: []byte("{}")}})
	require.NoError(t, err)
	topology.Admins, topology.LifetimeSeconds = append(topology.Admins, w.key.Public()), 20
	w.net, err = localnet.Create(w.dir, topology)
	require.NoError(t, err)
	require.NoError(t, layout.WriteKey(cli.LocalKeyPath(w.dir, cli.OperatorAccount), w.key))
	require.NoError(t, os.WriteFile(filepath.Join(w.dir, "keys", "network"), []byte(w.net.Network.ID.String()), 0o600)) // as "up" does
	localnettest.Start(t, w.net)
	w.client, err = client.Open(w.net.GenesisPath, client.Options{RetryFor: patience})
	require.NoError(t, err)
	t.Cleanup(func() { w.client.Close() })
	return w
}

func (w *world) submit(method string, args any) (*client.Outcome, error) {
	s, err := client.Build(w.client.Network(), client.Draft{Legs: []client.Leg{{Chain: "notes", Method: method, Args: args}}}, w.key)
	if err != nil {
		return nil, err
	}
	return w.client.Submit(w.Context(), s)
}

func (w *world) call(method string, args any) *client.Outcome {
	outcome, err := w.submit(method, args)
	require.NoError(w, err)
	return outcome
}

// callMany makes so many calls, a few at a time.
func (w *world) callMany(count int, method string, args func(i int) note) {
	var calls errgroup.Group
	calls.SetLimit(32)
	for i := range count {
		calls.Go(func() error {
			_, err := w.submit(method, args(i))
			return err
		})
	}
	require.NoError(w, calls.Wait())
}

// process is a command that runs beside the test.
type process struct {
	*exec.Cmd
	mu     sync.Mutex
	output bytes.Buffer
}

func (p *process) Write(data []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.Write(data)
}

func (p *process) String() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.String()
}

func (p *process) kill() {
	_ = p.Process.Kill()
	_ = p.Wait()
}

func (w *world) start(line string, env ...string) *process {
	p := &process{Cmd: exec.CommandContext(w.Context(), os.Args[0], strings.Fields(line)...)}
	p.Env = append(append(os.Environ(), layout.EnvDir+"="+w.dir, "HARBORLINE_KEYS="+w.dir+"/none"), env...)
	p.Stdout, p.Stderr = p, p
	require.NoError(w, p.Start())
	w.Cleanup(func() {
		if p.kill(); w.Failed() {
			w.Logf("%s:\n%s", line, p)
		}
	})
	return p
}

// run requires an exit status, and returns all output.
func (w *world) run(status int, line string, env ...string) string {
	w.Helper()
	p := w.start(line, env...)
	defer time.AfterFunc(patience, func() { _ = p.Process.Kill() }).Stop()
	_ = p.Wait()
	require.Equal(w, status, p.ProcessState.ExitCode(), line)
	return p.String()
}

// watcher is a running observer.
type watcher struct {
	*process
	*client.Observer
	url, line string
}

func (w *world) observe(flags string, env ...string) *watcher {
	address := fmt.Sprint("127.0.0.1:", localnettest.Ports(w.T))
	o := &watcher{url: "http://" + address, line: "observe notes --listen " + address + " " + flags}
	var err error
	o.Observer, err = client.NewObserver(o.url, client.Options{RetryFor: patience, Timeout: patience})
	require.NoError(w, err)
	o.process = w.start(o.line, env...)
	w.await(o.process, "has caught up")
	return o
}

func (w *world) await(p *process, text string) {
	w.Helper()
	require.Eventually(w, func() bool { return strings.Contains(p.String(), text) }, patience, tick, "waiting for %q", text)
}

func (w *world) read(o *watcher, options client.ReadOptions, name string) (text string) {
	w.Helper()
	snapshot, err := o.Read(w.Context(), options, client.Query{Chain: "notes", Name: "get", Args: name})
	require.NoError(w, err)
	require.NoError(w, snapshot.Readings[0].Decode(&text))
	return text
}

// mirror is a copy of the state that a feed keeps.
type mirror struct {
	entries  map[string]string
	cursor   string
	restarts int
}

// follow brings a mirror up to a slot.
func (w *world) follow(o *watcher, m *mirror, slot client.Slot) map[string]string {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	for part, err := range o.Changes(ctx, "notes", m.cursor) {
		require.NoError(w, err)
		if part.Restart {
			m.entries, m.restarts = map[string]string{}, m.restarts+1
		}
		for _, e := range part.Entries {
			if key := e.Table + " " + string(e.KeyJSON); len(e.Value) == 0 {
				delete(m.entries, key)
			} else {
				m.entries[key] = string(e.ValueJSON)
			}
		}
		if m.cursor = part.Cursor; part.Slot >= slot {
			break
		}
	}
	return maps.Clone(m.entries)
}
