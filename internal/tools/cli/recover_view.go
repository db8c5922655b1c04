package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/health"
	"harborline.example/harborline/internal/tools/recovery"
)

func clockTime(t wire.Time) string { return t.Std().UTC().Format(time.RFC3339) }

func drillOrReal(drill bool) string {
	if drill {
		return "a drill"
	}
	return "the real network"
}

func seatNames(n *wire.Network, seats []wire.NodeID) []string {
	names := []string{}
	for _, id := range seats {
		names = append(names, n.Name(id))
	}
	return names
}

// surveyView is what has survived, and the plan for it.
type surveyView struct {
	Network string         `json:"network"`
	Era     sig.Hash       `json:"era"`
	Runs    bool           `json:"log_runs"`
	Slot    wire.Slot      `json:"slot"`
	Nodes   []survivorView `json:"nodes"`
	Silent  []string       `json:"silent"`
	Plan    *planView      `json:"plan,omitempty"`
	Ends    []endView      `json:"ends,omitempty"`
	// Undecided says that every end costs something, so that the admins have to choose. Plan is then that for the last.
	Undecided bool     `json:"undecided,omitempty"`
	Warnings  []string `json:"warnings"`

	survey *recovery.Survey
}

type survivorView struct {
	Seat     string    `json:"seat"`
	Slot     wire.Slot `json:"slot"`
	Whole    bool      `json:"whole,omitempty"`
	Restored bool      `json:"restored,omitempty"`
	Folder   string    `json:"folder,omitempty"`
}

// viewSurvey takes a nil plan if there is none.
func viewSurvey(s *recovery.Survey, plan *recovery.Plan) *surveyView {
	n := s.Network
	v := &surveyView{
		Network: n.Genesis.Name, Era: n.Era(), Runs: s.Runs, Slot: s.FinalSlot(), Nodes: []survivorView{}, Warnings: []string{}, survey: s,
	}
	for _, node := range s.Survivors {
		v.Nodes = append(v.Nodes, survivorView{n.Name(node.ID), node.Slot, node.Whole, node.Restored, node.Folder})
	}
	v.Silent = v.silent(n.Nodes())
	if seats := s.Overran(); len(seats) > 0 {
		v.warn("The log of an earlier era has gone on since the last recovery, so these nodes stay there: %s.", someOf(seatNames(n, seats)))
	}
	if plan != nil {
		v.Plan = viewPlan(n, plan.Kept, &plan.Era)
		v.checkSeats(plan)
		v.checkPast(plan)
		v.checkLoss(plan)
		v.checkPorts(plan)
		v.checkBatches(plan)
	}
	return v
}

func (v *surveyView) silent(seats []wire.NodeID) []string {
	return seatNames(v.survey.Network, slices.DeleteFunc(slices.Clone(seats), func(id wire.NodeID) bool {
		return slices.ContainsFunc(v.survey.Survivors, func(node recovery.Survivor) bool { return node.ID == id })
	}))
}

func (v *surveyView) warn(format string, args ...any) {
	v.Warnings = append(v.Warnings, fmt.Sprintf(format, args...))
}

func (v *surveyView) checkSeats(plan *recovery.Plan) {
	for _, seat := range v.survey.Retired(plan) {
		v.warn("%s answers, and would lose its seat for good. Is that the seat that you mean?", plan.Kept.Name(seat))
	}
}

func (v *surveyView) checkPast(plan *recovery.Plan) {
	if final := plan.Era.Kept.Final.Header.Slot; !v.Runs && !v.survey.HasAllUpTo(final) {
		v.warn("No sequencer has all the slots up to %d. They fetch them from each other, so run this again in a while. If that does not help, "+
			"start one from a disk, backup or archive that has them. Until then no sequencer gets ready, and no chain can be replayed.", final)
	}
}

