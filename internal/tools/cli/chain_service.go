package cli

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
)

const registryPause = 250 * time.Millisecond

// Service is a server for one chain. It gives a chain's program commands of its own.
type Service struct {
	DefaultName string
	// DefaultData is the genesis data of a new chain on a local network, unless --data names some.
	DefaultData func(*client.Network) ([]byte, error)
	// Run returns nil once its context ends.
	Run func(context.Context, *Invocation, ServedChain) error
}

// ServedChain is the chain that a Service runs for.
type ServedChain struct {
	Client  *client.Client
	Name    string
	Genesis []byte // its genesis data, which match the registry
	Dir     string // its folder on this machine, which need not exist
}

func (s *Service) nameIn(args []string) string {
	if len(args) == 0 {
		return s.DefaultName
	}
	return args[0]
}

func (s *Service) serve(ctx context.Context, in *Invocation, name string, from *source) error {
	if _, err := in.chainID(name); err != nil {
		return err
	}
	data, err := from.registeredGenesisData(in, name)
	if err != nil {
		return err
	}
	return s.Run(ctx, in, ServedChain{Client: in.client, Name: name, Genesis: data, Dir: layout.ChainDir(home(in), name)})
}

// ServeCommand completes a command that runs the service for a registered chain.
func (s *Service) ServeCommand(cmd *cobra.Command) *cobra.Command {
	from := source{defaultData: []byte{}}
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.Flags().StringVar(&from.data, "data", "", "the chain's genesis data (default the copy of an executor here)")
	return remote(cmd, func(in *Invocation, args []string) error {
		in.serves = true
		if err := in.connect(); err != nil {
			return err
		}
		name := s.nameIn(args)
		if in.awaitRegistry(name); in.ctx.Err() != nil {
			return nil //nolint:nilerr // a signal is how a server ends
		}
		return in.explain(s.serve(in.ctx, in, name, &from))
	})
}

// awaitRegistry waits until it is known whether the network has a chain. A server may start before the nodes, as after a power cut.
func (in *Invocation) awaitRegistry(name string) {
	for told := false; in.ctx.Err() == nil; told = true {
		_, err := in.chainID(name)
		if err == nil || failureOf(err).exit != exitUnavailable {
			return
		}
		if !told {
			in.note("Waiting for the network: %s", failureOf(err).Message)
		}
		select {
		case <-in.ctx.Done():
		case <-time.After(registryPause):
			_, in.stale = in.refresh()
		}
	}
}

// UpCommand completes a command that does what "chain run" does, with this program, and runs the service beside the executors.
func (s *Service) UpCommand(cmd *cobra.Command) *cobra.Command {
	var r registration
	cmd.Args = cobra.MaximumNArgs(1)
	r.addKeyFlag(cmd)
	r.addFirstFlags(cmd)
	cmd.Flags().StringVar(&r.data, "data", "", "a new chain's genesis data (default one for tests)")
	return Local(cmd, func(in *Invocation, args []string) (err error) {
		in.timeout, in.serves = defaultTimeout, true
		if err := in.connect(); err != nil {
			return err
		}
		if r.program, err = os.Executable(); err != nil {
			return err
		}
		if r.defaultData, err = s.DefaultData(in.client.Network()); err != nil {
			return err
		}
		name := s.nameIn(args)
		return in.explain(r.run(in, name, func(ctx context.Context, _ *crew) error { return s.serve(ctx, in, name, &r.source) }))
	})
}
