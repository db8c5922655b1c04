package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/client"
)

func accountCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "account",
		Short:   "Show and change the keys that may act for an account",
		Example: "  harborline account add paper --role recovery --from dana\n  harborline account show dana",
	}
	cmd.AddCommand(accountShowCommand(), accountAddCommand(), accountSessionCommand(), accountRemoveCommand(), accountReplaceCommand())
	return cmd
}

type chainKeys struct {
	Chain string      `json:"chain"`
	Keys  []app.Grant `json:"keys"`
}

func accountShowCommand() *cobra.Command {
	var named []string
	cmd := Online(&cobra.Command{
		Use:     "show ACCOUNT",
		Short:   "List an account's keys on each chain, verified",
		Example: "  harborline account show dana",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		account, err := in.keys.account(args[0])
		if err != nil {
			return err
		}
		chains, err := in.chainsWithKeys(named)
		if err != nil {
			return err
		}
		all, missed := make([]chainKeys, len(chains)), leftOut{}
		answers := askEach(chains, func(i int) error {
			grants, err := in.client.Keys(in.ctx, account, chains[i])
			if err == nil {
				all[i] = chainKeys{chains[i], grants[0]}
			}
			return err
		})
		if len(missed.sift(answers, len(chains), false)) == 0 {
			return missed[chains[0]]
		}
		all = slices.DeleteFunc(all, func(c chainKeys) bool { return c.Chain == "" })
		return cmp.Or(in.Print(all, func(w io.Writer) { in.writeKeys(w, all) }), missed.failure())
	})
	cmd.Flags().StringSliceVar(&named, "chains", nil, chainsUsage)
	return cmd
}

func (in *Invocation) writeKeys(w io.Writer, all []chainKeys) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CHAIN\tKEY\tROLE")
	for _, chain := range all {
		for _, g := range chain.Keys {
			role := string(g.Role)
			if g.Role == app.SessionKey {
				role += fmt.Sprintf(": may call %s and spend %d more", strings.Join(g.Methods, ", "), g.Spend)
				for _, asset := range slices.Sorted(maps.Keys(g.SpendAssets)) {
					role += fmt.Sprintf(", %d of %s", g.SpendAssets[asset], asset)
				}
				if g.Period > 0 {
					role += fmt.Sprintf(", anew every %v", time.Duration(g.Period)*time.Second)
				}
				for i, p := range g.Payees {
					role += fmt.Sprintf("%s %s@%s", []string{", only to", " or"}[min(i, 1)], in.keys.nameOf(p.Account), chainName(in.client.Network(), p.Chain))
				}
				role += ", until " + time.Unix(g.Expires, 0).UTC().Format(time.RFC3339)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\n", chain.Chain, in.keys.nameOf(g.Key), safe(role))
		}
	}
	_ = table.Flush() // w is a buffer
}

// keyChanging is the flags of a command that changes an account's keys.
type keyChanging struct {
	building
	chains  []string
	named   bool // by --chains
	plan    app.KeyChange
	change  string // the plan in JSON
	revokes bool
	done    []string // the chains that have it
}

// changingKeys makes such a command. Its arguments are keys.
func changingKeys(cmd *cobra.Command, plan func(*Invocation, *keyChanging, []client.PublicKey) (app.KeyChange, error)) *cobra.Command {
	k := new(keyChanging)
	cmd.Flags().StringSliceVar(&k.chains, "chains", nil, chainsUsage)
	return k.addFlags(Online(cmd, func(in *Invocation, args []string) (err error) {
		keys := make([]client.PublicKey, len(args))
		for i := 0; i < len(args) && err == nil; i++ {
			keys[i], err = in.keys.account(args[i])
		}
		if err != nil {
			return err
		}
		k.named = len(k.chains) > 0
		if k.chains, err = in.chainsWithKeys(k.chains); err != nil {
			return err
		}
		change, err := plan(in, k, keys)
		if err != nil {
			return err
		}
		var text strings.Builder
		if err := encodeJSON(&text, change); err != nil {
			return err
		}
		k.plan = change
		if k.change, k.revokes = text.String(), change.RemoveAll || len(change.Remove) > 0; k.named {
			return k.sendToNamed(in)
		}
		return k.sendWhereItWorks(in)
	}))
}

func accountAddCommand() *cobra.Command {
	var role string
	cmd := changingKeys(&cobra.Command{
		Use:   "add KEY --role owner|recovery",
		Short: "Give an account a further owner, or a recovery key",
		Long: "Give an account a further owner, or a recovery key. A recovery key can take the account over, and only a recovery key can\n" +
			"remove it or add another.",
		Example: "  harborline account add phone --role owner --from dana\n  harborline account add paper --role recovery --from dana",
		Args:    cobra.ExactArgs(1),
	}, func(_ *Invocation, _ *keyChanging, keys []client.PublicKey) (none app.KeyChange, _ error) {
		if app.Role(role) != app.OwnerKey && app.Role(role) != app.RecoveryKey {
			return none, badInput("--role is owner or recovery. For a limited key, see: harborline account session --help")
		}
		return app.KeyChange{Add: []app.Grant{{Key: keys[0], Role: app.Role(role)}}}, nil
	})
	cmd.Flags().StringVar(&role, "role", "", "owner or recovery")
	return cmd
}