// checkLoss says how a plan could lose less, or is not needed.
func (v *surveyView) checkLoss(plan *recovery.Plan) {
	n, sequencers := plan.Kept, plan.Kept.Sequencers()
	whole := slices.DeleteFunc(slices.Clone(v.Nodes), func(node survivorView) bool { return !node.Whole })
	if plan.Era.Lossless {
		if len(whole) >= sequencers.Quorum && len(plan.Era.Changes)+len(plan.Shortages) == 0 && !v.Runs && !v.survey.Renounced() {
			v.warn("Enough sequencers are whole for the log to go on without a recovery. Their logs say why it does not.")
		}
		return
	}
	var ahead []string
	var furthest wire.Slot
	for _, node := range plan.Ahead {
		ahead, furthest = append(ahead, v.survey.Network.Name(node.ID)), max(furthest, node.Slot)
	}
	if len(ahead) > 0 {
		v.warn("The log went on to slot %d at least, as is known to %s. Those nodes will go back.", furthest, someOf(ahead))
	}
	if witness := v.survey.WitnessPast(v.survey.End); witness != nil {
		v.warn("The log went further, as %s proves. If a sequencer has a later disk, backup or archive, start it from that first.",
			v.survey.Network.Name(witness.ID))
	}
	var others []wire.NodeID
	for _, id := range sequencers.Nodes {
		if node := v.survey.Of(n, id); node == nil || node.Slot < furthest {
			others = append(others, id)
		}
	}
	if len(others) > 0 && plan.Era.Kept.Last().Slot >= v.Slot {
		v.warn("If a later disk, backup or archive exists of %s, start that node from it first. One is enough to lose less.",
			strings.Join(seatNames(n, others), " or "))
	}
	if len(v.silent(sequencers.Nodes)) > sequencers.Absent {
		v.warn("Make sure that the sequencers that do not answer have stopped, and are not just cut off from this machine.")
	}
}

// portApp is the port's application, whose own package only the module of EVM chains has.
const portApp = "port"

// checkPorts warns of what no recovery can take back.
func (v *surveyView) checkPorts(plan *recovery.Plan) {
	for chain := wire.ChainID(1); !plan.Era.Lossless && v.survey.Network.HasChain(chain); chain++ {
		if c := v.survey.Network.Chain(chain); c.App == portApp {
			v.warn("Ethereum may have accepted withdrawals from %s in the lost slots, whose money then exists twice. "+
				`Its wardens stop if so. Run "harborline-port reconcile" after the recovery.`, c.Name)
		}
	}
}

func (v *surveyView) checkBatches(plan *recovery.Plan) {
	s, last := v.survey, plan.Era.Kept.Last().Slot
	if s.Unsettled {
		v.warn("Storage nodes or executors are still catching up, or waiting for archives that are slow or fail. " +
			"Run this again in a while, to see which batches have survived.")
		return
	}
	for _, gap := range s.Gaps() {
		if gap.After < last && gap.Lacking {
			v.warn("Storage group %d cannot rebuild some batches after slot %d. Bring back any storage disk, backup or archive that "+
				`may have them, now or later. If there is none, run "harborline loss give-up" after the recovery.`, gap.Group, gap.After)
		} else if gap.After < last {
			v.warn("Too few nodes of storage group %d answer to tell whether the batches after slot %d have survived.", gap.Group, gap.After)
		}
	}
	v.checkEnds(plan)
}

