package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/tools/agent"
)

const defaultUnlock, longestUnlock = 15 * time.Minute, 24 * time.Hour

// signer signs with a key that this process has unlocked, or through the key's agent.
type signer struct {
	account client.PublicKey
	sign    func(sig.Hash) (sig.Signature, error)
}

// signer asks for the passphrase unless the key has an agent.
func (k *keyring) signer(ctx context.Context, account client.PublicKey) (signer, error) {
	if e := k.byAccount[account]; e != nil && !e.unlockedUntil().IsZero() {
		return signer{account, func(digest sig.Hash) (sig.Signature, error) {
			signature, err := agent.Of(account).Sign(digest)
			if err != nil {
				err = badInput("%s: %w: unlock it again", e.Name, err)
			}
			return signature, err
		}}, nil
	}
	key, err := k.unlock(ctx, account)
	return signer{account, func(digest sig.Hash) (sig.Signature, error) { return key.Sign(digest), nil }}, err
}

// unlockedUntil is zero unless an agent has the key.
func (e *keyEntry) unlockedUntil() (until time.Time) {
	if e.Kind == kindKey {
		until, _ = agent.Of(e.Account).Until()
	}
	return until
}

func unlockCommand() *cobra.Command {
	var lifetime time.Duration
	cmd := Local(&cobra.Command{
		Use:   "unlock NAME",
		Short: "Give a key's passphrase once, for the commands of the next while",
		Long: "Give a key's passphrase once, for the commands of the next while. A process in the background then signs " +
			"for\nwhatever runs as your user, until the time is up or \"keys lock\". It never gives out the secret.",
		Example: "  harborline keys unlock dana\n  harborline keys unlock dana --for 8h",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		e, err := in.keys.named(args[0])
		switch {
		case system.IsWindows:
			return badInput("Windows has no agent for keys: type the passphrase for each command, or set %s", envPassphrase)
		case err != nil:
			return err
		case e.Kind != kindKey:
			return badInput("%s has no passphrase to give", e.Name)
		case lifetime < time.Second || lifetime > longestUnlock:
			return badInput("--for needs a time from 1s to 24h")
		}
		key, err := in.keys.unlock(in.ctx, e.Account)
		if err != nil {
			return err
		}
		program, err := os.Executable()
		if err != nil {
			return err
		}
		until, command := time.Now().Add(lifetime), exec.Command(program, "keys", "agent")
		command.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, envPassphrase+"=") })
		if err := agent.Start(command, key, until); err != nil {
			return err
		}
		return in.Print(map[string]any{"name": e.Name, "unlocked_until": until}, func(w io.Writer) {
			fmt.Fprintf(w, "%s is unlocked until %s, or until: harborline keys lock\n", e.Name, until.Format(time.DateTime))
		})
	})
	cmd.Flags().DurationVar(&lifetime, "for", defaultUnlock, "how long, up to 24h")
	return cmd
}

func lockCommand() *cobra.Command {
	return Local(&cobra.Command{
		Use: "lock [NAME...]", Short: "Undo unlock, for these keys or for all", Example: "  harborline keys lock",
	}, func(in *Invocation, names []string) error {
		var failures []error
		if len(names) == 0 {
			failures = append(failures, agent.LockAll())
		}
		for _, name := range names {
			e, err := in.keys.named(name)
			if err == nil {
				err = agent.Of(e.Account).Lock()
			}
			failures = append(failures, err)
		}
		if err := errors.Join(failures...); err != nil {
			return err
		}
		return in.Print(map[string]bool{"locked": true}, func(w io.Writer) { fmt.Fprintln(w, "Locked.") })
	})
}

func agentCommand() *cobra.Command {
	return plain(&cobra.Command{
		Use: "agent", Hidden: true, Short: "Hold a key for unlock", Example: "  harborline keys agent  # as unlock runs it",
		Args: cobra.NoArgs,
	}, func(*Invocation, []string) error { return agent.Serve() })
}