// payee reads ACCOUNT or ACCOUNT@CHAIN.
func (in *Invocation) payee(text string) (p app.Payee, err error) {
	account, chain, elsewhere := strings.Cut(text, "@")
	if p.Account, err = in.keys.account(account); err == nil && elsewhere {
		p.Chain, err = in.chainID(chain)
	}
	return p, err
}

func accountSessionCommand() *cobra.Command {
	grant, life := app.Grant{Role: app.SessionKey}, time.Duration(0)
	var assets map[string]int64
	var payees []string
	var period time.Duration
	cmd := changingKeys(&cobra.Command{
		Use:     "session KEY --chains CHAINS --methods CALLS",
		Short:   "Let a key make some calls for an account, for a while and up to a cap",
		Example: "  harborline account session game --chains cards,payments --methods buy_in,send --spend 500 --for 2h --from dana",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, k *keyChanging, keys []client.PublicKey) (none app.KeyChange, _ error) {
		if life < time.Second || life > app.MaxSession {
			return none, badInput("--for needs a time from 1s to %v", app.MaxSession)
		}
		grant.SpendAssets = map[string]uint64{}
		for asset, most := range assets {
			if _, err := bank.Asset(asset).Home(); (err != nil && asset != cards.Cap) || most < 0 {
				return none, badInput("--spend-asset takes an asset and a cap, named as usd@2=500")
			}
			grant.SpendAssets[asset] = uint64(most)
		}
		if grant.Period = int64(period / time.Second); period%time.Second != 0 || period < 0 || period > app.MaxSession {
			return none, badInput("--every needs whole seconds, up to %v", app.MaxSession)
		}
		for _, text := range payees {
			payee, err := in.payee(text)
			if err != nil {
				return none, err
			}
			grant.Payees = append(grant.Payees, payee)
		}
		grant.Key, grant.Expires = keys[0], client.Now(in.client.Network()).Add(life).Unix()
		return app.KeyChange{Add: []app.Grant{grant}}, in.checkMethods(k.chains, grant.Methods)
	})
	cmd.Flags().StringSliceVar(&grant.Methods, "methods", nil, "the calls that it may make, with commas")
	cmd.Flags().Uint64Var(&grant.Spend, "spend", 0, "the most that it may spend on each of the chains")
	cmd.Flags().StringToInt64Var(&assets, "spend-asset", nil, "the same for assets, as usd@2=500, with commas")
	cmd.Flags().DurationVar(&period, "every", 0, "make those caps for each period of this length")
	cmd.Flags().StringSliceVar(&payees, "payees", nil, "the only accounts that it may pay, with commas; ACCOUNT@CHAIN is one on another chain")
	cmd.Flags().DurationVar(&life, "for", time.Hour, "how long it lasts")
	cmd.Flags().Lookup("chains").Usage = "the chains, with commas"
	for _, name := range []string{"chains", "methods"} {
		_ = cmd.MarkFlagRequired(name) // it has been declared
	}
	return cmd
}

// checkMethods wants each to be a call of one of the chains.
func (in *Invocation) checkMethods(chains, methods []string) error {
	var calls []string
	for _, chain := range chains {
		if err := in.describe(chain); err != nil {
			return err
		}
		calls = append(calls, methodNames(in.described[chain].Calls)...)
	}
	slices.Sort(calls)
	for _, method := range methods {
		if !slices.Contains(calls, method) && method != app.AnswerCall {
			return badInput("none of those chains has the call %q; they have %s", method, someOf(slices.Compact(calls)))
		}
	}
	return nil
}

func accountRemoveCommand() *cobra.Command {
	return changingKeys(&cobra.Command{
		Use:     "remove KEY...",
		Short:   "Revoke some of an account's keys",
		Example: "  harborline account remove game --from dana",
		Args:    cobra.MinimumNArgs(1),
	}, func(_ *Invocation, _ *keyChanging, keys []client.PublicKey) (app.KeyChange, error) {
		return app.KeyChange{Remove: keys}, nil
	})
}

func accountReplaceCommand() *cobra.Command {
	return changingKeys(&cobra.Command{
		Use:   "replace KEY",
		Short: "Make a key an account's only owner, and end all its sessions, as after a loss or a theft",
		Example: "  harborline account replace dana2 --from dana\n" +
			"  harborline account replace dana2 --account dana --from paper",
		Args: cobra.ExactArgs(1),
	}, func(in *Invocation, _ *keyChanging, keys []client.PublicKey) (none app.KeyChange, _ error) {
		if !in.keys.canSign(keys[0]) { // one wrong digit would lose the account
			return none, badInput("the key of %s is not here. Add it as an owner, and have it sign the replacement itself", in.keys.nameOf(keys[0]))
		}
		return app.KeyChange{RemoveAll: true, Add: []app.Grant{{Key: keys[0], Role: app.OwnerKey}}}, nil
	})
}
