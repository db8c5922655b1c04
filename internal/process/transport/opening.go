package transport

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

// A wave of so many links follows when the last has been tried, or after waveLasts, so that dead peers hold up nothing.
const waveLinks, waveLasts = 48, 400 * time.Millisecond

// opening dials the links of the main path in waves. A node can have thousands. All at once, their handshakes would share
// its processors with the few that a message waits for, and none would end until all did.
type opening struct {
	waiting, wave []*link
	nextWave      time.Time // zero if none waits
}

func (o *opening) advance(now time.Time) {
	if len(o.waiting) == 0 {
		return
	}
	if !timing.Due(o.nextWave, now) && slices.ContainsFunc(o.wave, func(l *link) bool { return !l.tried }) {
		return
	}
	o.waiting = slices.DeleteFunc(o.waiting, func(l *link) bool { return l.tried })
	count := min(waveLinks, len(o.waiting))
	o.wave, o.waiting, o.nextWave = o.waiting[:count], o.waiting[count:], time.Time{}
	for _, l := range o.wave {
		l.connect()
	}
	if len(o.waiting) > 0 {
		o.nextWave = now.Add(waveLasts)
	}
}

// mainPath returns the links that are dialled at the start, those of executors last.
func (t *Transport) mainPath() (links []*link) {
	seen := map[peerID]bool{}
	for _, peer := range t.Network.Nodes() {
		pairing := t.pairingWith(peer)
		if !pairing.Allowed || seen[t.peerOf(peer)] {
			continue
		}
		seen[t.peerOf(peer)] = true
		if pairing.PromptAtStart || (pairing.FeedsInZone && t.Zone != "") {
			links = append(links, t.link(peer, Prompt))
		}
		if pairing.LazyAtStart {
			links = append(links, t.link(peer, Lazy))
		}
	}
	return links
}

// openForFeeds follows the greeting of a link. Only the feeder dials, since one connection serves both ends.
func (t *Transport) openForFeeds(l *link) {
	if !l.FeedsInZone || l.class != Prompt || t.Self.Role != wire.RoleStorage || t.Zone == "" || l.zone != t.Zone {
		return
	}
	if seat, held := l.peer.seatIn(t.Network); held {
		t.link(seat, Lazy).connect()
	}
}
