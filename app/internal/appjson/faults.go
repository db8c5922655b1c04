package appjson

import (
	"fmt"
	"strings"
)

// fault returns an error, unless the decoder is lenient. That one goes on, and keeps the first for the end.
func (d *decoder) fault(describe func() error) error {
	if !d.lenient {
		return describe()
	}
	if d.first == nil {
		d.first = describe()
	}
	return nil
}

// subject names the current value.
func (d *decoder) subject() string {
	if len(d.path) == 0 {
		return "the value"
	}
	var names []string
	for _, f := range d.path {
		names = append(names, f.name)
	}
	return "field " + quote(strings.Join(names, "."))
}

// mismatch passes a value that its Go type cannot hold.
func (d *decoder) mismatch(token []byte) error {
	d.finish(token)
	return d.fault(func() error {
		if d.lenient {
			return errLegacyMismatch(d.legacyPath(""))
		}
		return fmt.Errorf("%s has the wrong type or is out of range", d.subject())
	})
}

// malformed is the error for a value of the right JSON type whose contents are wrong.
func (d *decoder) malformed() error {
	if d.lenient {
		return errLegacyForm
	}
	return fmt.Errorf("%s is not in the form that it takes", d.subject())
}

func (d *decoder) unknown(p *plan, name []byte) error {
	if f := p.namedInAnyCase(name); f != nil && !d.lenient {
		return fmt.Errorf("unknown field %s: did you mean %s?", quote(string(name)), quote(f.name))
	}
	return fmt.Errorf("unknown field %s", quote(string(name)))
}
