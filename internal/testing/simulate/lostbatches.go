package simulate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	executorrecovery "harborline.example/harborline/internal/executor/recovery"
	executorrun "harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/audit"
	"harborline.example/harborline/internal/tools/recovery"
)

// This file has the disaster that loses saved batches, and the admins who give them up with the code of "harborline loss give-up".

// FirstLoss is the seed from which on that is a run's one disaster. Storage then has any size.
const FirstLoss = 2_000_000_000

func hasLostBatches(seed uint64) bool { return seed >= FirstLoss && hasDisasters(seed) }

// loseBatches takes the quorum of storage or more, while some executors hear nothing. It comes amid traffic alone, since an executor
// that crashed could not replay what its chain has reported. Only the faults of shared notes go on.
func (d *disaster) loseBatches() {
	if d.runTo(d.calmAt + ms); !d.recovers() {
		return
	}
	began := d.Elapsed()
	d.calmAt = time.Second + d.Upto(time.Second) // the schedule counts from now
	d.scheduleTraffic()
	d.scheduleErrands()
	d.calmAt += d.Elapsed()
	d.awaitMoment()
	chains, share := some(d.run, d.honestChains), pick(d.run, 0, 0.6, 1)
	deaf := d.where(func(m *machine) bool { return slices.Contains(chains, m.ID.Chain) && d.Chance(share) })
	d.note("  %v hear nothing", deaf)
	reconnect := d.weather.add(&link{name: "cut off by a disaster", drops: true, hits: func(_, to *sim.Node, _ wire.Message) bool {
		return among(deaf, to)
	}})
	d.awaitMoment()
	group := d.registry.Group(0)
	d.lose(d.storageSeats()[:group.Absent+1+d.Rand.IntN(group.Quorum)])
	d.vouched, d.harmsStorage = true, true
	d.runTo(d.calmAt)
	reconnect()
	const untilAllHaveSaved = 20 * time.Second // a simulated node, unlike a process, saves nothing as it stops for a new era
	d.RunUntil(untilAllHaveSaved, d.broken)
	d.restarted = d.where(func(m *machine) bool { return m.startedAt > began })
}

// giveUpLostBatches follows a recovery after which some node does not get ready. It reports whether it has found any.
func (d *disaster) giveUpLostBatches() bool {
	found := d.findLoss()
	if found.LiveUntil != 0 {
		d.RunUntil(found.LiveUntil.Std().Sub(d.Now())+time.Hour, func() bool {
			return d.broken() || d.witness.headers[d.witness.head-d.Network.Params.Deadline].Time > found.LiveUntil
		})
		found = d.findLoss()
	}
	named := map[string]bool{}
	for until := d.Elapsed() + patience; (found.Early() || needsOwner(found)) && d.Elapsed() < until && !d.broken(); found = d.findLoss() {
		for _, c := range found.Chains {
			if c.Nominee() != "" && !named[c.Chain] {
				named[c.Chain] = d.nameLastState(c)
			}
		}
		d.RunUntil(time.Second, d.broken)
	}
	refused := found.Early() || needsOwner(found)
	if d.holds(progressReturns, !refused, "the admins still cannot give up %+v", *found); found.Count == 0 || refused {
		return false
	}
	d.saw("disaster/batches are given up")
	d.note("the admins give up %+v", *found)
	d.holds(eraKeeps, d.harmsStorage, "%d batches are lost, though storage has had no disaster", found.Count)
	for _, c := range found.Chains {
		if id, _ := d.registry.ChainNamed(c.Chain); d.lostEveryState(id, c) {
			d.stranded = append(d.stranded, id)
		} else if c.Run > 0 {
			d.ranLostBatches = append(d.ranLostBatches, id)
		}
	}
	signed := &wire.SignedChange{Change: wire.Change{
		Revision: d.registry.LineupRevision() + 1, Expiry: wire.TimeOf(d.clientTime().Add(time.Minute)), Loss: &found.Loss,
	}}
	signed.Approve(d.registry, operator)
	if through := d.registry.NeedsLapse(&signed.Change); through != 0 {
		signed.Lapse = &wire.Lapse{Ordered: d.finalHeader(through), Expired: d.finalHeader(d.witness.head - d.Network.Params.Deadline)}
	}
	return d.enact(signed)
}

func needsOwner(f *audit.Finding) bool {
	return slices.ContainsFunc(f.Chains, func(c audit.ChainLoss) bool { return c.Nominee() != "" })
}

// crashesTookQuorum reports whether a quorum would have the effects of the lost batches, but for the executors that crashed.
func (d *disaster) crashesTookQuorum(id wire.ChainID, c audit.ChainLoss) bool {
	holders := slices.Concat(c.KeptBy, c.Ahead)
	forgetful := d.where(func(m *machine) bool {
		return m.ID.Chain == id && slices.Contains(d.restarted, m) && !slices.Contains(holders, d.registry.Name(m.ID))
	})
	return len(holders)+len(forgetful) >= d.registry.Executors(id).Quorum
}

