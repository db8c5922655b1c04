package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/wire"
)

type groupView struct {
	Name      string `json:"name"`
	Answering int    `json:"answering"`
	Size      int    `json:"size"`
	Needed    int    `json:"needed"`
}

type chainView struct {
	groupView
	LagSlots   client.Slot `json:"lag_slots"`
	Lagging    bool        `json:"lagging"`
	Shed       float64     `json:"shed"`
	Suspended  bool        `json:"suspended,omitempty"`
	StateBytes uint64      `json:"state_bytes"`
	StateLimit uint64      `json:"state_limit_bytes"`
}

type statusView struct {
	Network  string      `json:"network"`
	Serving  bool        `json:"serving"` // every chain that is not suspended can take submissions
	Slot     client.Slot `json:"slot"`
	Time     time.Time   `json:"time"`
	Problems []string    `json:"problems"`
	Roles    []groupView `json:"roles"`
	Chains   []chainView `json:"chains"`

	faults    []string // those problems that stop something
	logStands bool     // or seems to
	logAhead  bool     // of the gateways' clocks and this machine's
}

func statusCommand() *cobra.Command {
	var askNodes bool
	cmd := Online(&cobra.Command{
		Use:     "status",
		Short:   "Say whether the network is well, and what is wrong if it is not",
		Example: "  harborline status\n  harborline status --nodes",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		n := in.client.Network().Clone()
		v, err := in.askStatus(in.ctx, n)
		if err != nil {
			return err
		}
		if ids := n.Nodes(); askNodes {
			v.examine(n, ids, readAllMetrics(in.ctx, n, ids))
		}
		if err := in.Print(v, v.write); err != nil || v.Serving {
			return err
		}
		return exitWith(exitUnavailable)
	})
	cmd.Flags().BoolVar(&askNodes, "nodes", false, "also read each node's metrics, for disks, redundancy and roots")
	return cmd
}

// askStatus asks every gateway, and fails if none answers.
func (in *Invocation) askStatus(ctx context.Context, n *client.Network) (*statusView, error) {
	statuses, errs := make([]*client.Status, n.Gateways().Size()), make([]error, n.Gateways().Size())
	var asking sync.WaitGroup
	for i := range statuses {
		asking.Go(func() { statuses[i], errs[i] = in.client.Status(ctx, client.Via(i)) })
	}
	asking.Wait()
	if v := diagnose(n, statuses); v != nil {
		return v, nil
	}
	return nil, errs[n.Gateways().Held()[0].Index]
}

// explain adds what status finds to an error that is only a symptom.
func (in *Invocation) explain(err error) error {
	const patience = 3 * time.Second // a gateway takes half of it to find a node silent
	if err == nil {
		return nil
	}
	f := failureOf(err)
	if !slices.Contains(symptomCodes, client.Code(f.Code)) {
		return err
	}
	ctx, cancel := context.WithTimeout(in.ctx, min(patience, in.timeout))
	defer cancel()
	v, _ := in.askStatus(ctx, in.client.Network().Clone())
	if v == nil || v.Serving {
		return err
	}
	f.Message = strings.NewReplacer(hintNotRunning, "", hintWrongGenesis, "").Replace(f.Message)
	for _, fault := range v.faults {
		f.Message += "\nStatus reports: " + fault
	}
	return f
}

var symptomCodes = []client.Code{
	client.CodeTimeout, client.CodeUnavailable, client.CodeUnverified, client.CodeExpired, client.CodeNotYetValid,
	client.CodeExpiryTooFar,
}

const (
	unreadyWords = "Not ready: %s. If that lasts, their logs say why: an emptied, full or hung disk, or peers that cannot reach them."
	archiveWords = "Not ready: %s. Their archives have not answered a check, or have lost files that are yet to be rebuilt from peers."
)

