package client

import "time"

// History gives one page in a round trip, which a busy account outruns. Its follower then takes the whole chain, whose spans need no
// further proof, for as long as that brings the account's outcomes at least half as fast as history did.
const (
	paceWindow  = 2 * time.Second
	fewestPages = 4
	mostMisses  = 5
)

// pace chooses between an account's history and the whole chain.
type pace struct {
	whole       bool
	historyRate float64 // outcomes a second
	// misses counts the turns to the whole chain since it was last worth it. Each doubles history's window, for a line that cannot carry the chain.
	misses int
	window paceCount
}

// paceCount is what a follower has got since a time.
type paceCount struct {
	began, lastPage time.Time
	longest         time.Duration // between two pages; it is left out, since it may be an outage
	pages, outcomes int
	next, newest    Slot // as it began
}

// readPage counts a page of history that ends in the slot next.
func (p *pace) readPage(page *Page, next Slot) {
	w, now := &p.window, time.Now()
	if p.whole {
		return
	} else if !page.More {
		*w = paceCount{}
		return
	}
	if !w.began.IsZero() {
		w.pages, w.outcomes, w.longest, w.lastPage = w.pages+1, w.outcomes+len(page.Outcomes), max(w.longest, now.Sub(w.lastPage)), now
		took := now.Sub(w.began) - w.longest
		if w.pages < fewestPages || took < paceWindow<<p.misses {
			return
		}
		if next+2*w.newest < w.next+2*page.Slot { // it is not twice as fast as the log
			*p = pace{whole: true, historyRate: float64(w.outcomes) / took.Seconds(), misses: min(p.misses+1, mostMisses)}
			return
		}
	}
	*w = paceCount{began: now, lastPage: now, next: next, newest: page.Slot}
}

// readSpan counts the account's outcomes in a span of the whole chain.
func (p *pace) readSpan(outcomes int) {
	w := &p.window
	w.outcomes += outcomes
	took := time.Since(w.began)
	if took < paceWindow {
		return
	}
	if p.whole = 2*float64(w.outcomes) > p.historyRate*took.Seconds(); p.whole {
		p.misses = 0
	}
	p.restart()
}

// restart begins a window. History's begins only with a full page.
func (p *pace) restart() {
	if p.window = (paceCount{}); p.whole {
		p.window.began = time.Now()
	}
}
