package cli

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/keyed"
	"harborline.example/harborline/internal/process/layout"
)

// LocalDir is where a local network lives, unless a flag says otherwise.
const LocalDir = layout.LocalDir

const defaultTimeout = 30 * time.Second

// The environment variables that stand in for flags and prompts.
const (
	envDir        = layout.EnvDir
	envGenesis    = layout.EnvGenesis
	envFrom       = "HARBORLINE_FROM"
	envKeys       = "HARBORLINE_KEYS"
	envPort       = "HARBORLINE_PORT"
	envAPIKey     = keyed.EnvKey
	envPasses     = "HARBORLINE_PASSES"
	envCA         = keyed.EnvCA
	envPassphrase = "HARBORLINE_PASSPHRASE"
)

// Invocation is one run of a command: its common flags, and what it has opened.
type Invocation struct {
	// Dir is the local network's folder. It is empty if --genesis chose the network.
	Dir string
	// JSON is set if the output is for a program.
	JSON bool

	ctx       context.Context
	cmd       *cobra.Command
	began     time.Time
	genesis   string
	timeout   time.Duration
	serves    bool // it runs a Service
	fileBytes int  // raises the limit on the files that it reads
	keys      *keyring
	client    *client.Client
	observer  *client.Observer // is asked in its place, unless it is nil
	stale     error            // why the registry could not be brought up to date
	old       error            // why the registry that the gateways prove may not be the present one
	described map[string]*app.Description
}

// plain gives a command the flag --json, and a body.
func plain(cmd *cobra.Command, run func(in *Invocation, args []string) error) *cobra.Command {
	in := &Invocation{described: map[string]*app.Description{}}
	cmd.Flags().BoolVar(&in.JSON, "json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		in.ctx, in.cmd, in.began = cmd.Context(), cmd, time.Now()
		return run(in, args)
	}
	return cmd
}

// Plain is for other programs' commands that need neither keys nor a local network.
func Plain(cmd *cobra.Command, run func(in *Invocation, args []string) error) *cobra.Command {
	return plain(cmd, run)
}

// Local is plain for a command that uses keys or a local network, with the flag --dir.
func Local(cmd *cobra.Command, run func(in *Invocation, args []string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", "", "a local network's folder (default $"+envDir+", or the nearest "+LocalDir+")")
	return plain(cmd, func(in *Invocation, args []string) error {
		in.Dir = *dir
		if err := in.locate(); err != nil {
			return err
		}
		err := run(in, args)
		if in.client != nil {
			_ = in.client.Close()
		}
		return err
	})
}

// Online is Local for a command that talks to a network, which need not be on this machine.
func Online(cmd *cobra.Command, run func(in *Invocation, args []string) error) *cobra.Command {
	return remote(cmd, func(in *Invocation, args []string) error { return in.online(run, args) })
}

// remote is Online without a client, for a command that needs no gateway.
func remote(cmd *cobra.Command, run func(in *Invocation, args []string) error) *cobra.Command {
	cmd.Flags().String("genesis", "", "any network's genesis file (default $"+envGenesis+")")
	timeout := cmd.Flags().Duration("timeout", defaultTimeout, "the longest wait for an answer")
	Local(cmd, func(in *Invocation, args []string) error {
		if in.timeout = *timeout; in.timeout <= 0 {
			return badInput("--timeout must be positive")
		}
		return run(in, args)
	})
	cmd.MarkFlagsMutuallyExclusive("dir", "genesis")
	return cmd
}

// locate chooses the network: by a flag, else by the environment, else by the working directory.
func (in *Invocation) locate() (err error) {
	if flag := in.cmd.Flags().Lookup("genesis"); flag != nil && in.Dir == "" {
		in.genesis = cmp.Or(flag.Value.String(), os.Getenv(envGenesis))
	}
	if in.genesis == "" {
		in.Dir = cmp.Or(in.Dir, layout.DefaultDir())
		in.genesis = filepath.Join(in.Dir, layout.GenesisFile)
	}
	in.keys, err = openKeyring(in.Dir)
	return err
}

func (in *Invocation) clientOptions() (options client.Options, err error) {
	options = client.Options{Timeout: in.timeout, RetryFor: min(in.timeout, time.Second), AllGateways: in.serves}
	if options.APIKey, options.TLS, err = keyed.FromEnvironment(); err != nil {
		return options, badInput("%w", err)
	}
	return options, nil
}

// online runs a command's body with a client.
func (in *Invocation) online(run func(in *Invocation, args []string) error, args []string) error {
	if err := in.connect(); err != nil {
		return err
	}
	return in.explain(run(in, args))
}

func (in *Invocation) connect() error {
	options, err := in.clientOptions()
	if err != nil {
		return err
	}
	network, err := in.loadNetwork()
	if err != nil {
		return err
	}
	if in.client, err = client.New(network, options); err != nil {
		return badInput("%s: %w", in.genesis, err)
	}
	_, in.stale = in.refresh() // a file can be shown and signed without a network
	return nil
}

// loadNetwork reads the genesis, and the registry beside it.
func (in *Invocation) loadNetwork() (*client.Network, error) {
	network, err := client.LoadNetwork(in.genesis)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, badInput("there is no network at %s\nStart a local one with \"harborline up\", or name one with "+
			"--dir or --genesis", in.genesis)
	} else if err != nil {
		return nil, badInput("%s: %w", in.genesis, err)
	}
	return network, nil
}

// Key unlocks the named key.
func (in *Invocation) Key(name string) (*client.Key, error) {
	account, err := in.keys.account(name)
	if err != nil {
		return nil, err
	}
	return in.keys.unlock(in.ctx, account)
}

func (in *Invocation) chainNames() (names []string) {
	n := in.client.Network()
	for id := 1; id <= n.ChainCount(); id++ {
		names = append(names, n.Chain(client.ChainID(id)).Name)
	}
	return names
}

func (in *Invocation) chainID(name string) (client.ChainID, error) {
	id, ok := in.client.Network().ChainNamed(name)
	if !ok && in.stale != nil {
		return 0, in.stale
	} else if !ok && in.old != nil {
		return 0, in.old
	} else if !ok {
		return 0, badInput("the network has no chain %q; it has %s", name, someOf(in.chainNames()))
	}
	return id, nil
}
