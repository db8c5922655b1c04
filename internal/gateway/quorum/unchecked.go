package quorum

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Unchecked has executors' signatures of one statement, as they came, in ascending order. Links prove who sent each. So
// a quorum of them shows that the statement is true, though a liar's signature may not hold.
type Unchecked []wire.TreeSignature

// Add keeps an executor's first signature. It returns all of them when that completes a quorum, and otherwise nil.
func (u *Unchecked) Add(executors *wire.Committee, executor uint8, s wire.TreeSignature) []wire.TreeSignature {
	at, known := slices.BinarySearchFunc(*u, executor, func(s wire.TreeSignature, executor uint8) int {
		return int(s.Executor) - int(executor)
	})
	if known {
		return nil
	}
	s.Executor = executor
	if *u = slices.Insert(slices.Grow(*u, max(executors.Quorum-len(*u), 1)), at, s); len(*u) != executors.Quorum {
		return nil
	}
	*u = slices.Clip(*u) // a further one then leaves these as they are
	return *u
}
