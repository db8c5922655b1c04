// Package codec is the one encoding of everything that is hashed, signed, stored or sent between nodes.
//
// A type describes itself once, in a Code method that serves for both directions. Integers are minimal
// unsigned varints; byte strings and lists carry their length first. Each value has exactly one encoding, and
// Decode refuses any other, so equal bytes and equal values are the same thing. No length field causes an allocation
// that the input does not back.
//
// A decoded value owns its bytes. It does not change with the input, and no part of it keeps the input alive. Only Borrow, BorrowPrefix
// and Coder.Borrow make exceptions.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"math"
	"slices"
	"sync"
	"unsafe"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Value is a type with a canonical encoding. Code must not write to the value while encoding.
type Value interface{ Code(c *Coder) }

// Coder walks a value's fields, appending them to a buffer or reading them from one.
type Coder struct {
	buf      []byte
	decoding bool
	err      error
	sink     hash.Hash // if set, it takes the buffer from time to time, and long byte strings without a copy
	names    *names
	room     int  // bytes of memory that decoded lists may still take
	borrows  bool // byte strings point into the input
	weighing bool
	weight   weight
}

// names holds short strings that were decoded lately. Most are the few names of calls, events and refusals.
type names [32]string

const maxNameBytes = 32

func (n *names) of(text []byte) string {
	if len(text) == 0 || len(text) > maxNameBytes {
		return string(text)
	}
	name := &n[(len(text)+3*int(text[0])+int(text[len(text)-1]))%len(n)]
	if *name != string(text) {
		*name = string(text)
	}
	return *name
}

var coders = sync.Pool{New: func() any { return &Coder{names: new(names)} }}

type mode uint8

const (
	encoding mode = iota
	owning
	borrowing
)

func run(buf []byte, m mode, room int, v Value) (_ []byte, used int, _ error) {
	c := coders.Get().(*Coder)
	c.buf, c.decoding, c.borrows, c.room = buf, m != encoding, m == borrowing, room
	v.Code(c)
	buf, used, err := c.buf, room-c.room, c.err
	c.buf, c.err = nil, nil
	coders.Put(c)
	return buf, used, err
}

// Append adds v's encoding to buf.
func Append(buf []byte, v Value) []byte {
	buf, _, _ = run(buf, encoding, 0, v) // only decoding fails
	return buf
}

// A Stream hands its buffer to the hash before a byte string of longBytes, or once it has streamBytes.
const longBytes, streamBytes = 256, 4 << 10

// Stream hashes encodings without building them whole. The zero value is ready.
type Stream struct{ coder Coder }

// Write gives a hash the prefix, a zero byte and the values' encodings.
func (s *Stream) Write(sink hash.Hash, prefix string, values ...Value) {
	c := &s.coder
	c.sink, c.buf = sink, append(append(c.buf[:0], prefix...), 0)
	for _, v := range values {
		v.Code(c)
	}
	sink.Write(c.buf)
}

// Encode returns v's encoding.
func Encode(v Value) []byte { return Append(nil, v) }

// DecodePrefix fills the zero value v from the start of data, and returns the rest.
func DecodePrefix(data []byte, v Value) ([]byte, error) {
	rest, _, err := run(data, owning, math.MaxInt, v)
	return rest, err
}

// DecodePrefixWithin is DecodePrefix with the bound of DecodeWithin.
func DecodePrefixWithin(data []byte, v Value, room int) (rest []byte, used int, err error) {
	return run(data, owning, room, v)
}

// Decode fills the zero value v from all of data.
func Decode(data []byte, v Value) error {
	_, err := DecodeWithin(data, v, math.MaxInt)
	return err
}

// DecodeWithin is Decode, but refuses a value whose lists and optional parts take more than room bytes of memory. A list
// is refused by its length, before its items are read. It returns how much they take.
func DecodeWithin(data []byte, v Value, room int) (used int, err error) {
	rest, used, err := run(data, owning, room, v)
	return used, ended(rest, err)
}

