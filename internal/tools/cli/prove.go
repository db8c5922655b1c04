package cli

import (
	"encoding/hex"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
)

func proveCommand() *cobra.Command {
	var options client.ReadOptions
	cmd := Online(&cobra.Command{
		Use:   "prove CHAIN PART...",
		Short: "Get the proof of what one key of a chain's state holds",
		Long: "Get the proof of what one key of a chain's state holds.\n\n" +
			"The key is its parts joined. A part is text, or bytes in hex after 0x, or an account after account=.",
		Example: "  harborline prove payments balance/ account=alice --json > proof.json",
		Args:    cobra.MinimumNArgs(2),
	}, func(in *Invocation, words []string) error {
		if in.cmd.Flags().Changed("slot") && options.Exactly == 0 {
			return badInput("--slot must be 1 or more")
		}
		key, err := in.parseKey(words[1:])
		if err != nil {
			return err
		}
		if _, err := in.chainID(words[0]); err != nil {
			return err
		}
		p, err := in.client.ProveKey(in.ctx, options, words[0], key)
		if err != nil {
			return err
		}
		return in.printProof(p, p, fmt.Sprintf("Final and verified, on %s at slot %d.", p.Chain, p.Slot))
	})
	cmd.Flags().Uint64Var((*uint64)(&options.Exactly), "slot", 0, "prove the state after exactly this recent slot")
	return cmd
}

func (in *Invocation) parseKey(parts []string) (key []byte, err error) {
	for _, part := range parts {
		if digits, ok := strings.CutPrefix(part, "0x"); ok {
			if key, err = hex.AppendDecode(key, []byte(digits)); err != nil {
				return nil, badInput("%q must have two hex digits for each byte", part)
			}
		} else if name, ok := strings.CutPrefix(part, "account="); ok {
			account, err := in.keys.account(name)
			if err != nil {
				return nil, err
			}
			key = append(key, account[:]...)
		} else {
			key = append(key, part...)
		}
	}
	return key, nil
}

func verifyCommand() *cobra.Command {
	return plain(&cobra.Command{
		Use:     "verify FILE ROOT",
		Short:   "Check the proof of a key against a root that you trust, without the network",
		Example: "  harborline verify proof.json $TRUSTED_ROOT",
		Args:    cobra.ExactArgs(2),
	}, func(in *Invocation, args []string) error {
		var p client.KeyProof
		text, err := in.readText(args[0])
		if err == nil {
			err = decodeJSON(args[0], text, &p)
		}
		if err != nil {
			return err
		}
		if p.Root.UnmarshalText([]byte(args[1])) != nil {
			return badInput("a root has 64 hex digits")
		}
		if err := p.Verify(); err != nil {
			return err
		}
		proven := map[string]any{"root": p.Root, "key": p.Key, "value": p.Value} // the chain and the slot are only the file's word
		return in.printProof(proven, &p, "The proof holds.")
	})
}

func (in *Invocation) printProof(asJSON any, p *client.KeyProof, heading string) error {
	return in.Print(asJSON, func(w io.Writer) {
		value := "none"
		if len(p.Value) > 0 {
			value = hex.EncodeToString(p.Value)
		}
		fmt.Fprintf(w, "%s\n  root   %s\n  key    %x\n  value  %s\n", heading, p.Root, []byte(p.Key), value)
	})
}
