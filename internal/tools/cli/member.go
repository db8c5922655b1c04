package cli

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

func memberCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "member",
		Short: "List and change the network's sequencers, storage nodes, gateways and admins",
		Example: "  harborline keygen new-node --address 10.0.0.9:7500 --genesis genesis.json\n" +
			"  harborline member replace storage:4 KEY@10.0.0.9:7500 --key ann --key ben\n  harborline node new-node",
	}
	cmd.AddCommand(
		memberListCommand(), memberReplaceCommand(), memberAddCommand(), memberRemoveCommand(), memberSetCommand(),
		memberAddGroupCommand(), memberUseGroupsCommand(), memberNewKeyCommand(), memberAdminsCommand(),
		signChangeCommand("member", "storage"), submitChangeCommand("member", "storage"),
	)
	return cmd
}

// listedMember is a seat as "member list --json" shows it.
type listedMember struct {
	Seat string `json:"seat"`
	wire.Member
	URL   string `json:"url,omitempty"`
	Quota uint64 `json:"quota_bytes_per_second,omitempty"`
	Group *uint8 `json:"storage_group,omitempty"`
}

func heldSeats(n *wire.Network) []wire.NodeID {
	return slices.Concat(n.Sequencers().Held(), n.Storage().Held(), n.Gateways().Held())
}

func memberListCommand() *cobra.Command {
	var save bool
	cmd := Online(&cobra.Command{
		Use:     "list",
		Short:   "Show the members, verified from the genesis",
		Example: "  harborline member list --json",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		slot, err := in.refresh()
		n := in.client.Network().Clone()
		if err == nil && save {
			err = layout.SaveRegistry(filepath.Dir(in.genesis), n)
		}
		if err != nil {
			return err
		}
		var members []listedMember
		for _, id := range heldSeats(n) {
			entry := n.Entry(id)
			members = append(members, listedMember{n.Name(id), entry.Member, entry.URL, entry.Quota, groupOf(n, id)})
		}
		result := map[string]any{"slot": slot, "revision": n.LineupRevision(), "members": members, "admins": n.Admins()}
		return in.failIfOld(in.Print(result, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "SEAT\tKEY\tADDRESS\tURL\tSTORAGE GROUP")
			for _, m := range members {
				group := "-"
				if m.Group != nil {
					group = fmt.Sprint(*m.Group)
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", m.Seat, m.Key, m.Address, cmp.Or(m.URL, "-"), group)
			}
			_ = table.Flush() // w is a buffer
			fmt.Fprintf(w, "At revision %d, %s.\n", n.LineupRevision(), describeAdmins(n.Admins()))
		}))
	})
	cmd.Flags().BoolVar(&save, "save", false, `keep the proven changes beside the genesis, in a file named "registry"`)
	return cmd
}

func describeAdmins(a wire.Admins) string {
	return fmt.Sprintf("changes need %d of the admins %v", a.Threshold, a.Keys)
}

// describeLineupChange says what a change by the admins leads to.
func describeLineupChange(n *wire.Network, c *wire.Change) string {
	switch seat := c.Seat; {
	case c.Groups != nil:
		return describeGroupChange(c.Groups)
	case c.Suspension != nil:
		return describeSuspension(n, c.Suspension)
	case c.Loss != nil:
		return describeLoss(n, c.Loss)
	case c.Appointment != nil:
		return describeAppointment(n, c.Appointment)
	case c.Admins != nil:
		return describeAdmins(*c.Admins)
	case seat.Vacant():
		return n.Name(seat.ID()) + " is vacant"
	case seat.Role == wire.RoleGateway:
		return fmt.Sprintf("%s is %s@%s, with the URL %q and %d bytes a second",
			n.Name(seat.ID()), seat.Key, seat.Address, seat.URL, seat.Quota)
	default:
		return fmt.Sprintf("%s is %s@%s", n.Name(seat.ID()), seat.Key, seat.Address)
	}
}