func (v *surveyView) write(w io.Writer) {
	s, n := v.survey, v.survey.Network
	fmt.Fprintf(w, "The network %q is in %s. ", v.Network, health.EraOf(n).String())
	switch {
	case s.End == nil:
		fmt.Fprintln(w, "No slot of its log has been found.")
	case s.Runs:
		fmt.Fprintf(w, "Its log is running, at slot %d.\n", v.Slot)
	default:
		fmt.Fprintf(w, "Its log stands at slot %d.\n", s.End.Last().Slot)
	}
	fmt.Fprint(w, "\nWhat has survived:\n")
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, id := range n.Sequencers().Nodes {
		if len(v.silent([]wire.NodeID{id})) > 0 {
			fmt.Fprintf(table, "  %s\tdoes not answer at %s\n", n.Name(id), safe(n.Member(id).Address))
		}
		for _, node := range s.Survivors {
			if node.ID == id {
				fmt.Fprintf(table, "  %s\t%s\n", n.Name(id), describeSequencer(node))
			}
		}
	}
	executors := slices.DeleteFunc(n.Nodes(), func(id wire.NodeID) bool { return id.Role != wire.RoleExecutor })
	for i, seats := range [][]wire.NodeID{n.Storage().Nodes, n.Gateways().Held(), executors} {
		silent := v.silent(seats)
		fmt.Fprintf(table, "  %s\t%d of %d answer", []string{"storage", "gateways", "executors"}[i], len(seats)-len(silent), len(seats))
		if len(silent) > 0 {
			fmt.Fprintf(table, "; not %s", someOf(silent))
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // w is a buffer
	if v.Plan != nil {
		fmt.Fprintln(w)
		v.Plan.write(w)
	}
	if len(v.Warnings) > 0 {
		fmt.Fprintf(w, "\nBefore you sign:\n  - %s\n", strings.Join(v.Warnings, "\n  - "))
	}
	fmt.Fprintln(w)
}

func describeSequencer(node recovery.Survivor) string {
	words := fmt.Sprintf("has the log up to slot %d", node.Slot)
	if node.Tip != nil {
		words = fmt.Sprintf("has the log up to slot %d", node.Tip.Last().Slot)
	}
	switch {
	case node.Slot == 0:
		words = "has no slot"
	case node.Folder != "":
		words += ", in the folder " + node.Folder
	case node.Restored:
		words += ", from a backup"
	case !node.Whole:
		words += ", on a disk that was emptied, damaged or old"
	}
	if node.Lacks {
		words += "; it lacks some earlier slots"
	}
	if node.Renounced != nil {
		words += "; it has stopped for a recovery that was not finished"
	}
	return words
}

// planView is an era's record, as its signers read it.
type planView struct {
	Era       sig.Hash      `json:"era"`
	Drill     bool          `json:"drill"`
	Planned   time.Time     `json:"planned"`
	Slot      wire.Slot     `json:"last_kept_slot"`
	Time      time.Time     `json:"last_kept_time"`
	Lossless  bool          `json:"lossless"`
	Witnessed bool          `json:"witnessed"`
	NewURLs   bool          `json:"only_new_urls"`
	Changes   []string      `json:"changes"`
	Undone    []string      `json:"undone"`
	Admins    []wire.Admins `json:"admins"`
	waitView

	number int
}

// waitView is how long a new era waits, so that nothing of a lost log can be mistaken for part of it.
type waitView struct {
	LostUntil   time.Time `json:"lost_until,omitzero"`
	SlotsFrom   time.Time `json:"slots_from,omitzero"`
	SubmitsFrom time.Time `json:"submissions_from,omitzero"`
}

func viewWait(n *wire.Network, era *wire.Era) waitView {
	lost := era.LostUntil.Std().UTC()
	if era.LostUntil.Add(n.Params.Lifetime()) < era.Time && era.Lossless {
		return waitView{}
	}
	return waitView{lost, lost.Add(proof.MaxAge), lost.Add(max(proof.MaxAge, n.Params.Lifetime()))}
}

func (v waitView) words() string {
	if !v.SubmitsFrom.After(time.Now()) {
		return ""
	}
	return fmt.Sprintf("Reads resume at %s, and submissions at %s, once all that was signed for the lost slots has expired.",
		v.SlotsFrom.Format(time.RFC3339), v.SubmitsFrom.Format(time.RFC3339))
}

func viewPlan(n, kept *wire.Network, era *wire.Era) *planView {
	last := era.Kept.Last()
	v := &planView{
		Era: era.Name(n), Slot: last.Slot, Time: last.Time.Std().UTC(), Lossless: era.Lossless, Changes: []string{}, Undone: []string{},
		Witnessed: !era.Unwitnessed, Admins: adminsOf(kept, n), waitView: viewWait(n, era), number: len(kept.Eras()) + 2,
		Drill: era.Drill, Planned: era.Time.Std().UTC(), NewURLs: keepsNoURL(kept, era),
	}
	for i := range era.Changes {
		v.Changes = append(v.Changes, describeLineupChange(kept, &era.Changes[i]))
	}
	for _, a := range recovery.Undone(n, last.Slot) {
		if a.Change.Era != nil {
			v.Undone = append(v.Undone, "the recovery of "+clockTime(a.Change.Era.Time))
		} else if !a.Change.IsSwitch() { // the sequencers repeat that one by themselves
			v.Undone = append(v.Undone, describeChange(n, &a.Change))
		}
	}
	for _, a := range recovery.EndedAppointments(kept, era) {
		v.Undone = append(v.Undone, fmt.Sprintf("the appointment of %s to %s, whose owner may have objected", a.Owner, chainName(kept, a.Chain)))
	}
	return v
}

// keepsNoURL reports whether an era leaves no gateway at a URL that clients knew before it.
func keepsNoURL(kept *wire.Network, era *wire.Era) bool {
	var before, after []string
	for _, id := range kept.Gateways().Held() {
		if before = append(before, kept.Entry(id).URL); !recovery.Replaces(era, id) {
			return false
		}
	}
	for _, seat := range recovery.Seats(era) {
		after = append(after, seat.URL)
	}
	return !slices.ContainsFunc(before, func(url string) bool { return slices.Contains(after, url) })
}

func (v *planView) write(w io.Writer) {
	fmt.Fprintf(w, "The plan for era %d of %s, made at %s:\n", v.number, drillOrReal(v.Drill), v.Planned.Format(time.RFC3339))
	fmt.Fprintf(w, "  KEPT  All up to slot %d, of %s.\n", v.Slot, v.Time.Format(time.RFC3339))
	if v.Lossless {
		fmt.Fprintln(w, "  LOST  No slot. Enough sequencers are whole to confirm that no later one was final.")
	} else {
		fmt.Fprintf(w, "  LOST  All that came after that slot, even if it was confirmed: up to %v of work, until %s.\n",
			v.LostUntil.Sub(v.Time).Round(time.Second), v.LostUntil.Format(time.RFC3339))
	}
	for _, undone := range v.Undone {
		fmt.Fprintf(w, "  LOST  A change that must be made again if it is still wanted: %s.\n", safe(undone))
	}
	for _, change := range v.Changes {
		fmt.Fprintf(w, "  SEAT  %s.\n", safe(change))
	}
	if wait := v.words(); wait != "" {
		fmt.Fprintf(w, "  WAIT  %s\n", wait)
	}
	if !v.Witnessed {
		fmt.Fprintln(w, "  TELL  Too few of the present sequencers run for clients to follow by themselves. Each will need a file from you.")
	} else if v.NewURLs {
		fmt.Fprintln(w, "  TELL  No gateway keeps its URL, so clients cannot follow by themselves. Each will need a file from you.")
	}
	for _, admins := range v.Admins {
		fmt.Fprintf(w, "  SIGN  It needs %d of the admins %v.\n", admins.Threshold, admins.Keys)
	}
}

// nextFlags are those that sign a plan.
func nextFlags(plan *recovery.Plan) string {
	flags := "--key NAME for each admin who signs here, and --out FILE if others sign elsewhere"
	if plan.Era.Lossless {
		return flags
	} else if plan.Undecided {
		return "the flag of the end that you choose above, " + flags
	}
	return fmt.Sprintf("--lose-after %d, %s", plan.Era.Kept.Last().Slot, flags)
}

func describeShortages(plan *recovery.Plan) string {
	words := "too few nodes would be left to go on."
	for _, short := range plan.Shortages {
		words += fmt.Sprintf("\nStart or replace at least %d of %s.", short.Needed, someOf(seatNames(plan.Kept, short.Of)))
	}
	return words + "\nFor each that is gone for good, run this on a new machine:\n" +
		"  harborline keygen FOLDER --address HOST:PORT --genesis genesis.json\n" +
		"and add here what that prints: --replace SEAT=KEY@HOST:PORT"
}

// eraView is an era that has begun, and what is left to do.
type eraView struct {
	Era      sig.Hash  `json:"era"`
	Slot     wire.Slot `json:"last_kept_slot"`
	Lossless bool      `json:"lossless"`
	Start    []string  `json:"start"` // the new nodes that do not run yet
	// Witnessed says that clients enter the era by themselves. Otherwise, and with NewURLs, they need the file Registry.
	Witnessed bool   `json:"witnessed"`
	NewURLs   bool   `json:"only_new_urls"`
	Registry  string `json:"registry"`
	waitView

	title string
}

func viewEra(in *Invocation, s *recovery.Survey, n *wire.Network) *eraView {
	era := n.Eras()[len(n.Eras())-1]
	return &eraView{
		Era: n.Era(), Slot: era.Kept.Last().Slot, Lossless: era.Lossless, Witnessed: !era.Unwitnessed,
		NewURLs: keepsNoURL(n.After(era.Kept.Last().Slot-1), era),
		Start: seatNames(n, slices.DeleteFunc(heldSeats(n), func(id wire.NodeID) bool {
			return !recovery.Replaces(era, id) || s.Of(n, id) != nil
		})),
		Registry: filepath.Join(filepath.Dir(in.genesis), wire.RegistryFile), waitView: viewWait(n, era), title: health.EraOf(n).String(),
	}
}

func (v *eraView) write(w io.Writer) {
	fmt.Fprintf(w, "The network has begun %s, after slot %d. Running nodes enter it by themselves.\n", v.title, v.Slot)
	step := func(format string, args ...any) { fmt.Fprintf(w, "  - "+format+"\n", args...) }
	if len(v.Start) > 0 {
		step("Start the new nodes now: %s.", strings.Join(v.Start, ", "))
	}
	if !v.Witnessed {
		step("Too few of the earlier sequencers were left for clients to follow by themselves. Give each client the file %s, "+
			"to put beside its genesis.", v.Registry)
	} else if v.NewURLs {
		step("No gateway has kept its URL. Give each client the file %s, to put beside its genesis.", v.Registry)
	}
	if wait := v.words(); wait != "" {
		step("%s", wait)
	}
	step(`Once "harborline status" calls the network healthy, run "harborline audit", and take a new backup.`)
}
