package app

import "encoding/binary"

// Stored is a value that can be read and not changed, so it needs no copy. It is valid only until the call or query returns.
type Stored struct{ data []byte }

// Peek is Get for a large value of which a call needs only a part. It burns the same fuel.
func (v *View) Peek(key string) Stored { return Stored{v.get(v.raw(key))} }

// StoredOf shows some bytes in that form.
func StoredOf(data []byte) Stored { return Stored{data} }

// Len is zero for a key without a value.
func (s Stored) Len() int { return len(s.data) }

// Slice returns a part. Like the methods below, it panics past the value's end.
func (s Stored) Slice(from, to int) Stored { return Stored{s.data[from:to:len(s.data)]} }

// Uint32 reads the big-endian number at an offset.
func (s Stored) Uint32(at int) uint32 { return binary.BigEndian.Uint32(s.data[at:]) }

// Uint64 reads the big-endian number at an offset.
func (s Stored) Uint64(at int) uint64 { return binary.BigEndian.Uint64(s.data[at:]) }

// Account reads the account at an offset.
func (s Stored) Account(at int) Account { return Account(s.data[at:]) }

// AppendTo adds a copy to buf.
func (s Stored) AppendTo(buf []byte) []byte { return append(buf, s.data...) }
