package disklog

// Tried reports whether the check of the archive after a start is over, or cannot be made since the archive is down.
// The owner has then been told of what it found.
func (a *Archiver) Tried() bool {
	p := a.patrol
	return p == nil || p.sampled || p.warned || p.foundOutage()
}

// foundOutage reports whether a probe has failed, and no other file answered in its place.
func (p *patrol) foundOutage() bool { return p.witness != 0 && p.probeStrikes.count == 0 }
