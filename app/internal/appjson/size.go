package appjson

import (
	"errors"
	"reflect"
)

// Three bytes of JSON can stand for a struct of any size, so the decoder counts the memory that it makes. The count can
// decide a call's outcome. So it goes by fixed rules, and not by the sizes that a toolchain gives its types. It leaves out
// text, which is no longer than the data, and what a type's own methods allocate.

// ErrTooLarge says that a value would take more memory than its limit.
var ErrTooLarge = errors.New("the value takes too much memory")

const (
	wordBytes = 8
	// ownBytes is what a struct counts for that reads itself. Its fields may be a library's.
	ownBytes = 64
	// boxBytes is what a map, one of its entries, or a value in an interface takes besides its contents.
	boxBytes = 48
)

func sizeOf(t reflect.Type) (size int) {
	switch t.Kind() {
	case reflect.Array:
		return t.Len() * sizeOf(t.Elem())
	case reflect.Struct:
		if readsOf(t) != byKind {
			return ownBytes
		}
		for i := range t.NumField() {
			size += sizeOf(t.Field(i).Type)
		}
		return size
	case reflect.Bool, reflect.Int8, reflect.Uint8:
		return 1
	case reflect.String, reflect.Interface:
		return 2 * wordBytes
	case reflect.Slice:
		return 3 * wordBytes
	}
	return wordBytes
}

// reserve counts memory that is about to be made. Its error ends a lenient decoder too.
func (d *decoder) reserve(bytes int) error {
	if d.size += bytes; d.size > d.limit {
		return ErrTooLarge
	}
	return nil
}
