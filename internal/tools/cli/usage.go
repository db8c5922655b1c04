package cli

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/audit"
)

const usageParallel = 32

// periods give the start of a time's period.
var periods = map[string]func(time.Time) time.Time{
	"hour":  func(t time.Time) time.Time { return t.Truncate(time.Hour) },
	"day":   func(t time.Time) time.Time { return t.Truncate(24 * time.Hour) },
	"month": func(t time.Time) time.Time { return time.Date(t.Year(), t.Month(), 1, 0, 0, 0, 0, time.UTC) },
}

// usageView is what "usage --json" shows.
type usageView struct {
	FromSlot  client.Slot      `json:"from_slot"`
	ToSlot    client.Slot      `json:"to_slot"`
	BytesOnly bool             `json:"bytes_only,omitempty"`
	Rows      []audit.UsageRow `json:"rows"`
}

type usageFlags struct {
	since, until, by string
	bytesOnly        bool
}

func usageCommand() *cobra.Command {
	var f usageFlags
	cmd := Online(&cobra.Command{
		Use:   "usage [CHAIN]",
		Short: "Add up the log's bytes and submissions by period, chain and gateway, verified",
		Long: "Add up the log's bytes and submissions by period, chain and gateway. It trusts only the genesis file, so an operator\n" +
			"and a chain's owner come to the same figures. A time is a date in UTC, a time as in RFC 3339, or an age such as 2h.",
		Example: "  harborline usage\n  harborline usage tickets --since 2030-01-01 --until 2030-02-01 --by month --bytes-only --json",
		Args:    cobra.MaximumNArgs(1),
	}, f.run)
	cmd.Flags().StringVar(&f.since, "since", "1h", "the first time that counts")
	cmd.Flags().StringVar(&f.until, "until", "", "the first time that no longer counts (default now)")
	cmd.Flags().StringVar(&f.by, "by", "day", "the period of a row, in UTC: hour, day or month")
	cmd.Flags().BoolVar(&f.bytesOnly, "bytes-only", false, "read only the slots, and not the data that tells the submissions")
	return cmd
}

func (f *usageFlags) run(in *Invocation, args []string) error {
	q := audit.UsageQuery{PeriodOf: periods[f.by], BytesOnly: f.bytesOnly, Parallel: usageParallel}
	if q.PeriodOf == nil {
		return badInput("--by is hour, day or month, and not %q", f.by)
	}
	newest, err := in.refresh()
	if err == nil && len(args) > 0 {
		q.Chain, err = in.chainID(args[0])
	}
	if err == nil {
		q.From, q.To, err = f.slots(in, newest)
	}
	if err != nil {
		return err
	}
	v := usageView{FromSlot: q.From, ToSlot: q.To, BytesOnly: q.BytesOnly}
	if v.Rows, err = audit.Usage(in.ctx, in.client, q); err != nil {
		return err
	}
	if err = in.Print(v, v.write); q.To == newest {
		return in.failIfOld(err)
	}
	return err
}

// slots returns the first and the last slot between the two times.
func (f *usageFlags) slots(in *Invocation, newest client.Slot) (first, last client.Slot, _ error) {
	now := client.Now(in.client.Network())
	since, err := pastTime("since", f.since, now)
	if err != nil {
		return 0, 0, err
	}
	if first, err = audit.FirstSlotFrom(in.ctx, in.client, newest, since); err != nil || f.until == "" {
		return first, newest, err
	}
	until, err := pastTime("until", f.until, now)
	if err != nil {
		return 0, 0, err
	} else if !until.After(since) {
		return 0, 0, badInput("--until must be later than --since, which is %s", since.UTC().Format(time.RFC3339))
	}
	end, err := audit.FirstSlotFrom(in.ctx, in.client, newest, until)
	return first, end - 1, err
}

func pastTime(flag, text string, now time.Time) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return now.Add(-age), nil
	}
	for _, form := range []string{time.DateOnly, time.RFC3339} {
		if t, err := time.Parse(form, text); err == nil {
			return t, nil
		}
	}
	return time.Time{}, badInput("--%s needs a time such as 2030-01-31, 2030-01-31T12:00:00Z or 24h, and not %q", flag, text)
}

func (v *usageView) write(w io.Writer) {
	if len(v.Rows) == 0 {
		fmt.Fprintln(w, "Verified. The log has nothing in that time.")
		return
	}
	table, heading := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), "PERIOD (UTC)\tCHAIN\tGATEWAY\tBYTES"
	if !v.BytesOnly {
		heading += "\tSUBMISSIONS\tUNSPONSORED"
	}
	fmt.Fprintln(table, heading)
	for _, row := range v.Rows {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d", row.Period.Format("2006-01-02 15:04"), row.Chain, row.Gateway, row.Bytes)
		if !v.BytesOnly {
			fmt.Fprintf(table, "\t%d\t%d", row.Submissions, row.Unsponsored)
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // w is a buffer
	fmt.Fprintf(w, "Verified, for slots %d to %d.\n", v.FromSlot, v.ToSlot)
	if slices.ContainsFunc(v.Rows, func(row audit.UsageRow) bool { return row.Unsponsored > 0 }) {
		fmt.Fprintln(w, "A gateway should have refused its unsponsored submissions. It is faulty, or it lies.")
	}
}
