// Command later-rules shows that installed clients outlive a version of the rules. It upgrades a running network to the
// made-up release in release.toml, while a Go client, a TypeScript client and the command line of this release stay as
// they are. They must go on paying and verifying. It then does the same with a release that needs a newer format of
// clients, which must stop them with the error "outdated".
//
// Run it in the root of the source, after "npm run build" in clients/typescript: go run ./scripts/later-rules [FIRST PORT]
package main

import (
	"bufio"
	"cmp"
	"context"
	_ "embed" // for the release
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/tomlfile"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/simulate/plant"
	"harborline.example/harborline/internal/tools/health"
)

//go:embed release.toml
var releaseFile []byte

var newerFormat = plant.Edit{File: "internal/protocol/wire/registry_rules.go", Old: "const ClientFormat = ", New: "const ClientFormat = 1 + "}

func laterRelease() ([]plant.Edit, error) {
	var file struct {
		Edits []plant.Edit `toml:"edit"`
	}
	err := tomlfile.Decode("release.toml", releaseFile, &file)
	return file.Edits, err
}

func main() {
	flag.Parse()
	if err := run(cmp.Or(flag.Arg(0), "8200")); err != nil {
		log.Fatal("FAILED: ", err)
	}
	fmt.Println("PASSED")
}

func run(port string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	edits, err := laterRelease()
	if err != nil {
		return err
	}
	work, err := os.MkdirTemp("", "later-rules-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	this, same, newer := filepath.Join(work, "this"), filepath.Join(work, "same-format"), filepath.Join(work, "newer-format")
	for program, edits := range map[string][]plant.Edit{this: nil, same: edits, newer: append(edits, newerFormat)} {
		if err := plant.Build(ctx, ".", edits, "harborline", program); err != nil {
			return err
		}
	}
	return errors.Join(upgrade(ctx, this, same, port, goesOn), upgrade(ctx, this, newer, port, stops))
}

// upgrade connects the users to a new network of this release, and checks a stage once it runs the later one.
func upgrade(ctx context.Context, this, later, port string, after stage) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	dir := later + "-network"
	stop, err := startNetwork(ctx, this, dir, port)
	if err != nil {
		return err
	}
	defer stop()
	u, err := connect(ctx, this, dir)
	if err != nil {
		return err
	}
	defer u.close()
	if err := u.check(ctx, before); err != nil {
		return err
	}
	stop()
	if stop, err = startNetwork(ctx, later, dir, port); err != nil {
		return err
	}
	defer stop()
	if err := awaitSwitch(ctx, later, dir); err != nil {
		return err
	}
	return u.check(ctx, after)
}

// awaitSwitch returns once the log and all chains have the later rules.
func awaitSwitch(ctx context.Context, later, dir string) error {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		var report health.Report
		said, _ := exec.CommandContext(ctx, later, "status", "--json", "--dir", dir).Output() // it fails while a node is not ready
		if json.Unmarshal(said, &report) == nil && report.Rules.Shared > wire.NewestRules {
			return nil
		}
	}
	return fmt.Errorf("the rules have not switched: %w", ctx.Err())
}

func startNetwork(ctx context.Context, program, dir, port string) (stop func(), _ error) {
	ctx, cancel := context.WithCancel(ctx)
	up := exec.CommandContext(ctx, program, "up", "--dir", dir, "--port", port)
	up.Cancel = func() error { return up.Process.Signal(os.Interrupt) }
	stop = func() { cancel(); _ = up.Wait() }
	output, err := up.StdoutPipe()
	if up.Stderr = up.Stdout; err == nil {
		err = up.Start()
	}
	var said strings.Builder
	for lines := bufio.NewScanner(output); err == nil && lines.Scan(); {
		if fmt.Fprintln(&said, lines.Text()); strings.Contains(lines.Text(), "is ready") {
			go func() { _, _ = io.Copy(io.Discard, output) }()
			return stop, nil
		}
	}
	stop()
	return nil, errors.Join(fmt.Errorf("%s did not start:\n%s", program, &said), err)
}
