package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
)

type pageView struct {
	Outcomes []watchedView `json:"outcomes"`
	Next     string        `json:"next"`
	More     bool          `json:"more"`
	Slot     client.Slot   `json:"slot"`
}

func historyCommand() *cobra.Command {
	var options client.HistoryOptions
	cmd := observable(&cobra.Command{
		Use:   "history CHAIN [ACCOUNT]",
		Short: "List a page of a chain's outcomes and events, or of one account's, verified and without gaps",
		Example: "  harborline history payments bob\n" +
			"  harborline history payments bob --oldest-first --cursor 1200 --limit 100 --json",
		Args: cobra.RangeArgs(1, 2),
	}, "", func(in *Invocation, args []string) (err error) {
		if err := in.checkChain(args[0]); err != nil {
			return err
		}
		if options.Account, err = in.optionalAccount(args[1:]); err != nil {
			return err
		}
		page, err := in.reader().History(in.ctx, args[0], options)
		if err != nil {
			return err
		}
		return in.printPage(args[0], page)
	})
	cmd.Flags().StringVar(&options.Cursor, "cursor", "", "go on from an earlier page's cursor, or from a slot")
	cmd.Flags().IntVar(&options.Limit, "limit", 20, "the most outcomes to list, up to 100")
	cmd.Flags().BoolVar(&options.OldestFirst, "oldest-first", false, "go forwards in time")
	return cmd
}

// optionalAccount returns zeros if there is no argument, which to the client stands for all accounts.
func (in *Invocation) optionalAccount(args []string) (account client.PublicKey, err error) {
	if len(args) == 0 {
		return account, nil
	}
	if account, err = in.keys.account(args[0]); err == nil && account == (client.PublicKey{}) {
		err = badInput("the account is all zeros, which is nobody's: leave it out to list all outcomes")
	}
	return account, err
}

func (in *Invocation) printPage(chain string, page *client.Page) error {
	v := pageView{Outcomes: []watchedView{}, Next: page.Next, More: page.More, Slot: page.Slot}
	for _, o := range page.Outcomes {
		v.Outcomes = append(v.Outcomes, viewWatched(chain, o))
	}
	return in.Print(v, func(w io.Writer) {
		for _, o := range v.Outcomes {
			in.writeWatched(w, o)
		}
		standing := "Verified."
		if in.observer != nil {
			standing = "This is the observer's word."
		}
		if v.More {
			fmt.Fprintf(w, "%s For more, add: --cursor %s\n", standing, v.Next)
		} else {
			fmt.Fprintf(w, "%s There is no more, as of slot %d.\n", standing, v.Slot)
		}
	})
}
