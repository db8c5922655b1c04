package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/localnet"
)

func initCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "init TOPOLOGY.toml FOLDER",
		Short:   "Make a network's genesis and each node's folder from a topology file",
		Example: "  harborline init topology.toml net",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			topology, err := layout.ReadTopology(args[0])
			if err != nil {
				return err
			}
			network, err := layout.Create(args[1], topology)
			if err != nil {
				return fmt.Errorf("creating the network of %s: %w", args[0], err)
			}
			cmd.Printf("Created network %s with %d nodes in %s.\n", network.ID, len(network.Nodes()), args[1])
			return nil
		},
	}
}

func startCommand() *cobra.Command {
	var host string
	cmd := &cobra.Command{
		Use:     "start FOLDER",
		Short:   "Run the nodes of a network that its topology puts on one host",
		Example: "  harborline start net --host db3.example.com",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			net, err := localnet.Open(args[0], host)
			if err != nil {
				return err
			}
			return net.Run(cmd.Context(), cmd.ErrOrStderr(), func() {
				cmd.Printf("%d nodes are ready. Ctrl-C stops them.\n", len(net.Nodes))
			})
		},
	}
	cmd.Flags().StringVar(&host, "host", "", "this host's name in the topology (default: run every node)")
	return cmd
}
