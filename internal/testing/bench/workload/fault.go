package workload

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Action is what a fault does.
type Action string

// The actions.
const (
	Kill    Action = "kill"
	Pause   Action = "pause"
	Isolate Action = "isolate"
	Delay   Action = "delay"
	Slow    Action = "slow"
	Wipe    Action = "wipe"
	Rewind  Action = "rewind"
)

var actions = []Action{Kill, Pause, Isolate, Delay, Slow, Wipe, Rewind}

// Leader names whichever live sequencer leads when a fault begins.
const Leader = "sequencer:leader"

// Fault is something done to nodes during the load.
type Fault struct {
	At    Seconds  `toml:"at"`
	Do    Action   `toml:"do"`
	Nodes []string `toml:"nodes"`
	Lasts *Seconds `toml:"lasts"` // nil if it is never undone
	// A delay holds each packet that a node sends for By, and loses the share Loses of them.
	By    Seconds `toml:"by"`
	Loses float64 `toml:"loses"`
}

// Nodes names every node of the workload's network.
func (w *Workload) Nodes() []string {
	var nodes []string
	add := func(group string, count int) {
		for i := range count {
			nodes = append(nodes, fmt.Sprintf("%s:%d", group, i))
		}
	}
	add("sequencer", w.Sequencers)
	add("storage", StorageNodes)
	add("gateway", w.Gateways)
	for _, chain := range w.Chains.Ranked() {
		add("executor:"+chain.Name, ExecutorsPerChain)
	}
	for _, chain := range w.Chains.EVMNames() {
		add("executor:"+chain, ExecutorsPerChain)
		nodes = append(nodes, "server:"+chain)
	}
	if w.Traffic.CoinShare > 0 {
		add("executor:"+CoinChain, ExecutorsPerChain)
	}
	return nodes
}

// Select returns the node with a name, or the members of a group or a zone. It does not resolve Leader.
func (w *Workload) Select(name string) []string {
	return slices.DeleteFunc(w.Nodes(), func(node string) bool {
		return node != name && !strings.HasPrefix(node, name+":") && !w.inZone(node, name)
	})
}

// inZone reports whether a name such as "zone:0" is that of a node's zone. An EVM chain's server is a client, and has none.
func (w *Workload) inZone(node, name string) bool {
	index, err := strconv.Atoi(node[strings.LastIndex(node, ":")+1:])
	return w.Zones > 0 && err == nil && name == fmt.Sprint("zone:", index%w.Zones)
}

func (w *Workload) checkFault(f Fault) error {
	var p problems
	p.need(f.At >= 0 && f.At.Duration() < w.Duration(), "at", f.At,
		fmt.Sprintf("a time within the %g seconds of load", w.Duration().Seconds()))
	p.need(slices.Contains(actions, f.Do), "do", f.Do, fmt.Sprint("one of ", actions))
	if f.Lasts != nil {
		p.need(*f.Lasts >= 0 && *f.Lasts <= maxSeconds, "lasts", *f.Lasts, "0 seconds or more, or leave it out")
	}
	if f.Do == Delay {
		p.need(f.By >= 0 && f.By <= 10 && (f.By > 0 || f.Loses > 0), "by", f.By, "0 to 10 seconds, and more than 0 unless it loses packets")
		p.need(f.Loses >= 0 && f.Loses <= 1, "loses", f.Loses, "a share from 0 to 1")
	} else {
		p.need(f.By == 0 && f.Loses == 0, "do", f.Do, "delay, if the fault has by or loses")
	}
	p.need(len(f.Nodes) > 0, "nodes", f.Nodes, "at least one node")
	for _, name := range f.Nodes {
		p.need(name == Leader || len(w.Select(name)) > 0, "nodes", name,
			"a node or group of this network, such as sequencer:leader, storage:0, gateway, executor:exchange-0:2 or, with zones, zone:0")
	}
	return errors.Join(p...)
}

// Does reports whether any fault has an action.
func (w *Workload) Does(do Action) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Do == do })
}
