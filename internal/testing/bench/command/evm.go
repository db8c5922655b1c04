package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"harborline.example/harborline/internal/testing/bench"
)

// runWithEVM builds the module evm's programs, which link go-ethereum, and has its benchmark run this command line.
func runWithEVM(ctx context.Context) (ran bool, _ error) {
	module, err := bench.EVMModule()
	if err != nil {
		return false, err
	}
	programs, err := os.MkdirTemp("", "harborline-evm-")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(programs)
	build := exec.CommandContext(ctx, "go", "build", "-C", module, "-buildvcs=false", "-o", programs, "./cmd/...")
	if output, err := build.CombinedOutput(); err != nil {
		return false, fmt.Errorf("building %s: %w\n%s", module, err, output)
	}
	run := exec.CommandContext(ctx, filepath.Join(programs, "harborline-evm-bench"), os.Args[1:]...)
	run.Stdout, run.Stderr = os.Stdout, os.Stderr
	run.Cancel = func() error { return run.Process.Signal(syscall.SIGTERM) }
	err = run.Run()
	_, exited := errors.AsType[*exec.ExitError](err)
	return err == nil || exited, err
}
