package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

const localExecutors = 3

// settings is the flags for what an owner may set.
type settings struct {
	flags      *pflag.FlagSet
	contended  bool
	holdsFor   []string
	quota      uint64
	stateLimit string
	owner      string
	sponsors   []string
	maxLeg     string
	keysFrom   string
	noKeys     bool
	evm        wire.EVMOptions
}

func (s *settings) addFlags(cmd *cobra.Command) {
	s.flags = cmd.Flags()
	s.flags.BoolVar(&s.contended, "contended", false, "the chain has hot keys, so its leg decides its bundles")
	s.flags.StringSliceVar(&s.holdsFor, "holds-for", nil, "the chains for which a contended chain holds any key")
	s.flags.Uint64Var(&s.quota, "quota", wire.DefaultChainQuota, "bytes a second; changing it needs the admins")
	s.flags.StringVar(&s.stateLimit, "state-limit", "",
		"the most state that calls may grow it to, such as 8GiB (at first 2GiB, or twice what it starts with)")
	s.flags.StringVar(&s.owner, "owner", "",
		"who signs its later changes, by name or account; a new owner signs too (at first, the first --key)")
	s.flags.StringSliceVar(&s.sponsors, "sponsors", nil, `the keys whose passes let others write to the chain, or "" to let anyone`)
	s.flags.StringVar(&s.maxLeg, "max-leg-bytes", "", "the largest leg that it takes, with its header, such as 4KiB; 0 for no limit")
	s.flags.Uint64Var(&s.evm.GasPerSecond, "gas-per-second", wire.DefaultGasPerSecond, "an EVM chain's budget of gas")
}

// addFirstFlags adds those that only a new chain has, too.
func (s *settings) addFirstFlags(cmd *cobra.Command) {
	s.addFlags(cmd)
	s.flags.StringVar(&s.keysFrom, "keys-from", "", keysFromUsage)
	s.flags.BoolVar(&s.noKeys, "inherit-no-keys", false, "let every first key own its account there, also a stolen one")
	cmd.MarkFlagsMutuallyExclusive("keys-from", "inherit-no-keys")
	s.flags.Uint64Var(&s.evm.ChainID, "evm-id", 0, "an EVM chain's id, as in EIP-155 (default one derived from the network's id)")
	s.flags.Uint32Var(&s.evm.BlockMillis, "block-ms", wire.DefaultBlockMillis,
		"the time between a busy EVM chain's blocks, or 0 for a block in each slot")
}

func (s *settings) applyEVM(in *Invocation, chain *wire.Chain) error {
	switch evm := &chain.Options.EVM; {
	case chain.App != evmApp && slices.ContainsFunc([]string{"evm-id", "block-ms", "gas-per-second"}, s.flags.Changed):
		return badInput("--evm-id, --block-ms and --gas-per-second are for EVM chains, and %s is none", chain.Name)
	case chain.App == evmApp && s.flags.Lookup("evm-id") != nil:
		if *evm = s.evm; !s.flags.Changed("evm-id") {
			evm.ChainID = wire.DefaultEVMID(in.client.Network().ID, wire.ChainID(in.client.Network().ChainCount()+1))
		}
	case s.flags.Changed("gas-per-second"):
		evm.GasPerSecond = s.evm.GasPerSecond
	}
	return nil
}

func (s *settings) given() bool {
	return slices.ContainsFunc(settingFlags, s.flags.Changed)
}

var settingFlags = []string{"contended", "holds-for", "quota", "state-limit", "sponsors", "max-leg-bytes", "gas-per-second", "owner"}

// applyWriters sets who may write to the chain, and how much at once.
func (s *settings) applyWriters(in *Invocation, options *wire.ChainOptions) (err error) {
	if s.flags.Changed("max-leg-bytes") {
		size := parseSize(s.maxLeg)
		if s.maxLeg != "0" && (size < wire.MinLegBytesLimit || size > wire.MaxSubmissionBytes) {
			return badInput("--max-leg-bytes needs 0, or a size from %d to %s, and not %q",
				wire.MinLegBytesLimit, humanize.IBytes(wire.MaxSubmissionBytes), s.maxLeg)
		}
		options.MaxLegBytes = uint32(size)
	}
	if len(s.sponsors) > wire.MaxSponsors {
		return badInput("a chain has at most %d sponsors", wire.MaxSponsors)
	} else if s.flags.Changed("sponsors") {
		options.Sponsors = make([]client.PublicKey, len(s.sponsors))
	}
	for i := 0; i < len(s.sponsors) && err == nil; i++ {
		options.Sponsors[i], err = in.keys.account(s.sponsors[i])
	}
	return err
}

