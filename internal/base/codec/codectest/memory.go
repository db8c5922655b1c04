package codectest

import (
	"reflect"
	"runtime"
	"unsafe"
	"weak"
)

// smallBytes is the size below which Memory passes over an allocation, which may share its memory with others.
const smallBytes = 64

// Memory finds out how much of some decoded values is still kept by anyone. It asks the collector, so it also sees what is kept by
// a closure, by a list that was cut short or by a pointer into a list, and nothing of other tests. The zero value is ready.
type Memory struct{ allocations []allocation }

type allocation struct {
	pointer weak.Pointer[byte]
	bytes   int
}

// Watch adds the input of a decoder, and the lists and byte strings under a pointer to its result.
func (m *Memory) Watch(input []byte, decoded any) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(input)))
	add := func(list reflect.Value) {
		if bytes := list.Len() * int(list.Type().Elem().Size()); bytes >= smallBytes {
			m.allocations = append(m.allocations, allocation{weak.Make((*byte)(list.UnsafePointer())), bytes})
		}
	}
	add(reflect.ValueOf(input))
	eachList(reflect.ValueOf(decoded), func(list reflect.Value) {
		if list.Pointer()-start >= uintptr(len(input)) {
			add(list)
		}
	})
}

// Kept collects the garbage, and returns the bytes that are left.
func (m *Memory) Kept() int {
	runtime.GC()
	return m.KeptAtLastCollection()
}

// KeptAtLastCollection lets several share one collection.
func (m *Memory) KeptAtLastCollection() (bytes int) {
	for _, a := range m.allocations {
		if a.pointer.Value() != nil {
			bytes += a.bytes
		}
	}
	return bytes
}

func eachList(v reflect.Value, visit func(reflect.Value)) {
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && !v.IsNil():
		eachList(v.Elem(), visit)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			eachList(v.Field(i), visit)
		}
	case kind == reflect.Slice:
		visit(v)
		if item := v.Type().Elem().Kind(); item == reflect.Pointer || item == reflect.Struct || item == reflect.Slice {
			for i := range v.Len() {
				eachList(v.Index(i), visit)
			}
		}
	}
}
