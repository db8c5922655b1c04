package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/protocol/wire"
)

func memberAddGroupCommand() *cobra.Command {
	cmd := changingMembers(&cobra.Command{
		Use:   "add-group KEY@HOST:PORT...",
		Short: "Add a group of storage nodes",
		Long: "Add a group of storage nodes. It takes no batches yet: start its nodes, and then put it in use with\n" +
			`"harborline member use-groups".`,
		Example: "  harborline member add-group $(cat storage-*.public) --key ann --key ben",
		Args:    cobra.RangeArgs(1, wire.MaxMembers),
	}, func(_ *Invocation, _ *wire.Network, c *wire.Change, args []string) (err error) {
		c.Groups = &wire.GroupChange{Add: make([]wire.Member, len(args))}
		for i := 0; i < len(args) && err == nil; i++ {
			err = parseMember(args[i], &c.Groups.Add[i])
		}
		return err
	})
	addZoneFlag(cmd)
	return cmd
}

func memberUseGroupsCommand() *cobra.Command {
	return changingMembers(&cobra.Command{
		Use:   "use-groups [GROUP...]",
		Short: "Deal the gateways to these storage groups, or to all",
		Long: "Deal the gateways in turn to these storage groups, or to all. A group that is left out takes no new " +
			"batches,\nand goes on serving those that it has.",
		Example: "  harborline member use-groups --key ann --key ben\n  harborline member use-groups 1 2 --key ann --key ben",
	}, func(_ *Invocation, n *wire.Network, c *wire.Change, args []string) error {
		var use []uint32
		for _, arg := range args {
			group, err := strconv.ParseUint(arg, 10, 8)
			if err != nil || uint8(group) >= n.GroupCount() {
				return badInput("a storage group is a number from 0 to %d, not %q", n.GroupCount()-1, arg)
			}
			use = append(use, uint32(group))
		}
		for group := uint32(0); len(args) == 0 && group < uint32(n.GroupCount()); group++ {
			use = append(use, group)
		}
		slices.Sort(use)
		c.Groups = &wire.GroupChange{Use: slices.Compact(use)}
		return nil
	})
}

func describeGroupChange(c *wire.GroupChange) string {
	if len(c.Add) == 0 {
		return fmt.Sprintf("new batches go to the storage groups %v", c.Use)
	}
	var members []string
	for _, m := range c.Add {
		members = append(members, fmt.Sprintf("%s@%s", m.Key, m.Address))
	}
	return "there is a new storage group of " + strings.Join(members, ", ")
}

// groupOf returns the storage group that a seat is in or stores with, or nil.
func groupOf(n *wire.Network, id wire.NodeID) *uint8 {
	switch id.Role {
	case wire.RoleStorage:
		group, _ := n.Position(id.Index)
		return &group
	case wire.RoleGateway:
		return new(n.CodingFor(id.Index).Group)
	}
	return nil
}