// lostEveryState reports whether the admins were told that no executor has those effects. Only crashes excuse that.
func (d *disaster) lostEveryState(id wire.ChainID, c audit.ChainLoss) bool {
	return c.TooFew && len(c.KeptBy)+len(c.Ahead) == 0 && d.crashesTookQuorum(id, c)
}

// strands reports whether a chain has lost every state. It must then stand, and not go on with other results, until its owner
// allows those. No twin could follow that, so the run ends here.
func (d *disaster) strands() bool {
	if len(d.stranded) == 0 {
		return false
	}
	d.saw("disaster/a chain has lost every state")
	isReady := func(m *machine) bool { return slices.Contains(d.stranded, m.ID.Chain) && m.ready() }
	d.RunUntil(patience, d.broken)
	ready := d.where(isReady)
	d.holds(lostStaysLost, len(ready) == 0, "%v are ready without the effects of lost batches", ready)
	return true
}

// nameLastState is the owner's step that a give-up asks for, and reports whether it was taken. Only crashes excuse the need for it.
func (d *disaster) nameLastState(c audit.ChainLoss) bool {
	id, _ := d.registry.ChainNamed(c.Chain)
	if !d.crashesTookQuorum(id, c) {
		return false
	}
	d.saw("disaster/an owner names the last state")
	keeper := d.where(func(m *machine) bool { return d.registry.Name(m.ID) == c.Nominee() })[0]
	state, _, err := executorrecovery.Nominate(node.Config{Network: d.registry, Self: keeper.ID, FS: keeper.Disk.FS, Dir: sim.Dir}, "", false)
	if d.holds(progressReturns, err == nil, "%s has no state for its owner: %v", keeper, err); err != nil {
		return false
	}
	signed := &wire.SignedChange{Change: wire.Change{
		Revision: d.registry.Revision(id) + 1, Expiry: wire.TimeOf(d.clientTime().Add(time.Minute)), Checkpoint: state,
	}}
	signed.Approve(d.registry, keeper.Key)
	signed.Approve(d.registry, operator)
	return d.enact(signed)
}

func (d *disaster) enact(signed *wire.SignedChange) bool {
	return d.await(func() string {
		if d.registry.Admitted(&signed.Change) != 0 {
			return ""
		}
		var refused *refusal.Error
		d.onGateway(func(_ *machine, g *gateway.Gateway) {
			g.Change("", signed, func(_ wire.Slot, no *refusal.Error) { refused = no })
		})
		d.RunUntil(250*ms, d.broken)
		return fmt.Sprintf("the log has not taken the change (%v)", refused)
	})
}

// finalHeader asks the gateways, as the client does.
func (d *disaster) finalHeader(slot wire.Slot) (final wire.FinalHeader) {
	in := &inspection{run: d.run}
	in.insist(fmt.Sprint("slot ", slot), func(answered func() bool) {
		d.onGateway(func(_ *machine, g *gateway.Gateway) {
			g.FetchSlot("", slot, func(reply *gateway.FetchReply, no *refusal.Error) {
				if no == nil && answered() {
					final = wire.FinalHeader{Header: reply.Slice.Header, Finality: reply.Slice.Finality}
				}
			})
		})
	})
	d.await(in.unanswered)
	return final
}

// unsavedState says which executor has yet to save a state from which it can start without the batches that were given up.
func (d *disaster) unsavedState() string {
	isOwn := func(path string) bool { return strings.Contains(path, "/own-") }
	for _, m := range d.honest(wire.RoleExecutor) {
		if slices.Contains(d.ranLostBatches, m.ID.Chain) && !slices.ContainsFunc(m.Disk.Files(), isOwn) {
			return m.String() + " has no checkpoint of its own"
		}
	}
	return ""
}

// testimony implements audit.Witnesses. What the search asks from many goroutines is gathered before it.
type testimony struct {
	*disaster
	debts map[wire.NodeID]*wire.Debts
	ran   map[wire.NodeID]*audit.Head
}

func (t *testimony) Overview(_ context.Context, slot wire.Slot) (*wire.ProvenSlice, error) {
	return t.log.overviews[slot], nil
}

func (t *testimony) LastReport(_ context.Context, chain string, _ wire.Slot) (wire.Slot, error) {
	id, _ := t.registry.ChainNamed(chain)
	return t.log.state.LastReport(id), nil
}

func (t *testimony) Ran(_ context.Context, executor wire.NodeID) *audit.Head { return t.ran[executor] }

func (t *testimony) Debts(_ context.Context, node wire.NodeID, _ wire.Slot) *wire.Debts {
	return t.debts[node]
}

