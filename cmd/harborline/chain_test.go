package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/cli"
)

// chainPatience covers building a module on a busy machine.
const chainPatience = 3 * time.Minute

// author works in a folder outside the checkout, beside a running network.
type author struct {
	t   *testing.T
	dir string
}

func (a author) command(line string) *exec.Cmd {
	cmd := program(a.t, strings.Fields(line)...)
	cmd.Dir, cmd.Env = a.dir, append(cmd.Env, "HARBORLINE_KEYS="+filepath.Join(a.dir, "keys"))
	return cmd
}

// run requires an exit code, and returns all output.
func (a author) run(code int, line string) string {
	a.t.Helper()
	cmd := a.command(line)
	out, _ := cmd.CombinedOutput()
	require.Equal(a.t, code, cmd.ProcessState.ExitCode(), "%s: %s", line, out)
	return string(out)
}

func (a author) write(name, content string) {
	require.NoError(a.t, os.WriteFile(filepath.Join(a.dir, name), []byte(content), 0o644))
}

// background is a command that runs until it is stopped.
type background struct {
	*exec.Cmd
	t      *testing.T
	mu     sync.Mutex
	output bytes.Buffer
}

func (b *background) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.output.Write(p)
}

func (b *background) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.output.String()
}

func (b *background) await(text string) {
	b.t.Helper()
	require.Eventually(b.t, func() bool { return strings.Contains(b.String(), text) },
		chainPatience, 20*time.Millisecond, "waiting for %q in: %s", text, b)
}

func (a author) start(line string) *background {
	b := &background{Cmd: a.command(line), t: a.t}
	b.Stdout, b.Stderr = b, b
	require.NoError(a.t, b.Start())
	a.t.Cleanup(func() { _ = b.Wait() })
	return b
}

const purchase = `signer = "alice"
[[legs]]
chain = "payments"
call = "send"
args = { send = [{ chain = "tickets", amount = 25 }] }
[[legs]]
chain = "tickets"
call = "buy"
args = { show = "gala", receive = [{ chain = "payments", amount = 25 }] }
[[legs]]
chain = "points"
call = "transfer"
signer = "operator"
args = { to = "alice", amount = 5 }
`

// secondVersion adds a query, a scheduled call, and five ways for a chain to harm itself.
const secondVersion = `package main

import (
	"os"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/executor"
)

func main() {
	next := newApp(2)
	app.Migrate(next, func(ctx *app.Context) error {
		ctx.Set("=motto", []byte("encore"))
		return nil // migrated
	})
	app.Query(next, "motto", "", func(v *app.View, _ app.None) (string, error) { return string(v.Get("=motto")), nil })
	app.Query(next, "crash", "", func(*app.View, app.None) (app.None, error) { os.Exit(9); return app.None{}, nil })
	app.Query(next, "stare", "", func(*app.View, app.None) (app.None, error) { return <-make(chan app.None), nil })
	app.Call(next, "spin", "", func(*app.Context, app.None) (app.None, error) { select {} })
	app.Call(next, "fall", "", func(*app.Context, app.None) (app.None, error) { panic("stage fright") })
	app.Call(next, "hoard", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		for {
			ctx.Get("key")
		}
	})
	app.Scheduled(next, "ring", "", func(ctx *app.Context, text string) error {
		if ctx.Emit("rang", text); text == "" {
			return app.ErrFailed
		}
		return nil
	})
	app.Call(next, "remind", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		_ = ctx.Schedule("dud", ctx.Time().Add(2*time.Second), "ring", "")
		return app.None{}, ctx.Schedule("bell", ctx.Time().Add(time.Second), "ring", "curtain")
	})
	executor.Main(newApp(1), next)
}
`