// changingMembers makes a command that signs and sends what edit makes of an empty change.
func changingMembers(
	cmd *cobra.Command, edit func(in *Invocation, n *wire.Network, c *wire.Change, args []string) error,
) *cobra.Command {
	var a approval
	a.addFlags(cmd)
	return Online(cmd, func(in *Invocation, args []string) error {
		if err := a.unlock(in); err != nil {
			return err
		}
		if _, err := in.client.Refresh(in.ctx); err != nil {
			return err
		}
		n := in.client.Network().Clone() // so that the entry and the revision belong together
		change := wire.Change{Revision: n.LineupRevision() + 1}
		if err := edit(in, n, &change, args); err != nil {
			return err
		}
		if err := in.noteLineupZones(n, &change); err != nil {
			return err
		}
		return a.carryOut(in, change)
	})
}

// seatNamed returns the entry of a seat that is held.
func seatNamed(n *wire.Network, name string) (*wire.SeatChange, error) {
	for _, id := range heldSeats(n) {
		if n.Name(id) == name {
			return new(n.Entry(id)), nil
		}
	}
	if strings.HasPrefix(name, "executor") {
		return nil, badInput(`executors belong to their chain: use "harborline chain replace-executor"`)
	}
	return nil, badInput(`nobody holds a seat named %q: see "harborline member list"`, name)
}

func parseMember(text string, into *wire.Member) (err error) {
	if *into, err = layout.ParseMember(text); err != nil {
		return badInput("%w", err)
	}
	return nil
}

const urlUsage = "where clients reach a gateway"

func memberReplaceCommand() *cobra.Command {
	var url string
	cmd := changingMembers(&cobra.Command{
		Use:   "replace SEAT KEY@HOST:PORT",
		Short: "Give a seat to another key",
		Long: `Give a seat to another key: that of a new node from "harborline keygen", ` +
			`or the one from "harborline member ` +
			"new-key\".\nThe old key is shut out for good. Start the new node once the change is admitted.",
		Example: "  harborline member replace sequencer:3 KEY@10.0.0.9:7500 --key ann --key ben\n" +
			"  harborline member replace storage:4 KEY@10.0.0.9:7500 --key ann --out storage.change",
		Args: cobra.ExactArgs(2),
	}, func(_ *Invocation, n *wire.Network, c *wire.Change, args []string) (err error) {
		if c.Seat, err = seatNamed(n, args[0]); err != nil {
			return err
		}
		was := c.Seat.Address
		if err := parseMember(args[1], &c.Seat.Member); err != nil {
			return err
		}
		if c.Seat.Role == wire.RoleGateway && url == "" && c.Seat.Address != was {
			return badInput("the gateway moves, so give its --url, which is now %s", c.Seat.URL)
		}
		c.Seat.URL = cmp.Or(url, c.Seat.URL)
		return nil
	})
	cmd.Flags().StringVar(&url, "url", "", urlUsage)
	addZoneFlag(cmd)
	return cmd
}

func memberAddCommand() *cobra.Command {
	var url string
	cmd := changingMembers(&cobra.Command{
		Use:   "add storage|gateway KEY@HOST:PORT",
		Short: "Add a seat for a storage node or a gateway",
		Example: "  harborline member add storage KEY@10.0.0.9:7500\n" +
			"  harborline member add gateway KEY@10.0.0.9:7501 --url http://10.0.0.9:7500",
		Args: cobra.ExactArgs(2),
	}, func(_ *Invocation, n *wire.Network, c *wire.Change, args []string) error {
		c.Seat = &wire.SeatChange{
			Role: wire.RoleStorage, Index: uint8(n.Storage().Size()), Gateway: wire.Gateway{URL: url},
		}
		switch args[0] {
		case wire.RoleStorage.String():
		case wire.RoleGateway.String():
			if url == "" {
				return badInput("a gateway needs --url, %s", urlUsage)
			}
			c.Seat.Role, c.Seat.Index, c.Seat.Quota = wire.RoleGateway, uint8(n.Gateways().Size()),
				wire.DefaultGatewayQuota
			if vacant := slices.IndexFunc(n.Gateways().Members, wire.Member.Vacant); vacant >= 0 {
				c.Seat.Index = uint8(vacant)
			}
		default:
			return badInput("add storage or gateway, not %q; the number of sequencers is fixed", args[0])
		}
		return parseMember(args[1], &c.Seat.Member)
	})
	cmd.Flags().StringVar(&url, "url", "", urlUsage)
	addZoneFlag(cmd)
	return cmd
}