// diagnose goes by the gateway that is furthest on. A silent one has a nil status; if all have, so is the result.
func diagnose(n *client.Network, statuses []*client.Status) *statusView {
	var best *client.Status
	answering, ready, archiveFault := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, s := range statuses {
		if s != nil && (best == nil || s.Slot > best.Slot) {
			best = s
		}
	}
	if best == nil {
		return nil
	}
	for i, s := range statuses {
		if answering[n.Name(n.Gateways().Nodes[i])] = s != nil; s != nil {
			ready[n.Name(n.Gateways().Nodes[i])] = true // checkGateways goes into that
			for _, node := range s.Nodes {
				answering[node.Name] = answering[node.Name] || node.Answering
				ready[node.Name] = ready[node.Name] || (node.Answering && !node.Unready)
				archiveFault[node.Name] = archiveFault[node.Name] || node.ArchiveFault
			}
		}
	}
	v := &statusView{Network: n.Genesis.Name, Serving: true, Slot: best.Slot, Time: best.Time, Problems: []string{}}
	if names := outdatedNodes(n, statuses); len(names) > 0 {
		v.warn("An older release runs on %s. Nodes of different releases have no link, so restart all of them with "+
			"the new one, without waiting for any to be ready.", someOf(names))
	}
	if v.logStands = best.Slot == 0; v.logStands {
		v.fault("The gateway has seen no slot yet.")
	} else {
		v.checkClocks(n, statuses, best)
	}
	count := func(name string, c *wire.Committee, needed int, otherwise string) groupView {
		var silent, unready, byArchive, causes []string
		for _, node := range c.Held() {
			if name := n.Name(node); !answering[name] {
				silent = append(silent, name)
			} else if !ready[name] && archiveFault[name] {
				byArchive = append(byArchive, name)
			} else if !ready[name] && (node.Role != wire.RoleStorage || !v.logStands) { // none is ready then
				unready = append(unready, name)
			}
		}
		if len(silent) > 0 {
			causes = append(causes, fmt.Sprintf("No answer from %s.", someOf(silent)))
		}
		if len(unready) > 0 {
			causes = append(causes, fmt.Sprintf(unreadyWords, someOf(unready)))
		}
		if len(byArchive) > 0 {
			causes = append(causes, fmt.Sprintf(archiveWords, someOf(byArchive)))
		}
		g := groupView{name, len(c.Held()) - len(silent), len(c.Held()), needed}
		if left := g.Answering - len(unready) - len(byArchive); left < needed {
			if g.Answering >= needed && c.Nodes[0].Role == wire.RoleStorage { // one that lacks shards may sign all the same
				otherwise = "saved data is at risk, or " + otherwise
			} else if g.Answering >= needed && c.Nodes[0].Role == wire.RoleSequencer && !v.logStands { // or old slots, and vote
				otherwise = "old slots are at risk, or " + otherwise
			}
			v.fault("%s That leaves %d of the %d needed, so %s.", strings.Join(causes, " "), left, needed, otherwise)
		} else if len(causes) > 0 && needed == 0 {
			v.warn("%s Nothing needs them yet.", strings.Join(causes, " "))
		} else if len(causes) > 0 {
			v.warn("%s Work goes on, and %d more may fail.", strings.Join(causes, " "), left-needed)
		}
		return g
	}
	v.Roles = []groupView{count("sequencers", n.Sequencers(), n.Sequencers().Quorum, "nothing can be ordered")}
	for group := range n.GroupCount() {
		name := "storage"
		if n.GroupCount() > 1 {
			name = fmt.Sprintf("storage group %d", group)
		}
		needed, otherwise := storageNeeds(n, group)
		if v.Roles = append(v.Roles, count(name, n.Group(group), needed, otherwise)); !n.EverUsed(group) {
			v.warn(`Storage group %d takes no batches yet. Once its nodes run, use "harborline member use-groups".`, group)
		}
	}
	v.Roles = append(v.Roles, count("gateways", n.Gateways(), 1, "nothing can be sent"))
	for _, c := range best.Chains {
		if id, known := n.ChainNamed(c.Name); known {
			needed := n.Executors(id).Quorum
			if n.Suspended(id) {
				needed = 0
			}
			executors := count(c.Name, n.Executors(id), needed, c.Name+" is stopped and its bundles abort")
			v.addChain(chainView{executors, c.LagSlots, c.Lagging, c.Shed, n.Suspended(id), c.StateBytes, c.StateLimit})
		}
	}
	v.checkGateways(n, statuses)
	v.checkQuotas(n)
	v.checkLinks(n, statuses, answering)
	return v
}

