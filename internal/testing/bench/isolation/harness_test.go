package isolation

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/executor"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

var (
	length    = flag.Duration("length", 4*time.Second, "how long streams go on, once each has had the error it waits for")
	smallRate = flag.Int("small", 2000, "submissions a second in the flood of small ones")
	largeRate = flag.Int("large", 20, "submissions a second in the flood of large ones")
)

const (
	// capacity is the most calls of "toil" that a chain runs in a second, on any machine.
	capacity = 600
	// patience is how much longer streams go on for what a slow machine is late to show.
	patience = time.Minute
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" && strings.HasPrefix(filepath.Base(os.Args[len(os.Args)-1]), "executor") {
		executor.Main(application())
	}
	roles.RunIfChild()
	os.Exit(m.Run())
}

func application() *app.Application {
	a := app.New("trial", 1)
	var free time.Time
	var toiling sync.Mutex
	app.Call(a, "rest", "Does nothing.", func(*app.Context, app.None) (none app.None, _ error) { return none, nil })
	app.Call(a, "toil", "Takes its time.", func(*app.Context, app.None) (none app.None, _ error) {
		toiling.Lock()
		defer toiling.Unlock()
		const oversleep = 5 * time.Millisecond // is made up for
		if earliest := time.Now().Add(-oversleep); free.Before(earliest) {
			free = earliest
		}
		free = free.Add(time.Second / capacity)
		time.Sleep(time.Until(free))
		return none, nil
	})
	app.Call(a, "write", "Writes the hot key.", func(ctx *app.Context, _ app.None) (none app.None, _ error) {
		signer := ctx.Signer()
		ctx.Set("hot", signer[:])
		return none, nil
	})
	app.Call(a, "fill", "Writes so many keys.", func(ctx *app.Context, keys int) (none app.None, _ error) {
		value := strconv.AppendInt(nil, ctx.Time().UnixMicro(), 36)
		for i := range keys {
			ctx.Set(strconv.Itoa(i), value)
		}
		return none, nil
	})
	app.Query(a, "scan", "Reads so many keys.", func(view *app.View, keys int) (bytes int, _ error) {
		for i := range keys {
			bytes += len(view.Get(strconv.Itoa(i)))
		}
		return bytes, nil
	})
	app.Query(a, "text", "Returns so many letters.", func(_ *app.View, size int) (string, error) {
		return strings.Repeat("a", size), nil
	})
	app.Call(a, "loop", "Never returns, unless it is mended.", func(*app.Context, app.None) (none app.None, _ error) {
		for os.Getenv(mended) == "" {
			time.Sleep(time.Second)
		}
		return none, nil
	})
	return a
}

// mended is the variable that stands for a new program with the same version.
const mended = "ISOLATION_MENDED"

var admin = sig.NewKey(sig.Seed{1})

// start runs the chains "busy", "quiet" and "book", of which the last is contended.
// start runs a network whose gateways have some lines under [clients].
func start(t *testing.T, terms ...string) *localnet.Net {
	if testing.Short() {
		t.Skip("runs a network for seconds")
	}
	var chains []layout.Chain
	for _, name := range []string{"busy", "quiet", "book"} {
		chains = append(chains,
			layout.Chain{Name: name, App: "trial", AppVersion: 1, Genesis: []byte("{}"), Contended: name == "book"})
	}
	topology, err := localnet.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Executors: 3}.Scratch("isolation", chains)
	require.NoError(t, err)
	topology.Admins = []sig.PublicKey{admin.Public()}
	net, err := localnet.Create(filepath.Join(t.TempDir(), "net"), topology)
	require.NoError(t, err)
	for _, gateway := range []string{"gateway:0", "gateway:1"} {
		path := layout.SettingsPath(net.Node(gateway).Dir)
		settings, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(settings, "[clients]\n"+strings.Join(terms, "\n")...), 0o600))
	}
	localnettest.Start(t, net)
	return net
}

// stream is open-loop traffic from a client of its own.
type stream struct {
	name          string
	rate, senders int
	draft         client.Draft
	options       client.Options
	gateway       int
	until         client.Code // the error that it must get

	client    *client.Client
	keys      []*client.Key
	sent      int
	mu        sync.Mutex
	ends      map[string]int  // by cause or error code
	refusal   *client.Error   // the last of those that it must get, or else of any
	waits     []time.Duration // of what was due in the second half and committed, once shedding has settled
	allWaits  []time.Duration // of all that committed
	committed []time.Duration // when each was due
	shedFrom  time.Duration
	bySecond  []int // commits
}

func calls(chain, method string, memo int) client.Draft {
	return client.Draft{Legs: []client.Leg{{Chain: chain, Method: method, Args: app.None{}, Memo: make([]byte, memo)}}}
}

var timed = flag.Bool("timed", false, "also require the waits and rates that need idle cores")

func bystander() *stream {
	return &stream{name: "bystander", rate: 200, senders: 200, draft: calls("quiet", "rest", 0)}
}

func executorsOf(net *localnet.Net, name string) []*localnet.Node {
	chain, _ := net.Network.ChainNamed(name)
	return slices.DeleteFunc(slices.Clone(net.Nodes), func(n *localnet.Node) bool { return n.ID.Chain != chain })
}

