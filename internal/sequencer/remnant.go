package sequencer

import (
	"fmt"
	"strings"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// A remnant is the partial page at which a node stood when it leapt over lost slots. Only the journal had it, and no peer may, while
// executors may need it to get back to what they have answered. So it gets a file of its own before the leap, and is served for good.

const remnantPrefix = "slots-before-loss-"

type storedRemnant struct {
	base  *ledger.State
	slots []wire.FinalBlock
}

// Code implements codec.Value.
func (r *storedRemnant) Code(c *codec.Coder) {
	c.Version(1)
	r.base.Code(c)
	codec.List(c, &r.slots, pageSlots)
}

func writeRemnant(cfg node.Config, p *page) error {
	path := cfg.FS.PathJoin(cfg.Dir, fmt.Sprint(remnantPrefix, p.base.Slot+1))
	return disklog.WriteFile(cfg.FS, path, codec.Encode(&storedRemnant{p.base, p.finalBlocks()}))
}

// readRemnants leaves a file that it cannot use as it is, since the node can vote without it.
func readRemnants(cfg node.Config) (map[pageNumber]*page, error) {
	names, err := cfg.FS.List(cfg.Dir)
	remnants := map[pageNumber]*page{}
	for _, name := range names {
		if !strings.HasPrefix(name, remnantPrefix) || strings.Contains(name, ".") { // a dot marks an unfinished write
			continue
		}
		if p, err := readRemnant(cfg, name); err != nil {
			cfg.Log.Warn("the slots that this node had before a leap over lost ones cannot be read", "file", name, "error", err)
		} else if len(p.entries) > 0 {
			remnants[p.number()] = p
		}
	}
	return remnants, err
}

// readRemnant stops at a slot that a recovery has given up since.
func readRemnant(cfg node.Config, name string) (*page, error) {
	stored := storedRemnant{base: new(ledger.State)}
	data, err := disklog.ReadFile(cfg.FS, cfg.FS.PathJoin(cfg.Dir, name))
	if err == nil {
		err = codec.Decode(data, &stored)
	}
	p := newPage(stored.base)
	for i := 0; err == nil && i < len(stored.slots) && stored.slots[i].Verify(cfg.Network) == nil; i++ {
		err = p.replay(cfg.Network, &stored.slots[i])
	}
	return p, err
}
