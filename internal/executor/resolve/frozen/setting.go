package frozen

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// setting is what a run depends on besides its entry and the state. A leg commits in the setting of its yes.
type setting struct {
	time     wire.Time
	version  uint32 // of the application
	rules    wire.Rules
	readTime bool // in any run that the leg may commit with; not kept under the legacy rules
}

func (c *Chain) setting() setting {
	return setting{time: c.time, version: c.cfg.App.Version(), rules: c.cfg.App.Rules()}
}

func (c *Chain) legacy() bool { return c.cfg.App.Rules().Legacy() }

// note takes account of a run in this setting.
func (s *setting) note(run *call) { s.readTime = s.readTime || (run.readTime && !s.rules.Legacy()) }

// outdated reports whether a holder would take the time, the version or the rules back if it committed after a call
// that runs now. No such call may pass it, or join it in a group.
func (s *setting) outdated(now setting) bool {
	return !now.rules.Legacy() && (s.rules != now.rules || s.version != now.version || (s.readTime && s.time < now.time))
}

// codeRules codes the fields that the legacy rules lack. An item that has not run counts as one of theirs.
func (s *setting) codeRules(c *codec.Coder) {
	rules := max(s.rules, wire.LegacyRules)
	if codec.Uint(c, &rules); rules < wire.LegacyRules || rules > wire.NewestRules {
		c.Fail("rules %d, but this program has rules %d to %d", rules, wire.LegacyRules, wire.NewestRules)
	}
	if c.Decoding() {
		s.rules = rules
	}
	if !rules.Legacy() {
		c.Bool(&s.readTime)
	}
}

// hashRules adds those fields to an item's hash, but leaves hashes under the legacy rules as they were.
func (s *setting) hashRules(c *codec.Coder) {
	if s.rules > wire.LegacyRules {
		s.codeRules(c)
	}
}
