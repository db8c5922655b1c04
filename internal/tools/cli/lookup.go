package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxLookups is how many chains are asked at once about an id.
const maxLookups = 16

func parseID(text string) (id client.ID, _ error) {
	if id.UnmarshalText([]byte(text)) != nil {
		return id, badInput("%q is not an id, which has 64 hex digits", text)
	}
	return id, nil
}

func lookupCommand() *cobra.Command {
	return Online(&cobra.Command{
		Use:     "lookup ID [CHAIN...]",
		Short:   "Show the verified outcome of a submission, asking the named chains or all",
		Example: "  harborline lookup $ID\n  harborline lookup $ID payments",
		Args:    cobra.MinimumNArgs(1),
	}, func(in *Invocation, args []string) error {
		id, err := parseID(args[0])
		if err != nil {
			return err
		}
		outcome, err := in.lookup(id, args[1:])
		if err != nil {
			return err
		}
		v := viewOutcome(outcome)
		if v.Stages = in.stagesOf(id); !v.Time.IsZero() {
			return in.printOutcome(v, ", at "+v.Time.Format(time.RFC3339))
		}
		return in.printOutcome(v, "")
	})
}

// lookup gives an id's outcome. A commit needs the word of each of the submission's chains or, if chains are named, of
// those among them.
func (in *Invocation) lookup(id client.ID, named []string) (*client.Outcome, error) {
	for _, chain := range named {
		if _, err := in.chainID(chain); err != nil {
			return nil, err
		}
	}
	confirm := func(said *client.Outcome) (*client.Outcome, error) { return in.confirmCommit(said, named) }
	switch len(named) {
	case 0:
		return in.searchAll(id, confirm)
	case 1:
		return in.search(id, named, anyWord)
	}
	return in.search(id, named, confirm)
}

// searchAll says that no chain knows an id only by a registry that is as new as their denials.
func (in *Invocation) searchAll(id client.ID, confirm func(*client.Outcome) (*client.Outcome, error)) (*client.Outcome, error) {
	for asked := 0; ; {
		chains := in.chainNames()
		outcome, err := in.search(id, chains[asked:], confirm)
		if asked = len(chains); client.CodeOf(err) != client.CodeNotFound {
			return outcome, err
		}
		if _, err := in.refresh(); err != nil {
			return nil, err
		}
		if in.client.Network().ChainCount() == asked {
			return nil, cmp.Or(in.old, err)
		}
	}
}

func anyWord(said *client.Outcome) (*client.Outcome, error) { return said, nil }

// search asks each chain apart, since an id does not tell its chains. One chain's commit counts if confirm bears it out.
func (in *Invocation) search(
	id client.ID, chains []string, confirm func(*client.Outcome) (*client.Outcome, error),
) (_ *client.Outcome, err error) {
	outcomes, errs := make([]*client.Outcome, len(chains)), make([]error, len(chains))
	var group errgroup.Group
	group.SetLimit(maxLookups)
	for i, chain := range chains {
		group.Go(func() error {
			outcomes[i], errs[i] = in.client.Lookup(in.ctx, id, chain)
			return nil
		})
	}
	_ = group.Wait()
	for i, outcome := range outcomes {
		if (outcome != nil && !outcome.Committed()) || client.CodeOf(errs[i]) == client.CodeForfeited { // which is proven for all its chains
			return outcome, errs[i]
		}
	}
	for i, outcome := range outcomes {
		switch code := client.CodeOf(errs[i]); {
		case outcome != nil:
			confirmed, doubt := confirm(outcome)
			if doubt == nil {
				return confirmed, nil
			} else if client.CodeOf(doubt) != client.CodeNotFound {
				err = doubt
			}
		case code == client.CodePending:
			err = errs[i]
		case code != client.CodeNotFound:
			err = cmp.Or(err, errs[i])
		}
	}
	return nil, cmp.Or(err, error(&client.Error{Code: client.CodeNotFound, Message: "the gateways say that " +
		"no chain that was asked knows this id. It may still be ordered until it expires"}))
}

