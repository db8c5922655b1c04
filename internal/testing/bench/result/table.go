package result

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"harborline.example/harborline/internal/testing/bench/phases"
)

// WriteTable writes the result for people.
func (r *Result) WriteTable(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\n%s: %.0f offered and %.0f final a second, %.1f MB/s saved\n", r.Name, r.OfferedTPS, r.FinalTPS,
		r.SavedMBs)
	r.write(w, "wait (ms)")
	if len(r.Phases) > 1 {
		for i, phase := range r.Phases {
			phase.write(w, fmt.Sprintf("phase %d: %.0f of %.0f a second", i+1, phase.FinalTPS, phase.OfferedTPS))
		}
	}
	r.writeBreakdown(w)
	writeTimes(w, "a bundle's wait by stage (ms)", slices.Clone(r.BundleStages))
	writeTimes(w, "a transaction's wait by stage (ms)", slices.Clone(r.TxStages))
	fmt.Fprintf(w, "\nvalid bundles committed\t%.3f%%\nworst 5 s of bundles, p99 (ms)\t%v\n",
		100*r.ValidBundlesCommitted, r.WorstWindow)
	fmt.Fprintf(w, "longest slot gap (ms)\t%v\nrecovery (ms)\t%v\n", r.LongestSlotGap, r.Recovery)
	fmt.Fprintf(w, "most open legs\t%d\nmost slots to resolve\t%d\n", r.MostOpenLegs, r.MostSlotsToResolve)
	if r.Clients > 0 {
		fmt.Fprintf(w, "clients served\t%d of %d\nclients that moved\t%d\nlongest move (ms)\t%v\n",
			r.ClientsServed, r.Clients, r.ClientsMoved, r.LongestMove)
		writeTimes(w, "wait of the clients (ms)", []Stage{{"watch", r.Watch}})
	}
	if len(r.Faults) > 0 {
		r.writeSlowest(w)
	}
	r.writeUnserved(w)
	if len(r.Phases) > 1 || r.Phases[0].Seconds > time.Minute.Seconds() {
		r.writeTimeline(w)
	}
	if r.Packs != nil {
		r.Packs.write(w)
	}
	if r.Cost != nil {
		phases.Write(w, r.Steps)
		r.writeCost(w)
	}
	writeCounts(w, "outcome\tsubmissions", r.Outcomes)
	writeCounts(w, "failed read\tcount", r.ReadErrors)
	writeCounts(w, "check\tcases", r.Checked)
	writeCounts(w, "BROKEN\tcases", r.Broken)
	if err := w.Flush(); err != nil {
		return err
	}
	return r.writeVerdict(out)
}

func (r *Result) writeVerdict(w io.Writer) error {
	fmt.Fprintln(w)
	for _, note := range r.Notes {
		fmt.Fprintln(w, "note:", note)
	}
	for _, v := range r.Violations {
		fmt.Fprintf(w, "violation of %s: %s\n", v.Check, v.Detail)
	}
	for _, failure := range r.Failures {
		fmt.Fprintln(w, "failure:", failure)
	}
	_, err := fmt.Fprintln(w, map[bool]string{true: "PASSED", false: "FAILED"}[r.Passed()])
	return err
}

func (c *Cost) writeCost(w io.Writer) {
	last := []string{AllNodes, Generator}
	roles := slices.DeleteFunc(slices.Sorted(maps.Keys(c.Roles)), func(r string) bool { return slices.Contains(last, r) })
	roles = append(roles, last...)
	fmt.Fprint(w, "\ncost\tcores\tMB\tstored per byte\tbusiest loop\twaiting for a core\n")
	for _, role := range roles {
		f := c.Roles[role]
		fmt.Fprintf(w, "  %s\t%.2f\t%.0f\t%.2f\t%.2f\t%.2f\n", role, f.CPUCores, f.RSSMB, f.StoredBytesPerByte, f.BusiestLoop, f.QueuedCores)
	}
	if c.KeptBytesPerByte+c.CrossZoneBytesPerByte > 0 {
		fmt.Fprint(w, "\nfor each saved byte\tkept\tacross zones\n")
		for _, role := range roles[:len(roles)-1] {
			fmt.Fprintf(w, "  %s\t%.2f\t%.2f\n", role, c.Roles[role].KeptBytesPerByte, c.Roles[role].CrossZoneBytesPerByte)
		}
	}
	fmt.Fprint(w, "\nfor each submission\tµs\twakeups\tpreemptions\tread calls\twrite calls\tallocations\tKB allocated"+
		"\tlink messages\n")
	for _, role := range roles {
		f := c.Roles[role]
		fmt.Fprintf(w, "  %s\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\t%.2f\n", role, f.CPUMicros, f.Wakeups,
			f.Preemptions, f.ReadCalls, f.WriteCalls, f.Allocations, f.AllocatedKB, f.Messages)
	}
}

func (s *Service) write(w io.Writer, title string) {
	rows := []Stage{
		{"saved", s.Saved}, {"transaction final", s.TxFinal}, {"bundle final", s.BundleFinal},
		{"hot bundle final", s.HotBundleFinal}, {"four-leg bundle final", s.FourLegFinal}, {"read", s.Read},
	}
	if s.Refused.Count > 0 {
		rows = append(rows, Stage{"those served", s.Served}, Stage{"those refused", s.Refused})
	}
	writeTimes(w, title, rows)
}

func writeTimes(w io.Writer, title string, rows []Stage) {
	rows = slices.DeleteFunc(rows, func(row Stage) bool { return row.Count == 0 })
	if len(rows) > 0 {
		fmt.Fprintf(w, "\n%s\tp50\tp99\tp99.9\tmax\tcount\n", title)
	}
	for _, row := range rows {
		fmt.Fprintf(w, "  %s\t%v\t%v\t%v\t%v\t%d\n", row.Name, row.P50, row.P99, row.P999, row.Max, row.Count)
	}
}

func writeCounts(w io.Writer, title string, counts map[string]int) {
	if len(counts) > 0 {
		fmt.Fprintf(w, "\n%s\n", title)
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(w, "  %s\t%d\n", name, counts[name])
	}
}
