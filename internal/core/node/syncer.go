package node

// Syncer is an Archive in which a Put that was cut short may leave a file that can be read, and that a power cut would take.
type Syncer interface {
	// Sync makes a file as durable as a Put that has succeeded.
	Sync(name string) error
}
