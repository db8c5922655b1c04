package cli

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/proc"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

const (
	startingFunds = 1 << 40
	byTwoAdmins   = " --key ann --key ben"
)

// operator runs a network of processes whose changes need two of three admins.
type operator struct {
	*user
	payer *sig.Key
	nodes map[string]*localnet.Node // by seat
}

func newOperator(t *testing.T) *operator {
	o := &operator{user: newUser(t), payer: sig.GenerateKey(), nodes: map[string]*localnet.Node{}}
	data, err := apps.Genesis(payments.Name, []client.ChainID{1, 2}, []sig.PublicKey{o.payer.Public()}, startingFunds)
	require.NoError(t, err)
	var chains []layout.Chain
	for _, name := range []string{"left", "right"} {
		chains = append(chains,
			layout.Chain{Name: name, App: payments.Name, AppVersion: payments.New().Version(), Genesis: data})
	}
	topology, err := localnet.Shape{Sequencers: 4, Storage: 6, Gateways: 2, Executors: 1}.Scratch("members", chains)
	require.NoError(t, err)
	admins := map[string]*sig.Key{"ann": sig.GenerateKey(), "ben": sig.GenerateKey(), "cem": sig.GenerateKey()}
	for _, key := range admins {
		topology.Admins = append(topology.Admins, key.Public())
	}
	dir, err := filepath.Abs(LocalDir)
	require.NoError(t, err)
	net, err := localnet.Create(dir, topology)
	require.NoError(t, err)
	for name, key := range admins {
		require.NoError(t, layout.WriteKey(LocalKeyPath(dir, name), key))
	}
	require.NoError(t, os.WriteFile(localMarkPath(dir), []byte(net.Network.ID.String()), 0o600)) // as "up" does
	localnettest.Start(t, net)
	for _, node := range net.Nodes {
		o.nodes[node.Name] = node
	}
	return o
}

// freePort returns one whose neighbours are free too.
func (o *operator) freePort() int { return localnettest.Ports(o.T) + 1 }

// keygen makes a node's folder from the genesis alone, and returns what the admins need.
func (o *operator) keygen(gateway bool) (arguments string) {
	genesis, err := os.ReadFile(filepath.Join(LocalDir, layout.GenesisFile))
	require.NoError(o, err)
	port := o.freePort()
	node := layout.NewNode{Address: fmt.Sprint("127.0.0.1:", port), Genesis: genesis}
	if gateway {
		node.URL = fmt.Sprint("http://127.0.0.1:", port-1)
		arguments = " --url " + node.URL
	}
	member, err := layout.CreateNode(filepath.Join(LocalDir, "nodes", fmt.Sprint("new-", port)), node)
	require.NoError(o, err)
	return fmt.Sprintf(" %s@%s%s", member.Key, member.Address, arguments)
}

func (o *operator) eventually(what string, done func() bool) {
	o.Helper()
	require.Eventually(o, done, 2*time.Minute, 20*time.Millisecond, what)
}

// start runs a seat's present holder, as "harborline start" finds it.
func (o *operator) start(seat string) {
	net, err := localnet.Open(LocalDir, "")
	require.NoError(o, err)
	node := net.Node(seat)
	o.Cleanup(node.Kill)
	require.NoError(o, node.Start())
	o.nodes[seat] = node
	o.eventually(seat+" is ready", func() bool { return node.Ready(o.Context()) || node.Failure() != nil })
	require.NoError(o, node.Failure())
}

// change is tried until the nodes that it relies on have caught up.
func (o *operator) change(line string) {
	o.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; {
		if code, _, problem := o.try(line); !strings.Contains(problem, "break a quorum") {
			require.Zero(o, code, "%s\n%s", line, problem)
			return
		}
	}
	o.run(0, line)
}

func (o *operator) requireRetired(node *localnet.Node) {
	o.eventually(node.Name+" stops", func() bool { return node.Failure() != nil })
	require.Equal(o, daemon.ExitForGood, node.ExitStatus(), "%v", node.Failure())
	left, err := os.ReadFile(filepath.Join(node.Dir, "node.key"))
	require.NoError(o, err)
	require.NotRegexp(o, "[0-9a-f]{4}", string(left), "its key must be erased")
}