// apply sets those that were given.
func (s *settings) apply(in *Invocation, chain *wire.Chain) (err error) {
	if s.flags.Changed("contended") {
		chain.Contended = s.contended
	}
	if s.flags.Changed("quota") {
		chain.Quota = s.quota
	}
	if s.flags.Changed("state-limit") {
		if chain.StateLimit = parseSize(s.stateLimit); chain.StateLimit == 0 || chain.StateLimit > wire.MaxStateLimit {
			return badInput("--state-limit needs a size such as 500MiB or 8GiB, of at most %s, and not %q",
				humanize.IBytes(wire.MaxStateLimit), s.stateLimit)
		}
	}
	if s.flags.Changed("holds-for") {
		chain.HoldsFor = make([]wire.ChainID, len(s.holdsFor))
	}
	for i := 0; i < len(s.holdsFor) && err == nil; i++ {
		chain.HoldsFor[i], err = in.chainID(s.holdsFor[i])
	}
	if s.flags.Changed("owner") && err == nil {
		chain.Owner, err = in.keys.account(s.owner)
	}
	return cmp.Or(err, s.applyWriters(in, &chain.Options), s.applyEVM(in, chain))
}

// registration is the flags of a new chain.
type registration struct {
	approval
	settings
	source
	executors []string
	shared    string
}

func (r *registration) register(in *Invocation, name, program string) error {
	if err := r.unlock(in); err != nil {
		return err
	}
	first, err := firstVersion(in.ctx, program)
	if err != nil {
		return err
	}
	data, err := r.genesisData(name)
	if _, own, _ := authority.CutHeirs(data); len(own) < len(data) {
		err = badInput("the genesis data begins with the keys that another chain has inherited: remove its first line")
	}
	if err == nil {
		err = checkGenesis(in, program, data)
	}
	if forTests := r.defaultData != nil; err == nil && first.Name == evmApp && !forTests {
		err = checkBacking(data)
	}
	if err != nil {
		return err
	}
	chain := wire.Chain{
		Name: name, App: first.Name, AppVersion: first.Version, Genesis: wire.ChainGenesisDigest(data),
		Quota: wire.DefaultChainQuota, Owner: r.keys[0].account,
	}
	if err := r.apply(in, &chain); err != nil {
		return err
	}
	if chain.App != evmApp {
		if chain.Options.KeysFrom, err = r.sourceOfKeys(in); err != nil {
			return err
		}
	}
	use := func(members []wire.Member) error {
		chain.Executors = members
		if err := in.noteChainZones(in.client.Network().Clone(), 0, &chain); err != nil {
			return err
		}
		return r.carryOut(in, wire.Change{Chain: chain})
	}
	if r.shared != "" {
		var seats []int
		for i := 0; i < localExecutors || layout.IsNodeDir(layout.SharedDir(home(in), r.shared, i)); i++ {
			seats = append(seats, i)
		}
		return withShared(in, &chain, data, r.shared, seats, use)
	} else if len(r.executors) == 0 {
		r.executors = make([]string, localExecutors)
	}
	return withExecutors(in, name, data, r.executors, use)
}

