package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
)

// building is the flags of the commands that make a submission.
type building struct {
	from, account, out string
	dryRun, force      bool
	tried              []app.Tried // by the dry run that found the messages
	expires            time.Duration
}

func (b *building) addFlags(cmd *cobra.Command) *cobra.Command {
	flags := cmd.Flags()
	flags.StringVar(&b.from, "from", "", "who signs, unless a leg names another (default $"+envFrom+")")
	flags.StringVar(&b.account, "account", "", "the account for which that key acts (default its own)")
	flags.BoolVar(&b.dryRun, "dry-run", false, "show what would happen now; sign and send nothing")
	flags.StringVar(&b.out, "out", "", "write it to a file for others to sign, and do not send it")
	flags.DurationVar(&b.expires, "expires", 0, "how long it may be ordered (default 1m, or 9m with --out)")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "out")
	addPassFlag(cmd)
	return cmd
}

func callCommand() *cobra.Command {
	var b building
	var memo string
	cmd := Online(&cobra.Command{
		Use:   "call CHAIN CALL [FIELD=VALUE... | JSON | @FILE] [+ CALL ...]",
		Short: "Make a call on one chain, or several that take effect together, and wait for the outcome",
		Example: "  harborline call payments transfer to=bob amount=30 --from alice\n" +
			"  harborline call payments transfer to=bob amount=30 + transfer to=carol amount=1 --from alice\n" +
			"  harborline call cards offer card.edition=alice card.number=7 price=90 --from alice --dry-run",
		Args: cobra.MinimumNArgs(2),
	}, func(in *Invocation, words []string) error {
		calls, err := in.parseCalls(words[1:])
		if err != nil {
			return err
		}
		return b.run(in, &bundleFile{Legs: []fileLeg{{Chain: words[0], Call: calls[0].Call, Args: calls[0].Args, Then: calls[1:], Memo: memo}}})
	})
	cmd.Flags().StringVar(&memo, "memo", "", "text that is signed and stored, but not shown to the chain")
	return b.addFlags(cmd)
}

// parseCalls reads calls with their arguments, and a plus between them.
func (in *Invocation) parseCalls(words []string) (calls []fileCall, _ error) {
	for rest := append(slices.Clip(words), "+"); len(rest) > 0; {
		end := slices.Index(rest, "+")
		if end == 0 {
			return nil, badInput("a + needs a call on each side")
		}
		args, err := in.parseArgs(rest[1:end])
		if err != nil {
			return nil, err
		}
		calls, rest = append(calls, fileCall{rest[0], args}), rest[end+1:]
	}
	return calls, nil
}

func bundleCommand() *cobra.Command {
	var b building
	cmd := Online(&cobra.Command{
		Use:   "bundle FILE",
		Short: "Make calls on several chains that take effect on all or none",
		Long: `Make calls on several chains that take effect on all or none.
FILE is TOML or JSON, or - for standard input:

  signer = "alice"

  [[legs]]
  chain = "payments"
  call = "send"
  args = { send = [{ chain = "points", amount = 50 }] }

  [[legs]]
  chain = "points"
  call = "receive"
  args = { receive = [{ chain = "payments", amount = 50 }] }

A dry run finds the messages between the legs and a deciding leg that works, unless the file gives them.
If a leg fails in it, nothing is sent.`,
		Example: "  harborline bundle deposit.toml\n  harborline bundle swap.toml --from alice --out swap.json",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		text, err := in.readText(args[0])
		if err != nil {
			return err
		}
		file, err := parseBundleFile(args[0], text)
		if err != nil {
			return err
		}
		return b.run(in, file)
	})
	cmd.Flags().BoolVar(&b.force, "force", false, "go on even if a leg fails in the dry run")
	return b.addFlags(cmd)
}

// refuseEmpty keeps a flag whose shell variable is unset from standing for its default, such as another signer.
func (in *Invocation) refuseEmpty(flags ...string) error {
	for _, name := range flags {
		if flag := in.cmd.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return badInput("--%s is empty: give it a value, or leave it out", name)
		}
	}
	return nil
}

