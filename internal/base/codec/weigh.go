package codec

import "sync"

// Weigh returns the memory that a decoded value holds on to, apart from its own struct: its lists, optional parts, strings and byte
// strings, and all its input if its type borrows. A budget is charged this, so that no field is forgotten, also none that is added later.
//
// It cannot see the rest of a list that has been cut short, or of one that the value lies in. Whoever keeps such a part must copy it.
func Weigh(v Value) int {
	c := weighers.Get().(*Coder)
	v.Code(c)
	bytes := c.weight.lists + c.weight.strings
	if c.borrows {
		bytes += len(c.buf)
	}
	*c = Coder{buf: c.buf[:0], weighing: true}
	weighers.Put(c)
	return bytes
}

// weight is in bytes. A Coder that weighs leaves strings out of its buffer.
type weight struct{ lists, strings int }

var weighers = sync.Pool{New: func() any { return &Coder{weighing: true} }}
