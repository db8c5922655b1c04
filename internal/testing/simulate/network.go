package simulate

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/storage"
	"harborline.example/harborline/internal/testing/sim"
)

const ms = time.Millisecond

// The periods of the seeds whose network spans regions, has two storage groups, starts under the legacy rules, or
// suffers nothing but dropped blocks.
const regionsEvery, groupsEvery, legacyEvery, dropsEvery = 11, 7, 3, 10

// Halfway between the seeds of dropsEvery are those in which executors are kept from the log for long.
const absencesAt = dropsEvery / 2

// maxLives ends a run in which a node restarts without end, before that has taken all memory.
const maxLives = 2000

// segmentBytes is small so that logs roll over in a storm. Also, each sync of a simulated file copies all of it.
const segmentBytes = 128 << 10

// machine is a node, and what the simulation has done to it.
type machine struct {
	*sim.Node
	liar *liar // nil if it is honest
	// learnt is the registry of its latest start.
	learnt    *wire.Network
	startedIn sig.Hash // the era
	// lives has the metrics of each start.
	lives     []*prometheus.Registry
	startedAt time.Duration
	mostJump  time.Duration // of its clock; it may still doubt the step back when its skew changes
	wasReady  bool          // since then
	snapshots int           // that it had adopted when it last became ready or unready
	// diskFailed says that an operation has failed since its start, which is a cause to stop.
	diskFailed bool
	// rottenPages names the file of each page that has rotted, and rotStops counts the stops for that.
	rottenPages []string
	rotStops    int
	loss        *loss  // the latest, if its disk was ever wiped, rewound or rotten
	audited     string // the files of its latest checkpoint, and the life that had them
}

func newRun(seed uint64, log io.Writer) *run {
	r := &run{
		World:  &sim.World{Rand: rand.New(rand.NewPCG(seed, 1))}, // to draw the network with
		result: &Result{Seed: seed, Seen: map[string]int{}}, byNode: map[*sim.Node]*machine{},
		successors: map[sig.PublicKey]*sig.Key{}, everSuspended: map[wire.ChainID]bool{}, processes: map[sig.PublicKey]*process{},
	}
	// Small committees are drawn most, since they cost least and sit as close to their limits.
	shape := sim.Shape{
		Sequencers: pick(r, 4, 4, 4, 4, 5, 7, 7), Storage: pick(r, 4, 4, 4, 4, 5, 7, 7, 12),
		Gateways: pick(r, 1, 2, 2, 3), Chains: pick(r, 2, 3, 3, 4), Executors: pick(r, 1, 3, 3, 3, 3, 3, 3, 5),
	}
	groups := 1
	if hasLostBatches(seed) {
		shape.Storage = pick(r, 4, 4, 5, 6, 7, 7, 10, 12)
	} else if hasDisasters(seed) { // with other sizes, losing the quorum can lose a batch
		shape.Storage = pick(r, 5, 5, 5, 12)
	} else if seed%groupsEvery == 0 && shape.Gateways > 1 {
		groups, shape.Storage = 2, 2*min(shape.Storage, 7)+int(seed%2)
	}
	r.sizeForZones(&shape, groups)
	r.sizeForOperators(&shape)
	regions := seed%regionsEvery == 0
	r.drops = &drops{run: r, alone: seed%dropsEvery == 0, fates: map[wire.View]*fate{}, shown: map[sig.Hash]bool{}}
	regions = regions || (r.drops.alone && r.Chance(0.3))
	r.World = sim.NewWorld(seed, sim.NewNetwork(shape, func(g *wire.Genesis) {
		if r.drawGenesis(g); seed%legacyEvery == 0 {
			g.Version, g.Params.SteadySlots = uint8(wire.LegacyRules), false
		}
		r.drawSponsors(g)
		r.drawShared(g)
		if g.Params.StorageGroups = uint8(groups); regions { // long enough for sequencers to work many views ahead
			g.Params.ReportAge, g.Params.Deadline = 4*g.Params.ReportAge, 4*g.Params.Deadline
			g.Params.BatchLife *= 4
		}
		if hasDisasters(seed) {
			g.Params.LifetimeSeconds = disasterLifetime
		}
		if usual := wire.DefaultParams(); r.drops.alone {
			g.Params.ReportAge, g.Params.Deadline, g.Params.BatchLife = usual.ReportAge, usual.Deadline, usual.BatchLife
			g.Params.SlotMicros = max(g.Params.SlotMicros, usual.SlotMicros)
		}
		r.drawQuorums(g)
	}).RunBy(wire.Program{Knows: nextRelease})) // for the checks; each node has a program of its own
	p := r.Network.Params
	r.calmAt = time.Second + r.Upto(pick[time.Duration](r, 60, 120, 240)*p.SlotInterval())
	if r.Chance(0.04) { // long enough for checkpoints, scrubs and slots that have left memory
		r.calmAt += r.Upto(40 * time.Second)
	}
	if r.absences = seed%dropsEvery == absencesAt; r.absences {
		r.calmAt += longestAbsence
	}
	r.onDisk = seed%onDiskEvery == onDiskAt
	r.WorkTime = pick(r, ms/2, 2*ms, 6*ms)
	r.Conditions = sim.Conditions{Delay: pick(r, ms/5, ms/5, ms/5, 2*ms, 5*ms, 40*ms), Jitter: pick(r, ms/4, ms, 3*ms)}
	r.witness, r.traffic, r.registry = newWitness(r), newSource(r), r.Network.Clone()
	r.client, r.log = newBeliever(r), newFinalLog(r)
	r.logReader = newLogReader(r)
	r.Log, r.Watch, r.Filter, r.Distance = log, r.witness.watch, r.filter, r.heldBack
	r.result.Setup = fmt.Sprintf("%+v K=%d R=%d P=%d C=%d batch life %d, slot %v, storm %v, links %v",
		shape, p.Deadline, p.ReportAge, p.Patience, p.Heartbeat, p.BatchLife, p.SlotInterval(), r.calmAt.Round(ms),
		r.Conditions.Delay)
	if groups > 1 {
		r.result.Setup += ", two storage groups"
	}
	if r.Network.Rules().Legacy() {
		r.result.Setup += ", legacy rules at first"
	}
	if r.drawRunAhead(); r.drops.alone {
		r.drops.uncontended = r.Chance(0.5)
		r.result.Setup += ", only dropped blocks"
	}
	if hasDisasters(seed) {
		r.result.Setup += ", disasters"
	}
	if len(r.shared) > 0 {
		r.result.Setup += fmt.Sprintf(", %d shared executors", len(r.shared))
	}
	if r.drawPacks(); r.absences {
		r.result.Setup += ", long absences"
	}
	if regions {
		r.spreadOut()
	}
	return r
}

