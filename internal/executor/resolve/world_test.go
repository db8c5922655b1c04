package resolve_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	chainCount = 4
	slotMicros = 100_000
	firstCount = 9 // of every key
)

func timeOf(slot wire.Slot) wire.Time { return wire.Time(1e15 + slot*slotMicros) }

// submission is a test's bundle or transaction.
type submission struct {
	id      wire.ID
	header  wire.Header
	sender  byte
	scripts map[wire.ChainID]script
	lane    uint64
	number  uint32
	edit    func(*wire.Leg)
}

func (s *submission) entry(chain wire.ChainID) resolve.Entry {
	args, _ := json.Marshal(s.scripts[chain])
	leg := wire.Leg{Signer: app.Account{s.sender}, Method: "run", Args: args, Memo: []byte("a memo"), Lane: s.lane, Number: s.number}
	if s.edit != nil {
		s.edit(&leg)
	}
	return resolve.Entry{ID: s.id, Entry: &wire.Entry{Header: s.header, Leg: leg}}
}

// delivery is a submission in a batch of its own. A lying gateway may leave a leg out or garble it, which
// leaves that chain a section without entries.
type delivery struct {
	*submission
	gateway          uint8
	leftOut, garbled wire.ChainID
}

// final is an outcome and its slot.
type final struct {
	wire.Outcome
	slot    wire.Slot
	gateway uint8
	time    wire.Time // the chain's, in that slot
}

// replica is a chain and what an executor would store for it.
type replica struct {
	*versioned.Chain
	state resolve.Map
	ids   []resolve.IDChunk

	speculator *speculate.Speculator // or nil
}

func (r *replica) step(in resolve.Input) (*resolve.Output, error) {
	out, err := r.Step(guessed{r.state, r.speculator}, in)
	if err == nil {
		r.state.Apply(out.Writes)
		r.ids = slices.DeleteFunc(append(r.ids, out.NewIDs...), func(c resolve.IDChunk) bool {
			return c.Second < out.ForgetIDs
		})
	}
	return out, err
}

// chain runs three times: dense is stepped in every slot, sparse only when it must be, and may be restored, and a fork of
// dense is stepped just before it.
type chain struct {
	config        resolve.Config
	dense, sparse replica
	fork          *versioned.Chain
	unsealed      [][2]*resolve.Output // of the fork and of dense, from a slot that the fork has yet to seal
	history       []final
	copies        []resolve.Copy
	stopped       error
	lastRun       map[wire.ID]wildResult // the setting of each provisional result
	announced     []resolve.Provisional
	beforeStep    func(resolve.Input) // or nil
	beforeFifth   wire.Slot           // the last slot under rules before version 5
}

func (c *chain) restore(slot wire.Slot) error {
	slices.SortStableFunc(c.sparse.ids, func(a, b resolve.IDChunk) int { return cmp.Compare(a.Second, b.Second) })
	ids := c.sparse.ids
	if slot%2 == 0 {
		ids = c.sparse.IDs()
	}
	snapshot := c.sparse.Snapshot()
	restored, err := versioned.Restore(c.config, slot, snapshot, ids)
	if err != nil {
		return err
	}
	if restored.Digest() != c.dense.Digest() || !bytes.Equal(restored.Snapshot(), c.dense.Snapshot()) {
		return errors.New("a restored chain differs")
	}
	c.adopt(restored)
	return nil
}

// adopt goes on with a restored chain in the place of the sparse one.
func (c *chain) adopt(restored *versioned.Chain) {
	restored.SetStateSize(0, int(c.sparse.StateUsage().Bytes))
	c.sparse.Chain = restored
}

// configure changes what is in force from the next step on. Before the first, that includes the rules that the chain begins with.
func (c *chain) configure(edit func(*resolve.Config)) {
	edit(&c.config)
	for _, r := range []*replica{&c.dense, &c.sparse} {
		if size := r.StateUsage().Bytes; c.dense.Slot() == 0 {
			r.Chain = versioned.New(c.config)
			r.SetStateSize(0, int(size))
		}
		r.Configure(c.config)
	}
}

func (c *chain) stepFork(in resolve.Input) (_ *resolve.Output, err error) {
	if c.dense.Frozen() {
		return nil, c.endFork()
	}
	const forkLasts = 13
	if c.fork == nil || in.Slot%forkLasts == 0 {
		if err = c.endFork(); err != nil {
			return nil, err
		}
		if c.fork, err = c.dense.Fork(); err != nil {
			return nil, err
		}
	}
	c.fork.Configure(c.config)
	if in.Slot/forkLasts%2 == 1 || (in.Slot+1)%forkLasts == 0 {
		return c.fork.Live().Try(c.dense.state, in, nil)
	}
	out, err := c.fork.Run(c.dense.state, in)
	if err == nil {
		c.fork.SealLater(sync.OnceFunc) // which begins nothing, so the next slot has made all its changes first
	}
	return out, err
}

