package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/recovery"
)

// A pause that is signed here ends soon, so that a command that is cut short leaves little behind. One in a file leaves
// the admins time for two rounds of signatures.
const signedPause, writtenPause = 2 * time.Minute, wire.MaxPause - time.Minute

// recoverFlags are those of "recover" and its two commands.
type recoverFlags struct {
	approval
	replace, folders []string
	loseAfter        uint64
	stoppedAt        string
}

func recoverCommand() *cobra.Command {
	f := new(recoverFlags)
	cmd := remote(&cobra.Command{
		Use:   "recover",
		Short: "Show what has survived a disaster, and begin a new era from there",
		Long: "Show what has survived a disaster, and what a recovery would keep and lose. That signs nothing.\n" +
			"With the admins' keys, it then begins a new era. It needs no gateway, but must reach the nodes' own ports.\n" +
			"It is safe to interrupt it, and to run it again.",
		Example: "  harborline recover\n" +
			"  harborline recover --replace sequencer:4=KEY@10.0.0.9:7500 --key ann --key ben\n" +
			"  harborline recover --lose-after 81920 --key ann --out plan.recovery",
		Args: cobra.NoArgs,
	}, func(in *Invocation, _ []string) error { return explainRecovery(f.recover(in)) })
	f.addSigningFlags(cmd)
	f.addFolderFlag(cmd)
	cmd.Flags().StringArrayVar(&f.replace, "replace", nil,
		"give a lost node's seat to a new one, as `SEAT=KEY@HOST:PORT`, with ,URL after that for a gateway; repeatable")
	cmd.Flags().StringVar(&f.stoppedAt, "stopped-at", "",
		"a `time` by which the lost log had surely stopped, such as 2027-01-08T09:30:00Z (default now)")
	cmd.Flags().StringVar(&f.out, "out", "", "write the plan to this `file`, for \"sign\" and \"submit\"")
	cmd.AddCommand(recoverSignCommand(), recoverSubmitCommand())
	return cmd
}

func (f *recoverFlags) addSigningFlags(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.names, "key", nil, "an admin's key, by `name`; repeatable. Without one, the plan is only shown")
	cmd.Flags().Uint64Var(&f.loseAfter, "lose-after", 0, "agree to lose all that came after this `slot`, which the plan names")
}

func (f *recoverFlags) addFolderFlag(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.folders, "folder", nil, "also read this new sequencer's `folder`, which has restored data; repeatable")
}

func (f *recoverFlags) recover(in *Invocation) error {
	n, err := in.loadNetwork()
	if err != nil {
		return err
	}
	if len(f.names) > 0 {
		if err := f.unlock(in); err != nil {
			return err
		}
	}
	nodes := ports{in, n}
	s, plan, err := f.plan(nodes)
	if err != nil || plan == nil {
		return err
	}
	if len(f.names) == 0 && f.out == "" {
		in.note("Nothing has been signed or changed. To go on, add %s.", nextFlags(plan))
		return nil
	}
	if s.Runs {
		if err := f.pause(nodes, s, plan); err != nil || f.out != "" {
			return err
		}
		if s, plan, err = f.plan(nodes); err != nil || plan == nil {
			return err
		}
	}
	if plan.Undecided {
		return refuse(errUndecided)
	}
	order := &adminsOrder{network: s.Network, recovery: plan.Recovery, warnings: viewSurvey(s, plan).Warnings}
	if err := f.signOrder(order); err != nil {
		return err
	} else if f.out != "" {
		return order.write(in, f.out)
	}
	return begin(nodes, s, plan.Recovery)
}

// plan surveys the network, and prints what it finds. It returns no plan if the new era has begun already.
func (f *recoverFlags) plan(nodes ports) (*recovery.Survey, *recovery.Plan, error) {
	in := nodes.in
	wishes, err := f.wishes()
	if err != nil {
		return nil, nil, err
	}
	s, err := nodes.survey(wishes.Seats, f.folders)
	if err != nil {
		return nil, nil, err
	}
	wishes.Clock = wire.TimeOf(time.Now())
	plan, err := s.Plan(wishes)
	if errors.Is(err, recovery.ErrBegun) {
		return s, nil, begunAlready(in, s)
	}
	view := viewSurvey(s, plan)
	if err := in.Print(view, view.write); err != nil {
		return nil, nil, err
	}
	if err != nil {
		return nil, nil, refuse(err)
	} else if len(plan.Shortages) > 0 {
		return nil, nil, refuse(errors.New(describeShortages(plan)))
	} else if plan.Kept.Admins().Threshold == 0 {
		return nil, nil, refuse(errors.New("this network has no admins, so nobody can sign a recovery"))
	}
	return s, plan, nil
}

func (f *recoverFlags) wishes() (w recovery.Wishes, _ error) {
	w.LoseAfter = wire.Slot(f.loseAfter)
	_, _ = rand.Read(w.Nonce[:]) // which never fails
	if f.stoppedAt != "" {
		at, err := time.Parse(time.RFC3339, f.stoppedAt)
		if err != nil || at.Unix() <= 0 {
			return w, badInput("--stopped-at: give a time with its zone, such as 2027-01-08T09:30:00Z, not %q", f.stoppedAt)
		}
		w.StoppedAt = wire.TimeOf(at)
	}
	for _, text := range f.replace {
		seat, err := parseReplacement(text)
		if err != nil {
			return w, err
		} else if slices.ContainsFunc(w.Seats, func(other wire.SeatChange) bool { return other.ID() == seat.ID() }) {
			return w, badInput("--replace names %s:%d twice", seat.Role, seat.Index)
		}
		w.Seats = append(w.Seats, seat)
	}
	return w, nil
}

