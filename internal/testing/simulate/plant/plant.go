// Package plant shows that the checks can fail. It builds the simulator and the benchmark with one bug at a time,
// and expects each to report it. The bugs are edits in an overlay of the Go tool, so no source file changes and no
// production code has a hook.
package plant

import (
	"cmp"
	"context"
	_ "embed" // for the bugs
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"harborline.example/harborline/internal/base/tomlfile"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/testing/simulate"
)

//go:embed bugs.toml
var bugsFile []byte

//go:embed ahead.toml
var aheadFile []byte

//go:embed losses.toml
var lossesFile []byte

//go:embed eras.toml
var erasFile []byte

//go:embed zones.toml
var zonesFile []byte

//go:embed order.toml
var orderFile []byte

//go:embed errands.toml
var errandsFile []byte

//go:embed trains.toml
var trainsFile []byte

//go:embed withdrawals.toml
var withdrawalsFile []byte

//go:embed upgrades.toml
var upgradesFile []byte

//go:embed packs.toml
var packsFile []byte

// usualSeeds is how many seeds the simulator gets to catch a bug.
const usualSeeds = 500

// baseWorkload ends within its traffic table, so that a bug may add keys to that as well as faults.
const baseWorkload = `
name = "planted"
users = 200
chains = { exchange = 1, cards = 1, payments = 1, points = 1 }
phase = [{ seconds = 7, rate = 300 }]
[traffic]
bundle_share = 0.3
failing_share = 0.2
`

// Bug is an edit that breaks a promise.
type Bug struct {
	Name string `toml:"name"`
	Edit
	Also   []Edit   `toml:"also"` // further edits that the bug takes
	Checks []string `toml:"checks"`
	Seeds  int      `toml:"seeds"` // for a bug that few runs meet
	// Disasters says that only the seeds with both packs and disasters show it.
	Disasters bool `toml:"disasters"`
	// Test is set for a bug that the simulator cannot see. It names a package, and Checks then names tests of it.
	Test string `toml:"test"`
	// Lies are edits of other files that make real nodes tell the lie which the bug lets through.
	Lies []Edit `toml:"lie"`
	// Workload completes the one that shows the bug on real processes, unless WhyNoWorkload says that none can.
	Workload      string `toml:"workload"`
	WhyNoWorkload string `toml:"why_no_workload"`

	firstSeed uint64
}

// Bugs lists them all.
func Bugs() ([]Bug, error) {
	var file, ahead, losses, eras, order, zones, errands, trains, withdrawals, upgrades, packs struct {
		Bugs []Bug `toml:"bug"`
	}
	err := errors.Join(tomlfile.Decode("bugs.toml", bugsFile, &file), tomlfile.Decode("ahead.toml", aheadFile, &ahead),
		tomlfile.Decode("losses.toml", lossesFile, &losses), tomlfile.Decode("eras.toml", erasFile, &eras),
		tomlfile.Decode("order.toml", orderFile, &order), tomlfile.Decode("zones.toml", zonesFile, &zones),
		tomlfile.Decode("errands.toml", errandsFile, &errands), tomlfile.Decode("trains.toml", trainsFile, &trains),
		tomlfile.Decode("withdrawals.toml", withdrawalsFile, &withdrawals),
		tomlfile.Decode("upgrades.toml", upgradesFile, &upgrades), tomlfile.Decode("packs.toml", packsFile, &packs))
	for i := range ahead.Bugs {
		ahead.Bugs[i].WhyNoWorkload = "no workload forges a proposal, or drops a chosen block"
	}
	for i := range losses.Bugs {
		losses.Bugs[i].WhyNoWorkload = "no workload waits for one node to be ready before it harms the next"
	}
	for i := range eras.Bugs {
		eras.Bugs[i].WhyNoWorkload, eras.Bugs[i].firstSeed = "no workload has a disaster", simulate.FirstDisaster
	}
	for i := range order.Bugs {
		order.Bugs[i].WhyNoWorkload = "the benchmark signs its own positions"
	}
	for i := range zones.Bugs {
		zones.Bugs[i].WhyNoWorkload, zones.Bugs[i].firstSeed = "no workload has liars, or a blackout without a zone", simulate.FirstThreeZones
	}
	for i := range errands.Bugs {
		errands.Bugs[i].WhyNoWorkload, errands.Bugs[i].firstSeed = "no workload has errands", simulate.FirstErrands
	}
	for i := range trains.Bugs {
		trains.Bugs[i].WhyNoWorkload = "no workload gives a false hint"
	}
	for i := range withdrawals.Bugs {
		withdrawals.Bugs[i].WhyNoWorkload = "no workload has a chain that withdraws out of turn"
	}
	for i := range upgrades.Bugs {
		upgrades.Bugs[i].WhyNoWorkload, upgrades.Bugs[i].firstSeed = "no workload has two releases", simulate.FirstUpgrade
	}
	for i := range packs.Bugs {
		b := &packs.Bugs[i]
		if b.WhyNoWorkload, b.firstSeed = "no workload has liars or disasters beside packs", simulate.FirstPacks; b.Disasters {
			b.firstSeed += simulate.FirstDisaster
		}
	}
	return slices.Concat(file.Bugs, ahead.Bugs, losses.Bugs, eras.Bugs, order.Bugs, zones.Bugs, errands.Bugs, trains.Bugs, withdrawals.Bugs,
		upgrades.Bugs, packs.Bugs), err
}