// checkGateways names those that answer, and yet take no submissions.
func (v *statusView) checkGateways(n *client.Network, statuses []*client.Status) {
	say, closed := v.fault, map[string][]string{}
	for i, s := range statuses {
		if s != nil && s.Closed == nil {
			say = v.warn
		} else if s != nil {
			closed[s.Closed.Message] = append(closed[s.Closed.Message], n.Name(n.Gateways().Nodes[i]))
		}
	}
	for _, why := range slices.Sorted(maps.Keys(closed)) {
		say("All submissions are refused by %s: %s.", someOf(closed[why]), safe(why))
	}
}

// checkQuotas names those that are so low that their unit was probably mistaken.
func (v *statusView) checkQuotas(n *client.Network) {
	const least = 16 << 10
	check := func(name string, quota uint64) {
		if quota > 0 && quota < least {
			v.warn("The quota of %s is only %d bytes a second, so nearly all its submissions are refused.", name, quota)
		}
	}
	for _, id := range n.Gateways().Held() {
		check(n.Name(id), n.Gateway(id.Index).Quota)
	}
	for id := client.ChainID(1); n.HasChain(id); id++ {
		check(n.Chain(id).Name, n.Chain(id).Quota)
	}
}

// checkLinks names the gateways that do not hear from nodes that others do.
func (v *statusView) checkLinks(n *client.Network, statuses []*client.Status, answering map[string]bool) {
	for i, s := range statuses {
		if s == nil {
			continue
		}
		var unheard []string
		for _, node := range s.Nodes {
			if !node.Answering && answering[node.Name] {
				unheard = append(unheard, node.Name)
			}
		}
		if len(unheard) > 0 {
			v.warn("%s does not hear from %s, though another gateway does. Check their addresses and firewalls.",
				n.Name(n.Gateways().Nodes[i]), someOf(unheard))
		}
	}
}

// outdatedNodes lists the gateways of an older release, and the nodes that any other gateway has found to be.
func outdatedNodes(n *client.Network, statuses []*client.Status) (names []string) {
	for i, s := range statuses {
		if s == nil {
			continue
		}
		if s.Outdated {
			names = append(names, n.Name(n.Gateways().Nodes[i]))
		}
		for _, node := range s.Nodes {
			if node.Outdated && !slices.Contains(names, node.Name) {
				names = append(names, node.Name)
			}
		}
	}
	return names
}

func (v *statusView) addChain(c chainView) {
	if v.Chains = append(v.Chains, c); c.Suspended {
		v.warn("The admins have suspended %s, so its submissions are refused.", c.Name)
	} else if c.Lagging {
		v.fault("%s is %d slots behind. New bundles that touch it abort until it catches up.", c.Name, c.LagSlots)
	} else if c.Shed > 0 && c.Answering >= c.Needed {
		v.warn("%s cannot keep up, so %.0f%% of its submissions are refused for now.", c.Name, max(100*c.Shed, 1))
	}
	if (wire.StateUsage{Bytes: c.StateBytes, Limit: c.StateLimit}).Nearing() {
		v.warn("The state of %s is %s, and calls that would take it past %s abort. Its owner can raise that with "+
			"\"harborline chain set %[1]s --state-limit SIZE\".",
			c.Name, humanize.IBytes(c.StateBytes), humanize.IBytes(c.StateLimit))
	}
}

func (v *statusView) warn(format string, args ...any) {
	v.Problems = append(v.Problems, fmt.Sprintf(format, args...))
}

func (v *statusView) fault(format string, args ...any) {
	v.Serving = false
	v.warn(format, args...)
	v.faults = append(v.faults, v.Problems[len(v.Problems)-1])
}

func (v *statusView) write(w io.Writer) {
	state := "is healthy"
	if !v.Serving {
		state = "is NOT fully serving"
	} else if len(v.Problems) > 0 {
		state = "is serving, but needs attention"
	}
	fmt.Fprintf(w, "The network %q %s, at slot %d.\n", v.Network, state, v.Slot)
	for _, problem := range v.Problems {
		fmt.Fprintf(w, "  - %s\n", problem)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\n\tanswering\tneeded\n")
	for _, g := range v.Roles {
		fmt.Fprintf(table, "%s\t%d of %d\t%d\n", g.Name, g.Answering, g.Size, g.Needed)
	}
	fmt.Fprint(table, "\nchain\texecutors\tneeded\tslots behind\n")
	for _, c := range v.Chains {
		fmt.Fprintf(table, "%s\t%d of %d\t%d\t%d\n", c.Name, c.Answering, c.Size, c.Needed, c.LagSlots)
	}
	_ = table.Flush()
}
