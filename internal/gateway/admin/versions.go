package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// versionsPatience is how long an executor that is up may take to answer.
const versionsPatience = time.Second

// versionCheck holds an upgrade back until the chain's executors have said that they can run it. Like fitness, it guards
// against a mistake: an executor stops at the first slot whose version it lacks, and a migration that an upgrade
// passes over never runs.
type versionCheck struct {
	cfg     node.Config
	chain   wire.ChainID
	wanted  []uint32
	rises   []rise
	ask     wire.AskVersions
	began   time.Time
	answers map[wire.NodeID]*wire.Versions
}

// rise is a new upgrade, with the version before it and the highest that the chain has run by then.
type rise struct{ last, from, to uint32 }

// newVersionCheck returns nil unless the change adds an upgrade to a chain that the registry has.
func newVersionCheck(cfg node.Config, request uint64, change *wire.Change) *versionCheck {
	chain, listed := cfg.Network.ChainNamed(change.Chain.Name)
	if !change.OfChain() || !listed {
		return nil
	}
	var wanted []uint32
	var rises []rise
	last, highest := change.Chain.AppVersion, change.Chain.AppVersion
	for _, upgrade := range change.Chain.Upgrades {
		if !slices.Contains(cfg.Network.Chain(chain).Upgrades, upgrade) {
			wanted, rises = append(wanted, upgrade.Version), append(rises, rise{last, highest, upgrade.Version})
		}
		last, highest = upgrade.Version, max(highest, upgrade.Version)
	}
	if len(wanted) == 0 {
		return nil
	}
	return &versionCheck{
		cfg: cfg, chain: chain, wanted: wanted, rises: rises, ask: wire.AskVersions{Request: request},
		began: cfg.Now(), answers: map[wire.NodeID]*wire.Versions{},
	}
}

func (v *versionCheck) hear(from wire.NodeID, m *wire.Versions) {
	if from.Role == wire.RoleExecutor && from.Chain == v.chain {
		v.answers[from] = m
	}
}

// check asks those that have not answered. It reports whether the change may go to the sequencers, or else why it
// never will. Executors that are down are passed over, as long as the others are a quorum.
func (v *versionCheck) check() (bool, error) {
	n := v.cfg.Network
	executors := n.Executors(v.chain)
	var silent []string
	for _, id := range executors.Nodes {
		has, answered := v.answers[id]
		if !answered {
			v.cfg.Send(&v.ask, id)
			silent = append(silent, n.Name(id))
			continue
		}
		for _, version := range v.wanted {
			if !slices.Contains(has.Versions, version) {
				return false, fmt.Errorf("the program of %s lacks version %d, and has only %v: "+
					"first restart every executor with a program that has it", n.Name(id), version, has.Versions)
			}
		}
		if err := v.checkMigrations(has); err != nil {
			return false, fmt.Errorf("by the program of %s, %w", n.Name(id), err) // which its owner can stop, if it lies
		}
	}
	late := v.cfg.Now().Sub(v.began) >= versionsPatience
	if late && len(v.answers) < executors.Quorum {
		return false, fmt.Errorf("%d of the chain's executors must be running and have version %d, but %s did not answer",
			executors.Quorum, v.wanted[0], strings.Join(silent, ", "))
	}
	return late || len(silent) == 0, nil
}

func (v *versionCheck) checkMigrations(has *wire.Versions) error {
	for _, version := range slices.Sorted(slices.Values(has.Migrating)) {
		for _, r := range v.rises {
			if r.last < version && version <= r.to && r.to <= r.from {
				return fmt.Errorf("the migration of version %d runs only once, so what version %d has stored since would be left as "+
					"it is: go on to a version above %d, with a migration for that", version, r.last, r.from)
			}
			if r.to < version && version <= r.last && slices.Contains(has.Migrating, r.to) {
				return fmt.Errorf("going back to version %d would neither undo the migration of version %d nor run its own: "+
					"go on to a version above %d, with the earlier code and a migration for it", r.to, version, r.from)
			}
			if r.from < version && version < r.to {
				return fmt.Errorf("going from version %d to %d would leave out the migration of version %d: "+
					"upgrade to that first, and go on once its slot has passed", r.from, r.to, version)
			}
		}
	}
	return nil
}
