package cli

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// A change that is sent at once expires soon, so that a command that fails leaves little in doubt.
const sentChangeLife, writtenChangeLife = time.Minute, 7 * 24 * time.Hour

// writtenAppointmentLife is shorter, since the time to object begins only when it ends.
const writtenAppointmentLife = 24 * time.Hour

// approval is the flags that say who signs a change, and whether it is sent.
type approval struct {
	names []string
	out   string
	keys  []signer
}

func (a *approval) addKeyFlag(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&a.names, "key", nil,
		"the owner's or an admin's key, by name; repeatable (locally, default "+OperatorAccount+")")
}

func (a *approval) addFlags(cmd *cobra.Command) {
	a.addKeyFlag(cmd)
	cmd.Flags().StringVar(&a.out, "out", "", `write the change to this file, for "sign" and "submit"`)
}

// unlock comes before a change is made, since a passphrase may take long.
func (a *approval) unlock(in *Invocation) error {
	names := a.names
	if _, err := os.Stat(LocalKeyPath(in.Dir, OperatorAccount)); len(names) == 0 && err == nil {
		names = []string{OperatorAccount}
	} else if len(names) == 0 {
		return badInput("name a key to sign with: --key NAME")
	}
	for _, name := range names {
		account, err := in.keys.account(name)
		if err != nil {
			return err
		}
		if err := a.add(in, account); err != nil {
			return err
		}
	}
	return nil
}

func (a *approval) add(in *Invocation, account sig.PublicKey) error {
	key, err := in.keys.signer(in.ctx, account)
	a.keys = append(a.keys, key)
	return err
}

func (a *approval) sign(n *wire.Network, change *wire.SignedChange) error {
	return a.signDigest(change.Change.Digest(n), &change.Approvals)
}

func (a *approval) signDigest(digest sig.Hash, approvals *[]wire.Approval) error {
	for _, key := range a.keys {
		signature, err := key.sign(digest)
		if err != nil {
			return err
		}
		*approvals = append(slices.DeleteFunc(*approvals, func(a wire.Approval) bool { return a.Key == key.account }),
			wire.Approval{Key: key.account, Signature: signature})
	}
	return nil
}

// carryOut signs a change, and then sends it or writes it.
func (a *approval) carryOut(in *Invocation, change wire.Change) error {
	n, signed := in.client.Network(), &wire.SignedChange{Change: change}
	for _, account := range n.Newcomers(&change) {
		if !in.keys.canSign(account) {
			in.note(`%s must sign too, and its key is not here. Its holder can "sign" the file that --out writes.`, account)
		} else if err := a.add(in, account); err != nil {
			return err
		}
	}
	signed.Change.Expiry = wire.TimeOf(client.Now(n).Add(sentChangeLife))
	if a.out != "" {
		life := writtenChangeLife
		if change.Appointment != nil {
			life = writtenAppointmentLife
		}
		signed.Change.Expiry = wire.TimeOf(client.Now(n).Add(life))
	}
	if c := change.Appointment; c != nil && !c.Withdraws() { // the owner has the whole period, however late the log admits it
		c.From = signed.Change.Expiry.Add(n.Params.ObjectionPeriod())
	}
	if err := a.sign(n, signed); err != nil {
		return err
	}
	if a.out != "" {
		return writeChange(in, a.out, signed)
	}
	return sendChange(in, signed)
}

// refusedChange is a command's own refusal, which a script cannot tell from the registry's.
func refusedChange(format string, args ...any) error {
	return &failure{Code: string(client.CodeChangeRefused), Message: fmt.Sprintf(format, args...), exit: exitRefused}
}

func sendChange(in *Invocation, change *wire.SignedChange) error {
	defer in.outlastHangUp()()
	slot, err := in.client.ChangeRegistry(in.ctx, change)
	if client.CodeOf(err) == client.CodeChangeRefused {
		refused := failureOf(err)
		refused.exit = exitRefused
		return refused
	} else if err != nil {
		return err
	}
	n, chain := in.client.Network(), &change.Change.Chain
	if in.Dir != "" { // "up" then knows which nodes were replaced
		if err := layout.SaveRegistry(in.Dir, n); err != nil {
			in.note("The change is made, but the local folder does not know it yet: %v", err)
		}
	}
	if c := &change.Change; !c.OfChain() {
		result := map[string]any{"revision": c.Revision, "slot": slot}
		if c.Seat != nil {
			result["seat"] = n.Name(c.Seat.ID())
		}
		in.printDone(result, func(w io.Writer) {
			fmt.Fprintf(w, "Slot %d admitted %s.\n", slot, describeChange(n, c))
		})
		return nil
	}
	id, _ := n.ChainNamed(chain.Name)
	result := map[string]any{"chain": chain.Name, "id": id, "revision": change.Change.Revision, "slot": slot}
	in.printDone(result, func(w io.Writer) {
		if change.Change.Revision == 0 {
			fmt.Fprintf(w, "Slot %d registered %s as chain %d.\n", slot, chain.Name, id)
		} else {
			fmt.Fprintf(w, "Slot %d admitted revision %d of %s.\n", slot, change.Change.Revision, chain.Name)
		}
		for _, u := range chain.Upgrades[len(chain.UpgradesUpTo(slot)):] {
			fmt.Fprintf(w, "It runs version %d from slot %d.\n", u.Version, u.Slot)
		}
	})
	return nil
}