func (t *testimony) Kept(_ context.Context, node wire.NodeID, sections []wire.SectionName) []wire.ShardAnswer {
	m := t.where(func(m *machine) bool { return m.ID == node })[0]
	if list, ok := t.askOne(m, &wire.AskShards{Sections: sections}).(*wire.Shards); ok {
		return list.Answers
	}
	return nil
}

func (d *disaster) findLoss() *audit.Finding {
	t := &testimony{d, map[wire.NodeID]*wire.Debts{}, map[wire.NodeID]*audit.Head{}}
	var gone []wire.NodeID // the liars that do not answer
	for _, m := range d.machines {
		switch m.ID.Role {
		case wire.RoleStorage:
			t.debts[m.ID] = d.debtsOf(m)
		case wire.RoleExecutor:
			if state, ok := d.askOne(m, &wire.AskLogState{Slot: 1}).(*wire.LogState); ok {
				t.ran[m.ID] = audit.LastRun(d.registry, m.ID, state)
			}
		default:
			continue
		}
		if m.liar != nil && t.debts[m.ID] == nil && t.ran[m.ID] == nil {
			gone = append(gone, m.ID)
		}
	}
	found, err := audit.FindLoss(context.Background(), t, d.registry, d.log.state.Slot, gone)
	if d.holds(progressReturns, err == nil, "the admins cannot tell what is lost: %v", err); err != nil {
		return new(audit.Finding)
	}
	return found
}

func (d *disaster) askOne(m *machine, question wire.Message) wire.Message {
	var to recovery.Node
	to.Key = m.Key.Public()
	return d.Ask([]recovery.Node{to}, question)[0]
}

// debtsOf joins a node's lists into one. It is nil unless they all come.
func (d *disaster) debtsOf(m *machine) *wire.Debts {
	all := &wire.Debts{More: true}
	for until := d.Elapsed() + patience; all.More; {
		switch list, _ := d.askOne(m, &wire.AskDebts{From: all.Through + 1}).(*wire.Debts); {
		case list == nil || d.Elapsed() > until || d.broken():
			return nil
		case list.Through == 0: // it is busy
			d.RunUntil(200*ms, d.broken)
		default:
			all.Batches, all.Through, all.More = append(all.Batches, list.Batches...), list.Through, list.More
		}
	}
	return all
}

// isGivenUp reports whether the admins have given up the batch at a place.
func (l *finalLog) isGivenUp(place wire.Place) bool {
	o := l.overviews[place.Slot]
	return o != nil && slices.ContainsFunc(o.Slice.Batches, func(b wire.OrderedBatch) bool {
		return b.Index == place.Batch && l.registry.GivenUp(place.Slot, b.Header.Coding.Group, b.Root) != 0
	})
}

// followLoss has new twins run the log, if its newest block makes a chain take batches as empty. What single executors had
// signed of those slots is forgotten, and nothing that a client was told.
func (l *finalLog) followLoss(block *wire.Block) (replayed bool) {
	for _, signed := range block.Body.Changes {
		loss := signed.Change.Loss
		if loss == nil || len(loss.Unrun) == 0 || l.lastLoss >= block.Header.Slot {
			continue
		}
		l.saw("disaster/a chain takes batches as empty")
		for _, u := range loss.Unrun {
			maps.DeleteFunc(l.witness.facts, func(f fact, _ sig.Hash) bool {
				return f.chain == u.Chain && f.what != outcomeOfSubmission && f.number >= uint64(u.From)
			})
		}
		l.lastLoss, l.twinsBefore = block.Header.Slot, l.twins
		l.registry.Adopt(l.state.Registry())
		open, undecided := l.proposed, l.undecided
		l.replayUpTo(&block.Header)
		l.proposed, l.undecided = open, undecided
		return true
	}
	return false
}

// twinOfCheckpoint is the twin from before a loss for a checkpoint that the loss has made void, as long as the executor's next
// start would discard it. Any other must be the present twin's.
func (r *run) twinOfCheckpoint(m *machine, slot wire.Slot) *twin {
	if slot < r.lastLoss {
		cfg := node.Config{FS: m.Disk.FS.CrashClone(vfs.CrashCloneCfg{}), Dir: sim.Dir, Network: r.registry, Self: m.ID}
		redo, err := executorrecovery.PlanRedo(cfg, r.registry.Takebacks(m.ID.Chain), executorrun.AllKept)
		if err == nil && slot > redo.Kept {
			r.saw("disaster/a checkpoint is void")
			return r.twinsBefore[m.ID.Chain]
		}
	}
	return r.log.twin(m.ID.Chain)
}

// lacksLoss reports whether an executor has yet to hear that its chain takes batches as empty.
func (r *run) lacksLoss(m *machine) bool {
	return r.lastLoss != 0 && len(m.learnt.Takebacks(m.ID.Chain)) < len(r.registry.Takebacks(m.ID.Chain))
}
