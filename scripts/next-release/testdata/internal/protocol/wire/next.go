package wire

import (
	"reflect"

	"harborline.example/harborline/internal/base/codec"
)

const NewestRules = NewestRulesBefore + 1

// Three messages get a further field. Between them they pass on every kind of link.

func codeNewField(c *codec.Coder) {
	present, text := true, "a new field"
	if c.Mark(1, &present); present {
		c.String(&text, MaxNameBytes)
	}
}

func (p *Push) Code(c *codec.Coder)    { p.CodeBefore(c); codeNewField(c) }
func (f *Follow) Code(c *codec.Coder)  { f.CodeBefore(c); codeNewField(c) }
func (f *Fitness) Code(c *codec.Coder) { f.CodeBefore(c); codeNewField(c) }

// Rumour is a new kind of message.
type Rumour struct{}

func (*Rumour) Code(c *codec.Coder) { codeNewField(c) }

func init() {
	kind := uint8(1)
	for constructors[kind] != nil {
		kind++
	}
	constructors[kind], kindOf[reflect.TypeFor[*Rumour]()] = of[Rumour], kind
}