func memberRemoveCommand() *cobra.Command {
	return changingMembers(&cobra.Command{
		Use:     "remove SEAT",
		Short:   "Remove a gateway",
		Example: "  harborline member remove gateway:1",
		Args:    cobra.ExactArgs(1),
	}, func(_ *Invocation, n *wire.Network, c *wire.Change, args []string) (err error) {
		if c.Seat, err = seatNamed(n, args[0]); err == nil {
			c.Seat.Gateway = wire.Gateway{}
		}
		return err
	})
}

func memberSetCommand() *cobra.Command {
	var set wire.Gateway
	var cmd *cobra.Command
	cmd = changingMembers(&cobra.Command{
		Use:   "set SEAT",
		Short: "Change a node's address, or a gateway's URL or quota",
		Long: "Change a node's address, or a gateway's URL or quota. Then move the node, or edit its node.toml " +
			"and restart it.",
		Example: "  harborline member set storage:4 --address 10.0.1.4:7500",
		Args:    cobra.ExactArgs(1),
	}, func(_ *Invocation, n *wire.Network, c *wire.Change, args []string) (err error) {
		if !slices.ContainsFunc([]string{"address", "url", "quota"}, cmd.Flags().Changed) {
			return badInput("say what to set: --address, --url or --quota")
		}
		if c.Seat, err = seatNamed(n, args[0]); err != nil {
			return err
		}
		if c.Seat.URL = cmp.Or(set.URL, c.Seat.URL); cmd.Flags().Changed("quota") {
			c.Seat.Quota = set.Quota
		}
		if set.Address == "" {
			return nil
		}
		if err := layout.CheckAddress(set.Address); err != nil {
			return badInput("%w", err)
		}
		c.Seat.Address = set.Address
		return nil
	})
	cmd.Flags().StringVar(&set.Address, "address", "", "HOST:PORT, where other nodes reach it")
	cmd.Flags().StringVar(&set.URL, "url", "", urlUsage)
	cmd.Flags().Uint64Var(&set.Quota, "quota", 0, "a gateway's bytes a second; 0 is no limit")
	addZoneFlag(cmd)
	return cmd
}

func memberNewKeyCommand() *cobra.Command {
	return Local(&cobra.Command{
		Use:   "new-key FOLDER",
		Short: "Make the next key of the node in a folder, for \"member replace\"",
		Long: "Make the next key of the node in a folder, and print it for \"member replace\". Once the " +
			"registry lists it, " +
			"the node\nchanges to it by itself and keeps its data.",
		Example: "  harborline member new-key net/nodes/storage-4",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		seat, member, err := layout.NextKey(args[0])
		if err != nil {
			return badInput("%w", err)
		}
		text := fmt.Sprintf("%s@%s", member.Key, member.Address)
		return in.Print(map[string]string{"seat": seat, "member": text}, func(w io.Writer) { fmt.Fprintln(w, text) })
	})
}

func memberAdminsCommand() *cobra.Command {
	return changingMembers(&cobra.Command{
		Use:   "admins THRESHOLD ADMIN...",
		Short: "Replace the admins, each by name or account, and set how many must approve a change",
		Long: "Replace the admins, each by name or account, and set how many must approve a change. Each new admin signs too,\n" +
			"which shows that the account is right. A key that is here does so without --key.",
		Example: "  harborline member admins 2 ann ben cem --key ann --key ben --out admins.change\n" +
			"  harborline member sign admins.change --key cem\n  harborline member submit admins.change",
		Args: cobra.RangeArgs(2, wire.MaxAdmins+1),
	}, func(in *Invocation, _ *wire.Network, c *wire.Change, args []string) error {
		threshold, err := strconv.ParseUint(args[0], 10, 8)
		if err != nil {
			return badInput("the threshold is a number from 1 to %d, not %q", len(args)-1, args[0])
		}
		c.Admins = &wire.Admins{Threshold: uint8(threshold), Keys: make([]sig.PublicKey, len(args)-1)}
		for i := 0; i < len(c.Admins.Keys) && err == nil; i++ {
			c.Admins.Keys[i], err = in.keys.account(args[i+1])
		}
		return err
	})
}