// spreadOut puts each node into one of four regions.
func (r *run) spreadOut() {
	hop := pick(r, 15*ms, 40*ms)
	r.result.Setup += fmt.Sprintf(", regions %v apart", hop)
	r.calmAt *= 2
	r.Apart = func(a, b wire.NodeID) time.Duration {
		if (int(a.Index)+int(a.Chain))%4 == (int(b.Index)+int(b.Chain))%4 {
			return 0
		}
		return hop
	}
}

// drawGenesis keeps deadlines short enough for a storm to outlast them, and long enough for a calm network to meet.
func (r *run) drawGenesis(g *wire.Genesis) {
	between := func(low, high wire.Slot) wire.Slot { return low + wire.Slot(r.Rand.Uint64N(uint64(high-low+1))) }
	age := between(8, 20)
	g.Params = wire.Params{
		ReportAge: age, Deadline: between(age+4, 3*age), Patience: between(1, age), Heartbeat: between(1, age/2),
		BatchLife:       between(12, 80),
		SlotMicros:      pick[uint32](r, 10_000, wire.DefaultParams().SlotMicros, 30_000, 50_000),
		LifetimeSeconds: pick[uint32](r, 120, 600),
		SteadySlots:     age%3 == 0,
	}
	g.Admins = wire.Admins{Keys: []sig.PublicKey{operator.Public()}, Threshold: 1}
	for i := range g.Chains {
		chain := &g.Chains[i]
		chain.Owner = operator.Public()
		chain.App, chain.AppVersion, chain.Contended = tokens.Name(), tokens.Version(), r.Chance(0.25)
		for other := range len(g.Chains) {
			if chain.Contended && other != i && r.Chance(0.5) {
				chain.HoldsFor = append(chain.HoldsFor, wire.ChainID(other+1))
			}
		}
	}
}

func (r *run) production(cfg node.Config) (node.Core, error) {
	switch cfg.Self.Role {
	case wire.RoleSequencer:
		if r.rollout != nil {
			cfg.UpgradePatience = r.rollout.patience
		}
		return sequencer.Start(cfg)
	case wire.RoleStorage:
		return storage.Start(cfg)
	case wire.RoleGateway:
		return gateway.New(cfg)
	default:
		return r.startExecutor(cfg)
	}
}

func (r *run) add(id wire.NodeID, l *liar) *machine {
	m, start := &machine{liar: l}, r.production
	if l != nil && l.start != nil {
		start = l.start
	}
	m.Node = r.Add(id, func(cfg node.Config) (node.Core, error) {
		m.lives, m.diskFailed = append(m.lives, m.Metrics), false
		m.learnt, m.startedIn = cfg.Network, cfg.Network.Era()
		m.startedAt, m.wasReady = r.Elapsed(), false
		r.holds(progressReturns, len(m.lives) <= maxLives, "%s has started %d times", m, len(m.lives))
		if r.isShared(cfg.Key.Public()) {
			return r.lodge(m, cfg)
		}
		return start(cfg)
	})
	// A third of the seeds are crowded, so that the beat grows. In a fifth trains are thrifty, and in a fifth executors catch up at their slow pace.
	load := r.result.Seed % 15
	m.Crowded, m.Busy, m.Occupied = load%5 == 0 || load == 3 || load == 4, load%5 == 1, load%5 == 2
	if id.Role == wire.RoleExecutor && r.isShared(r.Network.Member(id).Key) {
		m.Key = r.successors[r.Network.Member(id).Key]
	}
	m.Archiving.SegmentBytes = segmentBytes
	if hasThreeZones(r.result.Seed) || r.result.Seed%2 == 0 {
		m.Zone = fmt.Sprint(id.Index % zones)
	}
	r.packs.equip(m)
	r.machines, r.byNode[m.Node] = append(r.machines, m), m
	if l == nil {
		r.After(time.Second, func() { r.keepRegistry(m) })
	}
	return m
}

