package observer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/display"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/keyed"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/observer/uplink"
)

// ownerFile says which chain an observer's folder is for.
const ownerFile = "observes"

// DefaultAddress is where an observer listens, unless it is told otherwise.
const DefaultAddress = "127.0.0.1:8700"

// Program is the applications that a process can run.
type Program struct {
	Versions func(application string) ([]*app.Application, error)
	// zoned says that results may depend on the time zone, so that the process must enter that of the chain's executors.
	zoned bool
}

// Carrying is the Program of a chain's own program.
func Carrying(versions ...*app.Application) Program {
	return Program{func(string) ([]*app.Application, error) { return versions, nil }, true}
}

// ExitStatus is that of a program whose command ended with err.
func ExitStatus(err error) int {
	if errors.Is(err, ErrDiffers) || errors.Is(err, errChainLost) {
		return daemon.ExitForGood
	}
	return daemon.ExitStatus(err)
}

// Commands are "observe" and "replay".
func Commands(program Program) []*cobra.Command {
	return []*cobra.Command{observeCommand(program), replayCommand(program)}
}

// place is the flags that say where a chain is.
type place struct {
	program                    Program
	dir, genesis, folder, data string
	gateways                   []string
	json, verbose, onlyLog     bool
	log                        *slog.Logger
}

func (p *place) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&p.dir, "dir", "", "a local network's folder (default $"+layout.EnvDir+", or the nearest "+layout.LocalDir+")")
	flags.StringVar(&p.genesis, "genesis", "", "any network's genesis file (default $"+layout.EnvGenesis+")")
	flags.StringVar(&p.folder, "folder", "", "the observer's own folder (default observers/CHAIN beside the genesis file)")
	flags.StringVar(&p.data, "data", "", "the chain's genesis data (default what its executors give)")
	flags.StringArrayVar(&p.gateways, "gateway", nil, "a gateway's URL, in place of those in the registry")
	flags.BoolVar(&p.json, "json", false, "print JSON")
	flags.BoolVarP(&p.verbose, "verbose", "v", false, "log details")
	cmd.MarkFlagsMutuallyExclusive("dir", "genesis")
}

// connect waits for a gateway, and writes nothing.
func (p *place) connect(ctx context.Context, cmd *cobra.Command, chains ...string) (*uplink.Gateways, error) {
	if p.dir == "" {
		p.genesis = cmp.Or(p.genesis, os.Getenv(layout.EnvGenesis))
	}
	p.genesis = cmp.Or(p.genesis, filepath.Join(cmp.Or(p.dir, layout.DefaultDir()), layout.GenesisFile))
	n, err := layout.ReadNetwork(p.genesis)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no network at %s: name one with --dir or --genesis", p.genesis)
	} else if err != nil {
		return nil, err
	}
	level := slog.LevelInfo
	if p.verbose {
		level = slog.LevelDebug
	}
	p.log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
	dirs := []string{filepath.Dir(p.genesis)}
	for _, name := range chains {
		dirs = append(dirs, p.folderOf(name))
	}
	for _, dir := range dirs {
		if saved, err := os.ReadFile(filepath.Join(dir, wire.RegistryFile)); err == nil { // gateways have it too
			layout.Learn(n, saved)
		}
	}
	options := uplink.Options{Log: p.log, OnlyLog: p.onlyLog}
	for _, text := range p.gateways {
		url, err := keyed.BaseURL(text)
		if options.URLs = append(options.URLs, url); err != nil {
			return nil, fmt.Errorf("--gateway: %w", err)
		}
	}
	if options.APIKey, options.TLS, err = keyed.FromEnvironment(); err != nil {
		return nil, err
	}
	gateways := uplink.NewGateways(n, options)
	return gateways, gateways.Await(ctx)
}

func (p *place) folderOf(chain string) string {
	return cmp.Or(p.folder, filepath.Join(layout.ObserversDir(filepath.Dir(p.genesis)), chain))
}

// subject fails unless the program can run a chain. It may start the process again.
func (p *place) subject(ctx context.Context, gateways *uplink.Gateways, name string) (*subject, error) {
	id, err := gateways.FindChain(ctx, name)
	if err != nil {
		return nil, err
	}
	n, c := gateways.Network, &subject{Chain: gateways.Chain(id), dir: p.folderOf(name), log: p.log}
	if c.versions, err = p.program.Versions(n.Chain(id).App); err != nil {
		return nil, err
	}
	if _, err = c.origin(n); err == nil && p.program.zoned {
		err = daemon.EnterZoneOf(n, id)
	}
	return c, err
}

// genesisData returns that of a chain: from --data, from the observer's folder, or from the network.
func (p *place) genesisData(ctx context.Context, c *subject) (data []byte, kept bool, err error) {
	digest := c.Network.Chain(c.ID).Genesis
	data, err = os.ReadFile(cmp.Or(p.data, filepath.Join(c.dir, layout.ChainGenesisFile)))
	switch {
	case err == nil && wire.ChainGenesisDigest(data) == digest:
		return data, p.data == "", nil
	case p.data != "":
		return nil, false, fmt.Errorf("--data: %w", cmp.Or(err, fmt.Errorf("%s is not the genesis data of %s, byte for byte", p.data, c.Name)))
	}
	data, err = c.Genesis(ctx)
	return data, false, err
}

