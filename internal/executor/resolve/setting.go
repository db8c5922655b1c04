package resolve

import (
	"cmp"

	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// setting is what a run depends on besides its entry and the state. A leg commits in the setting of its yes.
type setting struct {
	time     wire.Time
	block    uint64 // of an EVM chain, whose time is then a whole second
	version  uint32 // of the application
	rules    wire.Rules
	readTime bool // in any run that the leg may commit with
}

func (c *Chain) setting() setting {
	s := setting{time: c.time, block: c.block, version: c.cfg.App.Version(), rules: c.cfg.App.Rules()}
	if s.block != 0 {
		s.time = s.time.Second()
	}
	return s
}

// quirks are those of the slot that is being run. Restore, NextTimer and the digest must not ask, since a chain that is not running
// a slot may be configured with older rules.
func (c *Chain) quirks() *quirk.Set { return quirk.Of(quirk.Under(c.cfg.App.Rules())) }

// sharedRules are those for all that a bundle's other chains work out too, or rely on.
func (c *Chain) sharedRules() wire.Rules { return cmp.Or(c.cfg.Shared, c.cfg.App.Rules()) }

// note takes account of a run in this setting.
func (s *setting) note(run *call) { s.readTime = s.readTime || run.result.ReadTime }

// outdated reports whether a holder would take the time, the block, the version or the rules back if it committed after a call
// that runs now. No such call may pass it, or join it in a group.
func (s *setting) outdated(now setting) bool {
	return s.rules != now.rules || s.version != now.version || (s.readTime && s.time < now.time) || s.block < now.block
}
