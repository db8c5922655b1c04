package wire

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

// MaxFilterEvents bounds the names in one Filter.
const MaxFilterEvents = 16

// Filter chooses outcomes by what they hold. An outcome must meet both conditions, and the zero value keeps all.
type Filter struct {
	// Account, unless it is zero, keeps those that it signed, or that have an event in which it stands as a JSON string.
	Account sig.PublicKey
	// Events, unless it is empty, keeps those that have an event of one of these names.
	Events []string
}

// KeepsAll reports whether the filter has no condition.
func (f *Filter) KeepsAll() bool { return f.Account == sig.PublicKey{} && len(f.Events) == 0 }

// Check says why no gateway would take the filter.
func (f *Filter) Check() error {
	if len(f.Events) > MaxFilterEvents {
		return fmt.Errorf("a watch names at most %d events, not %d", MaxFilterEvents, len(f.Events))
	}
	if slices.ContainsFunc(f.Events, func(name string) bool { return name == "" || len(name) > MaxNameBytes }) {
		return fmt.Errorf("the name of an event has 1 to %d bytes", MaxNameBytes)
	}
	return nil
}

// Matcher returns a function that reports whether the filter keeps an outcome.
func (f *Filter) Matcher() func(*Listed) bool {
	quoted := []byte(`"` + f.Account.String() + `"`)
	namesAccount := func(e Event) bool { return bytes.Contains(e.Data, quoted) }
	isNamed := func(e Event) bool { return slices.Contains(f.Events, e.Name) }
	return func(l *Listed) bool {
		events := l.Outcome.Events
		return (f.Account == sig.PublicKey{} || l.Signer == f.Account || slices.ContainsFunc(events, namesAccount)) &&
			(len(f.Events) == 0 || slices.ContainsFunc(events, isNamed))
	}
}

// Code implements codec.Value.
func (f *Filter) Code(c *codec.Coder) {
	f.Account.Code(c)
	codec.Each(c, &f.Events, MaxFilterEvents, func(c *codec.Coder, name *string) { c.String(name, MaxNameBytes) })
}

// Matches are some of a span's outcomes, with one Merkle proof for them all.
type Matches struct {
	Outcomes []Match    // by ascending leaf
	Proof    []sig.Hash // as merkle.Merge makes it
}

// Match is an outcome with its position under Span.Tree.
type Match struct {
	Leaf uint32
	Listed
}

// ProveMatches takes a span's outcomes, their tree, and at least one leaf, in ascending order.
func ProveMatches(list []Listed, tree merkle.Tree, leaves []uint32) *Matches {
	m, paths := &Matches{Outcomes: make([]Match, len(leaves))}, make([]merkle.Path, len(leaves))
	for i, leaf := range leaves {
		m.Outcomes[i], paths[i] = Match{leaf, list[leaf]}, merkle.Path{Index: leaf, Proof: tree.Proof(int(leaf))}
	}
	m.Proof = merkle.Merge(paths, uint32(len(list)))
	return m
}

// Verify returns the outcomes, if a span has them all and a filter keeps them.
func (m *Matches) Verify(s *Span, f *Filter) ([]Listed, error) {
	list, nodes, keeps := make([]Listed, len(m.Outcomes)), make([]merkle.Node, len(m.Outcomes)), f.Matcher()
	for i := range m.Outcomes {
		o := &m.Outcomes[i]
		if list[i], nodes[i] = o.Listed, (merkle.Node{Index: o.Leaf, Hash: o.Digest()}); !keeps(&o.Listed) {
			return nil, errors.New("an outcome is not one that was asked for")
		}
	}
	if !merkle.VerifyMany(s.Tree, nodes, s.Count, m.Proof) {
		return nil, errors.New("the outcomes are not those of the span")
	}
	return list, nil
}

// Code implements codec.Value.
func (m *Matches) Code(c *codec.Coder) {
	codec.Each(c, &m.Outcomes, MaxList, func(c *codec.Coder, o *Match) {
		codec.Uint(c, &o.Leaf)
		o.Code(c)
	})
	codec.List(c, &m.Proof, MaxList)
}
