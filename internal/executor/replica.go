package executor

import (
	"fmt"
	"runtime/debug"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
)

// replica is everything that the log determines.
type replica struct {
	state      *state.State
	chain      *resolve.Chain
	commitment *commitment // belongs to the sealer's Work
	// last is the newest slot that was stepped. Its root is set only in a replica that was just built.
	last      history.Mark
	forgetIDs uint64
	effort    uint64 // of all slots so far
}

// Effort is an estimate of CPU time in microseconds. It decides when to save and whether to fetch a snapshot.
const (
	effortPerSlot  = 150
	effortPerEntry = 50
	effortPerKey   = 2   // loaded
	bytesPerEffort = 200 // fetched and hashed
)

// commitment computes a chain's roots.
type commitment struct {
	tree          *state.Tree
	mark          history.Mark // the last change of the root
	content, link sig.Hash
}

// contentOf commits to a chain's final state, and to all else that resolve keeps.
func contentOf(tree, chain sig.Hash) sig.Hash {
	return sig.Digest("harborline/chain-content/1", &tree, &chain)
}

// add returns a slot's record, or nil if the slot changed nothing.
func (c *commitment) add(out *resolve.Output, changes state.Changes) *history.Record {
	c.tree.Apply(changes)
	content := contentOf(c.tree.Root(), out.Digest)
	if content == c.content {
		return nil
	}
	r := history.NewRecord(c.mark, out.Slot, content, out.Outcomes)
	r.Tree = out.Tree
	c.mark, c.content, c.link = history.Mark{SlotRoot: r.SlotRoot, Time: out.Time}, content, r.Link
	return r
}

func changesOf(writes []resolve.Write) state.Changes {
	size := 0
	for _, w := range writes {
		size += len(w.Key) + len(w.Value) + 4
	}
	changes, key := make(state.Changes, 0, size), make([]byte, 0, 64)
	for _, w := range writes {
		key = append(key[:0], w.Key...)
		changes = changes.Add(key, w.Value)
	}
	return changes
}

// finalState shows a state, a view or a table to resolve.
type finalState struct {
	source interface{ Get(key []byte) []byte }
	key    []byte
}

func (f *finalState) Get(key string) []byte {
	f.key = append(f.key[:0], key...)
	return f.source.Get(f.key)
}

// genesisWrites is how many writes of genesis gather before they go into the table.
const genesisWrites = 256

// genesisHost runs genesis into a table, so that the state is never held twice.
type genesisHost struct {
	*resolve.Overlay
	table *state.Table
}

func (h *genesisHost) Set(key string, value []byte) {
	h.Overlay.Set(key, value)
	h.flush(genesisWrites)
}

func (h *genesisHost) Change(key string, delta int64) *app.Error {
	defer h.flush(genesisWrites)
	return h.Overlay.Change(key, delta)
}

func (h *genesisHost) flush(least int) {
	if len(h.Writes()) >= least {
		h.table.Apply(changesOf(h.Writes()))
		h.Overlay = resolve.NewOverlay(&finalState{source: h.table})
	}
}

// origin builds replicas. Its methods take long, and are safe in a Work.
type origin struct {
	rules resolve.Config
	entry *wire.Chain
	data  func() ([]byte, error)
}

// genesisError is a failure that no other source of state can mend.
type genesisError struct{ error }

func (o origin) genesisTable() (*state.Table, error) {
	data, err := o.data()
	if err == nil && wire.ChainGenesisDigest(data) != o.entry.Genesis {
		err = fmt.Errorf("its digest is %s, but the registry has %s", wire.ChainGenesisDigest(data), o.entry.Genesis)
	}
	host := &genesisHost{table: state.NewTable()}
	if host.Overlay = resolve.NewOverlay(resolve.Map(nil)); err == nil {
		err = o.rules.App.RunGenesis(host, o.rules.Chain, data)
	}
	if err != nil {
		return nil, genesisError{fmt.Errorf("the genesis data of chain %s: %w", o.entry.Name, err)}
	}
	host.flush(0)
	return host.table, nil
}

func (o origin) fromGenesis() (*replica, error) {
	table, err := o.genesisTable()
	if err != nil {
		return nil, err
	}
	return newReplica(table, resolve.New(o.rules), 0, sig.Hash{}), nil
}

// fromParts loads a snapshot, and refuses it unless it has the given root.
func (o origin) fromParts(root wire.SlotRoot, count int, read func(index int) ([]byte, error)) (*replica, error) {
	image, err := checkpoint.Load(count, read, o.genesisTable)
	if err != nil {
		return nil, err
	}
	return o.fromImage(root, image)
}

func (o origin) fromImage(root wire.SlotRoot, image *checkpoint.Image) (*replica, error) {
	chain, err := resolve.Restore(o.rules, root.Slot, image.Head.Chain, image.IDs)
	if err != nil {
		return nil, err
	}
	r := newReplica(image.Table, chain, root.Slot, image.Head.Link)
	if r.last.Root != root.Root {
		return nil, fmt.Errorf("the state of slot %d has the root %s, and not %s", root.Slot, r.last.Root, root.Root)
	}
	r.effort = image.Head.Effort
	// The root does not cover ForgetIDs, so a liar's is cut down to what cannot drop an id that is still live.
	r.forgetIDs = min(image.Head.ForgetIDs, uint64(chain.Time().Std().Unix()))
	return r, nil
}

// tidyBytes is the size of state from which the garbage of loading it is worth returning to the system at once.
const tidyBytes = 1 << 20

func newReplica(table *state.Table, chain *resolve.Chain, slot wire.Slot, link sig.Hash) *replica {
	c := &commitment{tree: state.Build(table), link: link}
	if table.Bytes() > tidyBytes {
		debug.FreeOSMemory()
	}
	if slot == 0 {
		chain.Begin(c.tree.Root())
	}
	c.content = contentOf(c.tree.Root(), chain.Digest())
	c.mark.Slot, c.mark.Root, c.mark.Time = slot, history.RootOf(c.content, link), chain.Time()
	return &replica{state: state.New(table, uint64(slot)), chain: chain, commitment: c, last: c.mark}
}
