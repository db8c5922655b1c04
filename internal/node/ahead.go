package node

// RunAhead says when an executor runs blocks that are only proposed.
type RunAhead string

// The settings. The zero value means AutoAhead.
const (
	AutoAhead   RunAhead = "auto" // while the round trip to a quorum of the sequencers is longer than a slot interval
	AlwaysAhead RunAhead = "always"
	NeverAhead  RunAhead = "never"
)

// Valid reports whether it is one of the settings.
func (r RunAhead) Valid() bool {
	return r == "" || r == AutoAhead || r == AlwaysAhead || r == NeverAhead
}

// Watchdog runs a step during an event, and restarts the node if the step does not return.
type Watchdog func(step func())
