package isolation

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/executor"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/localnet"
	"harborline.example/harborline/internal/localnet/localnettest"
	"harborline.example/harborline/internal/sig"
)

var (
	length    = flag.Duration("length", 4*time.Second, "how long each stream lasts")
	smallRate = flag.Int("small", 2000, "submissions a second in the flood of small ones")
	largeRate = flag.Int("large", 20, "submissions a second in the flood of large ones")
)

// capacity is how many calls of "toil" a chain runs in a second, on any machine.
const capacity = 600

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		executor.Main(application())
	}
	os.Exit(m.Run())
}

func application() *app.Application {
	a := app.New("trial", 1)
	var free time.Time
	app.Call(a, "rest", "Does nothing.", func(*app.Context, app.None) (none app.None, _ error) { return none, nil })
	app.Call(a, "toil", "Takes its time.", func(*app.Context, app.None) (none app.None, _ error) {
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
func start(t *testing.T) *localnet.Net {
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

	mu       sync.Mutex
	ends     map[string]int  // by cause or error code
	refusal  *client.Error   // the last
	waits    []time.Duration // of what was due in the second half and committed, once shedding has settled
	bySecond []int           // commits
}

func calls(chain, method string, memo int) client.Draft {
	return client.Draft{Legs: []client.Leg{{Chain: chain, Method: method, Args: app.None{}, Memo: make([]byte, memo)}}}
}

func bystander() *stream {
	return &stream{name: "bystander", rate: 200, senders: 200, draft: calls("quiet", "rest", 0)}
}

func executorsOf(net *localnet.Net, name string) []*localnet.Node {
	chain, _ := net.Network.ChainNamed(name)
	return slices.DeleteFunc(slices.Clone(net.Nodes), func(n *localnet.Node) bool { return n.ID.Chain != chain })
}

// run sends the streams side by side, and waits for every answer.
func run(t *testing.T, net *localnet.Net, streams ...*stream) {
	errs := make([]error, len(streams))
	var all sync.WaitGroup
	for i, s := range streams {
		all.Go(func() { errs[i] = s.send(net) })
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
	}
}

func (s *stream) send(net *localnet.Net) error {
	s.options.Gateways = []int{s.gateway}
	c, err := client.New(net.Network, s.options)
	if err != nil {
		return err
	}
	defer c.Close()
	keys := make([]*client.Key, s.senders)
	for i := range keys {
		keys[i] = client.GenerateKey()
	}
	s.ends, s.bySecond = map[string]int{}, make([]int, *length/time.Second)
	var pending sync.WaitGroup
	began := time.Now()
	for i := range s.count() {
		due := time.Duration(i) * time.Second / time.Duration(s.rate)
		submission, err := client.Build(net.Network, s.draft, keys[i%len(keys)])
		if err != nil {
			return err
		}
		time.Sleep(due - time.Since(began))
		pending.Add(1)
		end := func(outcome *client.Outcome, err error) {
			defer pending.Done()
			s.end(due, time.Since(began), outcome, err)
		}
		if err := c.Send(submission, client.Watch{Final: end}); err != nil {
			end(nil, err)
		}
	}
	pending.Wait()
	return nil
}

func (s *stream) count() int { return int(float64(s.rate) * length.Seconds()) }

func (s *stream) end(due, now time.Duration, outcome *client.Outcome, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.As(err, &s.refusal) {
		s.ends[string(s.refusal.Code)]++
		return
	}
	if s.ends[outcome.Reason.Cause.String()]++; !outcome.Committed() {
		return
	}
	if due >= *length/2 {
		s.waits = append(s.waits, now-due)
	}
	if second := int(now / time.Second); second < len(s.bySecond) {
		s.bySecond[second]++
	}
}

func (s *stream) requireAllCommitted(t *testing.T) {
	t.Helper()
	require.Equal(t, map[string]int{client.Committed.String(): s.count()}, s.ends, s.name)
}
