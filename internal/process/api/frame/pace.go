package frame

import "time"

// LeastPace is the pace of a network with few gateways.
const LeastPace = 2 * time.Millisecond

// urgentBurst is how many pauses in a row may be cut short. A slot's bundles end in about so many steps.
const urgentBurst = 4

// pace is the time between a busy stream's frames. A client has a stream to every gateway, so with more gateways each frame
// holds less. The pace grows to make up for that.
func pace(gateways int) time.Duration {
	const perGateway, most = 300 * time.Microsecond, 6 * time.Millisecond
	return min(max(time.Duration(gateways)*perGateway, LeastPace), most)
}

// Pacer spaces one direction of a stream while several requests are open. They then share each frame's cost.
//
// A bundle has the longest way of all requests, so it and its ending do not wait. In the long run that at most doubles the frames.
type Pacer struct {
	urged  chan struct{}
	began  time.Time // the last frame
	repaid time.Time // each pause that is cut short moves this on by a pace
}

// NewPacer returns a Pacer. Any goroutine may call Urge, and the other methods are the writer's.
func NewPacer() Pacer { return Pacer{urged: make(chan struct{}, 1)} }

// Urge says that a bundle or its ending waits for the next frame.
func (p *Pacer) Urge() {
	select {
	case p.urged <- struct{}{}:
	default:
	}
}

// Begin comes before a frame takes what waits. It returns the time.
func (p *Pacer) Begin() time.Time {
	select {
	case <-p.urged:
	default:
	}
	p.began = time.Now()
	return p.began
}

// Pause returns when the next frame may begin.
func (p *Pacer) Pause(gateways int) {
	pace, urged := pace(gateways), p.urged
	left := pace - time.Since(p.began)
	if left <= 0 {
		return
	}
	owed := max(p.repaid.Sub(p.began), 0)
	if owed > (urgentBurst-1)*pace {
		urged = nil
	}
	select {
	case <-urged:
		p.repaid = p.began.Add(owed + pace)
	case <-time.After(left):
	}
}