// compareFork takes a slot's outputs from the fork and from the chain, and compares each pair once the fork has sealed it.
func (c *chain) compareFork(ahead, out *resolve.Output) error {
	if ahead != nil {
		c.unsealed = append(c.unsealed, [2]*resolve.Output{ahead, out})
	}
	for ; len(c.unsealed) > 1 || (len(c.unsealed) == 1 && c.unsealed[0][0].Digest != sig.Hash{}); c.unsealed = c.unsealed[1:] {
		ahead, out := c.unsealed[0][0], c.unsealed[0][1]
		if ahead.Digest != out.Digest || ahead.Tree.Root() != out.Tree.Root() || !reflect.DeepEqual(ahead.Report, out.Report) {
			return fmt.Errorf("slot %d: a fork differs from its chain", out.Slot)
		}
	}
	return nil
}

// endFork compares the fork's last slot too, and drops the fork.
func (c *chain) endFork() error {
	if len(c.unsealed) > 0 {
		c.fork.AwaitSeal()
	}
	c.fork = nil
	if err := c.compareFork(nil, nil); err != nil || len(c.unsealed) == 0 {
		return err
	}
	return errors.New("a fork's last slot has no digest")
}

func (c *chain) step(in resolve.Input) (*wire.Report, error) {
	if c.beforeStep != nil {
		c.beforeStep(in)
	}
	if c.config.App.Rules() <= fourthRules {
		c.beforeFifth = in.Slot
	}
	ahead, aheadErr := c.stepFork(in)
	c.dense.speculator = speculate.Seeded(uint64(in.Slot)) // the other two run their calls serially
	out, err := c.dense.step(in)
	if err != nil {
		c.stopped = err
		return nil, nil
	}
	if err := errors.Join(aheadErr, c.compareFork(ahead, out)); err != nil {
		return nil, err
	}
	want := &resolve.Output{Digest: c.sparse.Digest()}
	if len(in.Reports)+len(in.Batches) > 0 || c.sparse.NextTimer() == in.Slot || c.config.Upgraded == in.Slot ||
		c.sparse.Frozen() != c.dense.Frozen() {
		if want, err = c.sparse.step(in); err != nil {
			return nil, err
		}
	}
	view := func(o *resolve.Output) []any {
		return []any{o.Digest, o.Writes, o.Outcomes, o.Gateways, o.Provisional, o.Copies, o.Report, o.NewIDs}
	}
	if !reflect.DeepEqual(view(out), view(want)) {
		return nil, fmt.Errorf("slot %d: sparse stepping differs from dense:\n%+v\n%+v", in.Slot, want, out)
	}
	if live := c.dense.Live(); live != nil {
		if err := live.CheckRestorable(c.dense.state); err != nil {
			return nil, err
		}
	}
	for i, outcome := range out.Outcomes {
		c.history = append(c.history, final{outcome, in.Slot, out.Gateways[i], out.Time})
	}
	if c.lastRun == nil {
		c.lastRun = map[wire.ID]wildResult{}
	}
	c.announced = append(c.announced, out.Provisional...)
	for _, p := range out.Provisional {
		c.lastRun[p.ID] = wildResult{
			Version: c.config.App.Version(), Legacy: out.OutcomesOnly, Rules: c.config.App.Rules(), Time: out.Time,
		}
	}
	c.copies = append(c.copies, out.Copies...)
	return out.Report, nil
}

// world is some chains and the sequencers' part: it orders, admits reports and flags lagging chains.
type world struct {
	params    wire.Params
	unchained bool // the log admits a report whatever its predecessor
	lagFlag   bool
	casts     bool         // the log answers withdrawals; otherwise a bundle with a silent chain lasts until its deadline
	liar      wire.ChainID // it is shown no report
	before    func()       // if not nil, it is called once a slot has its number, and before any chain steps it
	digests   hash.Hash    // if not nil, it takes each chain's digest after each slot

	slot       wire.Slot
	chains     [chainCount + 1]*chain
	pool       []wire.Report
	lastReport [chainCount + 1]wire.Slot
	heard      [chainCount + 1]wire.Slot // when that was admitted
	unreported [chainCount + 1][]wire.Slot
	made       int
	verdicts   [chainCount + 1][]wire.Verdict // in the log
}

