package app

import "reflect"

// Repeatable reports whether the call may run again. Its function gets a copy of the arguments, so that holds unless they refer to further memory.
func (d *Decoded) Repeatable() bool {
	call, ok := d.body.(interface{ repeatable() bool })
	return ok && call.repeatable()
}

func (i *invocation[A, R]) repeatable() bool { return refersToNothing(reflect.ValueOf(&i.args).Elem()) }

// refersToNothing does not count strings, which cannot be changed.
func refersToNothing(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			if !refersToNothing(v.Field(i)) {
				return false
			}
		}
	case reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			if !refersToNothing(v.Index(i)) {
				return false
			}
		}
	case reflect.Pointer, reflect.UnsafePointer, reflect.Slice, reflect.Map, reflect.Interface, reflect.Chan, reflect.Func:
		return v.IsNil()
	}
	return true
}
