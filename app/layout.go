package app

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Layout says how a table, or a family of counters, is stored. Executors compare layouts; an application never
// sees one.
type Layout struct {
	Table  string
	Fields string // the names, order and kinds of the fields of its keys and values
	Source string // the file and line that declare it
	// TakenBy is the package of Harborline's own that runs in the first version, and has a table of this name. A later
	// version does not count, since the table may be an earlier one's, and then cannot be renamed.
	TakenBy string
}

// Layouts lists those of a program's versions, as they were declared by the first call. It leaves out the tables of
// Harborline's own applications, and those that the versions cannot use, since one of their own has the name.
func Layouts(versions ...*Application) (layouts []Layout) {
	for _, d := range closeDeclarations() {
		l := d.Layout
		if owner := d.yieldsTo(versions[0].program, func(rival *declaration) bool { return rival.bundled }); owner != nil {
			l.TakenBy = owner.pkg
		}
		if !d.bundled && slices.ContainsFunc(versions, func(a *Application) bool {
			return d.yieldsTo(a.program, func(rival *declaration) bool { return !rival.bundled }) == nil
		}) {
			layouts = append(layouts, l)
		}
	}
	return layouts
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
