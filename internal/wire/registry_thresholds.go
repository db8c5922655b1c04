package wire

// Thresholds are what a committee of some size bears. Every count of members that a protocol waits for derives from them.
// Liars is never above Absent, so a count that exceeds Absent includes an honest member too.
type Thresholds struct {
	// Quorum is how many signatures speak for the committee.
	Quorum int
	// Absent is how many members the committee goes on without. Any more include a member of every quorum.
	Absent int
	// Liars is how many members may lie. Any more include an honest one.
	Liars int
}

// UsualThresholds are those of sequencers or storage nodes, of which fewer than a third may fail in any way.
func UsualThresholds(size int) Thresholds { return bearing(size, (size-1)/3) }

// executorThresholds need only a majority, since the log leaves an honest executor no choice of what to sign.
func executorThresholds(size int) Thresholds { return bearing(size, (size-1)/2) }

func bearing(size, faults int) Thresholds {
	return Thresholds{Quorum: size - faults, Absent: faults, Liars: faults}
}

// Shards is how many of a storage group's shards rebuild a batch. Every certificate has so many honest signers.
func (t Thresholds) Shards() int { return t.Liars + 1 }

// GroupThresholds are those of a storage group while it has some size.
func (n *Network) GroupThresholds(size int) Thresholds { return UsualThresholds(size) }

// FirstThresholds are those with which a storage group began, and so those of its oldest batches.
func (n *Network) FirstThresholds(group uint8) Thresholds {
	return n.GroupThresholds(n.FirstSize(group))
}
