// Package isolation tests, on real processes, that one chain's, sender's or caller's trouble stays its own.
//
// The tests assert outcomes and the shares that commit, and only log times. The bounds on waits are tested in package
// gateway, in simulated time. On 8 idle cores or more, -timed also holds the waits beside a heavy neighbour to their
// bounds:
//
//	go test ./internal/testing/bench/isolation -v -length 20s -timed
package isolation