func ended(rest []byte, err error) error {
	if len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes after the end", ErrMalformed, len(rest))
	}
	return err
}

// Borrow is Decode without copies: v's byte strings point into data. So v must not outlive data's content, and whoever keeps a part of
// v keeps all of data.
func Borrow(data []byte, v Value) error { return ended(BorrowPrefix(data, v)) }

// BorrowPrefix is DecodePrefix without copies, like Borrow.
func BorrowPrefix(data []byte, v Value) ([]byte, error) {
	rest, _, err := run(data, borrowing, math.MaxInt, v)
	return rest, err
}

// Borrow has all further byte strings point into the input, however the value is decoded. It is for a type that carries bulk, lies in no
// other, and is always given its input for good.
func (c *Coder) Borrow() { c.borrows = true }

// Func makes a Value of a function, for an ad hoc tuple of fields.
type Func func(c *Coder)

// Code calls f.
func (f Func) Code(c *Coder) { f(c) }

// Decoding reports the direction.
func (c *Coder) Decoding() bool { return c.decoding }

// Failed reports whether the input has been refused.
func (c *Coder) Failed() bool { return c.err != nil }

// Fail refuses the input. The first failure counts, and later fields read as zero.
func (c *Coder) Fail(format string, args ...any) {
	if c.decoding && c.err == nil {
		c.err, c.buf = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...)), nil
	}
}

