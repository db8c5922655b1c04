//go:build unix

package main

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/devkeys"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

const (
	// patience only ends a test that has failed.
	patience = 4 * time.Minute
	// rigDelay is never waited for: the tests move Ethereum's clock.
	rigDelay, rigCap = 3600, 1_000_000
	unit             = 1_000_000_000_000
)

// rig is a network with a port, Ethereum nodes, and a process for each watcher.
type rig struct {
	*testing.T
	dir       string
	firstPort int
	running   map[string]*exec.Cmd
	commands  map[string][]string
	ended     map[string]chan struct{}
	client    *client.Client
	contract  *ethereum.Contract
	token     common.Address
	asset     bank.Asset
}

func newEmptyRig(t *testing.T) *rig {
	if _, err := exec.LookPath("anvil"); err != nil {
		t.Skip("this needs anvil, which evm/tools/run has")
	}
	t.Parallel()
	r := &rig{
		T: t, dir: t.TempDir(), firstPort: localnettest.Ports(t),
		running: map[string]*exec.Cmd{}, commands: map[string][]string{}, ended: map[string]chan struct{}{},
	}
	t.Cleanup(func() {
		for name := range r.running {
			r.kill(name)
			if text, _ := os.ReadFile(r.path(name + ".log")); t.Failed() && !strings.HasPrefix(name, "anvil") {
				t.Logf("%s:\n%s", name, text[max(len(text)-800, 0):])
			}
		}
	})
	return r
}

// newEthereumRig has only a contract, on a node with some flags.
func newEthereumRig(t *testing.T, flags ...string) *rig {
	r := newEmptyRig(t)
	node, p := r.startEthereum("anvil", 0, flags...), defaultPlan()
	p.Guardian, p.Governor = port.Address(guardian.Address), port.Address(governor.Address)
	p.Tokens = []token{{"usdc", port.Address(r.token), rigCap / 1_000_000}}
	for i := range localWardens {
		p.Wardens = append(p.Wardens, ethereum.AddressOf(localWarden(i)))
	}
	s, _, err := p.deploy(t.Context(), node, user(6), &client.Network{Genesis: new(wire.Genesis)})
	require.NoError(t, err)
	r.contract = r.approve(node, s.Contract)
	return r
}

func (r *rig) build() {
	r.run("go", "build", "-C", "../../..", "-o", r.dir, "./cmd/harborline")
	r.run("go", "build", "-o", r.dir, ".")
}

func newRig(t *testing.T) *rig {
	r := newEmptyRig(t)
	r.build()
	r.makeNetwork()
	r.start("network", r.path("harborline"), "start", r.path("net"))
	r.until("the network runs", func() bool { return r.command(r.path("harborline"), "status").Run() == nil })

	for i := range localWardens {
		r.writeKey(fmt.Sprint("warden-", i), localWarden(i))
	}
	r.writeKey("guardian", guardian.Private())
	r.writeKey("relay", relayer.Private())
	r.writeKey("payer", devkeys.Accounts()[6].Private())
	r.contract = r.deploy("anvil", 0)
	r.start("port", r.path("harborline"), "chain", "run", "port", "--program", r.path("harborline-port"), "--data", r.path("anvil.json"), "--key", "ana")
	r.until("the port runs", func() bool { return r.command(r.path("harborline"), "read", "port", "port").Run() == nil })
	return r
}

// anaSeed is that of the network's admin, who also owns the port's chain.
var anaSeed = client.Seed{1}

// makeNetwork gives submissions a short lifetime, since a recovery that loses slots waits for as long.
func (r *rig) makeNetwork() {
	seed, _ := anaSeed.MarshalText() // it cannot fail
	importing := r.command(r.path("harborline"), "keys", "import", "ana")
	importing.Stdin = bytes.NewReader(seed)
	require.NoError(r, importing.Run())
	hosts := func(count int) string { return strings.Repeat(`"127.0.0.1", `, count) }
	require.NoError(r, os.WriteFile(r.path("topology.toml"), fmt.Appendf(nil, `name = "test"
first_port = %d
lifetime_seconds = 60
admins = [%q]
gateways = [%s]
sequencers = [%s]
storage = [%[4]s]
[[chain]]
name = "payments"
app = "payments"
accounts = [%[2]q]
balance = 1
executors = [%[5]s]
`, r.firstPort, client.NewKey(anaSeed).Public(), hosts(1), hosts(4), hosts(3)), 0o600))
	r.run(r.path("harborline"), "init", r.path("topology.toml"), r.path("net"))
}

func (r *rig) path(name string) string { return filepath.Join(r.dir, name) }