func chainRegisterCommand() *cobra.Command {
	var r registration
	cmd := Online(&cobra.Command{
		Use:   "register NAME",
		Short: "Add a chain to the running network, signed by its owner and the network's admins",
		Example: "  harborline chain register tickets\n" +
			"  harborline chain register pool --contended --key me --out pool.change \\\n" +
			"    --executor KEY@10.0.0.7:7500 --executor KEY@10.0.0.8:7500 --executor KEY@10.0.0.9:7500",
		Args: cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		args[0] = withoutSlash(args[0])
		if err := checkChainName(args[0]); err != nil {
			return err
		}
		scratch, err := os.MkdirTemp("", "harborline-chain-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(scratch)
		program, err := r.build(in, args[0], scratch)
		if err != nil {
			return err
		}
		if err := r.register(in, args[0], program); err != nil || r.out != "" {
			return err
		}
		return r.open(in, args[0], untilSaved)
	})
	r.approval.addFlags(cmd)
	addZoneFlag(cmd)
	r.addFirstFlags(cmd)
	r.source.addFlags(cmd)
	cmd.Flags().StringArrayVar(&r.executors, "executor", nil, executorUsage+"; repeatable (default three here)")
	cmd.Flags().StringVar(&r.shared, "shared", "", sharedUsage)
	cmd.MarkFlagsMutuallyExclusive("executor", "shared")
	return cmd
}

// revision is a change in the making: a copy of a chain's entry, and the newest slot.
type revision struct {
	id    wire.ChainID
	chain wire.Chain
	slot  wire.Slot
	// done signs the edited entry, and sends or writes it.
	done func() error
}

// revising makes a command that changes the chain named by its first argument.
func revising(cmd *cobra.Command, edit func(in *Invocation, r *revision, args []string) error) *cobra.Command {
	var a approval
	a.addFlags(cmd)
	return Online(cmd, func(in *Invocation, args []string) (err error) {
		if err := a.unlock(in); err != nil {
			return err
		}
		r := new(revision)
		if r.slot, err = in.client.Refresh(in.ctx); err != nil {
			return err
		}
		if r.id, err = in.chainID(args[0]); err != nil {
			return err
		}
		n := in.client.Network().Clone() // so that the entry and its number belong together
		r.chain = *n.Chain(r.id)
		r.done = func() error {
			r.chain.Upgrades = r.chain.Upgrades[max(len(r.chain.Upgrades)-wire.MaxUpgrades, 0):]
			if err := in.noteChainZones(n, r.id, &r.chain); err != nil {
				return err
			}
			return a.carryOut(in, wire.Change{Revision: n.Revision(r.id) + 1, Chain: r.chain})
		}
		return edit(in, r, args[1:])
	})
}

func chainSetCommand() *cobra.Command {
	var s settings
	cmd := revising(&cobra.Command{
		Use:   "set NAME",
		Short: "Change a chain's settings",
		Example: "  harborline chain set tickets --contended --holds-for payments,points\n" +
			"  harborline chain set tickets --state-limit 8GiB\n" +
			"  harborline chain set tickets --owner bob",
		Args: cobra.ExactArgs(1),
	}, func(in *Invocation, r *revision, _ []string) error {
		if !s.given() {
			return badInput("say what to set: --%s", strings.Join(settingFlags, ", --"))
		}
		if err := s.apply(in, &r.chain); err != nil {
			return err
		}
		return r.done()
	})
	s.addFlags(cmd)
	return cmd
}

func chainUpgradeCommand() *cobra.Command {
	var slot uint64
	var cmd *cobra.Command
	cmd = revising(&cobra.Command{
		Use:   "upgrade NAME VERSION",
		Short: "Run another version of a chain's application from a slot on",
		Long: "Run another version of a chain's application from a slot on. First restart its executors " +
			"with a program " +
			"that has both\nversions, or it is refused. This replaces any upgrade that is still to come, so naming the " +
			"running version withdraws that.",
		Example: "  harborline chain upgrade tickets 2\n  harborline chain upgrade tickets 2 --slot 5000000",
		Args:    cobra.ExactArgs(2),
	}, func(in *Invocation, r *revision, args []string) error {
		version, err := strconv.ParseUint(args[0], 10, 32)
		next := wire.Upgrade{Slot: wire.Slot(slot), Version: uint32(version)}
		past := r.chain.UpgradesUpTo(r.slot)
		switch running := r.chain.VersionAt(r.slot); {
		case err != nil:
			return badInput("a version is a whole number, not %q", args[0])
		case next.Version == running && len(past) == len(r.chain.Upgrades):
			return badInput("%s runs version %d already", r.chain.Name, running)
		case next.Version == running:
			r.chain.Upgrades = past
			return r.done()
		case slot == 0 && cmd.Flags().Changed("out"):
			return badInput("name a --slot far enough past %d to gather the signatures", r.slot)
		case slot == 0:
			return r.upgradeSoon(in, past, next.Version)
		case next.Slot <= r.slot:
			return badInput("slot %d has passed: the newest is %d", slot, r.slot)
		}
		r.chain.Upgrades = append(past, next)
		return r.done()
	})
	cmd.Flags().Uint64Var(&slot, "slot", 0, "its first slot (default a few seconds ahead)")
	return cmd
}

func chainReplaceCommand() *cobra.Command {
	var executor, shared string
	var from source
	cmd := revising(&cobra.Command{
		Use:   "replace-executor NAME INDEX",
		Short: "Give one of a chain's seats to a new executor, or to a shared one",
		Example: "  harborline chain replace-executor tickets 1\n" +
			"  harborline chain replace-executor tickets 1 --executor KEY@10.0.0.9:7500\n" +
			"  harborline chain replace-executor tickets 1 --shared tail",
		Args: cobra.ExactArgs(2),
	}, func(in *Invocation, r *revision, args []string) error {
		index, err := strconv.Atoi(args[0])
		if err != nil || index < 0 || index >= len(r.chain.Executors) {
			return badInput("%s has the executors 0 to %d, and no %q", r.chain.Name, len(r.chain.Executors)-1, args[0])
		}
		var data []byte
		if makesFolder(executor) {
			if data, err = from.registeredGenesisData(in, r.chain.Name); err != nil {
				return err
			}
		}
		replace := func(members []client.Member) error {
			if r.chain.Executors[index] == members[0] {
				return badInput("that executor has seat %d of %s already", index, r.chain.Name)
			}
			r.chain.Executors = slices.Clone(r.chain.Executors)
			r.chain.Executors[index] = members[0]
			return r.done()
		}
		if shared != "" {
			err := withShared(in, &r.chain, data, shared, []int{index}, replace)
			if dir := layout.SharedDir(home(in), shared, index); err == nil && !layout.InUse(dir) {
				in.note(`A running "chain run" starts the shared executor. Otherwise: PROGRAM node %s`, dir)
			}
			return err
		}
		return withExecutors(in, r.chain.Name, data, []string{executor}, func(members []client.Member) error {
			err := replace(members)
			if err == nil && makesFolder(executor) {
				in.note(`A running "chain run" starts the new executor. Otherwise: PROGRAM node %s`,
					layout.ExecutorDir(home(in), r.chain.Name, members[0].Key))
			}
			return err
		})
	})
	from.addDataFlags(cmd)
	cmd.Flags().StringVar(&executor, "executor", "", executorUsage+" (default a new one on loopback)")
	cmd.Flags().StringVar(&shared, "shared", "", sharedUsage)
	addZoneFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("executor", "shared")
	return cmd
}

func chainNewExecutorCommand() *cobra.Command {
	var from source
	var into string
	cmd := Online(&cobra.Command{
		Use:   "new-executor NAME [HOST:PORT]",
		Short: "Make an executor's key and folder on this machine, and print what its chain's owner needs",
		Example: "  harborline chain new-executor tickets 10.0.0.9:7500 --genesis genesis.json\n" +
			"  harborline chain new-executor tickets --into /var/lib/harborline/shared-tail-0 --genesis genesis.json",
		Args: cobra.RangeArgs(1, 2),
	}, func(in *Invocation, args []string) error {
		if err := checkChainName(args[0]); err != nil {
			return err
		}
		data, err := from.registeredGenesisData(in, args[0])
		if err != nil {
			return err
		}
		if into != "" {
			return newSeat(in, args[0], into, strings.Join(args[1:], ""), data)
		} else if len(args) < 2 {
			return badInput("give the new executor's HOST:PORT, or a shared executor's folder with --into")
		}
		member, err := layout.CreateExecutor(home(in), in.client.Network(), args[0], args[1], data)
		if err != nil {
			return badInput("%w", err)
		}
		folder, text := layout.ExecutorDir(home(in), args[0], member.Key),
			fmt.Sprintf("%s@%s", member.Key, member.Address)
		return in.Print(map[string]string{"executor": text, "folder": folder}, func(w io.Writer) {
			fmt.Fprintf(w, "Give the owner:    --executor %s\nOnce it is listed: PROGRAM node %s\n", text, folder)
		})
	})
	cmd.Flags().StringVar(&into, "into", "", "add the chain to the shared executor with this `folder`, in place of making one")
	from.addDataFlags(cmd)
	return cmd
}

// upgradeSoon names a slot shortly after the change's own. How many pass until then depends on the load, and on whether an executor
// has to be waited for. So a change that has come too late is made again, with twice as many slots to spare as it took.
func (r *revision) upgradeSoon(in *Invocation, past []wire.Upgrade, version uint32) error {
	for took := wire.Slot(0); ; {
		next := wire.Upgrade{Slot: r.slot + 2*took + in.client.Network().Params.Deadline, Version: version}
		r.chain.Upgrades = append(slices.Clip(past), next)
		refused := r.done()
		if refused == nil || failureOf(refused).Code != string(client.CodeChangeRefused) {
			return refused
		}
		newest, err := in.client.Refresh(in.ctx)
		if err != nil || newest+1 < next.Slot {
			return refused
		}
		r.slot, took = newest, newest-r.slot
	}
}
