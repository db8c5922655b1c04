package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

const signedFileVersion = 1

// signedFile carries a submission between its signers. It has no readable copy that could differ from the bytes.
type signedFile struct {
	Version    int    `json:"version"`
	Submission []byte `json:"submission"`
}

// signedBody gives the signatures too, which a Draft leaves out.
func signedBody(s *client.Submission) *wire.Submission {
	var body wire.Submission
	if err := codec.Decode(s.Bytes(), &body); err != nil {
		panic(err) // the client has decoded the same bytes
	}
	return &body
}

func (in *Invocation) load(path string) (*client.Submission, error) {
	text, err := in.readText(path)
	if err != nil {
		return nil, err
	}
	var file signedFile
	if err := decodeJSON(path, text, &file); err != nil {
		return nil, fmt.Errorf("%w\nThis command takes a file that was written with --out", err)
	}
	if file.Version != signedFileVersion {
		return nil, badInput("%s has version %d, but this program reads version %d",
			path, file.Version, signedFileVersion)
	}
	s, err := client.ParseSubmission(in.client.Network(), file.Submission)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	body := signedBody(s)
	for _, leg := range body.Legs {
		if leg.Signature != (client.Signature{}) && !body.Header.SignedBy(s.ID(), &leg) {
			return nil, badInput("%s: the signature of %s does not hold", path, in.keys.nameOf(leg.Signer))
		}
	}
	return s, nil
}

// merge loads copies of one submission, and gathers their signatures.
func (in *Invocation) merge(paths []string) (*client.Submission, error) {
	s, err := in.load(paths[0])
	if err != nil {
		return nil, err
	}
	for _, path := range paths[1:] {
		other, err := in.load(path)
		if err != nil {
			return nil, err
		}
		if other.ID() != s.ID() {
			return nil, badInput("%s and %s are different submissions", paths[0], path)
		}
		if err := s.AddSignaturesOf(other); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// signedText is one line, with nothing that a shell's single quotes would change.
func signedText(s *client.Submission) []byte {
	text, _ := json.Marshal(signedFile{signedFileVersion, s.Bytes()}) // a number and bytes cannot fail
	return append(text, '\n')
}

func (in *Invocation) writeSigned(s *client.Submission, path string) error {
	return writeOut[signedFile](in, path, signedText(s), 0o600) // once fully signed, whoever reads it can send it
}

func (in *Invocation) save(s *client.Submission, path string) error {
	if err := in.addPasses(s); err != nil {
		return err
	}
	if err := in.writeSigned(s, path); err != nil {
		return err
	}
	v := in.viewSubmission(s)
	return in.Print(v, func(w io.Writer) {
		if len(v.Unsigned) == 0 {
			fmt.Fprintf(w, "Wrote %s, fully signed. Anyone can send it with: harborline send %[1]s\n", path)
		} else {
			fmt.Fprintf(w, "Wrote %s. It still needs %s: harborline sign %[1]s\n", path, in.listSigners(v.Unsigned))
		}
	})
}

func (in *Invocation) listSigners(signers []client.PublicKey) string {
	var list []string
	for _, signer := range signers {
		list = append(list, in.keys.nameOf(signer))
	}
	return someOf(list)
}

func showCommand() *cobra.Command {
	return Online(&cobra.Command{
		Use:     "show FILE...",
		Short:   "Show all that signing a built submission would agree to, and who has signed",
		Example: "  harborline show swap.json",
		Args:    cobra.MinimumNArgs(1),
	}, func(in *Invocation, paths []string) error {
		s, err := in.merge(paths)
		if err != nil {
			return err
		}
		v := in.viewSubmission(s)
		return in.Print(v, func(w io.Writer) { in.writeSubmission(w, v) })
	})
}

func signCommand() *cobra.Command {
	var from, out string
	var yes bool
	cmd := Online(&cobra.Command{
		Use:     "sign FILE",
		Short:   "Add a signature to a submission that somebody built with --out",
		Example: "  harborline sign swap.json --from bob",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		if err := in.refuseEmpty("from", "out"); err != nil {
			return err
		}
		s, err := in.load(args[0])
		if err != nil {
			return err
		}
		signer, err := in.missingSigner(s, cmp.Or(from, os.Getenv(envFrom)))
		if err != nil {
			return err
		}
		if err := in.confirm(s, signer, yes); err != nil {
			return err
		}
		key, err := in.keys.signer(in.ctx, signer)
		if err != nil {
			return err
		}
		if err := s.SignWith(signer, key.sign); err != nil {
			return err
		}
		return in.save(s, cmp.Or(out, args[0]))
	})
	cmd.Flags().StringVar(&from, "from", "", "who signs (default $"+envFrom+")")
	cmd.Flags().StringVar(&out, "out", "", "where to write it (default: over FILE)")
	cmd.Flags().BoolVar(&yes, "yes", false, "sign without asking")
	addPassFlag(cmd)
	return cmd
}

func (in *Invocation) missingSigner(s *client.Submission, name string) (signer client.PublicKey, err error) {
	missing := s.Unsigned()
	if len(missing) == 0 {
		return signer, badInput("it is fully signed already")
	}
	if name == "" {
		return signer, badInput("give --from: it needs the signature of %s", in.listSigners(missing))
	}
	if signer, err = in.keys.account(name); err == nil && !slices.Contains(missing, signer) {
		err = badInput("it needs no signature of %s, only of %s", name, in.listSigners(missing))
	}
	return signer, err
}

func (in *Invocation) confirm(s *client.Submission, signer client.PublicKey, yes bool) error {
	if in.writeSubmission(in.cmd.ErrOrStderr(), in.viewSubmission(s)); yes {
		return nil
	}
	answer, err := ask(in.ctx, "Sign all of this as "+in.keys.nameOf(signer)+"? [y/N] ", true)
	if err != nil || !slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer))) {
		return badInput("it was not signed; without a terminal, agree with --yes")
	}
	return nil
}

func sendCommand() *cobra.Command {
	var dryRun bool
	cmd := Online(&cobra.Command{
		Use:   "send FILE...",
		Short: "Send a signed submission, gathering the signatures from its copies",
		Long: "Send a signed submission, gathering the signatures from its copies.\n" +
			"Sending it again is safe: it takes effect at most once.",
		Example: "  harborline send swap.json\n  harborline send from-bob.json from-carol.json",
		Args:    cobra.MinimumNArgs(1),
	}, func(in *Invocation, paths []string) error {
		s, err := in.merge(paths)
		switch {
		case err != nil:
			return err
		case dryRun:
			return in.dryRun(s)
		case len(s.Unsigned()) > 0:
			return badInput("it still needs the signature of %s", in.listSigners(s.Unsigned()))
		}
		return in.submit(s)
	})
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show what would happen now, even if it is not signed yet")
	addPassFlag(cmd)
	return cmd
}
