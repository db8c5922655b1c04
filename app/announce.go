package app

import (
	"fmt"
	"reflect"
	"slices"
)

// Announcement describes an event, or a message that a call receives or sends. Nothing holds a call to it.
type Announcement struct {
	Name string  `json:"name,omitempty"` // of an event
	Doc  string  `json:"doc"`
	Data *Schema `json:"data"`
}

// Emits adds an event with data of type T to the application's description.
func Emits[T any](a *Application, name, doc string) {
	a.description.Events = append(a.description.Events, Announcement{checkName(name), doc, written.schemaOf(reflect.TypeFor[T](), nil)})
}

// Receives adds a message of type T to the description of a call. doc says from which chain it comes, and what for.
func Receives[T any](a *Application, call, doc string) {
	m := a.described(call)
	m.Receives = append(m.Receives, Announcement{Doc: doc, Data: read.schemaOf(reflect.TypeFor[T](), nil)})
}

// Sends is Receives for a message that the call sends.
func Sends[T any](a *Application, call, doc string) {
	m := a.described(call)
	m.Sends = append(m.Sends, Announcement{Doc: doc, Data: written.schemaOf(reflect.TypeFor[T](), nil)})
}

func (a *Application) described(call string) *Method {
	at := slices.IndexFunc(a.description.Calls, func(m Method) bool { return m.Name == call })
	if at < 0 {
		panic(fmt.Sprintf("app: the call %q has not been declared", call))
	}
	return &a.description.Calls[at]
}
