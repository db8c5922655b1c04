package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/tools/kubernetes"
)

func manifestsCommand() *cobra.Command {
	return plain(&cobra.Command{
		Use:     "manifests FOLDER",
		Short:   "Write a network's manifests for Kubernetes again, after a change in its folder",
		Example: "  harborline manifests net",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		written, err := kubernetes.Write(args[0], apps.Catalog{})
		if err != nil {
			return err
		}
		return in.Print(written, func(w io.Writer) { describeManifests(w, written) })
	})
}

func describeManifests(w io.Writer, written *kubernetes.Written) {
	fmt.Fprintf(w, "The manifests of %d nodes are in %s.\n", written.Nodes, written.Dir)
	if len(written.New) > 0 {
		fmt.Fprintf(w, "%d new nodes need their volumes from %s first. Use that folder once, and delete it.\n",
			len(written.New), filepath.Join(written.Dir, kubernetes.FirstStartDir))
	}
}

func markNewCommand() *cobra.Command {
	return plain(&cobra.Command{
		Use:   "mark-new FOLDER",
		Short: "Mark an empty folder as that of a node whose key has never run",
		Long: "Mark an empty folder as that of a node whose key has never run. The manifests for Kubernetes use this once for each new node.\n" +
			"Never use it for a lost disk: the node could then contradict what it has signed.",
		Example: "  harborline mark-new /node",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		if err := layout.MarkNew(args[0]); err != nil {
			return err
		}
		return in.Print(map[string]string{"folder": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "%s is marked as new.\n", args[0]) })
	})
}
