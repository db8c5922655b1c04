package phases

import (
	"fmt"
	"io"
)

// Write gives two tables, with tabs between their cells.
func Write(w io.Writer, all []Phase) {
	if len(all) == 0 {
		return
	}
	fmt.Fprint(w, "\nphase: p50, p99 (ms)\tnodes\thalf done\t90% done\tall done\tcomputing, sending, disk, waiting (%)\tfor\n")
	for _, p := range all {
		fmt.Fprintf(w, "  %s\t%d\t%v\t%v\t%v\t%v\t%s\n", p.Name, p.Nodes, p.Half, p.Ninety, p.Last, p.Spent, p.WaitsFor)
	}
	fmt.Fprint(w, "\nwhy the last was last\tcomputing, sending, disk, waiting (%)\tmost often\n")
	for _, p := range all {
		if p.OftenLast != "" {
			fmt.Fprintf(w, "  %s\t%v\t%s (%.0f%%)\n", p.Name, p.Late, p.OftenLast, 100*p.LastShare)
		}
	}
}

func (s Span) String() string { return fmt.Sprintf("%.1f, %.1f", s.P50, s.P99) }

func (s Shares) String() string {
	return fmt.Sprintf("%.0f, %.0f, %.0f, %.0f", 100*s[0], 100*s[1], 100*s[2], 100*s[3])
}
