package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/kubernetes"
	"harborline.example/harborline/internal/tools/localnet"
)

func initCommand() *cobra.Command {
	var acceptZoneLoss bool
	cmd := plain(&cobra.Command{
		Use:     "init TOPOLOGY.toml FOLDER",
		Short:   "Make a network's genesis and each node's folder from a topology file",
		Example: "  harborline init topology.toml net",
		Args:    cobra.ExactArgs(2),
	}, func(in *Invocation, args []string) error {
		topology, err := layout.ReadTopology(args[0], apps.Catalog{})
		if err != nil {
			return badInput("%w", err)
		}
		if err := refuseLocalKeys(topology); err != nil {
			return badInput("%s: %w", args[0], err)
		}
		zones, err := in.judgeZones(topology, acceptZoneLoss)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		network, err := layout.Create(args[1], topology)
		if err != nil {
			return fmt.Errorf("creating the network of %s: %w", args[0], err)
		}
		if len(topology.Admins) == 0 {
			in.note("The topology names no admins, so this network can never add or replace a node, or add a chain.")
		}
		if network.Genesis.Quorums != (wire.Quorums{}) {
			in.note("%s", describeQuorums(network))
		}
		nodes := len(network.Nodes())
		result := map[string]any{"network": network.ID, "nodes": nodes, "folder": args[1]}
		if len(zones) > 0 {
			result["zones"] = zones
		}
		var manifests *kubernetes.Written
		if topology.Kubernetes != nil {
			if manifests, err = kubernetes.Write(args[1], apps.Catalog{}); err != nil {
				return fmt.Errorf(`%s has the network, but not its manifests. Mend this, and run "harborline manifests": %w`, args[1], err)
			}
			result["manifests"] = manifests
		}
		return in.Print(result, func(w io.Writer) {
			fmt.Fprintf(w, "Created network %s with %d nodes in %s.\n", network.ID, nodes, args[1])
			if manifests != nil {
				describeManifests(w, manifests)
			}
		})
	})
	cmd.Flags().BoolVar(&acceptZoneLoss, "accept-zone-loss", false, "create the network though the loss of a zone would stop some of it")
	return cmd
}

// refuseLocalKeys keeps out the accounts of the local network that the user's other commands would go to.
func refuseLocalKeys(topology *layout.Topology) error {
	dir := layout.DefaultDir()
	keys, err := localKeys(dir)
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		if key := keys[name].Public(); topology.Mentions(key) {
			return fmt.Errorf("%s is %s of the local network in %s, whose keys guard nothing: "+
				"put an account from \"harborline keys new\" in its place", key, name, dir)
		}
	}
	return err
}

func keygenCommand() *cobra.Command {
	var node layout.NewNode
	var genesis, chainGenesis string
	cmd := plain(&cobra.Command{
		Use:   "keygen FOLDER --address HOST:PORT",
		Short: "Make one node's key and folder, and print the public half",
		Long: "Make one node's key and folder. It prints KEY@HOST:PORT, for a topology file or a change of members.\n" +
			"The private key never has to leave this machine.",
		Example: "  harborline keygen net/nodes/storage-4 --address db3.example.com:7500",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) (err error) {
		for _, file := range []struct {
			path string
			data *[]byte
		}{{genesis, &node.Genesis}, {chainGenesis, &node.ChainGenesis}} {
			if file.path == "" {
				continue
			}
			if *file.data, err = os.ReadFile(file.path); err != nil {
				return err
			}
		}
		member, err := layout.CreateNode(args[0], node)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("%s@%s", member.Key, member.Address)
		return in.Print(map[string]string{"member": text, "folder": args[0]}, func(w io.Writer) {
			fmt.Fprintln(w, text)
		})
	})
	flags := cmd.Flags()
	flags.StringVar(&node.Address, "address", "", "where other nodes reach it; its metrics take the next port")
	flags.StringVar(&node.URL, "url", "", "for a gateway, where clients reach it")
	flags.StringVar(&node.Zone, "zone", "", "the zone of its host")
	flags.BoolVar(&node.RemoteMetrics, "remote-metrics", false, "let other hosts read its metrics and health")
	flags.BoolVar(&node.Shared, "shared", false, "make a shared executor, which runs many chains")
	flags.StringVar(&genesis, "genesis", "", "the network's genesis `file`, if there is one yet")
	flags.StringVar(&chainGenesis, "chain-genesis", "", "for an executor, the `file` with its chain's genesis data")
	cmd.MarkFlagsMutuallyExclusive("shared", "url")
	cmd.MarkFlagsMutuallyExclusive("shared", "chain-genesis")
	_ = cmd.MarkFlagRequired("address") // it fails only for a flag that does not exist
	return cmd
}

func apiKeyCommand() *cobra.Command {
	return plain(&cobra.Command{
		Use:     "api-key NAME FILE",
		Short:   "Make an API key in a file, and print the lines that let it into a gateway",
		Example: "  harborline api-key shop shop.api-key >> net/nodes/gateway-0/node.toml",
		Args:    cobra.ExactArgs(2),
	}, func(in *Invocation, args []string) error {
		secret, key := access.NewKey(args[0])
		if err := (&access.Settings{Keys: []access.Key{key}}).Check(); err != nil {
			return err
		}
		file, err := system.Create(args[1], 0o600)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(file, secret)
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
		return in.Print(map[string]string{"name": key.Name, "sha256": key.SHA256.String()}, func(w io.Writer) {
			fmt.Fprintf(w, "\n[[clients.key]]\nname = %q\nsha256 = %q\n", key.Name, key.SHA256.String())
		})
	})
}

func startCommand() *cobra.Command {
	var host string
	cmd := plain(&cobra.Command{
		Use:     "start FOLDER",
		Short:   "Run the nodes of a network that its topology puts on one host",
		Example: "  harborline start net --host db3.example.com",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		net, err := localnet.Open(args[0], host)
		if err != nil {
			return err
		}
		return net.Run(in.ctx, in.cmd.ErrOrStderr(), func() {
			_ = in.Print(map[string]any{"ready": true, "nodes": len(net.Nodes)}, func(w io.Writer) {
				fmt.Fprintf(w, "%d nodes are ready. Ctrl-C stops them.\n", len(net.Nodes))
			})
		})
	})
	cmd.Flags().StringVar(&host, "host", "", "this host's name in the topology (default: run every node)")
	return cmd
}
