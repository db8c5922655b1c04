package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/recovery"
)

// adminsOrder is what admins sign in a recovery: its era, or first a pause of the log.
type adminsOrder struct {
	network  *wire.Network // as the survey found it
	recovery *wire.Recovery
	pause    *wire.Pause
	warnings []string // of that survey
	// undone counts the lost changes that a file shows to a signer who has only the genesis.
	undone int
}

// recoveryFile is an adminsOrder as signers pass it on. Only the warnings are words of its own, so the plan that
// "recover sign" shows is what the signature covers.
type recoveryFile struct {
	Version  int      `json:"version"`
	Network  sig.Hash `json:"network"`
	Registry []byte   `json:"registry,omitempty"`
	Recovery []byte   `json:"recovery,omitempty"`
	Pause    []byte   `json:"pause,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

const (
	recoveryFileVersion = 1
	// maxRecoveryBytes has room for two copies of the largest registry.
	maxRecoveryBytes = 256 << 20
	// signersSlack is how far behind the clock of a signer may be, whose machine may have no network.
	signersSlack = time.Hour
)

// terms returns what is signed, the signatures so far, and the admins whose signatures count. A recovery that undoes a
// change of admins needs those from before it and those from after it.
func (o *adminsOrder) terms() (sig.Hash, *[]wire.Approval, []wire.Admins) {
	if o.pause != nil {
		return o.pause.Digest(o.network), &o.pause.Approvals, []wire.Admins{o.network.Admins()}
	}
	kept, _ := o.network.CheckKept(&o.recovery.Era.Kept, o.recovery.Before) // which its maker or reader has done
	return o.recovery.Era.Name(o.network), &o.recovery.Approvals, adminsOf(kept, o.network)
}

func adminsOf(kept, newest *wire.Network) []wire.Admins {
	return slices.CompactFunc([]wire.Admins{kept.Admins(), newest.Admins()}, func(a, b wire.Admins) bool {
		return kept.Newer(newest) || (a.Threshold == b.Threshold && slices.Equal(a.Keys, b.Keys))
	})
}

func (f *recoverFlags) signOrder(o *adminsOrder) error {
	if o.recovery != nil {
		if err := f.checkLoss(&o.recovery.Era); err != nil {
			return err
		}
		if recovery.DatedAfter(o.network, &o.recovery.Era, wire.TimeOf(time.Now().Add(signersSlack))) {
			return refuse(errors.New("by this machine's clock, the plan is dated in the future. Nothing has been signed"))
		}
	}
	digest, approvals, admins := o.terms()
	for i, key := range f.keys {
		if !slices.ContainsFunc(admins, func(a wire.Admins) bool { return slices.Contains(a.Keys, key.account) }) {
			return badInput("%s is not one of the network's admins", f.names[i])
		}
	}
	return f.signDigest(digest, approvals)
}

func (o *adminsOrder) write(in *Invocation, path string) error {
	file := recoveryFile{Version: recoveryFileVersion, Network: o.network.ID, Registry: o.network.Saved(), Warnings: o.warnings}
	var lacks error
	if o.pause != nil {
		file.Pause, lacks = codec.Encode(o.pause), o.pause.Verify(o.network)
	} else {
		file.Recovery = codec.Encode(o.recovery)
		_, lacks = o.recovery.Check(o.network)
	}
	if lacks != nil && !errors.Is(lacks, wire.ErrApproval) {
		return refuse(lacks)
	}
	text, err := json.MarshalIndent(file, "", "  ")
	if in.fileBytes = maxRecoveryBytes; err == nil {
		err = writeOut[recoveryFile](in, path, append(text, '\n'), 0o644)
	}
	if err != nil {
		return err
	}
	_, approvals, _ := o.terms()
	return in.Print(map[string]any{"file": path, "approvals": len(*approvals), "enough": lacks == nil}, func(w io.Writer) {
		if fmt.Fprintf(w, "%s is written. Signatures so far: %d. ", path, len(*approvals)); lacks == nil {
			fmt.Fprintf(w, "That is enough, so go on with: harborline recover submit %s\n", path)
		} else {
			fmt.Fprintf(w, "The next admin reads and signs it with: harborline recover sign %s\n", path)
		}
	})
}

func readOrder(in *Invocation, path string) (*adminsOrder, error) {
	n, err := in.loadNetwork()
	if err != nil {
		return nil, err
	}
	in.fileBytes = maxRecoveryBytes
	text, err := in.readText(path)
	if err != nil {
		return nil, err
	}
	var file recoveryFile
	if err := decodeJSON(path, text, &file); err != nil {
		return nil, err
	}
	o, err := file.order(n)
	if err != nil {
		return nil, badInput("%s: %w", path, err)
	}
	return o, nil
}

func (f *recoveryFile) order(n *wire.Network) (o *adminsOrder, err error) {
	if f.Version != recoveryFileVersion || (f.Pause == nil) == (f.Recovery == nil) {
		return nil, fmt.Errorf("it is not a recovery of version %d", recoveryFileVersion)
	} else if f.Network != n.ID {
		return nil, fmt.Errorf("it is for another network, %s", f.Network)
	}
	if o, err = f.decode(n); err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	} else if o.recovery != nil && o.recovery.Era.Drill != n.Genesis.Drill {
		return nil, wire.ErrDrill
	}
	return o, nil
}

func (f *recoveryFile) decode(n *wire.Network) (*adminsOrder, error) {
	surveyed := n.After(0)
	if len(f.Registry) > 0 {
		if err := surveyed.Restore(f.Registry); err != nil {
			return nil, err
		}
	}
	layout.Learn(n, f.Registry)
	o := &adminsOrder{network: n, warnings: f.Warnings}
	if f.Pause != nil {
		o.pause = new(wire.Pause)
		return o, wire.DecodeUntrusted(f.Pause, o.pause)
	}
	r := new(wire.Recovery)
	if err := wire.DecodeUntrusted(f.Recovery, r); err != nil {
		return nil, err
	}
	if _, err := n.PlanRecovery(r.Era, r.Before); err != nil {
		return nil, err
	}
	switch name := r.Era.Name(n); {
	case r.Era.LostUntil > math.MaxInt64: // it would be shown as long past
		return nil, errors.New("the end of its lost log is no time")
	case len(f.Registry) == 0 && r.Era.Kept.Final.Header.Registry.Changes > 0:
		return nil, errors.New("it lacks the registry, which shows the changes that are lost")
	case slices.ContainsFunc(r.Approvals, func(a wire.Approval) bool { return !a.Key.Verify(name, a.Signature) }):
		return nil, errors.New("a signature in it does not hold")
	}
	o.recovery, o.undone = r, len(recovery.Undone(surveyed, r.Era.Kept.Last().Slot))
	return o, nil
}

func recoverSignCommand() *cobra.Command {
	f := new(recoverFlags)
	cmd := remote(&cobra.Command{
		Use:   "sign FILE",
		Short: `Show a plan that "recover --out" wrote, and with --key add a signature`,
		Long: `Show a plan that "recover --out" wrote, and with --key add a signature. It needs the genesis, and no network.` +
			"\nOnce enough admins have signed, \"recover submit\" carries the plan out.",
		Example: "  harborline recover sign plan.recovery\n  harborline recover sign plan.recovery --key ben",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		o, err := readOrder(in, args[0])
		if err == nil {
			err = o.show(in)
		}
		if err != nil || len(f.names) == 0 {
			return err
		}
		if err = f.unlock(in); err == nil {
			err = f.signOrder(o)
		}
		if err != nil {
			return err
		}
		return o.write(in, args[0])
	})
	f.addSigningFlags(cmd)
	return cmd
}

func (o *adminsOrder) show(in *Invocation) error {
	if o.pause != nil {
		return in.Print(map[string]any{"pause_until": o.pause.Until.Std().UTC()}, func(w io.Writer) {
			fmt.Fprintf(w, "This pauses the log of %s until %s at the latest, so that a recovery can be signed.\n",
				drillOrReal(o.network.Genesis.Drill), clockTime(o.pause.Until))
		})
	}
	kept, _ := o.network.CheckKept(&o.recovery.Era.Kept, o.recovery.Before) // which readOrder has done
	view := viewPlan(o.network, kept, &o.recovery.Era)
	return in.Print(struct {
		*planView
		Warnings []string `json:"warnings,omitempty"`
	}{view, o.warnings}, func(w io.Writer) {
		if view.write(w); len(o.warnings) > 0 {
			fmt.Fprint(w, "\nBefore you sign, as the file's maker saw it (no signature covers this):\n")
		}
		for _, warning := range o.warnings {
			fmt.Fprintf(w, "  - %s\n", safe(warning))
		}
	})
}

func recoverSubmitCommand() *cobra.Command {
	f := new(recoverFlags)
	cmd := remote(&cobra.Command{
		Use:     "submit FILE",
		Short:   "Carry out a plan that enough admins have signed, unless it is out of date",
		Example: "  harborline recover submit plan.recovery",
		Args:    cobra.ExactArgs(1),
	}, func(in *Invocation, args []string) error {
		o, err := readOrder(in, args[0])
		if err != nil {
			return err
		}
		return explainRecovery(o.submit(in, f.folders))
	})
	f.addFolderFlag(cmd)
	return cmd
}

func (o *adminsOrder) submit(in *Invocation, folders []string) error {
	nodes := ports{in, o.network}
	var seats []wire.SeatChange
	if o.recovery != nil {
		seats = recovery.Seats(&o.recovery.Era)
	}
	s, err := nodes.survey(seats, folders)
	switch {
	case err != nil:
		return err
	case o.pause == nil && s.Network.Era() == o.recovery.Era.Name(s.Network):
		return begunAlready(in, s)
	case o.pause == nil && len(recovery.Undone(s.Network, o.recovery.Era.Kept.Last().Slot)) > o.undone:
		return refuse(cmp.Or(s.Fits(o.recovery), fmt.Errorf("%w: it loses changes that its signers were not shown", recovery.ErrStale)))
	case o.pause == nil:
		return begin(nodes, s, o.recovery)
	case o.pause.Until <= s.Now() || s.Network.Era() != o.network.Era():
		return refuse(recovery.ErrStale)
	}
	if err := s.Pause(nodes, o.pause); err != nil {
		return refuse(err)
	}
	in.printDone(map[string]any{"paused_until": o.pause.Until.Std().UTC()}, func(w io.Writer) {
		fmt.Fprintf(w, "The log is paused until %s. Run the same \"harborline recover --out\" again, and sign that plan before then.\n",
			clockTime(o.pause.Until))
	})
	return nil
}