func describeChange(n *wire.Network, c *wire.Change) string {
	if c.OfChain() {
		return fmt.Sprintf("revision %d of %q", c.Revision, c.Chain.Name)
	}
	if c.Checkpoint != nil {
		return fmt.Sprintf("revision %d of %q: %s", c.Revision, chainName(n, c.Checkpoint.Chain), describeCheckpoint(n, c.Checkpoint))
	}
	return fmt.Sprintf("revision %d of the members: %s", c.Revision, describeLineupChange(n, c))
}

// chainName also serves for a change in a file, which may name a chain that is not known.
func chainName(n *wire.Network, id wire.ChainID) string {
	if n.HasChain(id) {
		return n.Chain(id).Name
	}
	return fmt.Sprint("chain ", id)
}

// changeFile is a change as signers pass it on. They sign what they can read in it.
type changeFile struct {
	Version   int                      `json:"version"`
	Network   sig.Hash                 `json:"network"`
	Change    wire.Change              `json:"change"`
	Approvals map[sig.PublicKey]string `json:"approvals"`                // signatures, in hex
	Inherited json.RawMessage          `json:"inherited_keys,omitempty"` // release 0.5.0 wrote it, and nothing reads it
}

const changeFileVersion = 1

func writeChange(in *Invocation, path string, change *wire.SignedChange) error {
	file := changeFile{changeFileVersion, in.client.Network().ID, change.Change, map[sig.PublicKey]string{}, nil}
	for _, a := range change.Approvals {
		file.Approvals[a.Key] = hex.EncodeToString(a.Signature[:])
	}
	text, err := json.MarshalIndent(file, "", "  ")
	if err == nil {
		err = writeOut[changeFile](in, path, append(text, '\n'), 0o644)
	}
	if err != nil {
		return err
	}
	return in.Print(map[string]any{"file": path, "approvals": len(change.Approvals)}, func(w io.Writer) {
		fmt.Fprintf(w, "%s holds %s. Signatures so far: %d.\n",
			path, describeChange(in.client.Network(), &change.Change), len(change.Approvals))
	})
}

func readChange(in *Invocation, path string) (*wire.SignedChange, error) {
	n := in.client.Network()
	text, err := in.readText(path)
	if err != nil {
		return nil, err
	}
	var file changeFile
	if err := decodeJSON(path, text, &file); err != nil { // which refuses a repeated key, so a signer reads what counts
		return nil, err
	} else if file.Version != changeFileVersion {
		return nil, badInput("%s is not a change of version %d", path, changeFileVersion)
	} else if file.Network != n.ID {
		return nil, badInput("%s is for another network, %s", path, file.Network)
	}
	c := &file.Change
	parts := []bool{
		!reflect.ValueOf(c.Chain).IsZero(), c.Seat != nil, c.Groups != nil, c.Admins != nil, c.Suspension != nil,
		c.Loss != nil, c.Appointment != nil, c.Checkpoint != nil,
	}
	if len(slices.DeleteFunc(parts, func(has bool) bool { return !has })) > 1 || c.IsSwitch() { // only one would be signed
		return nil, badInput("%s: a change has just one of chain, seat, storage_groups, admins, suspension, loss, appointment and checkpoint", path)
	}
	if predatesALoss(n, c) {
		return nil, badInput("%s was written before a recovery that has given up its checkpoint's slot: make the change again", path)
	}
	change := &wire.SignedChange{Change: file.Change}
	for key, text := range file.Approvals {
		a := wire.Approval{Key: key}
		signature, _ := hex.DecodeString(text) // Verify refuses what this garbles
		copy(a.Signature[:], signature)
		change.Approvals = append(change.Approvals, a)
	}
	if err := errors.Join(codec.Decode(codec.Encode(change), new(wire.SignedChange)), change.Verify(n)); err != nil {
		return nil, badInput("%s: %w", path, err)
	}
	return change, nil
}

// signChangeCommand and submitChangeCommand serve under a parent command, whose example is of a subject.
func signChangeCommand(parent, subject string) *cobra.Command {
	var a approval
	cmd := Online(&cobra.Command{
		Use:     "sign FILE",
		Short:   "Add a signature to a change that --out wrote; read the file first",
		Example: fmt.Sprintf("  harborline %s sign %s.change --key second-admin", parent, subject),
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		change, err := readChange(in, args[0])
		if err == nil {
			err = a.unlock(in)
		}
		if err == nil {
			err = a.sign(in.client.Network(), change)
		}
		if err != nil {
			return err
		}
		return writeChange(in, args[0], change)
	})
	a.addKeyFlag(cmd)
	return cmd
}

func submitChangeCommand(parent, subject string) *cobra.Command {
	return Online(&cobra.Command{
		Use:     "submit FILE",
		Short:   "Send a change that --out wrote, and wait until the log has it",
		Example: fmt.Sprintf("  harborline %s submit %s.change", parent, subject),
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		change, err := readChange(in, args[0])
		if err == nil {
			err = in.checkStillLost(&change.Change)
		}
		if err == nil {
			err = sendChange(in, change)
		}
		if err == nil && change.Change.OfChain() && change.Change.Revision == 0 {
			return new(approval).open(in, change.Change.Chain.Name, untilSaved)
		}
		return err
	})
}
