package replica

import (
	"fmt"
	"runtime/debug"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/resolve/versioned"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
)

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
		h.Overlay = resolve.NewOverlay(&reader{source: h.table})
	}
}

// Origin builds replicas. Its methods take long, and are safe in a Work.
type Origin struct {
	Rules resolve.Config // of the first slot
	Entry *wire.Chain
	Data  func() ([]byte, error)
}

// GenesisError is a failure that no other source of state can mend.
type GenesisError struct{ error }

// GenesisTable runs the genesis data.
func (o Origin) GenesisTable() (*state.Table, error) {
	data, err := o.Data()
	if err == nil && wire.ChainGenesisDigest(data) != o.Entry.Genesis {
		err = fmt.Errorf("its digest is %s, but the registry has %s", wire.ChainGenesisDigest(data), o.Entry.Genesis)
	}
	host := &genesisHost{table: state.NewTable()}
	host.Overlay = resolve.NewOverlay(resolve.Map(nil))
	if err == nil {
		err = o.Rules.App.RunGenesis(host, o.Rules.Chain, data)
	}
	if err != nil {
		return nil, GenesisError{fmt.Errorf("the genesis data of chain %s: %w", o.Entry.Name, err)}
	}
	host.flush(0)
	return host.table, nil
}

// FromGenesis builds the replica of slot 0.
func (o Origin) FromGenesis() (*Replica, error) {
	table, err := o.GenesisTable()
	if err != nil {
		return nil, err
	}
	return newReplica(table, versioned.New(o.Rules), 0, sig.Hash{}), nil
}

// FromParts loads a snapshot, and refuses it unless it has the given root.
func (o Origin) FromParts(root wire.SlotRoot, count int, read func(index int) ([]byte, error)) (*Replica, error) {
	image, err := checkpoint.Load(count, read, o.GenesisTable)
	if err != nil {
		return nil, err
	}
	return o.FromImage(root, image)
}

// FromImage is FromParts for a snapshot that has been read.
func (o Origin) FromImage(root wire.SlotRoot, image *checkpoint.Image) (*Replica, error) {
	chain, err := versioned.Restore(o.Rules, root.Slot, image.Head.Chain, image.IDs)
	if err != nil {
		return nil, err
	}
	r := newReplica(image.Table, chain, root.Slot, image.Head.Link)
	if r.Last.Root != root.Root {
		return nil, fmt.Errorf("the state of slot %d has the root %s, and not %s", root.Slot, r.Last.Root, root.Root)
	}
	r.Effort = image.Head.Effort
	// The root does not cover ForgetIDs, so a liar's is cut down to what cannot drop an id that is still live.
	r.ForgetIDs = min(image.Head.ForgetIDs, uint64(chain.Time().Std().Unix()))
	return r, nil
}

// tidyBytes is the size of state from which the garbage of loading it is worth returning to the system at once.
const tidyBytes = 1 << 20

func newReplica(table *state.Table, chain *versioned.Chain, slot wire.Slot, link sig.Hash) *Replica {
	c := &Commitment{tree: state.Build(table), Link: link}
	if table.Bytes() > tidyBytes {
		debug.FreeOSMemory()
	}
	chain.SetStateSize(table.Len(), table.Bytes())
	if slot == 0 {
		chain.Begin(c.tree.Root())
	}
	c.content = contentOf(c.tree.Root(), chain.Digest())
	c.Mark = history.Mark{SlotRoot: wire.SlotRoot{Slot: slot, Root: history.RootOf(c.content, link)}, Time: chain.Time()}
	return &Replica{State: state.New(table, uint64(slot)), Chain: chain, Commitment: c, Last: c.Mark}
}