func (c *Coder) take(n int) []byte {
	if n > len(c.buf) {
		c.Fail("cut short")
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// reserve reports whether there is room for so many values of a type, and takes it.
func reserve[T any](c *Coder, count int) bool {
	size := int(unsafe.Sizeof(*new(T)))
	if size > 0 && count > c.room/size {
		c.Fail("%d items would take too much memory", count)
		return false
	}
	c.room -= count * size
	return true
}

// Unsigned is any integer type that Uint takes.
type Unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Uint codes an integer.
func Uint[T Unsigned](c *Coder, v *T) {
	if !c.decoding {
		x := uint64(*v)
		for ; x >= 0x80; x >>= 7 {
			c.buf = append(c.buf, byte(x)|0x80) // which, unlike AppendUvarint, stores only the new length
		}
		c.buf = append(c.buf, byte(x))
		return
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		*v, c.buf = T(c.buf[0]), c.buf[1:]
		return
	}
	x, n := binary.Uvarint(c.buf)
	if n <= 0 || (n > 1 && c.buf[n-1] == 0) || uint64(T(x)) != x {
		c.Fail("integer cut short, padded or out of range")
		return
	}
	*v, c.buf = T(x), c.buf[n:]
}

// Bool codes a flag as 0 or 1.
func (c *Coder) Bool(v *bool) {
	var x uint8
	if *v {
		x = 1
	}
	if !c.decoding {
		c.buf = append(c.buf, x)
		return
	}
	if Uint(c, &x); x > 1 {
		c.Fail("flag is %d", x)
	}
	*v = x == 1
}

// Version codes a format's version, and refuses any other.
func (c *Coder) Version(current uint8) {
	found := current
	if Uint(c, &found); found != current {
		c.Fail("format version %d, but this program reads version %d", found, current)
	}
}

// VersionUpTo codes the version of a format of which every one from 1 to newest can be read.
func (c *Coder) VersionUpTo(version *uint8, newest uint8) {
	if Uint(c, version); *version == 0 || *version > newest {
		c.Fail("format version %d, but this program reads versions 1 to %d", *version, newest)
	}
}

// Fixed codes bytes whose length both sides know.
func (c *Coder) Fixed(b []byte) {
	if c.decoding {
		copy(b, c.take(len(b)))
		return
	}
	c.buf = append(c.buf, b...)
}

func (c *Coder) length(n, limit int) int {
	if !c.decoding && n < 0x80 {
		c.buf = append(c.buf, byte(n))
		return n
	}
	x := uint64(n)
	if Uint(c, &x); c.decoding && x > uint64(limit) {
		c.Fail("length %d is over the limit of %d", x, limit)
		return 0
	}
	return int(x)
}

// Bytes codes a byte string. Like every limit here, limit binds the decoder only. Empty decodes as nil.
func (c *Coder) Bytes(b *[]byte, limit int) {
	switch n := c.length(len(*b), limit); {
	case c.sink != nil && (n >= longBytes || len(c.buf) >= streamBytes):
		c.sink.Write(c.buf)
		c.sink.Write(*b)
		c.buf = c.buf[:0]
	case c.weighing:
		c.weight.strings += n
	case !c.decoding:
		c.buf = append(c.buf, *b...)
	case n > 0 && c.borrows:
		*b = c.take(n)
	case n > 0:
		*b = slices.Clip(slices.Clone(c.take(n)))
	}
}

// String codes a string of at most limit bytes.
func (c *Coder) String(s *string, limit int) {
	switch n := c.length(len(*s), limit); {
	case c.decoding:
		*s = c.names.of(c.take(n))
	case c.weighing:
		c.weight.strings += n
	default:
		c.buf = append(c.buf, *s...)
	}
}

// Each codes a list of at most limit items, each of which must take at least one byte. It decodes into the list's
// spare capacity, if the list is empty and has any.
func Each[T any](c *Coder, list *[]T, limit int, code func(*Coder, *T)) {
	Items(c, list, c.length(len(*list), limit), code)
}

// Items is Each for a list whose length n has been coded in some other way.
func Items[T any](c *Coder, list *[]T, n int, code func(*Coder, *T)) {
	if !c.decoding {
		c.weight.lists += n * int(unsafe.Sizeof(*new(T)))
		for i := range *list {
			code(c, &(*list)[i])
		}
		return
	}
	if n == 0 || !reserve[T](c, n) {
		return
	}
	const upFront = 256 // further room has to be earned by items that decode
	items := *list
	if len(items) > 0 || cap(items) == 0 {
		items = make([]T, 0, min(n, upFront, len(c.buf)))
	}
	for i := 0; i < n && c.err == nil; i++ {
		if i == cap(items) { // append would grow a long list by quarters, and so copy it five times over
			items = slices.Grow(items, min(i, n-i))
		}
		var zero T
		items = append(items, zero)
		code(c, &items[i])
	}
	*list = items
}

// Pointer is a pointer to a T that is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// List codes a list of at most limit values.
func List[T any, P Pointer[T]](c *Coder, list *[]T, limit int) {
	Each(c, list, limit, func(c *Coder, item *T) { P(item).Code(c) })
}

// Uints codes a list of at most limit integers.
func Uints[T Unsigned](c *Coder, list *[]T, limit int) { Each(c, list, limit, Uint[T]) }

// Optional codes a value that may be nil.
func Optional[T any, P Pointer[T]](c *Coder, v **T) {
	present := *v != nil
	if c.Bool(&present); !present {
		return
	}
	if c.decoding {
		if !reserve[T](c, 1) {
			return
		}
		*v = new(T)
	} else {
		c.weight.lists += int(unsafe.Sizeof(**v))
	}
	P(*v).Code(c)
}

// Sized codes a value as a byte string of at most limit bytes, so that a reader who does not know it can skip it.
func (c *Coder) Sized(limit int, v Value) {
	if !c.decoding {
		body := Encode(v)
		c.Bytes(&body, limit)
		return
	}
	body := c.take(c.length(0, limit))
	rest := c.buf
	c.buf = body
	if v.Code(c); len(c.buf) > 0 {
		c.Fail("%d bytes after the end of a part", len(c.buf))
	}
	if c.err == nil {
		c.buf = rest
	}
}

// Mark codes a flag as the presence of one byte, with which the next field must be unable to start. It gives a format a
// second form, and leaves the bytes of the first as they were.
func (c *Coder) Mark(mark byte, present *bool) {
	if !c.decoding {
		if *present {
			c.buf = append(c.buf, mark)
		}
	} else if *present = len(c.buf) > 0 && c.buf[0] == mark; *present {
		c.buf = c.buf[1:]
	}
}
