// Package isolation tests, on real processes, that one chain's or sender's trouble stays its own.
//
// The tests assert outcomes and the shares that commit, and only log times. The bounds on waits are tested in package
// gateway, in simulated time. For figures, give each stream longer:
//
//	go test ./internal/bench/isolation -v -length 20s
package isolation
