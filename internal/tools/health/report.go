package health

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"harborline.example/harborline/client"
)

// Group is a committee of nodes.
type Group struct {
	Name      string `json:"name"`
	Answering int    `json:"answering"`
	Size      int    `json:"size"`
	Needed    int    `json:"needed"`

	ready int // of those that answer
}

// Report says whether a network is well, and what is wrong if it is not.
type Report struct {
	Network  string      `json:"network"`
	ID       string      `json:"network_id"`
	DrillID  string      `json:"drill_id,omitempty"` // for which a drill's wallets sign
	Era      Era         `json:"era"`
	Serving  bool        `json:"serving"` // every chain that is not suspended can take submissions
	Slot     client.Slot `json:"slot"`
	Time     time.Time   `json:"time"`
	Problems []string    `json:"problems"`
	Roles    []Group     `json:"roles"`
	Chains   []Chain     `json:"chains"`
	Zones    []Zone      `json:"zones,omitempty"`
	Rules    Rules       `json:"rules"`

	Faults    []string `json:"-"` // those problems that stop something
	LogStands bool     `json:"-"` // or seems to
	LogAhead  bool     `json:"-"` // of the gateways' clocks and this machine's
}

// Warn adds a problem that stops nothing.
func (v *Report) Warn(format string, args ...any) {
	v.Problems = append(v.Problems, fmt.Sprintf(format, args...))
}

func (v *Report) fault(format string, args ...any) {
	v.Serving = false
	v.Warn(format, args...)
	v.Faults = append(v.Faults, v.Problems[len(v.Problems)-1])
}

// Verdict sums the report up in a sentence.
func (v *Report) Verdict() string {
	state := "is healthy"
	if !v.Serving {
		state = "is NOT fully serving"
	} else if len(v.Problems) > 0 {
		state = "is serving, but needs attention"
	}
	if v.Era.Number > 1 {
		return fmt.Sprintf("The network %q %s, at slot %d in %s.", v.Network, state, v.Slot, v.Era)
	}
	return fmt.Sprintf("The network %q %s, at slot %d.", v.Network, state, v.Slot)
}

// Write prints the report for a terminal.
func (v *Report) Write(w io.Writer) {
	fmt.Fprintln(w, v.Verdict())
	for _, problem := range v.Problems {
		fmt.Fprintf(w, "  - %s\n", problem)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\n\tanswering\tneeded\n")
	for _, g := range v.Roles {
		fmt.Fprintf(table, "%s\t%d of %d\t%d\n", g.Name, g.Answering, g.Size, g.Needed)
	}
	fmt.Fprint(table, "\nchain\texecutors\tneeded\tslots behind\twho may write\tstate\n")
	for _, c := range v.Chains {
		fmt.Fprintf(table, "%s\t%d of %d\t%d\t%d\t%s\t%s\n", c.Name, c.Answering, c.Size, c.Needed, c.LagSlots, c.writers(), c.State)
	}
	if len(v.Zones) > 0 {
		fmt.Fprint(table, "\nzone\tnodes\tits loss alone would stop\n")
	}
	for _, z := range v.Zones {
		fmt.Fprintf(table, "%s\t%d\t%s\n", z.Name, z.Nodes, cmp.Or(z.stopped(), "nothing"))
	}
	_ = table.Flush()
	v.Rules.write(w)
}
