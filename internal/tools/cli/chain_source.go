package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/scaffold"
)

// source is the flags that say where a chain's program and genesis data come from.
type source struct {
	module, program, data string
	defaultData           []byte // if not nil, it takes the place of the module's
}

func (s *source) addDataFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.module, "module", "", "the folder of the chain's main package (default ./NAME, or else .)")
	cmd.Flags().StringVar(&s.data, "data", "", "the genesis data (default the module's "+scaffold.GenesisFile+")")
}

func (s *source) addFlags(cmd *cobra.Command) {
	s.addDataFlags(cmd)
	cmd.Flags().StringVar(&s.program, "program", "", "the chain's program, if it is built already")
}

// withoutSlash takes a chain's name as a shell completes its folder.
func withoutSlash(name string) string { return strings.TrimSuffix(name, "/") }

func (s *source) folder(name string) string {
	if info, err := os.Stat(name); s.module == "" && err == nil && info.IsDir() {
		return name
	}
	return cmp.Or(s.module, ".")
}

// build returns the path of the chain's program, which it puts into a folder unless one was named.
func (s *source) build(in *Invocation, name, into string) (string, error) {
	program, err := filepath.Abs(cmp.Or(s.program, filepath.Join(into, system.Program(name))))
	if err != nil || s.program != "" {
		return program, err
	}
	folder := s.folder(name)
	if sources, _ := filepath.Glob(filepath.Join(folder, "*.go")); len(sources) == 0 {
		return "", badInput(`%s has no Go program: run "harborline chain new %s", or use --module`, folder, name)
	}
	in.note("Building %s.", folder)
	// Without -trimpath it shares the build cache with the author's "go test".
	build := exec.CommandContext(in.ctx, "go", "build", "-buildvcs=false", "-o", program, ".")
	build.Dir = folder
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", folder, err, bytes.TrimSpace(output))
	}
	return program, nil
}

// firstVersion asks a program that calls executor.Main what it starts a chain with.
func firstVersion(ctx context.Context, program string) (*app.Description, error) {
	var versions []app.Description
	var complaint bytes.Buffer
	ask := exec.CommandContext(ctx, program, "versions")
	ask.Stderr = &complaint
	output, err := ask.Output()
	if err != nil {
		return nil, fmt.Errorf("asking %s for its versions: %w\n%s", program, err, bytes.TrimSpace(complaint.Bytes()))
	}
	if json.Unmarshal(output, &versions) != nil || len(versions) == 0 {
		return nil, badInput("%s is not a chain's program: its main must only call executor.Main", program)
	}
	return &versions[0], nil
}

// listsAccountsAsText reports whether a bank's data has hex, or names, in place of its accounts' bytes. The bank cannot refuse all such
// data, since chains may have begun with it. One key in 10^13 consists of text.
func listsAccountsAsText(data []byte) bool {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	var header struct{ Version, Balance uint64 }
	decoder := json.NewDecoder(bytes.NewReader(data))
	if decoder.Decode(&header) != nil || header.Version != 1 || header.Balance == 0 {
		return false
	}
	binary := func(b byte) bool { return b > '~' || (b < ' ' && !unicode.IsSpace(rune(b))) }
	for account := range slices.Chunk(bytes.TrimSpace(data[decoder.InputOffset():]), len(app.Account{})) {
		if len(account) == len(app.Account{}) && !slices.ContainsFunc(account, binary) {
			return true
		}
	}
	return false
}

// checkGenesis comes before a chain is registered, since its genesis data can never change, nor its name be reused.
func checkGenesis(in *Invocation, program string, data []byte) error {
	if listsAccountsAsText(data) {
		return badInput("the genesis data has text after its JSON, which would fund accounts that nobody has: " +
			`write each account as its 32 bytes, as with "xxd -r -p"`)
	}
	check := exec.CommandContext(in.ctx, program, "check", strconv.Itoa(in.client.Network().ChainCount()+1))
	check.Stdin = bytes.NewReader(data)
	if output, err := check.CombinedOutput(); err != nil {
		return badInput("the chain could not start, so it was not registered: %s",
			cmp.Or(strings.TrimPrefix(strings.TrimSpace(string(output)), "Error: "), err.Error()))
	}
	return nil
}

func (s *source) genesisData(name string) ([]byte, error) {
	if s.data == "" && s.defaultData != nil {
		return s.defaultData, nil
	}
	data, err := os.ReadFile(cmp.Or(s.data, filepath.Join(s.folder(name), scaffold.GenesisFile)))
	if err != nil {
		return nil, badInput("the genesis data, which may be an empty file: %w", err)
	}
	return data, nil
}

// registeredGenesisData is genesisData held to the registry, if that lists the chain. It prefers an executor's copy.
func (s *source) registeredGenesisData(in *Invocation, name string) (data []byte, err error) {
	n := in.client.Network()
	id, listed := n.ChainNamed(name)
	if !listed {
		return s.genesisData(name)
	}
	data, found := layout.FindChainGenesis(home(in), n, id)
	if !found || s.data != "" {
		data, err = s.genesisData(name)
	}
	if err == nil && wire.ChainGenesisDigest(data) != n.Chain(id).Genesis {
		err = badInput("that is not the genesis data that %s was registered with: name the file with --data. "+
			"Each of its executors has it as %s",
			name, layout.ChainGenesisFile)
	}
	return data, err
}

const executorUsage = "KEY@HOST:PORT of an executor, or HOST:PORT to make its key and folder here"

func makesFolder(executor string) bool { return !strings.Contains(executor, "@") }

// withExecutors passes use an entry for each value of --executor, of which an empty one is a new one on loopback. It
// removes the folders that it made, unless the registry may have come to list them.
func withExecutors(in *Invocation, name string, data []byte, texts []string, use func([]wire.Member) error) error {
	n, members := in.client.Network(), make([]wire.Member, len(texts))
	port := lastLocalPort(n)
	var made []string
	var err error
	for i := 0; i < len(texts) && err == nil; i++ {
		if key, address, _ := strings.Cut(texts[i], "@"); !makesFolder(texts[i]) {
			members[i].Address, err = address, members[i].Key.UnmarshalText([]byte(key))
			continue
		}
		address := texts[i]
		if address == "" {
			port = nextFreePorts(port)
			address = net.JoinHostPort(loopback, strconv.Itoa(port))
		}
		if members[i], err = layout.CreateExecutor(home(in), n, name, address, data); err == nil {
			made = append(made, layout.ExecutorDir(home(in), name, members[i].Key))
		}
	}
	if err != nil {
		err = badInput("--executor: %w", err)
	} else if err = use(members); client.CodeOf(err) != client.CodeChangeRefused {
		return err
	}
	for _, folder := range made {
		_ = os.RemoveAll(folder) // one that stays is never used
	}
	return err
}

const loopback = "127.0.0.1"

// lastLocalPort is the highest that the registry gives a node on loopback, which may not be listening now.
func lastLocalPort(n *wire.Network) int {
	last := 0
	for _, id := range n.Nodes() {
		if host, port, _ := net.SplitHostPort(n.Member(id).Address); host == loopback {
			number, _ := strconv.Atoi(port)
			last = max(last, number)
		}
	}
	return cmp.Or(last, layout.DefaultFirstPort)
}

// nextFreePorts finds the first of two free ports past those of the node at this one.
func nextFreePorts(port int) int {
	const lastTry = 65534
	for port += 2; port < lastTry && !localnet.PortsFree(loopback, port, 2); {
		port += 2
	}
	return port
}
