package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
)

func keysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Keep keys under a passphrase, and give names to accounts",
		Long: "Keys are kept in $" + envKeys + ", or else in harborline/keys under the user's configuration folder.\n" +
			"A passphrase comes from $" + envPassphrase + ", or else from a prompt.",
		Example: "  harborline keys new dana",
	}
	add := func(use, short, example string, args int, run func(*Invocation, []string) error) {
		cmd.AddCommand(Local(&cobra.Command{
			Use: use, Short: short, Example: "  harborline keys " + example, Args: cobra.ExactArgs(args),
		}, run))
	}
	add("new NAME", "Make a key", "new dana", 1, func(in *Invocation, args []string) error {
		return in.printEntry(in.keys.addKey(in.ctx, args[0], client.GenerateKey()))
	})
	add("import NAME", "Keep the secret that is on standard input", "import dana < secret.txt", 1, importKey)
	add("export NAME", "Print a key's secret, unencrypted", "export dana > secret.txt", 1, exportKey)
	add("add NAME ACCOUNT", "Name somebody else's account", "add erin $ACCOUNT", 2, addContact)
	add("show NAME", "Print a name's account", "show dana", 1, showKey)
	add("list", "List the names", "list", 0, listKeys)
	add("remove NAME", "Forget the name of somebody else's account", "remove erin", 1, removeContact)
	cmd.AddCommand(unlockCommand(), lockCommand(), agentCommand())
	return cmd
}

func (in *Invocation) printEntry(e *keyEntry, err error) error {
	if err != nil {
		return err
	}
	return in.Print(e, func(w io.Writer) { fmt.Fprintln(w, e.Account) })
}

func importKey(in *Invocation, args []string) error {
	text, err := in.readText("-")
	if err != nil {
		return err
	}
	key, err := readSeed(bytes.NewReader(text))
	if err != nil {
		return err
	}
	return in.printEntry(in.keys.addKey(in.ctx, args[0], key))
}

func exportKey(in *Invocation, args []string) error {
	key, err := in.Key(args[0])
	if err != nil {
		return err
	}
	secret, _ := key.Seed().MarshalText()
	return in.Print(map[string]any{"account": key.Public(), "secret": string(secret)}, func(w io.Writer) {
		fmt.Fprintf(w, "%s\n", secret)
	})
}

func addContact(in *Invocation, args []string) error {
	account, err := in.keys.account(args[1])
	if err != nil {
		return err
	}
	return in.printEntry(in.keys.addContact(args[0], account))
}

func (k *keyring) named(name string) (*keyEntry, error) {
	if e := k.byName[name]; e != nil {
		return e, nil
	}
	return nil, badInput("there is no name %q; there are %s", name, someOf(k.names()))
}

func showKey(in *Invocation, args []string) error { return in.printEntry(in.keys.named(args[0])) }

func listKeys(in *Invocation, _ []string) error {
	entries := []*keyEntry{}
	for _, name := range in.keys.names() {
		e := in.keys.byName[name]
		e.UnlockedUntil = e.unlockedUntil()
		entries = append(entries, e)
	}
	return in.Print(entries, func(w io.Writer) {
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		for _, e := range entries {
			var note string
			if !e.UnlockedUntil.IsZero() {
				note = "  unlocked until " + e.UnlockedUntil.Format(time.DateTime)
			}
			fmt.Fprintf(table, "%s\t%s\t%s%s\n", e.Name, e.Kind, e.Account, note)
		}
		_ = table.Flush()
	})
}

func removeContact(in *Invocation, args []string) error {
	e, err := in.keys.named(args[0])
	switch {
	case err != nil:
		return err
	case e.Kind == kindLocal:
		return badInput("%s belongs to the local network", e.Name)
	case e.Kind == kindKey:
		return badInput("%s has a secret, which cannot be got back: to lose it, delete %s first",
			e.Name, in.keys.path(e.Name, secretSuffix))
	}
	return in.printEntry(e, os.Remove(in.keys.path(e.Name, accountSuffix)))
}
