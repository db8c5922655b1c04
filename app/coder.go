package app

import (
	"fmt"
	"reflect"
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/codec"
)

// coder codes an addressable value of one type, in either direction. It is put together once for each table.
type coder func(*codec.Coder, reflect.Value)

// typeCoder codes values of one type. Reflection needs them on the heap, so each passes through a reused variable.
type typeCoder[T any] struct{ variables *sync.Pool }

// variable is a codec.Value that holds a T. It is zero while it is in the pool.
type variable[T any] struct {
	value     T
	reflected reflect.Value
	code      coder
}

func (v *variable[T]) Code(c *codec.Coder) { v.code(c, v.reflected) }

func newTypeCoder[T any]() typeCoder[T] {
	code := coderOf(reflect.TypeFor[T](), nil)
	return typeCoder[T]{&sync.Pool{New: func() any {
		v := &variable[T]{code: code}
		v.reflected = reflect.ValueOf(&v.value).Elem()
		return v
	}}}
}

func (t typeCoder[T]) append(buf []byte, value T) []byte {
	v := t.variables.Get().(*variable[T])
	v.value = value
	buf = codec.Append(buf, v)
	t.release(v)
	return buf
}

func (t typeCoder[T]) decode(data []byte) (T, error) {
	v := t.variables.Get().(*variable[T])
	err := codec.Decode(data, v)
	value := v.value
	t.release(v)
	return value, err
}

func (t typeCoder[T]) release(v *variable[T]) {
	var zero T
	v.value = zero
	t.variables.Put(v)
}

// coderOf panics for a type without one exact encoding. within lists the types that enclose t.
func coderOf(t reflect.Type, within []reflect.Type) coder {
	if slices.Contains(within, t) {
		panic(fmt.Sprintf("app: %v cannot be stored, since it contains itself", t))
	}
	within = append(within, t)
	switch zero := reflect.Zero(t); {
	case zero.CanUint():
		return codeUint
	case zero.CanInt():
		return codeInt
	case t.Kind() == reflect.Bool:
		return codeBool
	case t.Kind() == reflect.String:
		return codeString
	case t.Kind() == reflect.Struct:
		return structCoder(t, within)
	case t.Kind() == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		return func(c *codec.Coder, v reflect.Value) { c.Fixed(v.Bytes()) }
	case t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return codeBytes
	case t.Kind() == reflect.Array, t.Kind() == reflect.Slice:
		return listCoder(coderOf(t.Elem(), within))
	}
	panic(fmt.Sprintf("app: %v cannot be stored: use booleans, integers, strings, arrays, slices and structs", t))
}

func structCoder(t reflect.Type, within []reflect.Type) coder {
	var fields []coder
	for field := range t.Fields() {
		if !field.IsExported() {
			panic(fmt.Sprintf("app: %v cannot be stored, since its field %s is not exported", t, field.Name))
		}
		fields = append(fields, coderOf(field.Type, within))
	}
	return func(c *codec.Coder, v reflect.Value) {
		for i, code := range fields {
			code(c, v.Field(i))
		}
	}
}

func listCoder(item coder) coder {
	return func(c *codec.Coder, v reflect.Value) {
		n, grows := uint32(v.Len()), v.Kind() == reflect.Slice && c.Decoding()
		if v.Kind() == reflect.Slice {
			if codec.Uint(c, &n); n > MaxValueBytes {
				c.Fail("list too long")
			}
		}
		for i := 0; i < int(n) && !c.Failed(); i++ {
			if grows {
				v.Grow(min(int(n)-i, 16)) // further room has to be earned by items that decode
				v.SetLen(i + 1)
			}
			item(c, v.Index(i))
		}
	}
}

func codeUint(c *codec.Coder, v reflect.Value) {
	x := v.Uint()
	if codec.Uint(c, &x); c.Decoding() {
		v.SetUint(x)
	}
}

// codeInt folds the sign into the lowest bit, so that small negative numbers stay short.
func codeInt(c *codec.Coder, v reflect.Value) {
	x := uint64(v.Int()<<1 ^ v.Int()>>63)
	if codec.Uint(c, &x); c.Decoding() {
		v.SetInt(int64(x>>1) ^ -int64(x&1))
	}
}

func codeBool(c *codec.Coder, v reflect.Value) {
	x := v.Bool()
	if c.Bool(&x); c.Decoding() {
		v.SetBool(x)
	}
}

func codeString(c *codec.Coder, v reflect.Value) {
	x := v.String()
	if c.String(&x, MaxValueBytes); c.Decoding() {
		v.SetString(x)
	}
}

func codeBytes(c *codec.Coder, v reflect.Value) {
	x := v.Bytes()
	if c.Bytes(&x, MaxValueBytes); c.Decoding() {
		v.SetBytes(x)
	}
}
