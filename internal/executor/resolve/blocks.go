package resolve

import (
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// blocksKey has an EVM chain's wire.EVMBlocks in its final state, where dry runs find it too. It is too long for an application.
var blocksKey = strings.Repeat("\x01", app.MaxKeyBytes+1)

func (cfg *Config) runsEVM() bool { return cfg.EVM.ChainID != 0 }

func blocksIn(state State) (blocks wire.EVMBlocks) {
	if stored := state.Get(blocksKey); stored != nil {
		if err := codec.Decode(stored, &blocks); err != nil {
			panic("resolve: the count of blocks is damaged: " + err.Error())
		}
	}
	return blocks
}

// beginBlock and endBlock come before and after the runs of a slot.
func (c *Chain) beginBlock() {
	if c.cfg.runsEVM() {
		c.blocks = blocksIn(c.keys.base)
		c.block = c.blocks.NumberAt(c.time)
	}
}

func (c *Chain) endBlock() {
	if c.cfg.runsEVM() && len(c.ended) > 0 {
		c.blocks.Add(c.time, c.cfg.EVM)
		c.keys.write(c.keys.get(blocksKey), codec.Encode(&c.blocks))
	}
}
