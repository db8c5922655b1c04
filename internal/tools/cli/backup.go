package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/backup"
)

func backupCommand() *cobra.Command {
	var check bool
	cmd := plain(&cobra.Command{
		Use:   "backup FOLDER BACKUP",
		Short: "Copy the folder of a node, or of a network with its nodes, while they run",
		Long: "Copy the folder of a node, or of a network with all the nodes in it, while they run. The backup holds their keys.\n" +
			"Across machines, back up executors first, then sequencers, and storage nodes last.",
		Example: "  harborline backup net /mnt/backups/monday\n  harborline backup --check /mnt/backups/monday",
		Args:    oneFewerWith("check", 2),
	}, func(in *Invocation, args []string) (err error) {
		var nodes []backup.Copied
		to := args[len(args)-1]
		if check {
			nodes, err = backup.Check(in.ctx, to)
		} else {
			nodes, err = backup.Take(in.ctx, args[0], to)
		}
		if err != nil {
			return err
		}
		var names, partial []string
		var bytes int64
		for _, n := range nodes {
			if names, bytes = append(names, n.Node), bytes+n.Bytes; n.Gap {
				partial = append(partial, n.Node)
			}
		}
		if len(partial) > 0 {
			return fmt.Errorf("%s is sound, but not whole as far as is known: %s had not been ready since starting, or had yet to get "+
				`the past back. Keep the earlier backups, and take another once "harborline status" is content`, to, someOf(partial))
		}
		return in.Print(map[string]any{"backup": to, "nodes": nodes}, func(w io.Writer) {
			fmt.Fprintf(w, "%s is a whole backup of %s, in %s.\n", to, someOf(names), humanize.IBytes(uint64(bytes)))
		})
	})
	cmd.Flags().BoolVar(&check, "check", false, "only read a BACKUP, and compare it with its checksums")
	return cmd
}

// oneFewerWith is cobra.ExactArgs for a command whose flag stands in for its first argument.
func oneFewerWith(flag string, count int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if f := cmd.Flag(flag); f.Value.String() != f.DefValue {
			return cobra.ExactArgs(count-1)(cmd, args)
		}
		return cobra.ExactArgs(count)(cmd, args)
	}
}

func restoreCommand() *cobra.Command {
	o := backup.Options{Patience: 3 * time.Second} // a machine that is gone takes all of it
	var seat string
	cmd := plain(&cobra.Command{
		Use:   "restore BACKUP FOLDER",
		Short: "Put back the nodes that have lost their data, from a backup and their archives",
		Long: "Put back the nodes that have lost their data, from a backup and from what they archived after it. A node that still\n" +
			`has data is left as it is. Then start the nodes. If nothing is ordered, go on with "harborline recover".`,
		Example: "  harborline restore --drill /mnt/backups/monday drill\n  harborline restore --real /mnt/backups/monday net\n" +
			"  harborline restore --real --archive-of sequencer:2 net/nodes/sequencer-2",
		Args: oneFewerWith("archive-of", 2),
	}, func(in *Invocation, args []string) error {
		o.Done = func(r backup.Restored) { in.printDone(r, func(w io.Writer) { describeRestored(w, r) }) }
		var err error
		if seat != "" {
			err = backup.RestoreFromArchive(in.ctx, seat, args[0], o)
		} else {
			err = backup.Restore(in.ctx, args[0], args[1], o)
		}
		if errors.Is(err, backup.ErrRunning) {
			err = fmt.Errorf("%w\nNothing has been restored. To rehearse, add --drill. To put the backup in that node's place, stop it first", err)
		} else if errors.Is(err, backup.ErrNoPurpose) {
			err = badInput("%v\nNothing has been restored. To rehearse, add --drill. If the real nodes are lost, add --real: "+
				"clients then follow a recovery of these", err)
		} else if errors.Is(err, backup.ErrOfDrill) {
			err = badInput("%v\nNothing has been restored. --real needs a backup of the real network. To go on rehearsing, use --drill", err)
		} else if errors.Is(err, backup.ErrTwoLogs) {
			err = fmt.Errorf("%w\nName the one to keep with --era, for every node. Restore anew any that is in the other by now", err)
		} else if (errors.Is(err, disklog.ErrUnreachable) || errors.Is(err, disklog.ErrHollow)) && seat == "" {
			err = fmt.Errorf("%w\nRun this again once the archive is there. If it is gone for good, add --no-archive", err)
		} else if errors.Is(err, wire.ErrNewerRules) && seat == "" {
			err = fmt.Errorf("%w\nTo go back to this release, and lose all work since the backup, add --no-archive", err)
		} else if errors.Is(err, disklog.ErrUnknownEra) {
			err = fmt.Errorf("%w\nCopy a file %s from after that recovery into the node's folder, and run this again", err, wire.RegistryFile)
		}
		return err
	})
	cmd.Flags().BoolVar(&o.NoArchive, "no-archive", false, "leave out what was archived after the backup")
	cmd.Flags().StringVar(&seat, "archive-of", "", "with no BACKUP, use only the files of this `seat` in the archive that FOLDER names")
	cmd.Flags().BoolVar(&o.Drill, "drill", false, "make a copy to rehearse on; no real node or client takes its recovery")
	cmd.Flags().BoolVar(&o.Real, "real", false, "put the backup in the place of real nodes that are lost; clients follow its recovery")
	cmd.Flags().StringVar(&o.Era, "era", "", "if there are two logs, the `name` of the era to keep, or its start (default the archive's latest)")
	cmd.MarkFlagsMutuallyExclusive("no-archive", "era")
	cmd.MarkFlagsMutuallyExclusive("no-archive", "archive-of")
	cmd.MarkFlagsMutuallyExclusive("drill", "real")
	cmd.MarkFlagsMutuallyExclusive("drill", "archive-of")
	return cmd
}

