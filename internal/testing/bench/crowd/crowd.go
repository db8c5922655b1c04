// Package crowd keeps a workload's clients connected, and records what reaches them.
//
// They run in child processes, since one process may have too few descriptors, and so that collecting their garbage does not
// hold the load up.
package crowd

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

const (
	childCommand = "crowd-child"
	// A child has mostPerChild clients, and three for each four of its descriptors at most.
	mostPerChild = 15_000
	// A child has one in processorShare of the machine's processors. Its collector fills all that it has, and real users' machines
	// take none of the nodes'.
	processorShare = 16
	// joinEvery is the time between a child's new clients.
	joinEvery = 500 * time.Microsecond
	// patience is how long the last client may take to catch up, at the start and at the end.
	patience = 20 * time.Second
)

// orders begin a child. It answers once its clients have caught up. It is then sent a slot, and answers with their records once
// they have passed that.
type orders struct {
	Genesis, Registry []byte
	Cursor            string
	First             int // the number of its first client in the crowd
	Clients           []traffic.Watched
}

// Crowd is the children of one run.
type Crowd struct{ children []*child }

type child struct {
	cmd     *exec.Cmd
	orders  *gob.Encoder
	answers *gob.Decoder
}

// Gather returns once each client watches its account from a cursor on, or has had its time. The program must call RunIfChild.
func Gather(ctx context.Context, n *client.Network, cursor string, clients []traffic.Watched) (*Crowd, error) {
	c := new(Crowd)
	genesis, err := json.Marshal(n.Genesis)
	if err != nil {
		return nil, err
	}
	each := min(system.OpenFiles()/4*3, mostPerChild)
	for first := 0; first < len(clients) && err == nil; first += each {
		err = c.start(ctx, &orders{genesis, n.Saved(), cursor, first, clients[first:min(first+each, len(clients))]})
	}
	for i := 0; i < len(c.children) && err == nil; i++ {
		err = c.children[i].answers.Decode(new(bool))
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Crowd) start(ctx context.Context, o *orders) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, program, childCommand)
	cmd.Stderr = os.Stderr
	input, noInput := cmd.StdinPipe()
	output, noOutput := cmd.StdoutPipe()
	if err := errors.Join(noInput, noOutput); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	started := &child{cmd, gob.NewEncoder(input), gob.NewDecoder(output)}
	c.children = append(c.children, started)
	return started.orders.Encode(o)
}

// Disperse returns what the clients got, once they have passed a slot or have had their time. Its times count from start.
func (c *Crowd) Disperse(last wire.Slot, start time.Time) (all []record.Watcher, err error) {
	for _, ch := range c.children {
		err = errors.Join(err, ch.orders.Encode(last))
	}
	for _, ch := range c.children {
		var watchers []record.Watcher
		err = errors.Join(err, ch.answers.Decode(&watchers))
		all = append(all, watchers...)
	}
	for _, w := range all {
		for i := range w.Sightings {
			w.Sightings[i].At -= record.Time(start.UnixNano())
		}
	}
	return all, err
}

// Close ends the children.
func (c *Crowd) Close() {
	for _, ch := range c.children {
		_ = ch.cmd.Process.Kill() // it may have ended by itself
		_ = ch.cmd.Wait()
	}
}

// RunIfChild runs a part of a crowd and exits, if this process was started for that.
func RunIfChild() {
	if len(os.Args) != 2 || os.Args[1] != childCommand {
		return
	}
	if err := serve(gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)); err != nil {
		fmt.Fprintln(os.Stderr, "a part of the crowd has failed:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func serve(in *gob.Decoder, out *gob.Encoder) error {
	var o orders
	if err := in.Decode(&o); err != nil {
		return err
	}
	n, err := client.ParseNetwork(o.Genesis)
	if err == nil && len(o.Registry) > 0 {
		err = n.RestoreAsClient(o.Registry)
	}
	cursor, malformed := wire.ParseCursor(o.Cursor)
	if err = errors.Join(err, malformed); err != nil {
		return err
	}
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)/processorShare, 2))
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var running sync.WaitGroup
	users, began := make([]*user, len(o.Clients)), time.Now()
	for i, watched := range o.Clients {
		time.Sleep(time.Until(began.Add(time.Duration(i) * joinEvery)))
		users[i] = newUser(n, o.First+i, watched, cursor)
		running.Go(func() { users[i].run(ctx) })
	}
	awaitAll(users, cursor.Slot)
	runtime.GC() // the garbage of connecting is not to be collected during the load
	var last wire.Slot
	if err := errors.Join(out.Encode(true), in.Decode(&last)); err != nil {
		return err
	}
	awaitAll(users, last)
	stop()
	running.Wait()
	watchers := make([]record.Watcher, len(users))
	for i, u := range users {
		watchers[i] = u.conclude(last)
	}
	return out.Encode(watchers)
}

func awaitAll(users []*user, slot wire.Slot) {
	deadline := time.Now().Add(patience)
	for _, u := range users {
		for !u.passed(slot) && time.Now().Before(deadline) {
			time.Sleep(20 * time.Millisecond)
		}
	}
}
