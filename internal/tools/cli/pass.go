package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
)

func passCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "pass",
		Short:   "Let a key write to a chain that has sponsors",
		Example: "  harborline pass issue tickets dana --from shop > dana.pass",
	}
	cmd.AddCommand(passIssueCommand(), passShowCommand())
	return cmd
}

type passView struct {
	Pass          client.Pass      `json:"pass"`
	Chain         string           `json:"chain"`
	Signer        client.PublicKey `json:"signer"`
	Sponsor       client.PublicKey `json:"sponsor"`
	Expiry        time.Time        `json:"expiry"`
	Calls         uint64           `json:"calls"`
	Bytes         uint64           `json:"bytes"`
	PeriodSeconds uint64           `json:"period_seconds"`
}

func (in *Invocation) viewPass(p client.Pass) (passView, error) {
	t, sponsor, err := p.Terms(in.client.Network())
	return passView{p, t.Chain, t.Signer, sponsor, t.Expiry.UTC(), t.Calls, t.Bytes, uint64(t.Period / time.Second)}, err
}

// parseSize reads a positive number of bytes, or returns 0.
func parseSize(text string) uint64 {
	size, err := humanize.ParseBytes(text)
	if err != nil || strings.Contains(text, ",") { // ParseBytes drops a comma, though it may be a decimal one
		return 0
	}
	return size
}

type passFlags struct {
	client.PassTerms
	from, bytes string
	life        time.Duration
}

func passIssueCommand() *cobra.Command {
	var f passFlags
	cmd := Online(&cobra.Command{
		Use:   "issue CHAIN KEY",
		Short: "Sign a pass as one of a chain's sponsors, and print it",
		Example: "  harborline pass issue tickets dana --from shop > dana.pass\n" +
			"  harborline pass issue tickets dana --from shop --calls 10 --bytes 20KiB --per 1m --for 720h",
		Args: cobra.ExactArgs(2),
	}, f.issue)
	cmd.Flags().StringVar(&f.from, "from", "", "the sponsor")
	cmd.Flags().Uint64Var(&f.Calls, "calls", 1000, "the most legs in a period, and at once")
	cmd.Flags().StringVar(&f.bytes, "bytes", "1MiB", "the most bytes in a period, and at once")
	cmd.Flags().DurationVar(&f.Period, "per", time.Hour, "the period")
	cmd.Flags().DurationVar(&f.life, "for", 24*time.Hour, "how long the pass lasts")
	_ = cmd.MarkFlagRequired("from") // it has just been declared
	return cmd
}

func (f *passFlags) issue(in *Invocation, args []string) error {
	if f.Chain, f.Bytes = args[0], parseSize(f.bytes); f.Bytes == 0 {
		return badInput("--bytes needs a size such as 20KiB or 1MiB, and not %q", f.bytes)
	} else if f.life <= 0 {
		return badInput("--for must be positive")
	}
	id, err := in.chainID(f.Chain)
	if err != nil {
		return err
	}
	if f.Signer, err = in.keys.account(args[1]); err != nil {
		return err
	}
	account, err := in.keys.account(f.from)
	if err != nil {
		return err
	}
	sponsor, err := in.keys.signer(in.ctx, account)
	if err != nil {
		return err
	}
	n := in.client.Network()
	f.Expiry = client.Now(n).Add(f.life)
	issued, err := client.IssuePassWith(n, account, f.PassTerms, sponsor.sign)
	if err != nil {
		return err
	}
	if !slices.Contains(n.Chain(id).Options.Sponsors, account) {
		in.note("%s is not a sponsor of %s. The pass counts once its owner has run: harborline chain set %[2]s --sponsors %[1]s", f.from, f.Chain)
	}
	v, err := in.viewPass(issued)
	if err != nil {
		return err
	}
	return in.Print(v, func(w io.Writer) { fmt.Fprintln(w, issued) })
}

func passShowCommand() *cobra.Command {
	return Online(&cobra.Command{
		Use:     "show PASS|@FILE",
		Short:   "Show what a pass allows",
		Example: "  harborline pass show @dana.pass",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		passes, err := in.readPasses(args)
		views := make([]passView, len(passes))
		for i := 0; i < len(passes) && err == nil; i++ {
			views[i], err = in.viewPass(passes[i])
		}
		if err != nil {
			return err
		}
		return in.Print(views, func(w io.Writer) {
			for _, v := range views {
				fmt.Fprintf(w, "%s lets %s send %d calls and %s to %s in each %s, until %s.\n",
					in.keys.nameOf(v.Sponsor), in.keys.nameOf(v.Signer), v.Calls, humanize.IBytes(v.Bytes), v.Chain,
					time.Duration(v.PeriodSeconds)*time.Second, v.Expiry.Format(time.RFC3339))
			}
		})
	})
}

func addPassFlag(cmd *cobra.Command) {
	cmd.Flags().StringArray("pass", nil, "a sponsor's pass, or @FILE with one or more; repeatable (default $"+envPasses+")")
}

// passes returns those of the command's --pass, or else of the environment.
func (in *Invocation) passes() ([]client.Pass, error) { return in.readPasses(in.givenPasses()) }

func (in *Invocation) givenPasses() []string {
	given, _ := in.cmd.Flags().GetStringArray("pass") // a command without the flag has none
	if len(given) == 0 {
		given = strings.Fields(os.Getenv(envPasses))
	}
	return given
}

func (in *Invocation) readPasses(given []string) (passes []client.Pass, _ error) {
	for _, text := range given {
		if path, isFile := strings.CutPrefix(text, "@"); isFile {
			content, err := in.readText(path)
			if err != nil {
				return nil, err
			} else if text = strings.TrimSpace(string(content)); text == "" {
				return nil, badInput("%s holds no pass", path)
			}
		}
		for word := range strings.FieldsSeq(text) {
			passes = append(passes, client.Pass(word))
		}
	}
	return passes, nil
}

// addPasses gives a submission the command's passes.
func (in *Invocation) addPasses(s *client.Submission) error {
	passes, err := in.passes()
	if err != nil {
		return err
	}
	return s.AddPasses(passes...)
}