func describeRestored(w io.Writer, r backup.Restored) {
	source := "as of " + r.Taken.Format(time.RFC3339)
	switch {
	case r.Survived && !layout.HasData(r.Folder):
		fmt.Fprintf(w, "%s is running, and is left as it is.\n", safe(r.Node))
		return
	case r.Survived:
		fmt.Fprintf(w, "%s has data in %s, and is left as it is. To restore it all the same, move that data away.\n", safe(r.Node), r.Folder)
		return
	case r.Taken.IsZero():
		source = fmt.Sprintf("from %d segments of its archive", r.FromArchive)
	case r.FromArchive > 0:
		source += fmt.Sprintf(", with %d later segments from its archive", r.FromArchive)
	}
	fmt.Fprintf(w, "%s is restored %s, in era %x. Its key is %s.\n", safe(r.Node), source, r.Era[:4], r.Key)
	for _, segment := range r.Holes {
		fmt.Fprintf(w, "Its archive has lost segment %s or a piece of it, so some slots are left out. "+
			"Restore the other sequencers too before you recover, since their archives may have those slots.\n", safe(segment))
	}
}

func pruneCommand() *cobra.Command {
	var remove bool
	cmd := plain(&cobra.Command{
		Use:   "prune FOLDER",
		Short: "Find the shards in a stopped storage node's archive that packs cover, and delete them",
		Long: "Find the files of shards in a storage node's archive that certified packs cover, as after an upgrade. With --delete, delete them.\n" +
			"Stop that node first, and leave the rest of its group running. Earlier backups count on those files, so take a new one afterwards.",
		Example: "  harborline prune net/nodes/storage-4\n  harborline prune --delete net/nodes/storage-4",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		found, err := backup.Prune(in.ctx, args[0], remove)
		if err != nil {
			return err
		}
		return in.Print(found, func(w io.Writer) {
			fmt.Fprintf(w, "Packs cover %d of the files in which %s has archived shards, with %s. It still needs %d, with %s.\n", found.Covered.Count,
				found.Node, humanize.IBytes(uint64(found.Covered.Bytes)), found.Needed.Count, humanize.IBytes(uint64(found.Needed.Bytes)))
			if found.Covered.Count > 0 && remove {
				fmt.Fprintln(w, "The covered ones are deleted. Start the node, and take a new backup once it is ready.")
			} else if found.Covered.Count > 0 {
				fmt.Fprintln(w, "Add --delete to delete the covered ones.")
			}
		})
	})
	cmd.Flags().BoolVar(&remove, "delete", false, "delete the covered files")
	return cmd
}
