package app

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"

	"harborline.example/harborline/internal/codec"
)

// coder codes an addressable value of one type, in either direction. It is put together once for each table.
type coder func(*codec.Coder, reflect.Value)

// bound makes a codec.Value of a coder and a variable.
type bound[T any] struct {
	code  coder
	value *T
}

func (b bound[T]) Code(c *codec.Coder) { b.code(c, reflect.ValueOf(b.value).Elem()) }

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
		v.SetBytes(bytes.Clone(x)) // the input is the state itself
	}
}
