package wire

import (
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/codec"
)

// AppendEntry adds the entry for one of s's legs to a section, which is its entries one after another.
func (s *Submission) AppendEntry(section []byte, leg int) []byte {
	return codec.Append(codec.Append(section, &s.Header), &s.Legs[leg])
}

// Entries splits a section, into which they point. Nothing counts from the first entry on that does not decode. Which of the others count in
// a slot is for ReadUnder to say.
func Entries(section []byte) []Entry {
	s := splitters.Get().(*splitter)
	defer splitters.Put(s)
	for len(section) > 0 {
		section = s.add(section)
	}
	return s.take()
}

// EntriesUnder splits a section as a slot with these rules does.
func EntriesUnder(rules Rules, section []byte) []Entry {
	return slices.DeleteFunc(Entries(section), func(e Entry) bool { return !e.ReadUnder(rules) })
}

// ReadUnder reports whether these rules can decode the entry, and all before it in its section, and its signature.
func (e *Entry) ReadUnder(rules Rules) bool {
	return rules > e.unreadable && (rules.Since5() || !e.Leg.ReordersClientData())
}

// ReordersClientData reports whether the leg has a passkey's signature that is a bad one before version 5 of the rules.
func (l *Leg) ReordersClientData() bool { return l.Assertion != nil && !l.Assertion.IsInOrder() }

// unreadableUpTo returns the newest rules that cannot decode the entry of a header and a leg, or zero if all can.
func unreadableUpTo(h *Header, l *Leg) Rules {
	switch version := h.version(); {
	case version >= 4 || l.isLong():
		return 3
	case version >= 2:
		return 1
	}
	return 0
}

// laterEntry is the frame that any format of entries after this program's must have. A client skips it, and so still
// finds its own entry in a slot with newer rules.
type laterEntry struct{}

func (laterEntry) Code(c *codec.Coder) {
	var version uint8
	var body []byte
	codec.Uint(c, &version)
	c.Bytes(&body, MaxFrameBytes)
}

// splitter gathers entries in memory that it reuses, so that a section takes three allocations, of exact sizes.
type splitter struct {
	entries  []Entry // of whose lists only the lengths count
	legs     []LegRef
	messages []LegMessage
	// unreadable are the newest rules under which the section has ended by now.
	unreadable Rules

	next        Entry
	legRoom     [MaxLegs]LegRef
	messageRoom [MaxMessages]LegMessage
}

var splitters = sync.Pool{New: func() any { return new(splitter) }}

// add returns the bytes after the first entry, or none if that does not decode.
func (s *splitter) add(section []byte) []byte {
	if section[0] > newestHeader {
		s.unreadable = extensibleRules
		rest, _ := codec.BorrowPrefix(section, laterEntry{})
		return rest
	}
	s.next = Entry{Header: Header{Legs: s.legRoom[:0], Messages: s.messageRoom[:0]}}
	rest, err := codec.BorrowPrefix(section, &s.next)
	if err == nil {
		s.unreadable = max(s.unreadable, unreadableUpTo(&s.next.Header, &s.next.Leg))
		s.next.unreadable = s.unreadable
		s.entries = append(s.entries, s.next)
		s.legs = append(s.legs, s.next.Header.Legs...)
		s.messages = append(s.messages, s.next.Header.Messages...)
	}
	clear(s.next.Header.Messages)
	return rest
}

// take returns the entries, and lets go of their section.
func (s *splitter) take() []Entry {
	entries, legs, messages := drain(&s.entries), drain(&s.legs), drain(&s.messages)
	for i := range entries {
		h := &entries[i].Header
		h.Legs = cut(&legs, len(h.Legs))
		h.Messages = cut(&messages, len(h.Messages))
	}
	s.next, s.unreadable = Entry{}, 0
	return entries
}

// drain empties a list, and returns a copy of what it had.
func drain[T any](list *[]T) []T {
	copied := append([]T{}, *list...)
	clear(*list)
	*list = (*list)[:0]
	return copied
}

// cut takes n items off the front of a list. None are nil, as in a decoded value.
func cut[T any](list *[]T, n int) []T {
	if n == 0 {
		return nil
	}
	front := (*list)[:n:n]
	*list = (*list)[n:]
	return front
}