// parseReplacement reads SEAT=KEY@HOST:PORT[,URL]. Only the survey can tell whether there is such a seat.
func parseReplacement(text string) (seat wire.SeatChange, _ error) {
	name, node, whole := strings.Cut(text, "=")
	roleName, number, _ := strings.Cut(strings.TrimSpace(name), ":")
	for _, role := range []wire.Role{wire.RoleSequencer, wire.RoleStorage, wire.RoleGateway} {
		if role.String() == roleName {
			seat.Role = role
		}
	}
	index, err := strconv.ParseUint(number, 10, 8)
	if !whole || err != nil || seat.Role == 0 {
		return seat, badInput("--replace: give SEAT=KEY@HOST:PORT, with a seat such as sequencer:4, storage:7 or gateway:0, not %q", text)
	}
	member, url, _ := strings.Cut(node, ",")
	if seat.Index, seat.URL = uint8(index), strings.TrimSpace(url); (seat.URL != "") != (seat.Role == wire.RoleGateway) {
		return seat, badInput("--replace %s: a gateway, and no other node, is given as KEY@HOST:PORT,URL", name)
	}
	err = parseMember(member, &seat.Member)
	return seat, err
}

// pause stops a running log, or writes the order for that.
func (f *recoverFlags) pause(nodes ports, s *recovery.Survey, plan *recovery.Plan) error {
	length := signedPause
	if f.out != "" {
		length = writtenPause
	}
	order := &adminsOrder{network: s.Network, pause: &wire.Pause{Until: s.Now().Add(length)}}
	if err := errors.Join(f.checkLoss(&plan.Era), f.signOrder(order)); err != nil {
		return err
	}
	if f.out != "" {
		nodes.in.note("The log is running, so its end cannot be signed yet. The admins sign a pause first.")
		return order.write(nodes.in, f.out)
	}
	if err := s.Pause(nodes, order.pause); err != nil {
		return refuse(err)
	}
	nodes.in.note("The log is paused, so that its end can be signed.")
	return nil
}

// checkLoss has a signer name the slot after which all is lost, so that nobody signs a loss unseen.
func (f *recoverFlags) checkLoss(era *wire.Era) error {
	switch last := era.Kept.Last().Slot; {
	case len(f.keys) == 0, f.loseAfter == uint64(last), f.loseAfter == 0 && era.Lossless:
		return nil
	case era.Lossless:
		return refuse(errors.New("this plan loses nothing, so leave out --lose-after. Nothing has been signed"))
	case f.loseAfter == 0:
		return refuse(fmt.Errorf("this plan may lose confirmed work. To agree to that, add --lose-after %d. "+
			"To rehearse, restore with --drill first, and use that copy's genesis. Nothing has been signed", last))
	default:
		return refuse(fmt.Errorf("this plan keeps the log up to slot %d, not %d. Read it again. Nothing has been signed", last, f.loseAfter))
	}
}

func begin(nodes ports, s *recovery.Survey, r *wire.Recovery) error {
	in := nodes.in
	defer in.outlastHangUp()()
	next, objections, err := s.Begin(nodes, r, in.saveEra)
	if err != nil {
		return refuse(err)
	}
	for _, objection := range objections {
		in.note("The era has begun without %v.", objection)
	}
	view := viewEra(in, s, next)
	in.printDone(view, view.write)
	return nil
}

func begunAlready(in *Invocation, s *recovery.Survey) error {
	in.saveEra(s.Network)
	view := viewEra(in, s, s.Network)
	return in.Print(view, func(w io.Writer) {
		fmt.Fprint(w, "There is nothing more to sign. ")
		view.write(w)
	})
}

// saveEra keeps the registry of a new era beside the genesis.
func (in *Invocation) saveEra(n *wire.Network) {
	if err := layout.SaveRegistry(filepath.Dir(in.genesis), n); err != nil {
		in.note("The new era's registry cannot be written here, so take that file from any node's folder: %v", err)
	}
}

// refuse gives an error the exit code of something that has not been done.
func refuse(err error) error {
	if f := failureOf(err); f.Code != "failed" {
		return err
	}
	return fmt.Errorf("%w%w", err, &failure{Code: "recovery_refused", exit: exitRefused})
}

// explainRecovery adds the next step to an error.
func explainRecovery(err error) error {
	switch {
	case errors.Is(err, recovery.ErrNeedless):
		return fmt.Errorf("%w.\nSee \"harborline status\". A lost node is replaced with \"harborline member replace\"", err)
	case errors.Is(err, recovery.ErrNoLog):
		return fmt.Errorf("%w.\nStart the sequencers that have their data, and check that this machine can reach their ports.\n"+
			"If none has any, put some back with \"harborline restore\", and start those", err)
	case errors.Is(err, recovery.ErrStale):
		return fmt.Errorf("%w\nMake a new plan with \"harborline recover\"", err)
	case errors.Is(err, wire.ErrApproval):
		return fmt.Errorf("%w.\nAdd --key for each admin, or pass a file around: see \"harborline recover sign --help\"", err)
	}
	return err
}
