package frame

import "time"

// LeastPace is the Pace of a network with few gateways.
const LeastPace = 2 * time.Millisecond

// Pace is the least time between a stream's frames, in each direction, while several requests are open. They then share
// each frame's cost. A lone request does not wait.
//
// A client has a stream to every gateway, so with more gateways each frame holds less. The pace grows to make up for that.
func Pace(gateways int) time.Duration {
	const perGateway, most = 300 * time.Microsecond, 6 * time.Millisecond
	return min(max(time.Duration(gateways)*perGateway, LeastPace), most)
}