// addNodes fills the seats that no liar has taken, and starts every node.
func (r *run) addNodes() {
	for _, id := range r.Network.Nodes() {
		if !slices.ContainsFunc(r.machines, func(m *machine) bool { return m.ID == id }) {
			r.add(id, nil)
		}
	}
	r.gateways = r.honest(wire.RoleGateway)
	skew := pick(r, 0, 5*ms, 40*ms, 200*ms)
	for _, m := range r.machines {
		r.setClock(m, r.Upto(2*skew)-skew)
		r.After(r.Upto(20*ms), func() { r.start(m) })
	}
}

func (r *run) setClock(m *machine, skew time.Duration) {
	if m.Skew = skew; m.ID.Role == wire.RoleSequencer {
		m.mostJump = max(m.mostJump, m.Jump)
		r.witness.fastestClock = max(r.witness.fastestClock, skew+m.mostJump)
	}
}

func (r *run) where(keep func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return !keep(m) })
}

func (r *run) honest(role wire.Role) []*machine {
	return r.where(func(m *machine) bool { return m.ID.Role == role && m.liar == nil })
}

// start starts a node that is down. If it had stopped itself, that needs a cause.
func (r *run) start(m *machine) {
	if m.Err != nil && m.liar == nil && !errors.Is(m.Err, wire.ErrNewEra) {
		rotten := m.loss != nil && m.loss.rot
		caused := m.diskFailed || rotten || r.replaced(m) || errors.Is(m.Err, errStuck) || r.tooOld(m.ID, m.Err)
		if !caused {
			caused = m.stopsForRot()
		}
		r.holds(noNeedlessStop, caused, "%v", m.Err)
		if r.note("%v", m.Err); rotten && !m.diskFailed && !r.replaced(m) {
			r.saw("path/stopped for rot")
			r.loseDisk(m, m.Wipe) // as its error advises
		}
	}
	_ = m.Start() // a failure stays in Err, for the next start to judge
}

// supervise restarts the nodes that stop themselves.
func (r *run) supervise() {
	for _, m := range r.machines {
		if m.Err != nil {
			r.start(m)
		}
	}
	r.After(100*ms, r.supervise)
}

func (r *run) unreadyNode() string {
	for _, m := range r.machines {
		if m.liar == nil && !m.ready() && !slices.Contains(r.stranded, m.ID.Chain) {
			return m.String() + " is not ready"
		}
	}
	return ""
}

// ready also asks for the past, which a sequencer may lack while a quorum has it.
func (m *machine) ready() bool {
	_, noGap := m.Disk.FS.Stat(m.Disk.FS.PathJoin(sim.Dir, node.GapFile))
	return m.Up() && m.Core.Ready() && noGap != nil
}

// counted sums each counter over some of a node's lives.
func counted(lives []*prometheus.Registry) map[string]int {
	sums := map[string]int{}
	for _, life := range lives {
		families, _ := life.Gather() // it returns all that it could gather
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				sums[family.GetName()] += int(metric.GetCounter().GetValue())
			}
		}
	}
	return sums
}

const snapshotsAdopted, slotsRunAhead = "harborline_executor_snapshots_total", "harborline_executor_ahead_slots_total"

// paths names the counters that show a rare path of a core to have run.
var paths = map[string]string{
	"harborline_sequencer_fetched_slots_total":    "sequencer caught up",
	"harborline_sequencer_leaps_total":            "leap",
	"harborline_sequencer_backfilled_pages_total": "page backfilled",
	"harborline_storage_repaired_batches_total":   "shards repaired",
	"harborline_storage_released_batches_total":   "shards released",
	"harborline_packs_repaired_total":             "stripe repaired",
	"harborline_packs_read_sections_total":        "section read from a pack",
	snapshotsAdopted:                              "snapshot adopted",
	"harborline_gateway_stuck_lanes_total":        "lane given up",
	slotsRunAhead:                                 "slot run ahead",
	"harborline_executor_ahead_undos_total":       "undo",
	"harborline_executor_ahead_failures_total":    "proposed slot given up",
	"harborline_executor_right_guesses_total":     "right guess",
}

// tally adds to the result what the world and the cores have counted.
func (r *run) tally() {
	seen, harm := r.result.Seen, r.Harm
	seen["fault/loss"], seen["fault/duplication"], seen["fault/reordering"] = harm.Lost, harm.Duplicated, harm.Reordered
	seen["fault/dropped write"], seen["fault/torn write"], seen["path/slot"] = harm.Dropped, harm.Torn,
		int(r.witness.head)
	for _, m := range r.machines {
		sums := counted(m.lives)
		for counter, path := range paths {
			seen["path/"+path] += sums[counter]
		}
	}
}