func newWorld(params wire.Params, edit func(*resolve.Config)) *world {
	w := &world{params: params}
	genesis := resolve.Map{}
	for key := range keyCount {
		genesis[keyName(key)] = app.EncodeCounter(firstCount)
	}
	for id := wire.ChainID(1); id <= chainCount; id++ {
		config := resolve.Config{Chain: id, App: scripted, Params: params, Limits: resolve.DefaultLimits()}
		edit(&config)
		w.chains[id] = &chain{
			config: config,
			dense:  replica{Chain: versioned.New(config), state: maps.Clone(genesis)},
			sparse: replica{Chain: versioned.New(config), state: maps.Clone(genesis)},
		}
	}
	return w
}

// under puts all chains under a version of the rules.
func (w *world) under(rules wire.Rules) {
	for _, c := range w.chains[1:] {
		c.configure(func(config *resolve.Config) { config.App = config.App.MachineUnder(rules) })
	}
}

func (w *world) make(header wire.Header, sender byte, scripts map[wire.ChainID]script) *submission {
	w.made++
	binary.BigEndian.PutUint64(header.Salt[:], uint64(w.made))
	return &submission{id: header.ID(), header: header, sender: sender, scripts: scripts}
}

func (w *world) admit(arrived []wire.Report) (taken []wire.Report) {
	candidates := slices.Concat(w.pool, arrived)
	slices.SortStableFunc(candidates, func(a, b wire.Report) int { return cmp.Compare(a.Slot, b.Slot) })
	w.pool = nil
	for _, r := range candidates {
		switch last := w.lastReport[r.Chain]; {
		case w.slot-r.Slot > w.params.ReportAge:
		case r.Slot > last && (r.Prev == last || w.unchained):
			w.lastReport[r.Chain], w.heard[r.Chain] = r.Slot, w.slot
			w.unreported[r.Chain] = slices.DeleteFunc(w.unreported[r.Chain], func(s wire.Slot) bool {
				return s <= r.Slot
			})
			taken, w.verdicts[r.Chain] = append(taken, r), append(w.verdicts[r.Chain], r.Verdicts...)
		default:
			w.pool = append(w.pool, r)
		}
	}
	return taken
}

func (w *world) slice(id wire.ChainID, reports []wire.Report, deliveries []delivery) resolve.Input {
	in := resolve.Input{Slot: w.slot, Time: timeOf(w.slot)}
	for _, r := range reports {
		r.Withdrawals = nil
		r.Verdicts = slices.DeleteFunc(slices.Clone(r.Verdicts), func(v wire.Verdict) bool {
			return !slices.Contains(v.Chains, id)
		})
		if (r.Chain == id || len(r.Verdicts) > 0) && id != w.liar {
			in.Reports = append(in.Reports, r)
		}
	}
	for i, d := range deliveries {
		if d.header.LegOn(id) < 0 || d.leftOut == id {
			continue
		}
		batch := resolve.Batch{Index: uint16(i), Gateway: d.gateway}
		if d.garbled != id {
			batch.Entries = []resolve.Entry{d.entry(id)}
		}
		in.Batches = append(in.Batches, batch)
		w.unreported[id] = append(w.unreported[id], w.slot)
	}
	return in
}

// endForks must follow a world's last slot.
func (w *world) endForks() (err error) {
	for _, c := range w.chains[1:] {
		err = errors.Join(err, c.endFork())
	}
	return err
}

// endingWith has a test's end call endForks.
func (w *world) endingWith(t *testing.T) *world {
	t.Cleanup(func() { require.NoError(t, w.endForks()) })
	return w
}

// step makes one slot, and returns the reports that the chains made in it.
func (w *world) step(arrived []wire.Report, deliveries []delivery) (made []wire.Report, err error) {
	if w.slot++; w.before != nil {
		w.before()
	}
	reports := w.admit(arrived)
	if w.casts {
		lastReport := func(id wire.ChainID) (of, in wire.Slot) { return w.lastReport[id], w.heard[id] }
		reports = append(reports, wire.Casting{Params: w.params, Slot: w.slot, Chains: chainCount, LastReport: lastReport}.For(reports)...)
	}
	var lagging []wire.ChainID
	for id, slots := range w.unreported {
		if w.lagFlag && len(slots) > 0 && w.slot-slots[0] > w.params.ReportAge {
			lagging = append(lagging, wire.ChainID(id))
		}
	}
	for _, c := range w.chains[1:] {
		in := w.slice(c.config.Chain, reports, deliveries)
		if in.Lagging = lagging; c.stopped != nil {
			continue
		}
		report, err := c.step(in)
		if err != nil {
			return nil, err
		}
		if digest := c.dense.Digest(); w.digests != nil {
			w.digests.Write(digest[:])
		}
		if report != nil {
			made = append(made, *report)
		}
	}
	return made, nil
}