// requireHoldings reads alice's tickets, money and points at one slot, verified from the genesis file alone.
func (a author) requireHoldings(bought int) {
	a.t.Helper()
	local := filepath.Join(a.dir, cli.LocalDir)
	c, err := client.Open(filepath.Join(local, layout.GenesisFile), client.Options{RetryFor: chainPatience})
	require.NoError(a.t, err)
	defer c.Close()
	_, err = c.Refresh(a.t.Context())
	require.NoError(a.t, err)
	alice, err := layout.ReadKey(cli.LocalKeyPath(local, "alice"))
	require.NoError(a.t, err)
	account := map[string]any{"account": alice.Public()}
	snapshot, err := c.Read(a.t.Context(), client.ReadOptions{},
		client.Query{
			Chain: "tickets", Name: "tickets", Args: map[string]any{"show": "gala", "account": alice.Public()},
		},
		client.Query{Chain: "payments", Name: "balance", Args: account},
		client.Query{Chain: "points", Name: "balance", Args: account})
	require.NoError(a.t, err)
	var has [3]struct{ Tickets, Balance int }
	for i := range has {
		require.NoError(a.t, json.Unmarshal(snapshot.Readings[i].Result, &has[i]))
	}
	require.Equal(a.t, []int{bought, localBalance - 25*bought, localBalance + 5*bought},
		[]int{has[0].Tickets, has[1].Balance, has[2].Balance})
}

