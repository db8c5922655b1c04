// Package command is the command line of harborline-bench.
package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/testing/bench"
	"harborline.example/harborline/internal/testing/bench/crowd"
	"harborline.example/harborline/internal/testing/bench/fault"
	"harborline.example/harborline/internal/testing/bench/load"
	"harborline.example/harborline/internal/testing/bench/workload"
)

var errFailed = errors.New("the run failed: see its violations and failures")

// Main is the whole program. Without evm, it hands a workload with EVM chains to a program that has one.
func Main(evm bench.NewEVM) {
	roles.RunIfChild()
	crowd.RunIfChild()
	// A closed pipe, as after "| head", must not end the program before it has removed its data.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	root := &cobra.Command{
		Use:          "harborline-bench",
		Short:        "Load a Harborline network, do faults to it, and check its promises",
		SilenceUsage: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(runCommand(evm), prepareCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func runCommand(evm bench.NewEVM) *cobra.Command {
	options := bench.Options{NewEVM: evm}
	var asJSON bool
	var part, startAt string
	cmd := &cobra.Command{
		Use:   "run WORKLOAD.toml",
		Short: "Run a workload on a fresh local network, or on a running one; exit 1 if a promise is broken",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			if err := parseShare(&options, part, startAt); err != nil {
				return err
			}
			if options.Genesis == "" && w.Chains.EVM > 0 && evm == nil {
				cmd.SilenceErrors, err = runWithEVM(cmd.Context())
				return err
			}
			if delays := w.Does(workload.Delay); options.Genesis == "" && (delays || w.Does(workload.Isolate)) {
				if ran, err := fault.RunInNamespace(cmd.Context(), delays); ran || err != nil {
					cmd.SilenceErrors = ran // it has said why it failed
					return err
				}
			}
			if !asJSON {
				options.Progress = cmd.OutOrStdout()
			}
			host.PreferHugePages()
			debug.SetGCPercent(gcPercent)
			r, err := bench.Run(cmd.Context(), w, options)
			switch {
			case r == nil:
				return err
			case asJSON:
				err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(r))
			default:
				err = errors.Join(err, r.WriteTable(cmd.OutOrStdout()))
			}
			if !r.Passed() {
				return errors.Join(errFailed, err)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&asJSON, "json", false, "print only the result, as one line of JSON")
	flags.DurationVar(&options.ReadBack, "read-back", 10*time.Second,
		"most time for reading saved data back; 0 reads all")
	flags.StringVar(&options.Dir, "dir", "", "`folder` in which the nodes' data goes (default: the temporary one)")
	flags.StringVar(&options.Out, "out", "", "`folder` for logs and profiles (default: a new one beside the data)")
	flags.BoolVar(&options.KeepLogs, "keep-logs", false,
		"keep each node's log and last metrics, also if the run passes")
	flags.StringSliceVar(&options.Profiles, "profile", nil,
		"save CPU profiles of these `nodes`, groups, \"generator\" or, with perf, the whole \"machine\"; \"steps\" says where the time goes")
	flags.Uint32Var(&options.SlotMicros, "slot-micros", 0, "the topology's slot_micros (default: the network's own)")

	addSharedFlag(cmd, &options.SharedGroups)
	flags.StringVar(&options.Genesis, "genesis", "", "use the running network with this genesis `file`")
	flags.StringVar(&part, "part", "", "with --genesis, send only share `i/n` of the workload, from 1/n to n/n")
	flags.StringVar(&options.Meet, "meet", "",
		"with --part, the `host:port` at which part 1 waits for the others; it then checks and reports for all")
	flags.StringVar(&startAt, "start-at", "",
		"with --genesis, begin the load at this `time`, such as 2030-01-02T15:04:05Z")
	for _, local := range []string{"dir", "out", "keep-logs", "profile", "slot-micros", "shared-executors"} {
		cmd.MarkFlagsMutuallyExclusive("genesis", local)
	}
	return cmd
}

func addSharedFlag(cmd *cobra.Command, groups *uint8) {
	cmd.Flags().Uint8Var(groups, "shared-executors", 0, "run all but the busiest chains in so many `groups` of shared executors")
	cmd.Flags().Lookup("shared-executors").NoOptDefVal = fmt.Sprint(bench.DefaultSharedGroups)
}

// gcPercent makes collections rare, since each delays submissions, which would count against the network.
const gcPercent = 200

// parseShare reads the flags by which several generators share a workload.
func parseShare(options *bench.Options, part, startAt string) (err error) {
	if options.Genesis == "" && part+startAt != "" {
		return errors.New("--part and --start-at need --genesis")
	}
	if options.Meet != "" && part == "" {
		return errors.New("--meet needs --part")
	}
	if part != "" {
		var i, n int
		if _, err := fmt.Sscanf(part+"\n", "%d/%d\n", &i, &n); err != nil || i < 1 || i > n {
			return fmt.Errorf("--part is %q: give i/n with i from 1 to n, such as 2/4", part)
		}
		options.Part = load.Part{Index: i - 1, Of: n}
	}
	if startAt != "" {
		if options.StartAt, err = time.Parse(time.RFC3339, startAt); err != nil {
			return fmt.Errorf("--start-at is %q: give a time such as 2030-01-02T15:04:05Z", startAt)
		}
	}
	return nil
}

func prepareCommand() *cobra.Command {
	fleet := bench.Fleet{ChainHosts: map[string][]string{}}
	var chainHosts []string
	cmd := &cobra.Command{
		Use:   "prepare WORKLOAD.toml FOLDER",
		Short: "Write a workload's chain genesis files, and a topology for harborline init",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			for _, entry := range chainHosts {
				chain, hosts, _ := strings.Cut(entry, "=")
				if hosts == "" {
					return fmt.Errorf("--chain-hosts is %q: give a chain and its hosts, as in exchange-0=a,b,c", entry)
				}
				fleet.ChainHosts[chain] = strings.Split(hosts, ",")
			}
			if err := bench.Prepare(w, args[1], fleet); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(),
				"Wrote %s. Edit where the nodes go, if you like, and give it to harborline init.\n",
				filepath.Join(args[1], bench.TopologyFile))
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&fleet.Hosts, "hosts", []string{"127.0.0.1"},
		"machines to which the nodes are dealt in turn, unless their role has its own")
	cmd.Flags().StringSliceVar(&fleet.SequencerHosts, "sequencer-hosts", nil, "machines for the sequencers")
	cmd.Flags().StringSliceVar(&fleet.StorageHosts, "storage-hosts", nil, "machines for the storage nodes")
	cmd.Flags().StringSliceVar(&fleet.GatewayHosts, "gateway-hosts", nil, "machines for the gateways")
	cmd.Flags().StringSliceVar(&fleet.ExecutorHosts, "executor-hosts", nil,
		"machines for the executors, which each get about the same load")
	cmd.Flags().StringArrayVar(&chainHosts, "chain-hosts", nil,
		"`CHAIN=HOST,...` for one chain's executors; may be repeated")
	cmd.Flags().Uint8Var(&fleet.Gateways, "gateways", workload.Gateways, "how many gateways")
	cmd.Flags().Uint8Var(&fleet.StorageGroups, "storage-groups", 1, "how many groups of 12 storage nodes")
	addSharedFlag(cmd, &fleet.SharedGroups)
	return cmd
}
