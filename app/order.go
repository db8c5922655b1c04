package app

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"reflect"
)

// order compares the values that two encodings begin with. If they are equal, it also returns their length.
type order func(a, b []byte) (sign, length int)

// orderOf is for a type that coderOf takes.
func orderOf(t reflect.Type) order {
	isList := t.Kind() == reflect.Array || t.Kind() == reflect.Slice
	switch zero := reflect.Zero(t); {
	case zero.CanInt():
		return orderInts
	case t.Kind() == reflect.Struct:
		return structOrder(t)
	case t.Kind() == reflect.String, isList && t.Elem().Kind() == reflect.Uint8:
		return bytesOrder(lengthIn(t))
	case isList:
		return listOrder(lengthIn(t), orderOf(t.Elem()))
	}
	return orderUints
}

func orderUints(a, b []byte) (sign, length int) {
	x, length := binary.Uvarint(a)
	y, _ := binary.Uvarint(b)
	return cmp.Compare(x, y), length
}

func orderInts(a, b []byte) (sign, length int) {
	x, length := binary.Varint(a)
	y, _ := binary.Varint(b)
	return cmp.Compare(x, y), length
}

// counter says how many items an encoded list has, and where the first begins.
type counter func(encoded []byte) (count uint64, start int)

func lengthIn(t reflect.Type) counter {
	if t.Kind() != reflect.Array {
		return binary.Uvarint
	}
	count := uint64(t.Len())
	return func([]byte) (uint64, int) { return count, 0 }
}

func bytesOrder(length counter) order {
	return func(a, b []byte) (int, int) {
		countA, startA := length(a)
		countB, startB := length(b)
		return bytes.Compare(a[startA:][:countA], b[startB:][:countB]), startA + int(countA)
	}
}

func listOrder(length counter, item order) order {
	return func(a, b []byte) (int, int) {
		countA, atA := length(a)
		countB, atB := length(b)
		for range min(countA, countB) {
			sign, size := item(a[atA:], b[atB:])
			if sign != 0 {
				return sign, 0
			}
			atA, atB = atA+size, atB+size
		}
		return cmp.Compare(countA, countB), atA
	}
}

func structOrder(t reflect.Type) order {
	var fields []order
	for field := range t.Fields() {
		fields = append(fields, orderOf(field.Type))
	}
	return func(a, b []byte) (_, length int) {
		for _, field := range fields {
			sign, size := field(a[length:], b[length:])
			if sign != 0 {
				return sign, 0
			}
			length += size
		}
		return 0, length
	}
}