func TestAnAuthorsChainJoinsARunningNetwork(t *testing.T) {
	a := author{t, t.TempDir()}
	network := up(t, filepath.Join(a.dir, cli.LocalDir))
	t.Cleanup(func() { _ = network.Wait() })

	a.run(2, "chain new Tickets")
	a.run(0, "chain new tickets")
	a.run(1, "chain new tickets")
	tests := exec.CommandContext(t.Context(), "go", "test", "./...")
	tests.Dir = filepath.Join(a.dir, "tickets")
	out, err := tests.CombinedOutput()
	require.NoError(t, err, "%s", out)

	// Genesis data can never change, so a mistake in it must not reach the registry.
	a.write("tickets/genesis.json", `{"version": 1, "trust": [2]}`)
	require.Contains(t, a.run(2, "chain register tickets"), `unknown field "trust"`)
	a.write("tickets/genesis.json", "\ufeff{\r\n  \"version\": 1,\r\n  \"trusted\": [2]\r\n}\r\n\r\n")

	// Bob owns it, and the admin signs apart from him.
	a.run(0, "chain register tickets --key bob --out tickets.change")
	require.Contains(t, a.run(4, "chain submit tickets.change"), "needs 1 of the admins")
	change, err := os.ReadFile(filepath.Join(a.dir, "tickets.change"))
	require.NoError(t, err)
	a.write("twice.change", strings.Replace(string(change), `"revision"`, `"revision": 7, "reviſion"`, 1))
	require.Contains(t, a.run(2, "chain sign twice.change"), "given twice")
	a.run(0, "chain sign tickets.change")
	require.Equal(t, a.run(0, "chain submit tickets.change"), a.run(0, "chain submit tickets.change"))
	chain := a.start("chain run tickets")
	chain.await("is ready")
	require.Contains(t, a.run(0, "describe tickets"), "Buys one ticket")
	require.Contains(t, a.run(2, "chain run tickets"), "runs already")
	require.Contains(t, a.run(2, "chain run points --module tickets"), "runs already")

	a.write("buy.toml", purchase)
	a.run(0, "call tickets open show=gala seats=2 price=25 --from bob")
	a.run(0, "bundle buy.toml")
	a.requireHoldings(1)

	// With two seats replaced, no quorum is left without a new key.
	require.Contains(t, a.run(4, "chain replace-executor tickets 0"), "owner")
	a.run(0, "chain replace-executor tickets 0 --key bob")
	a.run(0, "chain replace-executor tickets 1 --key bob")
	chain.await("executor:tickets:1 has been replaced")
	keys, _ := filepath.Glob(filepath.Join(a.dir, cli.LocalDir, "chains", "tickets", "executor-*", "node.key"))
	require.True(t, slices.ContainsFunc(keys, func(path string) bool {
		_, err := layout.ReadKey(path)
		return errors.Is(err, wire.ErrRetired)
	}), "a replaced executor's key must be erased")
	a.requireHoldings(1)
	a.run(0, "bundle buy.toml")
	require.Contains(t, a.run(3, "bundle buy.toml"), "sold_out")
	a.requireHoldings(2)

	a.run(2, "chain set tickets --key bob --state-limit 129GiB")
	a.run(0, "chain set tickets --key bob --state-limit 1")
	require.Contains(t, a.run(0, "status"), "harborline chain set tickets --state-limit")
	a.run(0, "chain set tickets --key bob --state-limit 3GiB")
	require.NotContains(t, a.run(0, "status"), "--state-limit")

	a.run(0, "chain set tickets --key bob --key operator --quota 1000000 --owner operator")
	require.Contains(t, a.run(4, "chain upgrade tickets 2"), "lacks version 2")
	restart := func(main string) {
		a.write("tickets/main.go", main)
		chain = a.start("chain run tickets")
		chain.await("is ready")
	}
	require.NoError(t, chain.Process.Signal(os.Interrupt))
	require.NoError(t, chain.Wait())
	restart(strings.Replace(secondVersion, "return nil // migrated", "return app.ErrFailed", 1))
	a.run(0, "chain upgrade tickets 2")
	chain.await("migration failed: version 2, step 1")
	require.Error(t, chain.Wait())
	restart(secondVersion)
	require.Contains(t, a.run(0, "read tickets motto"), "encore")
	a.requireHoldings(2)

	a.run(0, "call tickets remind --from bob")
	a.start("watch tickets --from-slot 1 --event rang --count 1").await("curtain") // with no further submission to any chain
	var dud string
	require.Eventually(t, func() bool {
		newest := strings.Fields(a.run(0, "history tickets"))
		dud = newest[3]
		return newest[2] != "committed"
	}, chainPatience, 100*time.Millisecond)
	require.Contains(t, a.run(3, "lookup "+dud), "Aborted")
	require.Contains(t, a.run(2, "fetch "+dud), "scheduled for itself")
	rang := strings.Fields(a.run(0, "watch tickets --from-slot 1 --event rang --count 1"))[3]
	require.Contains(t, a.run(0, "lookup "+rang), "Committed")

	require.Contains(t, a.run(3, "call tickets hoard --from bob"), "out_of_fuel")
	require.Contains(t, a.run(3, "call tickets fall --from bob"), "panic")
	chain.await("stage fright\n  main.main.func")
	require.Error(t, a.command("read tickets stare --timeout 1s").Run())
	chain.await("is still running here:\n  main.main.func4")
	require.Contains(t, a.run(3, "call tickets fall --from bob"), "panic")
	require.Error(t, a.command("read tickets crash --timeout 1s").Run())
	chain.await("Starting it again")
	a.run(0, "call payments transfer to=bob amount=1 --from carol")
	a.requireHoldings(2)
	a.run(5, "call tickets spin --from bob --timeout 1s")
	a.run(0, "call payments transfer to=bob amount=1 --from carol")
	chain.await("is still running here:\n  main.main.func5")
	require.NoError(t, chain.Process.Signal(os.Interrupt))
	require.NoError(t, chain.Wait())

	// With the loop mended and every disk gone, the log alone brings the chain back, through both versions.
	a.write("tickets/main.go", strings.Replace(secondVersion, "select {}", "return app.None{}, app.ErrFailed", 1))
	folders, _ := filepath.Glob(filepath.Join(layout.ChainDir(filepath.Join(a.dir, cli.LocalDir), "tickets"),
		"executor-*"))
	require.NotEmpty(t, folders)
	for _, folder := range folders {
		require.NoError(t, os.RemoveAll(layout.DataDir(folder)))
	}
	chain = a.start("chain run tickets")
	chain.await("The program has changed")
	chain.await("is ready")
	a.requireHoldings(2)
}