func (r *rig) url(node int) string { return fmt.Sprint("http://127.0.0.1:", r.firstPort+98+node) }

func (r *rig) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), "HARBORLINE_DIR="+r.path("net"), "HARBORLINE_GENESIS=", "HARBORLINE_KEYS="+r.path("keys"), "HARBORLINE_PASSPHRASE=test")
	return cmd
}

func (r *rig) run(program string, args ...string) []byte {
	var notes strings.Builder
	cmd := r.command(program, args...)
	cmd.Stderr = &notes
	output, err := cmd.Output()
	require.NoError(r, err, "%v: %s%s", args, output, notes.String())
	return output
}

// start takes the last command of that name, if it is given none.
func (r *rig) start(name string, command ...string) {
	if command != nil {
		r.commands[name] = command
	}
	log, err := os.OpenFile(r.path(name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(r, err)
	defer log.Close()
	cmd, ended := r.command(r.commands[name][0], r.commands[name][1:]...), make(chan struct{})
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr, cmd.Env = log, log, &syscall.SysProcAttr{Setpgid: true}, append(cmd.Env, "GOMAXPROCS=2")
	require.NoError(r, cmd.Start())
	r.running[name], r.ended[name] = cmd, ended
	go func() {
		_ = cmd.Wait() // tests look at its state
		close(ended)
	}()
}

func (r *rig) hasEnded(name string) bool {
	select {
	case <-r.ended[name]:
		return true
	default:
		return false
	}
}

func (r *rig) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		if !r.hasEnded(name) {
			_ = syscall.Kill(-r.running[name].Process.Pid, signal) // it may just have ended
		}
		<-r.ended[name]
		// Its children end a moment later, and a new start would find their folders in use.
		pattern := map[string]string{"network": "net/nodes/*", "port": "net/chains/port/executor-*"}[name]
		folders, err := filepath.Glob(r.path(cmp.Or(pattern, name+"/observer")))
		require.NoError(r, err)
		r.until("the children of "+name+" have ended", func() bool { return !slices.ContainsFunc(folders, layout.InUse) })
	}
}

func (r *rig) kill(names ...string) { r.signal(syscall.SIGKILL, names...) }

func (r *rig) until(what string, holds func() bool) {
	r.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		require.True(r, time.Now().Before(end), "waiting until %s", what)
	}
}

func (r *rig) writeKey(name string, key *ecdsa.PrivateKey) {
	require.NoError(r, os.WriteFile(r.path(name+".key"), fmt.Appendf(nil, "\ufeff0x%x\r\n", crypto.FromECDSA(key)), 0o600))
}

// startEthereum also creates the token.
func (r *rig) startEthereum(name string, number int, flags ...string) *ethclient.Client {
	r.start(name, append([]string{"anvil", "--port", r.url(number)[len("http://127.0.0.1:"):], "--slots-in-an-epoch", "2", "--silent"}, flags...)...)
	node, err := ethclient.Dial(r.url(number))
	require.NoError(r, err)
	r.until("anvil answers", func() bool { _, err := node.ChainID(r.Context()); return err == nil })
	args, _ := contracts.TestTokenABI().Pack("", "USDC")
	receipt, err := ethereum.Transact(r.Context(), node, user(0), nil, slices.Concat(contracts.TestTokenCreation, args))
	require.NoError(r, err)
	r.token = receipt.ContractAddress
	return node
}

// deploy starts an Ethereum node, with the token and the contract at the same addresses as on any other.
func (r *rig) deploy(name string, number int) *ethereum.Contract {
	node := r.startEthereum(name, number)
	var wardens []string
	for i := range localWardens {
		wardens = append(wardens, fmt.Sprintf("%q", ethereum.AddressOf(localWarden(i))))
	}
	require.NoError(r, os.WriteFile(r.path("port.toml"), fmt.Appendf(nil,
		"wardens = [%s]\nguardian = %q\ngovernor = %q\n[[token]]\nsymbol = 'usdc'\naddress = %q\ndaily_cap = %d\n",
		strings.Join(wardens, ", "), guardian.Address.Hex(), governor.Address.Hex(), r.token.Hex(), rigCap/1_000_000), 0o600))
	var s port.Setting
	require.NoError(r, json.Unmarshal(r.run(r.path("harborline-port"),
		"deploy", r.path("port.toml"), r.path(name+".json"), "--rpc", r.url(number), "--key", r.path("payer.key"), "--json"), &s))
	return r.approve(node, s.Contract)
}