func (b *building) run(in *Invocation, file *bundleFile) error {
	if b.expires < 0 {
		return badInput("--expires must be positive")
	}
	if err := in.refuseEmpty("from", "out"); err != nil {
		return err
	}
	file.Signer, file.Account = cmp.Or(b.from, file.Signer, os.Getenv(envFrom)), cmp.Or(b.account, file.Account)
	draft, err := in.draft(file)
	if err != nil {
		return err
	}
	s, err := client.Build(in.client.Network(), draft)
	if err != nil {
		return err
	}
	if len(file.Legs) == 1 && b.dryRun {
		return in.dryRun(s)
	}
	if len(file.Legs) > 1 && (!b.force || b.dryRun || file.Messages == nil) {
		mayFail := b.force || (b.out != "" && file.Messages != nil) // an offer may be for a state that is yet to come
		switch _, run, err := in.client.Prepare(in.ctx, draft); {
		case run != nil && (b.dryRun || (run.Failure() >= 0 && !mayFail)):
			return in.printDryRun(s, run)
		case run != nil:
			if draft.Messages == nil {
				b.tried = run.Legs
			}
			draft.Messages, draft.Decider = run.Messages, run.Decider
		case client.CodeOf(err) != client.CodeTooLarge:
			return err
		case file.Messages == nil:
			return fmt.Errorf("%w\nList the messages in the file, or write messages = [] if there are none", err)
		case b.dryRun:
			return err
		}
	}
	return b.finish(in, draft, s.Unsigned(), file.Signer)
}

// finish sets the expiry only once the keys are unlocked, since a prompt may take any time.
func (b *building) finish(in *Invocation, draft client.Draft, signers []client.PublicKey, from string) error {
	lifetime := b.expires
	if b.out != "" {
		signers, lifetime = ownOf(in, signers, from), cmp.Or(lifetime, in.client.Network().Params.Lifetime()*9/10)
	}
	for _, signer := range signers {
		if !in.keys.canSign(signer) {
			return badInput("the key of %s is not here: write it to a file with --out, for them to sign",
				in.keys.nameOf(signer))
		}
	}
	keys := make([]signer, len(signers))
	for i, account := range signers {
		var err error
		if keys[i], err = in.keys.signer(in.ctx, account); err != nil {
			return err
		}
	}
	n := in.client.Network()
	draft.Expiry = client.Now(n).Add(cmp.Or(lifetime, min(client.DefaultLifetime, n.Params.Lifetime()/2)))
	s, err := client.Build(n, draft)
	if err != nil {
		return err
	}
	if b.out == "" {
		return b.send(in, s, keys, draft.Legs, draft.Expiry)
	}
	// Nobody knows when a file will be sent, so it has no place in its signers' order.
	for _, key := range keys {
		if err := s.SignAt(client.Position{}, key.account, key.sign); err != nil {
			return err
		}
	}
	return in.save(s, b.out)
}

// send has each signer sign in its own lane, and waits for its turn there.
func (b *building) send(in *Invocation, s *client.Submission, keys []signer, legs []client.Leg, expiry time.Time) (err error) {
	n, calls := in.client.Network(), map[client.PublicKey]laneCall{}
	givesUp := time.Now().Add(2 * min(in.timeout, expiry.Sub(client.Now(n))/2)) // one timeout for its turn, and one for its outcome
	for _, leg := range legs {
		calls[leg.Signer] = laneCall{Chains: append(calls[leg.Signer].Chains, n.ID.String()+"/"+leg.Chain), Expiry: expiry, GivesUp: givesUp}
	}
	turn, stop := context.WithTimeoutCause(in.ctx, in.timeout, &failure{
		Code: string(client.CodeOutOfOrder), exit: exitRefused, Retryable: true,
		Message: "earlier commands of its signer still run\nNothing was sent, so running it again is safe.",
	})
	defer stop()
	lanes, err := takeLanes(turn, calls, client.Now(n))
	if err != nil {
		return err
	}
	defer func() {
		ctx, stop := context.WithTimeout(in.ctx, in.timeout)
		defer stop()
		open, noted := err != nil && slices.Contains([]int{exitUnknown, exitDeclined}, failureOf(err).exit), true
		for _, lane := range lanes {
			lane.release(ctx, open)
			noted = noted && lane.noted
		}
		if open && !noted {
			err = fmt.Errorf("%w\nYour cache folder cannot be written, so it can still run after its signer's later commands", err)
		}
	}()
	for _, key := range keys {
		if err := s.SignAt(lanes[key.account].At, key.account, key.sign); err != nil {
			return err
		}
	}
	for _, lane := range lanes {
		if err := lane.awaitTurn(turn); err != nil {
			return err
		}
	}
	return in.submitAndTell(s, b.tried, func(client.Place) {
		for _, lane := range lanes {
			lane.endTurn()
		}
	})
}

// ownOf keeps the one signer who is making an offer, if their key is here.
func ownOf(in *Invocation, signers []client.PublicKey, from string) []client.PublicKey {
	own, _ := in.keys.account(from)
	for _, signer := range signers {
		if signer == own && in.keys.canSign(own) {
			return []client.PublicKey{own}
		}
	}
	return nil
}
