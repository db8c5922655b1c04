// Package isolation tests, on real processes, that one chain's or sender's trouble stays its own.
//
// The tests assert outcomes and only log times. How much a lagging chain and its senders are served is tested in
// package gateway, in simulated time. For figures, give each stream longer:
//
//	go test ./internal/bench/isolation -v -length 20s
package isolation