// approve lets a contract take the first user's tokens.
func (r *rig) approve(node *ethclient.Client, contract port.Address) *ethereum.Contract {
	c := &ethereum.Contract{Node: node, Address: contract}
	args, _ := contracts.TestTokenABI().Pack("approve", contract, new(big.Int).Lsh(big.NewInt(1), 200))
	_, err := ethereum.Transact(r.Context(), node, user(0), &r.token, args)
	require.NoError(r, err)
	r.mine(c, 5)
	return c
}

func user(i int) *ecdsa.PrivateKey { return devkeys.Accounts()[i].Private() }

func (r *rig) flags(name string, node int) []string {
	return []string{"--rpc", r.url(node), "--contract", r.contract.Address.String(), "--folder", r.path(name), "--pause", "200ms"}
}

func (r *rig) watch(role, name string, node int, more ...string) {
	r.start(name, slices.Concat([]string{r.path("harborline-port"), role, "--key", r.path(name + ".key")}, r.flags(name, node), more)...)
}

func (r *rig) connect() {
	var err error
	r.client, err = client.Open(r.path("net/genesis.json"), client.Options{})
	require.NoError(r, err)
	r.Cleanup(func() { _ = r.client.Close() })
}

// open waits until the wardens have opened the port.
func (r *rig) open() {
	r.connect()
	r.until("the port is open", func() bool {
		var status port.Status
		_, _ = r.client.Refresh(r.Context()) // the read fails without it
		if r.read(port.QueryPort, nil, &status) != nil || status.OpenUntil.IsZero() {
			return false
		}
		r.asset = status.Assets[0].Asset
		return true
	})
}

func (r *rig) read(query string, args, into any) error {
	read, err := r.client.Read(r.Context(), client.ReadOptions{}, client.Query{Chain: "port", Name: query, Args: args})
	if err != nil {
		return err
	}
	return read.Readings[0].Decode(into)
}

func (r *rig) holding(i int) uint64 {
	var b bank.AssetBalance
	r.until("the port answers", func() bool {
		return r.read(bank.QueryAssetBalance, bank.AssetHolder{Asset: r.asset, Account: ethereum.AddressOf(user(i)).Account()}, &b) == nil
	})
	return b.Balance
}

func (r *rig) rpc(c *ethereum.Contract, method string, args ...any) {
	require.NoError(r, c.Node.Client().CallContext(r.Context(), nil, method, args...))
}

func (r *rig) mine(c *ethereum.Contract, blocks int) { r.rpc(c, "anvil_mine", blocks) }

// deposit is of the first user's tokens, and is not final yet.
func (r *rig) deposit(c *ethereum.Contract, to int, amount uint64) {
	raw := new(big.Int).Mul(new(big.Int).SetUint64(amount), big.NewInt(unit))
	require.NoError(r, c.Send(r.Context(), user(0), "deposit", r.token, ethereum.AddressOf(user(to)).Account(), raw))
}

func (r *rig) withdraw(from int, amount uint64) (*client.Outcome, error) {
	w := port.Withdrawal{Asset: r.asset, Amount: amount, To: ethereum.AddressOf(user(from))}
	return watch.Submit(r.Context(), r.client, user(from), client.Leg{Chain: "port", Method: port.CallWithdraw, Args: w})
}

// tokens is in units.
func (r *rig) tokens(of port.Address) uint64 {
	call, _ := contracts.TestTokenABI().Pack("balanceOf", of)
	answer, err := r.contract.Node.CallContract(r.Context(), goethereum.CallMsg{To: &r.token, Data: call}, nil)
	require.NoError(r, err)
	return new(big.Int).Div(new(big.Int).SetBytes(answer), big.NewInt(unit)).Uint64()
}

func read[T any](r *rig, method string) T {
	view := r.contract.Latest(r.Context())
	value := ethereum.Read[T](view, method)
	require.NoError(r, view.Err)
	return value
}

// tick lets blocks become final, and a proposed statement's delay pass.
func (r *rig) tick() {
	view := r.contract.Latest(r.Context())
	if since := ethereum.Read[uint64](view, "proposedAt"); since != 0 && view.Block.Time < since+rigDelay {
		r.rpc(r.contract, "evm_increaseTime", rigDelay)
	}
	r.mine(r.contract, 5)
}

func (r *rig) tickUntil(what string, holds func() bool) {
	r.Helper()
	r.until(what, func() bool { r.tick(); return holds() })
}

func (r *rig) pay(command, what, leaves string) []byte {
	return r.run(r.path("harborline-port"), command, what, "--rpc", r.url(0), "--contract", r.contract.Address.String(),
		"--key", r.path("payer.key"), "--leaves", r.path(filepath.Join(leaves, watch.LeavesDir)))
}