// Edits lists all that the bug changes.
func (b *Bug) Edits() []Edit { return append([]Edit{b.Edit}, b.Also...) }

// Compile builds the packages that the bug and its lies edit.
func (b *Bug) Compile(ctx context.Context, root string) error {
	edits, packages := append(b.Edits(), b.Lies...), []string(nil)
	for _, e := range edits {
		packages = append(packages, "./"+filepath.Dir(e.File))
	}
	if out, err := goWith(ctx, root, edits, "build", packages...); err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}

// RunTest is Simulate for a bug that has a Test.
func (b *Bug) RunTest(ctx context.Context, root, _ string) (string, error) {
	names := strings.Join(b.Checks, "|")
	out, err := goWith(ctx, root, b.Edits(), "test", "-run", "^("+names+")$", b.Test)
	if found := regexp.MustCompile(`--- FAIL: (` + names + `) `).FindSubmatch(out); found != nil {
		return fmt.Sprintf("%s failed", found[1]), nil
	}
	return "", errors.Join(fmt.Errorf("none of %v failed:\n%s", b.Checks, out), err)
}

// Simulate returns what the simulator says of the bug, or an error if it misses it. dir takes the build.
func (b *Bug) Simulate(ctx context.Context, root, dir string) (string, error) {
	fast, err := FastEdits()
	if err != nil {
		return "", err
	}
	seeds := cmp.Or(b.Seeds, usualSeeds)
	out, err := run(ctx, root, dir, append(b.Edits(), fast...), "harborline-sim",
		"sweep", "--first", fmt.Sprint(max(b.firstSeed, 1)), "--seeds", fmt.Sprint(seeds), "--until", strings.Join(b.Checks, ","))
	if err != nil {
		return "", err
	}
	found := regexp.MustCompile(
		`seed (\d+):.*\n(?:  .*\n)*?  broke ((?:` + strings.Join(b.Checks, "|") + `): .*)`).FindSubmatch(out)
	if found == nil {
		return "", fmt.Errorf("%d seeds broke none of %v", seeds, b.Checks)
	}
	return fmt.Sprintf("seed %s broke %s", found[1], found[2]), nil
}

// Bench is Simulate for the benchmark, on real processes.
func (b *Bug) Bench(ctx context.Context, root, dir string) (string, error) {
	workload := filepath.Join(dir, "planted.toml")
	if err := os.WriteFile(workload, []byte(baseWorkload+b.Workload), 0o600); err != nil {
		return "", err
	}
	out, err := run(ctx, root, dir, append(b.Edits(), b.Lies...), "harborline-bench",
		"run", workload, "--json", "--dir", dir)
	if err != nil {
		return "", err
	}
	var result struct {
		Violations []struct{ Check, Detail string }
		Failures   []string
	}
	if err := json.Unmarshal(out, &result); err != nil {
		return "", fmt.Errorf("the benchmark gave no result: %w", err)
	}
	for _, v := range result.Violations {
		if slices.Contains(b.Checks, v.Check) {
			return fmt.Sprintf("broke %s: %s", v.Check, v.Detail), nil
		}
	}
	// An executor that differs from its peers often stops before the benchmark has asked for its roots.
	for _, divergence := range []error{resolve.ErrDiverged, executor.ErrOutvoted} {
		if slices.Contains(b.Checks, "same_roots") && strings.Contains(strings.Join(result.Failures, "\n"), divergence.Error()) {
			return "broke same_roots: an executor stopped, since " + divergence.Error(), nil
		}
	}
	return "", fmt.Errorf("the run broke none of %v, but had %d other violations and the failures %.300q",
		b.Checks, len(result.Violations), result.Failures)
}

// run builds a command with some edits, and returns its output. The command may fail, if it prints something.
func run(ctx context.Context, root, dir string, edits []Edit, command string, args ...string) ([]byte, error) {
	program := filepath.Join(dir, command)
	if err := Build(ctx, root, edits, command, program); err != nil {
		return nil, err
	}
	var complaints strings.Builder
	run := exec.CommandContext(ctx, program, args...)
	run.Stderr, run.Cancel = &complaints, func() error { return run.Process.Signal(os.Interrupt) }
	out, err := run.Output()
	if err != nil && len(out) == 0 {
		return nil, fmt.Errorf("%s: %w\n%s", command, err, complaints.String())
	}
	return out, ctx.Err()
}
