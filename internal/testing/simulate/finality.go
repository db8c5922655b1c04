package simulate

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/recovery"
	executorrun "harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// This file holds what an honest executor tells and stores to its twin. Only provisional answers, and reports and
// outcomes that name their basis, may depend on a slot that is not final.

func (t *twin) watch(from *machine, m wire.Message) {
	switch m := m.(type) {
	case *wire.SignedRoot:
		t.checkRoot(from, "a signed root", m.Slot, m.Root)
	case *wire.Results:
		if m.Attestation.Ahead() {
			t.checkAhead(m.Attestation)
		} else if len(m.Outcomes) > 0 {
			t.checkAttestation(from, &m.Attestation)
		}
	case *wire.Answers:
		for i := range m.Answers {
			if a := &m.Answers[i]; a.Status == wire.ReadServed && !a.Reading.Provisional {
				t.checkRoot(from, "a final reading", a.Reading.Slot, a.Reading.Root)
			}
		}
	case *wire.Roots:
		t.isFinal(from, "its roots", m.Head)
		for _, root := range m.Roots {
			t.checkRoot(from, "a listed root", root.Slot, root.Root)
		}
	case *wire.Unresolved:
		t.isFinal(from, "a lookup's answer", m.Slot)
		for _, s := range m.IDs {
			t.holds(onlyFinal, s.State != wire.IDOpen || slices.Contains(t.places[s.ID], s.Place),
				"%s says that %s is open at %v, which is not its place in a final slot", from, s.ID, s.Place)
		}
	case *wire.Snapshot:
		t.isFinal(from, "a snapshot", m.Slot)
	}
}

// checkShare holds a report to the twin's, once it is known whether the log gives its basis.
func (t *twin) checkShare(s *wire.ReportShare) {
	switch r := &s.Report; {
	case r.Slot > t.state.Slot:
		t.holds(onlyFinal, !s.Basis.Final(), "chain %d's report of slot %d, which is not final, names no basis", r.Chain, r.Slot)
		t.saw("path/report made ahead")
		t.early = append(t.early, s)
	case t.broken():
	case s.Basis.Final() || s.Basis == t.bases[r.Slot]:
		t.holds(sameAsTwin, t.made(r), "an honest executor signs %+v on the log's own basis, but the twin's report is %+v",
			r, t.reports[r.Slot])
	default:
		t.saw("drop/report")
	}
}

// checkAhead holds outcomes that were signed ahead to the twin's, once it is known whether their block is final.
func (t *twin) checkAhead(a wire.Attestation) {
	switch {
	case a.Slot > t.state.Slot:
		t.saw("path/outcomes signed ahead")
		t.earlyOutcomes = append(t.earlyOutcomes, a)
	case t.broken():
	case a.Block == t.bases[a.Slot].Block:
		t.checkOutcomes(&a)
	default:
		t.saw("drop/outcomes")
	}
}

// checkEarly follows each final slot.
func (t *twin) checkEarly() {
	t.earlyOutcomes = slices.DeleteFunc(t.earlyOutcomes, func(a wire.Attestation) bool {
		if a.Slot <= t.state.Slot {
			t.checkAhead(a)
		}
		return a.Slot <= t.state.Slot
	})
	t.early = slices.DeleteFunc(t.early, func(s *wire.ReportShare) bool {
		if s.Report.Slot <= t.state.Slot {
			t.checkShare(s)
		}
		return s.Report.Slot <= t.state.Slot
	})
}

func (t *twin) isFinal(from *machine, what string, slot wire.Slot) bool {
	t.holds(onlyFinal, slot <= t.state.Slot, "%s has %s of slot %d, but the last final one is %d",
		from, what, slot, t.state.Slot)
	return slot <= t.state.Slot
}

func (t *twin) checkRoot(from *machine, what string, slot wire.Slot, root sig.Hash) {
	if t.isFinal(from, what, slot) {
		t.holds(sameAsTwin, root == t.rootAt(slot), "%s has %s of slot %d with the root %s, and the twin %s",
			from, what, slot, root, t.rootAt(slot))
	}
}

// checkAttestation needs only the root, which commits to the slot's outcomes, and that the slot had any.
func (t *twin) checkAttestation(from *machine, a *wire.Attestation) {
	if t.checkRoot(from, "outcomes", a.Slot, a.Root); a.Slot <= t.state.Slot {
		t.checkOutcomes(a)
	}
}

func (t *twin) checkOutcomes(a *wire.Attestation) {
	record := t.records[a.Slot]
	t.holds(sameAsTwin, record != nil && (len(record.Pages) > 1 || record.Tree.Root() == a.Outcomes),
		"an honest executor of chain %d has other outcomes than the twin in slot %d", t.chain, a.Slot)
}

// auditCheckpoints loads each new checkpoint of an honest executor. The executor itself would only discard a wrong one.
func (r *run) auditCheckpoints() {
	r.After(200*ms, r.auditCheckpoints)
	for _, m := range r.honest(wire.RoleExecutor) {
		dir := m.Disk.FS.PathJoin(sim.Dir, "chain")
		names, _ := m.Disk.FS.List(dir) // there are none before the first start
		if files := fmt.Sprint(len(m.lives), slices.Sorted(slices.Values(names))); len(names) > 0 && files != m.audited && r.hasEnteredEra(m) {
			m.audited = files
			r.auditCheckpoint(m, dir)
		}
	}
}

// hasEnteredEra reports whether an executor's folder is of the present era.
func (r *run) hasEnteredEra(m *machine) bool {
	kept, err := executorrun.LastKept(node.Config{FS: m.Disk.FS, Dir: sim.Dir, Network: r.registry})
	return err == nil && kept == executorrun.AllKept
}

// auditCheckpoint reads what a power cut would leave. Opening the disk itself would sync it, and delete files.
func (r *run) auditCheckpoint(m *machine, dir string) {
	series, err := checkpoint.Open(m.Disk.FS.CrashClone(vfs.CrashCloneCfg{}), dir, recovery.OwnerOf(r.Network, m.ID.Chain))
	if series != nil {
		end := series.End()
		t := r.twinOfCheckpoint(m, end.Slot)
		parts, _ := series.Parts()
		t.checkRoot(m, "a checkpoint", end.Slot, end.Root)
		_, err = t.origin.FromParts(nil, end.SlotRoot, len(parts), func(i int) ([]byte, error) { return series.Read(parts[i]) })
		if r.saw("path/checkpoint"); series.OnDisk() {
			r.saw("path/checkpoint with pages")
		}
	}
	r.holds(onlyFinal, err == nil || m.isRot(err), "the checkpoint of %s is not the state of its slot: %v", m, err)
}
