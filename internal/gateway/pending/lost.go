package pending

import (
	"sync"
	"sync/atomic"
)

// lostTags has the tags of the latest submissions with a Line that have ended unsaved, since those that follow them may still
// be on their way here. It is safe for concurrent use.
type lostTags struct {
	mu         sync.Mutex
	young, old map[sessionTag]struct{}
}

type sessionTag struct {
	session *losses
	tag     uint64
}

// losses stands for a session, whose other memory it does not keep.
type losses struct {
	any       atomic.Bool
	knownFrom uint64 // lower tags may have been lost and forgotten. The mutex of lostTags guards it
}

func (l *lostTags) add(session *losses, tag uint64) {
	session.any.Store(true)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.young == nil || len(l.young) >= keptLosses {
		for forgotten := range l.old {
			forgotten.session.knownFrom = max(forgotten.session.knownFrom, forgotten.tag+1)
		}
		l.young, l.old = map[sessionTag]struct{}{}, l.young
	}
	l.young[sessionTag{session, tag}] = struct{}{}
}

// has reports true when in doubt, which costs only a resend.
func (l *lostTags) has(session *losses, tag uint64) bool {
	if !session.any.Load() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	_, young := l.young[sessionTag{session, tag}]
	_, old := l.old[sessionTag{session, tag}]
	return young || old || tag < session.knownFrom
}
