// Package executor is the node that computes one chain from the log. This package only joins its parts:
//
//	follower -> ingest    -> run                  -> recovery
//	slices      sections,    calls and reports,      checkpoints, history,
//	            checked      then roots and results  snapshots
//	proposed                 ahead
//	slices                   calls, reports and outcomes
//
// Handlers record, and EndTurn moves every part as far as it can go. Each part's queue is bounded, and a full one holds
// up the part before it, down to pausing the follower. A small slot runs among the events, and a large one beside
// them. Package standby says when a replica may leave checks and answers to its peers.
//
// A replicator follows the log and answers questions, and needs no key for that. All that an executor says in its own name comes
// from its seat.
//
// An executor has two cursors. The replica follows only final slots, and all that is stored or read comes from it.
// Package ahead runs proposed slots on a fork, from which come only reports and outcomes that name their basis.
//
// So what an executor signs is a function of the final log, or of a basis that the statement names. Pushes, proposals,
// timing, restarts and snapshots decide only when it signs, and which slots with empty slices it hears of. So after
// a crash it at worst signs the same statements again, unless its program was changed. Against that, outcomes wait for
// a note on its disk; reports do not. It trusts the
// sequencers' and the storage nodes' quorums, and a quorum of its own chain's executors for a snapshot or for a
// section's signatures. It trusts no gateway, no proposal and no single peer, and checks its own disk,
// also against the log.
package executor

import (
	"fmt"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// Why an executor stops. Starting the same program again does not help.
var (
	ErrVersion    = replica.ErrVersion
	ErrMigration  = resolve.ErrMigration
	ErrUnfaithful = run.ErrUnfaithful
	ErrOutvoted   = recovery.ErrOutvoted
	ErrOtherLog   = follower.ErrSecondLog
	ErrReplaced   = fmt.Errorf("%w: the chain's owner has replaced this executor", wire.ErrRetired)
)

// Start builds the executor of the seat cfg.Self. genesis returns the chain's genesis data, and is
// called from a Work whenever the state has to be built from it. The core is not Ready until it has caught up.
//
// Among application and others must be the chain's first version. The executor stops where it needs one that is not.
func Start(
	cfg node.Config, application app.Machine, genesis func() ([]byte, error), others ...app.Machine,
) (node.Core, error) {
	if cfg.Self.Role != wire.RoleExecutor || !cfg.Network.HasChain(cfg.Self.Chain) {
		return nil, fmt.Errorf("the seat %+v is not an executor's", cfg.Self)
	}
	return startReplicator(cfg, append(replica.Program{application}, others...), genesis, newSeat)
}
