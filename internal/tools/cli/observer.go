package cli

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/observer"
)

// ObserverCommands are "observe" and "replay", with a node's exit statuses.
func ObserverCommands(program observer.Program) []*cobra.Command {
	commands := observer.Commands(program)
	for _, cmd := range commands {
		run := cmd.RunE
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			err := run(cmd, args)
			if status := observer.ExitStatus(err); status > exitFailed {
				return &failure{Code: "failed", Message: err.Error(), exit: status}
			}
			return err
		}
	}
	return commands
}

// bundled is the program of the applications that come with Harborline.
var bundled = observer.Program{Versions: func(name string) ([]*app.Application, error) {
	application, err := apps.Named(name)
	if err != nil {
		return nil, fmt.Errorf("%w, or give this command to the chain's own program", err)
	}
	return []*app.Application{application}, nil
}}

// reader is a client, or an observer in its place.
type reader interface {
	Read(context.Context, client.ReadOptions, ...client.Query) (*client.Snapshot, error)
	History(context.Context, string, client.HistoryOptions) (*client.Page, error)
	Describe(context.Context, ...string) ([]app.Description, error)
}

func (in *Invocation) reader() reader {
	if in.observer != nil {
		return in.observer
	}
	return in.client
}

// checkChain leaves it to an observer to refuse a chain that it does not have.
func (in *Invocation) checkChain(name string) (err error) {
	if in.observer == nil {
		_, err = in.chainID(name)
	}
	return err
}

// observable is Online for a command that asks only an observer, if --observer names one.
func observable(cmd *cobra.Command, byDefault string, run func(in *Invocation, args []string) error) *cobra.Command {
	url := cmd.Flags().String("observer", byDefault, "the URL of an observer to ask, on whose word the answer then rests")
	return remote(cmd, func(in *Invocation, args []string) error {
		if *url == "" {
			return in.online(run, args)
		}
		options, err := in.clientOptions()
		if err != nil {
			return err
		}
		if in.observer, err = client.NewObserver(*url, options); err != nil {
			return badInput("--observer: %w", err)
		}
		defer in.observer.Close()
		if err = run(in, args); client.CodeOf(err) == client.CodeUnavailable {
			return &failure{
				Code: string(client.CodeUnavailable), Retryable: true, exit: exitUnavailable,
				Message: err.Error() + "\nIs the observer at " + *url + " running, and can it reach the network? One is started with: harborline observe CHAIN",
			}
		}
		return err
	})
}

type changesView struct {
	Restart bool        `json:"restart,omitempty"`
	Lost    bool        `json:"lost,omitempty"`
	Entries []entryView `json:"entries"`
	Cursor  string      `json:"cursor,omitempty"`
	Slot    client.Slot `json:"slot,omitempty"`
}

type entryView struct {
	Table    string          `json:"table,omitempty"`
	Key      json.RawMessage `json:"key,omitempty"`
	Value    json.RawMessage `json:"value,omitempty"`
	RawKey   string          `json:"raw_key"`
	RawValue string          `json:"raw_value"`
}

func changesCommand() *cobra.Command {
	var cursor string
	var tables []string
	var once bool
	cmd := observable(&cobra.Command{
		Use: "changes CHAIN", Short: "Print a chain's state as an observer has it, and then each change", Args: cobra.ExactArgs(1),
		Example: "  harborline changes payments --cursor now\n  harborline changes payments --table balance --once --json",
	}, "http://"+observer.DefaultAddress, func(in *Invocation, args []string) error {
		if _, err := in.observer.Describe(in.ctx, args[0]); err != nil { // the feed would wait for the observer in silence
			return err
		}
		for part, err := range in.observer.Changes(in.ctx, args[0], cursor, tables...) {
			if err == nil {
				err = in.printChanges(part)
			}
			if in.ctx.Err() != nil && !once {
				break
			} else if err != nil {
				return err
			}
			if cursor = part.Cursor; once && cursor != "" {
				break
			}
		}
		if cursor != "" {
			in.note("To go on from here, add: --cursor %s", cursor)
		}
		return nil
	})
	cmd.Flags().StringVar(&cursor, "cursor", "", `go on from an earlier cursor, or from "now" (default: begin with the whole state)`)
	cmd.Flags().StringSliceVar(&tables, "table", nil, "show only the entries of these tables")
	cmd.Flags().BoolVar(&once, "once", false, "stop at the first cursor")
	return cmd
}

func (in *Invocation) printChanges(part *client.StateChanges) error {
	v := changesView{part.Restart, part.Lost, []entryView{}, part.Cursor, part.Slot}
	for _, e := range part.Entries {
		v.Entries = append(v.Entries, entryView{e.Table, rawJSON(e.KeyJSON), rawJSON(e.ValueJSON), hex.EncodeToString(e.Key), hex.EncodeToString(e.Value)})
	}
	show := func(decoded json.RawMessage, raw string) string {
		if decoded != nil {
			return in.readable(decoded)
		} else if raw == "" {
			return "deleted"
		}
		return "0x" + raw
	}
	return in.Print(v, func(w io.Writer) {
		if v.Lost {
			fmt.Fprintln(w, "A recovery has lost some of the changes so far.")
		} else if v.Restart {
			fmt.Fprintln(w, "The whole state follows.")
		}
		for _, e := range v.Entries {
			fmt.Fprintf(w, "  %-10s %s: %s\n", safe(e.Table), show(e.Key, e.RawKey), show(e.Value, e.RawValue))
		}
		if v.Cursor != "" && len(v.Entries) > 0 {
			fmt.Fprintf(w, "as of slot %d\n", v.Slot)
		}
	})
}