// run sends the streams side by side, and waits for every answer.
func run(t *testing.T, net *localnet.Net, streams ...*stream) {
	for _, s := range streams {
		s.connect(t, net)
	}
	var shedFrom atomic.Int64 // the last time at which a stream was still waiting for its error
	goOn := func(elapsed time.Duration) bool {
		if elapsed < patience && slices.ContainsFunc(streams, (*stream).waiting) {
			shedFrom.Store(int64(elapsed))
		}
		return elapsed < time.Duration(shedFrom.Load())+*length
	}
	errs := make([]error, len(streams))
	var all sync.WaitGroup
	for i, s := range streams {
		all.Go(func() { errs[i] = s.send(net, goOn) })
	}
	all.Wait()
	require.NoError(t, errors.Join(errs...))
	for _, s := range streams {
		t.Logf("%s, %d a second: %v", s.name, s.rate, s.ends)
		if slices.Sort(s.waits); len(s.waits) > 0 {
			at := func(percent int) time.Duration {
				return s.waits[(len(s.waits)-1)*percent/100].Round(time.Millisecond)
			}
			t.Logf("  p50 %v, p99 %v; commits by second %v", at(50), at(99), s.bySecond)
		}
		s.shedFrom = time.Duration(shedFrom.Load())
		require.False(t, s.waiting(), "%s never had %s", s.name, s.until)
	}
}

// connect does what would otherwise give one stream a head start on another.
func (s *stream) connect(t *testing.T, net *localnet.Net) {
	s.options.Gateways = []int{s.gateway}
	s.client = dial(t, net, s.options)
	for range s.senders {
		s.keys = append(s.keys, client.GenerateKey())
	}
	s.ends, s.bySecond = map[string]int{}, make([]int, *length/time.Second)
}

// dial returns a client that a gateway has answered.
func dial(t *testing.T, net *localnet.Net, options client.Options) *client.Client {
	c, err := client.New(net.Network, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	require.Eventually(t, func() bool {
		_, err := c.Status(t.Context())
		return err == nil
	}, patience, 10*time.Millisecond)
	return c
}

func (s *stream) waiting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.until != "" && s.ends[string(s.until)] == 0
}

func (s *stream) send(net *localnet.Net, goOn func(time.Duration) bool) error {
	var pending sync.WaitGroup
	for began := time.Now(); ; s.sent++ {
		due := time.Duration(s.sent) * time.Second / time.Duration(s.rate)
		if !goOn(due) {
			break
		}
		submission, err := client.Build(net.Network, s.draft, s.keys[s.sent%s.senders])
		if err != nil {
			return err
		}
		time.Sleep(due - time.Since(began))
		pending.Add(1)
		s.pursue(submission, time.Now().Add(patience), func(outcome *client.Outcome, err error) {
			defer pending.Done()
			s.end(due, time.Since(began), outcome, err)
		})
	}
	pending.Wait()
	return nil
}

// pursue sends a submission. A crowded machine can make the whole network unavailable for longer than a client retries,
// so a stream that must be served waits that out. Every refusal for load still counts.
func (s *stream) pursue(submission *client.Submission, until time.Time, end func(*client.Outcome, error)) {
	final := func(outcome *client.Outcome, err error) {
		var e *client.Error
		if errors.As(err, &e) && e.Code == client.CodeUnavailable && s.mustBeServed() && time.Now().Before(until) {
			time.AfterFunc(100*time.Millisecond, func() { s.pursue(submission, until, end) })
		} else {
			end(outcome, err)
		}
	}
	if err := s.client.Send(submission, client.Watch{Final: final}); err != nil {
		final(nil, err)
	}
}

func (s *stream) mustBeServed() bool { return s.until == "" && s.options.RetryFor >= 0 }

func (s *stream) end(due, now time.Duration, outcome *client.Outcome, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e, failed := errors.AsType[*client.Error](err); failed {
		if s.ends[string(e.Code)]++; s.until == "" || e.Code == s.until {
			s.refusal = e
		}
		return
	}
	if s.ends[outcome.Reason.Cause.String()]++; !outcome.Committed() {
		return
	}
	s.allWaits = append(s.allWaits, now-due)
	if s.committed = append(s.committed, due); due >= *length/2 {
		s.waits = append(s.waits, now-due)
	}
	if second := int(now / time.Second); second < len(s.bySecond) {
		s.bySecond[second]++
	}
}

func (s *stream) requireAllCommitted(t *testing.T) {
	t.Helper()
	require.Equal(t, map[string]int{client.Committed.String(): s.sent}, s.ends, s.name)
}

// requireServedWhileShed requires that over a share committed of what was due after the awaited errors had come.
func (s *stream) requireServedWhileShed(t *testing.T, share float64) {
	t.Helper()
	sent := float64(s.sent) - s.shedFrom.Seconds()*float64(s.rate)
	committed := slices.DeleteFunc(s.committed, func(due time.Duration) bool { return due < s.shedFrom })
	require.Greater(t, float64(len(committed))/sent, share, s.name)
}