// load moves one unit at a time from the left chain to the right one, through a client that is never told of a change.
// stop returns what was committed.
func (o *operator) load(c *client.Client) (stop func() []*client.Outcome) {
	ctx, cancel := context.WithCancel(o.Context())
	var (
		senders  sync.WaitGroup
		mu       sync.Mutex
		outcomes []*client.Outcome
		failures []error
	)
	payer := o.payer.Public()
	draft := client.Draft{Legs: []client.Leg{
		{Chain: "left", Method: bank.CallSend, Args: bank.Flow{
			Send: []bank.Remittance{{Chain: 2, To: payer, Amount: 1}},
		}},
		{Chain: "right", Method: bank.CallReceive, Args: bank.Flow{
			Receive: []bank.Remittance{{Chain: 1, To: payer, Amount: 1}},
		}},
	}}
	message := bank.Message(1, 2, bank.Payment{To: payer, Amount: 1})
	draft.Messages = []client.Message{{From: "left", To: "right", Data: message.Data}}
	for range 4 {
		senders.Go(func() {
			for ctx.Err() == nil {
				var outcome *client.Outcome
				s, err := client.Build(c.Network(), draft, o.payer)
				if err == nil {
					outcome, err = c.Submit(context.WithoutCancel(ctx), s)
				}
				mu.Lock()
				if err != nil || !outcome.Committed() {
					failures = append(failures, fmt.Errorf("%+v: %w", outcome, err))
					cancel()
				} else {
					outcomes = append(outcomes, outcome)
				}
				mu.Unlock()
			}
		})
	}
	o.Cleanup(cancel)
	return func() []*client.Outcome {
		cancel()
		senders.Wait()
		require.Empty(o, failures)
		return outcomes
	}
}

func (o *operator) dial(genesis string, options client.Options) *client.Client {
	options.RetryFor = time.Minute
	c, err := client.Open(genesis, options)
	require.NoError(o, err)
	o.Cleanup(func() { require.NoError(o, c.Close()) })
	return c
}

func TestMembersChangeUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("it replaces most of a network of processes")
	}
	o := newOperator(t)
	genesis := filepath.Join(t.TempDir(), layout.GenesisFile) // with no registry beside it
	data, err := os.ReadFile(filepath.Join(LocalDir, layout.GenesisFile))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(genesis, data, 0o644))
	c := o.dial(genesis, client.Options{})
	stop, idle := o.load(c), o.dial(genesis, client.Options{})

	o.refusals()
	o.changeSequencers()
	o.changeStorage()
	o.eventually("a client that sends nothing learns of the changes", func() bool {
		return idle.Network().Registry().Changes >= c.Network().Registry().Changes
	})
	o.changeGateways()
	o.run(0, "member admins 1 cem --key cem"+byTwoAdmins, "changes need 1 of the admins")
	o.run(exitRefused, "member set gateway:2 --quota 1000000000"+byTwoAdmins, "needs 1 of the admins, and has 0")
	o.run(0, "member set gateway:2 --quota 1000000000 --key cem")
	outcomes := stop()

	holder := bank.Holder{Account: o.payer.Public()}
	snapshot, err := c.Read(t.Context(), client.ReadOptions{},
		client.Query{Chain: "left", Name: bank.QueryBalance, Args: holder},
		client.Query{Chain: "right", Name: bank.QueryBalance, Args: holder})
	require.NoError(t, err)
	for i, want := range []int{startingFunds - len(outcomes), startingFunds + len(outcomes)} {
		var answer bank.Balance
		require.NoError(t, snapshot.Readings[i].Decode(&answer))
		require.EqualValues(t, want, answer.Balance)
	}

	// A client with nothing but the genesis and one live URL reads batches of every epoch.
	late := o.dial(genesis, client.Options{URLs: map[int]string{0: c.Network().Gateway(2).URL}})
	fetch := func(outcome *client.Outcome) {
		s, err := late.Fetch(t.Context(), outcome.ID, outcome.Place, "left")
		require.NoError(t, err)
		require.Equal(t, outcome.ID, s.ID())
	}
	for i := len(outcomes) - 1; i >= 0; i -= 1 + len(outcomes)/50 {
		fetch(outcomes[i])
	}
	o.run(0, "audit")
	// Of the six seats that hold the first batch, its shards need two and its pack three. No more are left, and they include
	// the new machine and the one with a new key. Without a quorum of storage nodes, no further pack is made.
	for _, seat := range []string{"storage:3", "storage:4", "storage:5"} {
		o.nodes[seat].Kill()
	}
	packed, err := proc.Gauge(t.Context(), o.nodes["storage:1"].AdminURL(), "harborline_packs_slot")
	require.NoError(t, err)
	if packed < float64(outcomes[0].Place.Slot) {
		o.nodes["storage:2"].Kill()
	}
	fetch(outcomes[0])
	t.Logf("%d bundles committed through %d changes", len(outcomes), c.Network().LineupRevision())
}