// claim prepares the observer's folder, and locks it.
func (p *place) claim(ctx context.Context, c *subject) (unlock func() error, _ error) {
	owner, path := fmt.Sprintf("chain %s of network %s\n", c.Name, c.Network.ID), filepath.Join(c.dir, ownerFile)
	entries, _ := os.ReadDir(c.dir) // making it tells what is wrong
	switch found, err := os.ReadFile(path); {
	case err == nil && string(found) != owner:
		return nil, fmt.Errorf("%s is the folder of another chain's observer: name another with --folder", c.dir)
	case err != nil && len(entries) > 1: // a new disk has lost+found
		return nil, fmt.Errorf("%s is neither empty nor an observer's: name another with --folder", c.dir)
	case err != nil:
		if err := cmp.Or(durable.MkdirAll(durable.OS, c.dir, 0o700), durable.WriteFile(path, []byte(owner), 0o644)); err != nil {
			return nil, err
		}
	}
	lock, err := layout.Lock(c.dir)
	if err != nil {
		return nil, fmt.Errorf("%w, or name another with --folder", err)
	}
	path = filepath.Join(c.dir, layout.ChainGenesisFile)
	c.genesis = func() ([]byte, error) { return os.ReadFile(path) }
	data, kept, err := p.genesisData(ctx, c)
	if err == nil && !kept {
		err = durable.WriteFile(path, data, 0o644)
	}
	copies := c.copies()
	if err = cmp.Or(err, os.RemoveAll(copies), os.Mkdir(copies, 0o700), durable.MkdirAll(durable.OS, layout.DataDir(c.dir), 0o700)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock.Close, nil
}

func observeCommand(program Program) *cobra.Command {
	p, s := &place{program: program}, new(serving)
	var keptChanges string
	var supervised bool
	cmd := &cobra.Command{
		Use: "observe CHAIN", Short: "Run a read-only copy of a chain, and serve its reads, history and changes", Args: cobra.ExactArgs(1),
		Example: "  harborline observe payments\n  harborline observe payments --genesis genesis.json --listen :8700",
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cmd.SilenceUsage = true
		if err := s.configure(keptChanges); err != nil {
			return err
		}
		if supervised {
			go daemon.ExitWithSupervisor()
		}
		s.ready = func(url string) {
			if p.json {
				_ = display.WriteJSON(cmd.OutOrStdout(), map[string]any{"ready": true, "chain": args[0], "url": url}) // it is of use without
			} else {
				fmt.Fprintf(cmd.OutOrStdout(), "The observer of %s has caught up, and answers at %s. Ctrl-C stops it.\n", args[0], url)
			}
		}
		if err := p.observe(cmd, s, args[0]); !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	}
	p.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&s.listen, "listen", DefaultAddress, "the address for clients")
	flags.StringVar(&s.admin, "admin", "", "an address for /metrics, /readyz and, on loopback, profiles")
	flags.StringVar(&s.clientsFile, "clients", "", "a TOML file with TLS, keys and quotas under [clients], as in a gateway's settings")
	flags.StringVar(&keptChanges, "keep-changes", "1GiB", "how much of the latest changes of state to keep for followers")
	flags.IntVar(&s.keptStates, "keep-states", 6, "how many past states to keep for replays")
	flags.BoolVar(&p.onlyLog, "only-log", false, "run every call since the genesis, and take no snapshot, checkpoint or history from executors")
	flags.BoolVar(&supervised, "supervised", false, "exit when standard input closes")
	return cmd
}

func (p *place) observe(cmd *cobra.Command, s *serving, name string) error {
	gateways, err := p.connect(cmd.Context(), cmd, name)
	if err != nil {
		return err
	}
	defer gateways.Close()
	c, err := p.subject(cmd.Context(), gateways, name)
	if err != nil {
		return err
	}
	var unlock func() error
	err = withRoom(cmd.Context(), c.log, func() (err error) {
		unlock, err = p.claim(cmd.Context(), c)
		return err
	})
	if err != nil {
		return err
	}
	host.PreferHugePages()
	return errors.Join(s.serve(cmd.Context(), c), unlock())
}

func (s *serving) configure(keptChanges string) error {
	// A whole state is a checkpoint and the changes since, of which a replica may have this much.
	const leastKept = 256 << 20
	bytes, err := humanize.ParseBytes(keptChanges)
	if s.keptChanges = int64(bytes); err != nil || bytes < leastKept || bytes > math.MaxInt64 {
		return fmt.Errorf("--keep-changes takes a size of at least 256MiB, such as 10GiB, and not %q", keptChanges)
	} else if s.keptStates < 0 {
		return errors.New("--keep-states must be 0 or more")
	} else if s.clientsFile != "" {
		s.clients, err = layout.ReadClients(s.clientsFile)
	}
	return err
}

func (s *serving) readKeys() ([]access.Key, error) {
	clients, err := layout.ReadClients(s.clientsFile)
	return layout.KeysOf(s.clientsFile, &clients, err, s.clients.RequireKey)
}
