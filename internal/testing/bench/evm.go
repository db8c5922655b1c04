package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/load"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
	"harborline.example/harborline/internal/tools/localnet"
)

// EVM is the part of a run that needs go-ethereum, which only the module evm links. Its methods come in this order.
type EVM interface {
	// Program is the path of harborline-evm.
	Program() string
	// Chains returns the EVM chains, with their genesis data.
	Chains() ([]layout.Chain, error)
	// Prepare deploys contracts through the chains' servers, at these addresses, and signs the load.
	Prepare(ctx context.Context, c *client.Client, servers []string) error
	// Run sends the load, and returns once each answer has come or ctx has ended. Its rows use the tables of rec.
	Run(ctx context.Context, rec *record.Record, start time.Time)
	// Progress may be called at any time.
	Progress() load.Progress
	// Check holds the answers and the chains' outcomes to a serial run.
	Check(ctx context.Context) (*check.Report, error)
	// Rows returns what was sent, in order.
	Rows() ([]record.Submission, []record.Read)
}

// NewEVM makes one for a workload at the rates of its EVM chains.
type NewEVM func(context.Context, *workload.Workload, *traffic.Generator) (EVM, error)

// EVMModule returns the folder of the module evm, in the checkout that the working directory is in.
func EVMModule() (string, error) {
	here, err := os.Getwd()
	for ; err == nil && here != filepath.Dir(here); here = filepath.Dir(here) {
		if _, missing := os.Stat(filepath.Join(here, "evm", "cmd", "harborline-evm")); missing == nil {
			return filepath.Join(here, "evm"), nil
		}
	}
	return "", errors.Join(err, errors.New("a workload with EVM chains must run in a checkout of Harborline"))
}

var errEVMElsewhere = errors.New("EVM chains need a network that the run starts: set chains.evm to 0")

// addServers gives the EVM chains' executors their program, and each chain a server. Those are not started.
func (l *localRun) addServers() error {
	for _, name := range l.workload.Chains.EVMNames() {
		var executor *localnet.Node
		for _, node := range l.workload.Select("executor:" + name) {
			executor = l.net.Node(node)
			executor.Program = l.evm.Program()
		}
		port, err := localnet.FreePorts(executor.Host, 2)
		if err != nil {
			return err
		}
		listen, admin := net.JoinHostPort(executor.Host, fmt.Sprint(port)), net.JoinHostPort(executor.Host, fmt.Sprint(port+1))
		server := &localnet.Node{
			ID: record.ServerOf(executor.ID.Chain), Host: executor.Host, Dir: filepath.Join(l.dir, "server-"+name),
			Program: l.evm.Program(), Args: []string{
				"serve", name, "--genesis", l.net.GenesisPath, "--data", filepath.Join(executor.Dir, layout.ChainGenesisFile),
				"--listen", listen, "--admin", admin, "--supervised",
			},
		}
		server.Name, server.Settings.Admin = record.NameOf(l.network, server.ID), admin
		if err := os.MkdirAll(server.DataDir(), 0o755); err != nil {
			return err
		}
		l.net.Nodes, l.servers = append(l.net.Nodes, server), append(l.servers, listen)
	}
	return nil
}

// runEVM starts the EVM chains' load. drain waits for its answers, and gives up those that take too long.
func (b *run) runEVM(ctx context.Context, rec *record.Record, start time.Time) (drain func()) {
	if b.evm == nil {
		return func() {}
	}
	ctx, stop := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer stop()
		b.evm.Run(ctx, rec, start)
	}()
	return func() {
		defer time.AfterFunc(drainPatience, stop).Stop()
		<-done
	}
}

func (b *run) checkEVM(ctx context.Context) *check.Report {
	if b.evm == nil {
		return new(check.Report)
	}
	b.log("running the EVM chains' outcomes again")
	report, err := b.evm.Check(ctx)
	b.fail(err)
	return report
}
