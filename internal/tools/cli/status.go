package cli

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/health"
)

func statusCommand() *cobra.Command {
	var askNodes bool
	cmd := Online(&cobra.Command{
		Use:     "status",
		Short:   "Say whether the network is well, and what is wrong if it is not",
		Example: "  harborline status\n  harborline status --nodes",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		n := in.client.Network().Clone()
		v, err := diagnose(in.ctx, n, in.client.FreshStatus)
		if err != nil {
			return err
		}
		if ids := n.Nodes(); askNodes {
			examine(v, n, ids, readAllMetrics(in.ctx, n, ids))
		}
		if err := in.Print(v, v.Write); err != nil || v.Serving {
			return err
		}
		return exitWith(exitUnavailable)
	})
	cmd.Flags().BoolVar(&askNodes, "nodes", false, "also read each node's metrics, for disks, redundancy and roots")
	return cmd
}

// askStatus is a client's Status or FreshStatus.
type askStatus func(context.Context, ...client.SendOption) (*client.Status, error)

// diagnose asks every gateway, and fails if none answers.
func diagnose(ctx context.Context, n *client.Network, ask askStatus) (*health.Report, error) {
	statuses, errs := askGateways(ctx, n, ask)
	if v := health.Diagnose(n, statuses); v != nil {
		return v, nil
	}
	return nil, errs[n.Gateways().Held()[0].Index]
}

// askGateways returns a status or an error for each gateway's seat.
func askGateways(ctx context.Context, n *client.Network, ask askStatus) ([]*client.Status, []error) {
	statuses, errs := make([]*client.Status, n.Gateways().Size()), make([]error, n.Gateways().Size())
	var asking sync.WaitGroup
	for i := range statuses {
		asking.Go(func() { statuses[i], errs[i] = ask(ctx, client.Via(i)) })
	}
	asking.Wait()
	return statuses, errs
}

// statusPatience bounds a question for the status that another command asks. A gateway takes half of it to find a node silent.
const statusPatience = 3 * time.Second

// explain adds what status finds to an error that is only a symptom.
func (in *Invocation) explain(err error) error {
	if err == nil {
		return nil
	}
	f := failureOf(err)
	if !slices.Contains(symptomCodes, client.Code(f.Code)) {
		return err
	}
	ctx, cancel := context.WithTimeout(in.ctx, min(statusPatience, in.timeout))
	defer cancel()
	v, _ := diagnose(ctx, in.client.Network().Clone(), in.client.Status)
	if v == nil || v.Serving {
		return err
	}
	f.Message = strings.NewReplacer(hintNotRunning, "", hintWrongGenesis, "").Replace(f.Message)
	for _, fault := range v.Faults {
		f.Message += "\nStatus reports: " + fault
	}
	return f
}

var symptomCodes = []client.Code{
	client.CodeTimeout, client.CodeUnavailable, client.CodeUnverified, client.CodeExpired, client.CodeNotYetValid,
	client.CodeExpiryTooFar,
}