// Nobody whom the other nodes know can tell them of the new sequencers.
func TestNodesThatKnowNoSequencerFindTheLog(t *testing.T) {
	if testing.Short() {
		t.Skip("it replaces all sequencers of a network of processes")
	}
	o := newOperator(t)
	for i := range 4 {
		seat := fmt.Sprint("sequencer:", i)
		o.change("member replace " + seat + o.keygen(false) + byTwoAdmins)
		retired := o.nodes[seat]
		o.start(seat)
		retired.Kill()
	}
	others := slices.DeleteFunc(slices.Collect(maps.Values(o.nodes)), func(n *localnet.Node) bool {
		return strings.HasPrefix(n.Name, "sequencer")
	})
	for _, node := range others {
		node.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(node.Dir, wire.RegistryFile)))
	}
	for _, node := range others {
		require.NoError(t, node.Start())
	}
	for _, node := range others {
		o.eventually(node.Name+" is ready", func() bool { return node.Ready(t.Context()) })
	}
	o.run(0, "audit")
}

func (o *operator) refusals() {
	node := o.keygen(false)
	o.run(exitRefused, "member replace sequencer:0"+node+" --key ann", "needs 2 of the admins, and has 1")
	o.run(exitRefused, "member remove storage:0"+byTwoAdmins, "break a quorum")
	o.run(exitBadInput, "member add sequencer"+node+byTwoAdmins, "number of sequencers is fixed")
	o.run(exitBadInput, "member replace storage:6"+node+byTwoAdmins, `nobody holds a seat named "storage:6"`)
	o.run(exitBadInput, "member replace storage:0 somewhere"+byTwoAdmins, "KEY@HOST:PORT")
	o.run(exitBadInput, "member add gateway"+node+byTwoAdmins, "--url")
}

func (o *operator) changeSequencers() {
	o.run(0, "member replace sequencer:1"+o.keygen(false)+" --key ann --out next.change", "Signatures so far: 1")
	o.run(0, "member sign next.change --key cem", "sequencer:1 is", "Signatures so far: 2")
	o.change("member submit next.change")
	o.run(0, "member submit next.change", "admitted revision 1") // again, to no effect
	// Its successor has not started, so the committee can spare no other.
	o.run(exitRefused, "member replace sequencer:2"+o.keygen(false)+byTwoAdmins, "break a quorum", "not: sequencer:1")
	retired := o.nodes["sequencer:1"]
	o.start("sequencer:1")
	o.requireRetired(retired)
	require.NoError(o, retired.Start())
	o.requireRetired(retired)

	o.nodes["sequencer:0"].Kill() // from here on the new node's vote is needed
	o.change("member replace sequencer:0" + o.keygen(false) + byTwoAdmins)
	o.start("sequencer:0")
	o.newKey("sequencer:2")
}

func (o *operator) newKey(seat string) {
	node := o.nodes[seat]
	o.change("member replace " + seat + " " + o.run(0, "member new-key "+node.Dir) + byTwoAdmins)
	o.eventually(seat+" has its new key", func() bool {
		_, pending := os.Stat(filepath.Join(node.Dir, "next.key"))
		return pending != nil && node.Ready(o.Context())
	})
}

func (o *operator) changeStorage() {
	o.change("member replace storage:0" + o.keygen(false) + byTwoAdmins)
	o.nodes["storage:0"].Kill()
	o.start("storage:0")
	o.newKey("storage:1")
	o.change("member add storage" + o.keygen(false) + byTwoAdmins) // from 2 of 6 shards to 3 of 7
	o.start("storage:6")

	moved, address := o.nodes["storage:2"], fmt.Sprint("127.0.0.1:", o.freePort())
	o.change("member set storage:2 --address " + address + byTwoAdmins)
	moved.Kill()
	settings := fmt.Sprintf("listen = %q\nadmin = %q\n", address, moved.Settings.Admin)
	require.NoError(o, os.WriteFile(filepath.Join(moved.Dir, "node.toml"), []byte(settings), 0o644))
	o.start("storage:2")
}

func (o *operator) changeGateways() {
	o.change("member add gateway" + o.keygen(true) + byTwoAdmins)
	o.start("gateway:2")
	o.change("member remove gateway:0" + byTwoAdmins)
	o.change("member remove gateway:1" + byTwoAdmins)
	o.run(exitRefused, "member remove gateway:2"+byTwoAdmins, "the last gateway")
	o.requireRetired(o.nodes["gateway:0"])
	o.requireRetired(o.nodes["gateway:1"])
	require.NotContains(o, o.run(0, "status"), "gateway:0")
	require.NotContains(o, o.run(0, "member list", "gateway:2", "storage:6"), "gateway:0")
}
