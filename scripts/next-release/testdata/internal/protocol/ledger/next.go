package ledger

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Sequencers store the state in a new format, but only once the log has switched, so that they can go back until then.
func (s *State) Code(c *codec.Coder) {
	newer, text := s.registry != nil && s.registry.Rules() == wire.NewestRules, "a new stored format"
	if c.Mark(0xff, &newer); newer {
		c.String(&text, wire.MaxNameBytes)
	}
	s.CodeBefore(c)
}

func (s *State) digest() sig.Hash { return sig.Digest("harborline/base/1", codec.Func(s.CodeBefore)) }

// A rule of the log changes: a page's first block names its base by another digest.
func (s *State) asBase() sig.Hash {
	base := s.asBaseBefore()
	if base != (sig.Hash{}) && s.registry.Rules() == wire.NewestRules {
		return sig.Digest("harborline/base/2", &base)
	}
	return base
}
