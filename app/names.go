package app

import (
	"path"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"harborline.example/harborline/internal/protocol/quirk"
)

// Tables are variables of a package, and belong to no one Application. A program also has those of the packages that it
// imports only for their types. So where two packages declare one name, the name's keys belong to the package that runs
// in the application: one that declares some of its calls. If both do, they belong to Harborline's own, whose
// tables never yield, and keep their keys if the chain changes to a version without them.

// ErrNameTaken fails a call that uses a key of another package's table raw or through a table of the same name.
var ErrNameTaken = NewError("name_taken", "another package's table has this name")

// ownPackage is this one's import path.
var ownPackage = reflect.TypeFor[Layout]().PkgPath()

// declaration is one call of NewTable, NewCounters or Reserve.
type declaration struct {
	Layout
	pkg     string
	bundled bool                                        // its package is one of Harborline's own applications
	holds   func(key []byte) bool                       // whether what follows the name and slash can be one of its keys
	show    func(key, value []byte) (k, v any, ok bool) // nil if it has no types
	shown   []reflect.Type                              // of those two
	rivals  atomic.Pointer[[]*declaration]
	public  bool // other packages may use its keys raw
}

var declared struct {
	sync.Mutex
	all    []*declaration
	closed bool
}

// bundledNames has the declarations of Harborline's own applications. Only their packages' initialization adds to it.
var bundledNames = map[string]*declaration{}

// rawKeys is the layout of a reserved name.
const rawKeys = "raw keys"

// Reserve declares that the caller's package uses the raw keys that start with the name and a slash, so that no other
// package's table gets them. It is for the declaration of a package's variable.
func Reserve(name string) (prefix string) {
	declareName(checkName(name), rawKeys, func([]byte) bool { return true })
	return name + "/"
}

// declareName returns nil once an executor has started: what one query declares must not change what calls do.
func declareName(name, fields string, holds func([]byte) bool) *declaration {
	declared.Lock()
	defer declared.Unlock()
	if declared.closed {
		return nil
	}
	at := callers()[0]
	d := &declaration{
		Layout: Layout{Table: name, Fields: fields, Source: at.File + ":" + strconv.Itoa(at.Line)},
		pkg:    packageOf(at.Function), holds: holds,
	}
	d.bundled = strings.HasPrefix(d.pkg, path.Dir(ownPackage)+"/apps/")
	if i := slices.IndexFunc(declared.all, func(old *declaration) bool { return old.Layout == d.Layout }); i >= 0 {
		return declared.all[i]
	}
	for _, old := range declared.all {
		// An author's packages may share a table by declaring it alike.
		if old.Table == name && old.pkg != d.pkg && (old.Fields != fields || old.bundled != d.bundled) {
			old.addRival(d)
			d.addRival(old)
		}
	}
	if declared.all = append(declared.all, d); d.bundled {
		bundledNames[name] = d
	}
	return d
}

func closeDeclarations() []*declaration {
	declared.Lock()
	defer declared.Unlock()
	declared.closed = true
	return declared.all
}

func (d *declaration) addRival(rival *declaration) {
	rivals := append(slices.Clone(d.allRivals()), rival)
	d.rivals.Store(&rivals)
}

func (d *declaration) allRivals() []*declaration {
	if rivals := d.rivals.Load(); rivals != nil {
		return *rivals
	}
	return nil
}

// ownsName reports whether a declaration has the better right to its name in a program, after the chain's earlier versions.
// A higher version may take a public table over.
func (d *declaration) ownsName(p *program, earlier []Machine) bool {
	return p.runs[d.pkg] || (d.bundled && slices.ContainsFunc(earlier, func(m Machine) bool {
		a, ok := m.(*Application)
		return ok && a.runs[d.pkg] && (!d.public || a.Version() > p.description.Version)
	}))
}

// yieldsTo returns the first matching rival that has the better right to the name, or nil.
func (d *declaration) yieldsTo(p *program, earlier []Machine, matches func(*declaration) bool) *declaration {
	for _, rival := range d.allRivals() {
		if !d.bundled && rival.ownsName(p, earlier) && (rival.bundled || !p.runs[d.pkg]) && matches(rival) {
			return rival
		}
	}
	return nil
}

// rivalHolds reports whether a key could be that of another package's table of the name.
func (d *declaration) rivalHolds(key []byte) bool {
	return d != nil && slices.ContainsFunc(d.allRivals(), func(rival *declaration) bool { return rival.holds(key) })
}

// guard stops a call or a genesis that uses a key which is another package's. A migration may, to move the entries.
func (d *declaration) guard(v *View, key []byte) {
	if d == nil || d.rivals.Load() == nil || v.program == nil || quirk.Of(v).UnguardedNames {
		return
	}
	if d.yieldsTo(v.program, v.earlier, func(rival *declaration) bool { return rival.holds(key) }) != nil {
		v.stop(d.taken())
	}
}

func (d *declaration) taken() *Error {
	return ErrNameTaken.Withf("another package's table is named %q too, and has this key: rename yours", d.Table)
}

// raw is guard for a key that comes without its table, and returns it. A key of a public table passes, unless it could
// as well be of a table that a running package has declared.
func (v *View) raw(key string) string {
	if v.program == nil || v.reserves || quirk.Of(v).UnguardedNames {
		return key
	}
	name, own, inTable := strings.Cut(key, "/")
	d := bundledNames[name]
	if !inTable || d == nil || !d.ownsName(v.program, v.earlier) {
		return key
	}
	mistaken := func(rival *declaration) bool { return v.program.runs[rival.pkg] && rival.holds([]byte(own)) }
	if (!d.public || slices.ContainsFunc(d.allRivals(), mistaken)) && d.holds([]byte(own)) {
		v.stop(d.taken())
	}
	return key
}

// origin is who declared a call, a query or a genesis. It is zero in a migration.
type origin struct {
	program  *program
	reserves bool // one of Harborline's own packages that have raw keys
}

// noteRunning notes the packages that are declaring a part of the program, and the one that has its function.
func (p *program) noteRunning(function any) origin {
	p.runs[packageOf(runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name())] = true
	o := origin{program: p}
	for _, frame := range callers() {
		pkg := packageOf(frame.Function)
		p.runs[pkg] = true
		for _, d := range bundledNames {
			o.reserves = o.reserves || (d.pkg == pkg && d.Fields == rawKeys)
		}
	}
	return o
}

// callers lists the nearest frames outside this package.
func callers() (outside []runtime.Frame) {
	var counters [32]uintptr
	frames := runtime.CallersFrames(counters[:runtime.Callers(1, counters[:])])
	for more := true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); packageOf(frame.Function) != ownPackage {
			outside = append(outside, frame)
		}
	}
	return outside
}

// packageOf cuts a function's full name down to its import path, in whose last element the linker escapes any dot.
func packageOf(function string) string {
	folder, last := path.Split(function)
	last, _, _ = strings.Cut(last, ".")
	return folder + last
}
