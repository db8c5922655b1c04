package health

import (
	"fmt"
	"io"
	"text/tabwriter"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/display"
	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/protocol/wire"
)

// Rules says which versions of the rules are in force, and how far an upgrade has come. An upgrade is no problem, since all
// work goes on.
type Rules struct {
	Log    wire.Rules `json:"log"`
	Shared wire.Rules `json:"shared"` // between chains; one less while any is late
	// Late has the chains that are one version behind the log, and their executors that know the log's.
	Late []Readiness `json:"late_chains,omitempty"`
	// Next has the layers that must know the log's next version, as soon as any of their nodes does.
	Next []Readiness `json:"ready_for_next,omitempty"`
}

// Readiness counts the nodes of a layer or a chain whose programs know a version of the rules.
type Readiness struct {
	Name    string   `json:"name"`
	Ready   int      `json:"ready"`
	Size    int      `json:"size"`
	Needed  int      `json:"needed"`
	Waiting []string `json:"waiting_for,omitempty"` // the others, silent or old
}

func rulesOf(n *client.Network, statuses []*client.Status) Rules {
	knows := map[string]int{}
	note := func(name string, rules int) {
		if earlier, told := knows[name]; rules > 0 && (!told || rules < earlier) { // a gateway may have missed its going back
			knows[name] = rules
		}
	}
	for i, s := range statuses {
		if s == nil {
			continue
		}
		note(n.Name(n.Gateways().Nodes[i]), s.NewestRules)
		for _, node := range s.Nodes {
			if node.Answering {
				note(node.Name, node.NewestRules)
			}
		}
	}
	count := func(topic wire.ChainID, wanted wire.Rules) (all []Readiness, begun bool) {
		for _, layer := range fitness.LayersOf(n, topic) {
			r := Readiness{Name: layer.Name, Size: len(layer.Seats), Needed: layer.Needed}
			for _, seat := range layer.Seats {
				if knows[n.Name(seat)] < int(wanted) {
					r.Waiting = append(r.Waiting, n.Name(seat))
				}
			}
			r.Ready = r.Size - len(r.Waiting)
			all, begun = append(all, r), begun || r.Ready > 0
		}
		return all, begun
	}
	rules := Rules{Log: n.Rules(), Shared: n.Rules()}
	for _, chain := range n.LateChains() {
		late, _ := count(chain, rules.Log)
		rules.Late, rules.Shared = append(rules.Late, late...), rules.Log-1
	}
	if next, begun := count(wire.Overview, rules.Log+1); begun && rules.Log >= wire.RollingRules {
		rules.Next = next
	}
	return rules
}

func (r *Rules) write(w io.Writer) {
	fmt.Fprintf(w, "\nThe log has version %d of the rules.\n", r.Log)
	if len(r.Next) > 0 {
		state := "Until each layer has enough nodes ready, any node can go back to its old program."
		if hasQuorums(r.Next) {
			state = "Enough nodes are ready. The log switches once all are, or by default after a day, and then stops the others."
		}
		fmt.Fprintf(w, "An upgrade to version %d is under way. %s\n", r.Log+1, state)
		writeReadiness(w, "layer", r.Next)
	}
	if len(r.Late) > 0 {
		fmt.Fprintf(w, "These chains still run under version %d, and work as before. Each needs a newer program before the next release is installed.\n", r.Shared)
		writeReadiness(w, "late chain", r.Late)
	}
}

func hasQuorums(layers []Readiness) bool {
	for _, layer := range layers {
		if layer.Ready < layer.Needed {
			return false
		}
	}
	return true
}

func writeReadiness(w io.Writer, heading string, rows []Readiness) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s\tready\tneeded\twaiting for\n", heading)
	for _, r := range rows {
		fmt.Fprintf(table, "%s\t%d of %d\t%d\t%s\n", r.Name, r.Ready, r.Size, r.Needed, display.SomeOf(r.Waiting))
	}
	_ = table.Flush()
}
