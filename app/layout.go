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
	// TakenBy is the package of Harborline's own that runs in the program, and has a table of this name.
	TakenBy string
}

// Layouts lists those of a program's versions, as they were declared by the first call. It leaves out the tables of
// Harborline's own applications, and those that the versions cannot use, since one of their own has the name.
func Layouts(versions ...*Application) (layouts []Layout) {
	for _, d := range closeDeclarations() {
		l := d.Layout
		l.TakenBy = d.takenBy(versions)
		if !d.bundled && slices.ContainsFunc(versions, func(a *Application) bool {
			return d.yieldsTo(a.program, nil, func(rival *declaration) bool { return !rival.bundled }) == nil
		}) {
			layouts = append(layouts, l)
		}
	}
	return layouts
}

// TakenIn reports whether a package of Harborline's own has the table's name in a version, on a chain that has left the
// earlier ones.
func (l Layout) TakenIn(version *Application, earlier []Machine) bool {
	l.TakenBy = ""
	return slices.ContainsFunc(closeDeclarations(), func(d *declaration) bool {
		return d.Layout == l && d.yieldsTo(version.program, earlier, func(rival *declaration) bool { return rival.bundled }) != nil
	})
}

// takenBy judges the first version in which a bundled package has the name. If that is not the chain's first, the table may
// be an earlier one's, and cannot be renamed. That version must then visit its entries, unless none can be the rival's.
func (d *declaration) takenBy(versions []*Application) string {
	for i, a := range versions {
		owner := d.yieldsTo(a.program, nil, func(rival *declaration) bool { return rival.bundled })
		if owner == nil {
			continue
		}
		apart := strings.HasSuffix(owner.Fields, " by {}") && !d.holds(nil)
		visited := slices.ContainsFunc(a.migration, func(step MigrationStep) bool { return step.Prefix == d.Table+"/" })
		if i > 0 && (apart || visited) {
			break
		}
		return owner.pkg
	}
	return ""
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
