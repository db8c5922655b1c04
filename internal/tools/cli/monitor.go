package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/health"
)

func targetsCommand() *cobra.Command {
	return Online(&cobra.Command{
		Use:     "targets",
		Short:   "List every node's metrics address, as a file for Prometheus",
		Example: "  harborline targets --genesis genesis.json > targets.json",
		Args:    cobra.NoArgs,
	}, func(in *Invocation, _ []string) error {
		if in.stale != nil {
			in.note("These may not be the present members: %v", in.stale)
		}
		var groups []any
		n := in.client.Network()
		for _, id := range n.Nodes() {
			labels := map[string]string{"instance": n.Name(id), "role": id.Role.String()}
			switch id.Role {
			case wire.RoleExecutor:
				labels["chain"] = n.Chain(id.Chain).Name
				labels["__param_chain"] = labels["chain"] // for which a shared executor answers as if it ran no other
			case wire.RoleStorage:
				group, _ := n.Position(id.Index)
				labels["group"] = strconv.Itoa(int(group))
			}
			groups = append(groups,
				map[string]any{"targets": []string{layout.AdminAddress(n.Member(id))}, "labels": labels})
		}
		return in.failIfOld(writeJSON(in.cmd.OutOrStdout(), groups))
	})
}

// nodeMetrics are one node's own figures that have no labels, without the prefix "harborline_".
type nodeMetrics map[string]float64

// symptoms are what only a node itself can tell. Each has an alert too.
var symptoms = []struct {
	shows func(m nodeMetrics) bool
	words string
}{
	{func(m nodeMetrics) bool { return m == nil }, "The metrics of %s cannot be read from here."},
	{func(m nodeMetrics) bool { return m.diskFull() }, "No new data is taken by %s: the disk is full."},
	{func(m nodeMetrics) bool { return m["disk_low"] > 0 && !m.diskFull() }, "The disk of %s is running out of room."},
	{func(m nodeMetrics) bool { return m.diskHung() }, "The disk of %s does not finish its writes."},
	{func(m nodeMetrics) bool { return m != nil && m["ready"] == 0 && !m.diskFull() && !m.diskHung() }, behindWords},
	{
		func(m nodeMetrics) bool { return m["sequencer_clock_jump_seconds"] != 0 },
		"The clock of %s has jumped. Put it right: slots will follow a jump that lasts.",
	},
	{nodeMetrics.wrongClock, wrongClockWords},
	{func(m nodeMetrics) bool { return m["storage_lost_batches"] > 0 }, "Lost shards are being rebuilt by %s."},
	{
		func(m nodeMetrics) bool { return m["packs_waiting_seconds"] >= wire.PacksStalledAfter.Seconds() },
		`No history is being packed by %s, so shards pile up. Their logs name the members that they wait for: see "PacksStalled" in the runbooks.`,
	},
	{
		func(m nodeMetrics) bool {
			return m["packs_lag_seconds"] >= wire.PacksBehindAfter.Seconds() && m["packs_waiting_seconds"] < wire.PacksStalledAfter.Seconds()
		},
		`The packs of %s are minutes behind the log, so shards pile up: see "PacksBehind" in the runbooks.`,
	},
	{
		func(m nodeMetrics) bool { return m["executor_dissents_total"] > 0 },
		"A peer has signed another state root than %s, whose log names it.",
	},
}

const (
	wrongClockWords = "The clock of %s is seconds or more from the other sequencers'. Put it right."
	behindWords     = "Still catching up, or cut off from the log: %s."
)

func (m nodeMetrics) diskHung() bool { return m["storage_disk_hung"] > 0 }

func (m nodeMetrics) diskFull() bool { return m["storage_disk_full"]+m["sequencer_disk_full"] > 0 }

// wrongClock leaves out a sequencer to which slots seem old because it is catching up.
func (m nodeMetrics) wrongClock() bool {
	lead := time.Duration(m["sequencer_clock_lead_seconds"] * float64(time.Second))
	return lead < -health.StalledAfter || (lead > health.StalledAfter && m["ready"] == 1)
}

