package app

import "harborline.example/harborline/internal/protocol/wire"

// Machine is one version of a chain's program, as an executor sees it. An Application is one, and its author never needs this
// interface.
//
// A Machine must be safe for concurrent use, and comparable with ==. All that it does must follow from its arguments and from
// its Host's answers. It must recover a Halt that its Host raises, and then return without using the Host again.
type Machine interface {
	// Name and Version are those in the registry.
	Name() string
	Version() uint32

	// Rules is the version of the network's rules under which it runs, and MachineUnder returns it under another one. The same
	// rules always give an equal Machine.
	Rules() wire.Rules
	MachineUnder(wire.Rules) Machine

	// DecodeCallWithin does the part of a call that needs no state. If that fails, so does the run. It gives up and returns nil
	// where the result would take more than limit bytes. A leg of several calls comes as one, as wire.Leg.AsOneCall gives it.
	DecodeCallWithin(name string, args []byte, limit int) Runnable
	// RunQuery answers a question. The host discards its writes.
	RunQuery(host Host, in Invocation, name string, args []byte) Result
	// RunGenesis builds a chain's first state.
	RunGenesis(host Host, chain ChainID, data []byte) error

	// Migration lists the steps that run when a chain changes to this version, and RunMigration runs the one with an index.
	Migration() []MigrationStep
	RunMigration(host Host, in Invocation, step int, key string) Result
	// Repair is as for an Application. Any other Machine returns nil.
	Repair() Machine
}

// Runnable is a decoded call. It may be run once.
type Runnable interface {
	// Bytes is about how much memory it takes. It must be the same on every replica.
	Bytes() int
	// GasLimit is that of a GasCall, which may run many times, and zero for any other call.
	GasLimit() uint64
	// Run runs it. The host must discard the writes of a call that fails.
	Run(host Host, in Invocation) Result
}

// MachineUnder is Under for a Machine.
func (a *Application) MachineUnder(rules wire.Rules) Machine { return a.Under(rules) }

// DecodeCallWithin implements Machine.
func (a *Application) DecodeCallWithin(name string, args []byte, limit int) Runnable {
	if d := a.decodeCall(name, args, limit); d != nil {
		return d
	}
	return nil
}

// RunQuery implements Machine.
func (a *Application) RunQuery(host Host, in Invocation, name string, args []byte) Result {
	return a.DecodeQuery(name, args).Run(host, in)
}