// confirmCommit reads a submission where one chain says that it committed, and asks its chains: all of them, or
// those among some.
func (in *Invocation) confirmCommit(said *client.Outcome, among []string) (*client.Outcome, error) {
	if chain, _ := in.chainID(said.Legs[0].Chain); wire.IsScheduled(said.ID, chain, said.Legs[0].Place) {
		return said, nil // it has no submission, and no other chain
	}
	if proof.GivenUpAt(in.ctx, in.client.Network(), said.Place, in.client.Overview) {
		return nil, takeWord(said, &client.Error{
			Code: client.CodeOutcomeUnknown, Message: "its batch was given up, so the id no longer tells which chains it has",
		})
	}
	s, err := in.client.Fetch(in.ctx, said.ID, said.Place, said.Legs[0].Chain)
	if err == nil {
		legs := slices.DeleteFunc(s.Draft().Legs, func(leg client.Leg) bool {
			return len(among) > 0 && !slices.Contains(among, leg.Chain)
		})
		var chains []string
		for _, leg := range legs {
			chains = append(chains, leg.Chain)
		}
		var outcome *client.Outcome
		if outcome, err = in.client.Lookup(in.ctx, said.ID, chains...); err == nil {
			for i := 0; outcome.Committed() && i < len(legs); i++ {
				shown, call := &outcome.Legs[i], wire.Call{Signer: cmp.Or(legs[i].Account, legs[i].Signer), Method: legs[i].Method}
				shown.Signer, shown.Method = errand.Actor(call, shown.Events), call.Method
			}
			return outcome, nil
		}
	}
	if client.CodeOf(err) == client.CodeNotFound { // which must not pass for "never ordered"
		err = &client.Error{Code: client.CodeOutcomeUnknown, Message: "the chains and storage do not agree on it: " + err.Error()}
	}
	return nil, takeWord(said, err)
}

func takeWord(said *client.Outcome, err error) error {
	return fmt.Errorf("%w\n%s says that it committed. To take that chain's word: harborline lookup %s %[2]s",
		err, said.Legs[0].Chain, said.ID)
}

func fetchCommand() *cobra.Command {
	var place client.Place
	var out string
	cmd := Online(&cobra.Command{
		Use:   "fetch ID",
		Short: "Rebuild a saved submission from storage, and verify that it was ordered",
		Long: "Rebuild a saved submission from storage, and verify that it was ordered.\n" +
			"Its place is looked up, unless --slot and --batch give it. Then no executor is needed.",
		Example: "  harborline fetch $ID\n  harborline fetch $ID --slot 812 --batch 0 --out saved.json",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		s, err := in.fetch(args[0], &place)
		if err == nil && out != "" {
			err = in.writeSigned(s, out)
		}
		if err != nil {
			return err
		}
		v := struct {
			submissionView
			Place      placeView `json:"place"`
			Submission []byte    `json:"submission"`
		}{in.viewSubmission(s), placeView(place), s.Bytes()}
		return in.Print(v, func(w io.Writer) {
			fmt.Fprintf(w, "Saved in slot %d, batch %d: %d bytes, verified.\n", place.Slot, place.Batch, len(s.Bytes()))
			in.writeSubmission(w, v.submissionView)
		})
	})
	cmd.Flags().Uint64Var((*uint64)(&place.Slot), "slot", 0, "the slot that ordered it")
	cmd.Flags().Uint16Var(&place.Batch, "batch", 0, "its batch in that slot")
	cmd.Flags().StringVar(&out, "out", "", "also write it to a file, for show or send")
	cmd.MarkFlagsRequiredTogether("slot", "batch")
	return cmd
}

// fetch fills in the place if it is zero.
func (in *Invocation) fetch(text string, place *client.Place) (*client.Submission, error) {
	id, err := parseID(text)
	if err != nil {
		return nil, err
	}
	if place.Slot == 0 {
		var s *client.Submission
		held := func(said *client.Outcome) (_ *client.Outcome, err error) { // one chain's word will do, if storage agrees
			s, err = in.client.Fetch(in.ctx, id, said.Legs[0].Place, said.Legs[0].Chain)
			return said, err
		}
		outcome, err := in.searchAll(id, held)
		if err != nil {
			return nil, err
		}
		if *place = outcome.Place; len(outcome.Legs) > 0 {
			if *place = outcome.Legs[0].Place; !outcome.Committed() {
				_, err = held(outcome)
			}
			return s, err
		}
	}
	batch, err := in.client.FetchBatch(in.ctx, *place)
	for _, s := range batch {
		if s.ID() == id {
			return s, nil
		}
	}
	return nil, cmp.Or(err,
		error(&client.Error{Code: client.CodeNotFound, Message: "that batch does not hold this id"}))
}
