package main

import (
	"bytes"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"

	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/tools/localnet"
)

// observer is a process that runs through the whole upgrade, if it can.
type observer struct {
	chain, address string
	stays          bool // after the log and the early chain have switched
	process        *exec.Cmd
	said           bytes.Buffer
	ended          chan struct{}
}

// startObservers starts one of each release on the early chain, and an old one on the late chain.
func (t *trial) startObservers() error {
	early, late := chains[0], chains[lateChain-1]
	port, err := localnet.FreePorts("127.0.0.1", 3)
	if err != nil {
		return err
	}
	for i, kind := range []struct{ program, chain string }{{t.this, early}, {t.next, early}, {t.this, late}} {
		o := &observer{
			chain: kind.chain, address: net.JoinHostPort("127.0.0.1", strconv.Itoa(port+i)), stays: kind.program == t.next || kind.chain == late,
			ended: make(chan struct{}),
		}
		o.process = exec.CommandContext(t.ctx, kind.program, "observe", o.chain, "--genesis", t.GenesisPath, "--listen", o.address,
			"--folder", filepath.Join(t.dir, "observers", strconv.Itoa(i)))
		o.process.Stdout, o.process.Stderr = &o.said, &o.said
		if err := o.process.Start(); err != nil {
			return err
		}
		t.observers = append(t.observers, o)
		go func() {
			_ = o.process.Wait() // its state says how it ended
			close(o.ended)
		}()
	}
	return nil
}

func (o *observer) stop() {
	_ = o.process.Process.Kill() // it may have ended
	<-o.ended
}

// checkObservers wants each to answer, but for the old one of the chain that has switched, which must say why it has stopped.
func (t *trial) checkObservers() error {
	return t.await(func() error {
		for _, o := range t.observers {
			select {
			case <-o.ended:
				if status := o.process.ProcessState.ExitCode(); o.stays || status != daemon.ExitForGood || !bytes.Contains(o.said.Bytes(), []byte("newer release")) {
					return fmt.Errorf("an observer of %s ended with status %d:\n%s", o.chain, status, &o.said)
				}
				continue
			default:
			}
			read := exec.CommandContext(t.ctx, t.this, "read", o.chain, "balance", "account="+payee.String(), "--genesis", t.GenesisPath,
				"--observer", "http://"+o.address)
			if said, err := read.CombinedOutput(); err != nil || !o.stays {
				return fmt.Errorf("an observer of %s that should answer (%t) says: %s", o.chain, o.stays, said)
			}
		}
		return nil
	})
}