// examine adds what the nodes say of themselves. A node that could not be asked has nil metrics.
func examine(v *health.Report, n *client.Network, ids []wire.NodeID, all []nodeMetrics) {
	for _, symptom := range symptoms {
		var names []string
		for i, id := range ids {
			if symptom.shows(all[i]) {
				names = append(names, n.Name(id))
			}
		}
		switch {
		case len(names) == 0:
		case symptom.words == wrongClockWords && v.LogAhead: // the right clocks differ from it
		case symptom.words == behindWords && v.LogStands: // no node is ready then
		default:
			v.Warn(symptom.words, someOf(names))
		}
	}
	for group := range n.GroupCount() {
		members := n.Group(group)
		lacking, asked, told := members.Size(), false, false
		least, critical := 0, true
		for i, m := range all {
			if m == nil || !slices.Contains(members.Nodes, ids[i]) {
				continue
			}
			asked = true
			if figure, ok := m["storage_lacking_nodes"]; ok {
				lacking, told = min(lacking, int(figure)), true // each is an upper bound
				least, critical = max(least, int(m["storage_least_redundancy"])), critical && m["storage_redundancy_critical"] == 1
			}
		}
		which, needed := "storage nodes", pack.Holders(members.Size(), members.Thresholds)
		if n.GroupCount() > 1 {
			which = fmt.Sprintf("storage nodes of group %d", group)
		}
		if first := n.FirstSize(group); told && lacking > 0 && first < members.Size() && least < members.Size()-lacking {
			advice := ""
			if critical {
				advice = ` See "RedundancyCritical" in the runbooks.`
			}
			v.Warn("Only %d of the %d %s are known to hold all that they should, and newer history needs %d. "+
				"The oldest batches lie on the first %d alone: %d of those are known to hold them, and they need %d.%s",
				members.Size()-lacking, members.Size(), which, needed, first, least, pack.Holders(first, n.FirstThresholds(group)), advice)
		} else if told && lacking > 0 {
			v.Warn("Only %d of the %d %s are known to hold every batch, and packed history needs %d.",
				members.Size()-lacking, members.Size(), which, needed)
		} else if asked && !told {
			v.Warn("None of the %s can tell how many hold every batch, since none has the newest slots.", which)
		}
	}
}

func readAllMetrics(ctx context.Context, n *client.Network, ids []wire.NodeID) []nodeMetrics {
	all, byProcess := make([]nodeMetrics, len(ids)), map[wire.Member][]int{}
	for i, id := range ids {
		byProcess[n.Member(id)] = append(byProcess[n.Member(id)], i)
	}
	var reading errgroup.Group
	reading.SetLimit(256)
	for member, seats := range byProcess {
		reading.Go(func() error {
			page, _ := readMetrics(ctx, layout.AdminAddress(member))
			for _, i := range seats {
				var chain string
				if ids[i].Role == wire.RoleExecutor {
					chain = n.Chain(ids[i].Chain).Name
				}
				all[i] = page.of(chain) // nil is a symptom
			}
			return nil
		})
	}
	_ = reading.Wait()
	return all
}

var metricsClient = http.Client{
	Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// metricsPage has a process's figures: its own under no name, and those of a shared executor's chains under theirs.
type metricsPage map[string]nodeMetrics

// of returns nil unless the page is a node's.
func (p metricsPage) of(chain string) nodeMetrics {
	m := nodeMetrics{}
	maps.Copy(m, p[""])
	maps.Copy(m, p[chain])
	if _, isNode := m["ready"]; !isNode {
		return nil
	}
	return m
}

var metricLine = regexp.MustCompile(`(?m)^harborline_(\w+)(?:\{chain="([^"]+)"\})? (\S+)`)

func readMetrics(ctx context.Context, address string) (metricsPage, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics?chain=*", nil)
	if err != nil {
		return nil, err
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, 4<<20))
	if err != nil {
		return nil, err
	}
	page := metricsPage{}
	for _, line := range metricLine.FindAllStringSubmatch(string(text), -1) {
		name, chain, value := line[1], line[2], line[3]
		if page[chain] == nil {
			page[chain] = nodeMetrics{}
		}
		page[chain][name], _ = strconv.ParseFloat(value, 64)
	}
	return page, nil
}
