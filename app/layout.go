package app

import (
	"cmp"
	"fmt"
	"path"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// Layout says how a table, or a family of counters, is stored. Executors compare layouts; an application never
// sees one.
type Layout struct {
	Table  string
	Fields string // the names, order and kinds of the fields of its keys and values
	Source string // the file and line that declare it
}

// declared collects the program's layouts. Tables are variables of a package, and belong to no one Application.
var declared struct {
	sync.Mutex
	layouts []Layout
	closed  bool
}

// Layouts lists those that the program had declared by the first call. It leaves out the tables of Harborline's own
// applications, which a program may import only for their argument types.
func Layouts() []Layout {
	declared.Lock()
	defer declared.Unlock()
	declared.closed = true
	return slices.Clone(declared.layouts)
}

func noteLayout(table, fields string) {
	declared.Lock()
	defer declared.Unlock()
	if declared.closed {
		return
	}
	self := reflect.TypeFor[Layout]().PkgPath()
	var callers [8]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(1, callers[:])])
	frame, more := frames.Next()
	for more && strings.HasPrefix(frame.Function, self+".") {
		frame, more = frames.Next()
	}
	layout := Layout{table, fields, fmt.Sprintf("%s:%d", frame.File, frame.Line)}
	if !strings.HasPrefix(frame.Function, path.Dir(self)+"/apps/") && !slices.Contains(declared.layouts, layout) {
		declared.layouts = append(declared.layouts, layout)
	}
}

// fieldsOf describes a type that coderOf takes. Stored values carry a hash of the text, so it must never change.
func fieldsOf(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Slice:
		return "[]" + fieldsOf(t.Elem())
	case reflect.Array:
		return fmt.Sprintf("[%d]%s", t.Len(), fieldsOf(t.Elem()))
	case reflect.Struct:
		var names, fields []string
		for field := range t.Fields() {
			name := cmp.Or(field.Tag.Get("stored"), field.Name)
			if slices.Contains(names, name) {
				panic(fmt.Sprintf("app: %v cannot be stored, since two of its fields are stored as %s", t, name))
			}
			names, fields = append(names, name), append(fields, name+" "+fieldsOf(field.Type))
		}
		return "{" + strings.Join(fields, ", ") + "}"
	}
	return t.Kind().String()
}
