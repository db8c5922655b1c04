package jsonrpc

import (
	"context"
	"encoding/json"
	"log/slog"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
)

// Class says how a method spends its time.
type Class int

// The classes.
const (
	Quick    Class = iota // does a bounded and small amount of work
	Costly                // waits for a worker, and must end soon after its context does
	Waiting               // waits for the network, beside the other calls of its batch
	Deferred              // returns a Later at once, and so needs no goroutine while it waits
)

// Later is the result of a Deferred method. It must not block, and must have reply called once, within a minute, on any goroutine.
type Later func(caller Caller, reply func(Result))

// Result computes a call's result when its answer is about to be written.
type Result func() (any, error)

// Tentative is the result of a method that gives something only once, and so must know whether the answer has room for it.
type Tentative struct {
	Value any
	// Settle is called once. Unless the value is given, the caller gets an error.
	Settle func(given bool)
}

// Failure is a Result with an error.
func Failure(err error) Result { return func() (any, error) { return nil, err } }

// waits reports whether the class's calls wait beside the others of their batch.
func (c Class) waits() bool { return c == Waiting || c == Deferred }

const maxParams = 7

type method struct {
	class      Class
	function   reflect.Value
	hasContext bool
	params     []reflect.Type
	absence    error                             // why it cannot be called
	catchesUp  func(params json.RawMessage) bool // or nil
}

// Register offers each exported method of the receivers: GetLogs as namespace_getLogs.
//
// A method may take a context first, and return an error last. Its parameters are required, but for those that are pointers.
func (s *Server) Register(namespace string, class Class, receivers ...any) {
	for _, receiver := range receivers {
		for declared, function := range reflect.ValueOf(receiver).Methods() {
			m := &method{class: class, function: function, params: slices.Collect(function.Type().Ins())}
			if m.hasContext = len(m.params) > 0 && m.params[0] == reflect.TypeFor[context.Context](); m.hasContext {
				m.params = m.params[1:]
			}
			s.methods[namespace+"_"+strings.ToLower(declared.Name[:1])+declared.Name[1:]] = m
		}
	}
}

// Refuse makes methods say why they do not exist.
func (s *Server) Refuse(why string, names ...string) {
	for _, name := range names {
		s.methods[name] = &method{absence: Errorf(CodeNoMethod, "the method %s does not exist here: %s", name, why)}
	}
}

// CatchUpFor names registered methods whose answers must not be out of date.
func (s *Server) CatchUpFor(names ...string) {
	for _, name := range names {
		s.methods[name].catchesUp = func(json.RawMessage) bool { return true }
	}
}

// CatchUpIf is CatchUpFor, for only some of a method's calls. A parameter that was left out is nil.
func (s *Server) CatchUpIf(name string, holds func(params []json.RawMessage) bool) {
	s.methods[name].catchesUp = func(params json.RawMessage) bool {
		var texts [maxParams]json.RawMessage
		return (params == nil || json.Unmarshal(params, &texts) == nil) && holds(texts[:])
	}
}

// Guarded turns a panic into an error.
func Guarded(run func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a method has failed", "cause", cause, "stack", string(debug.Stack()))
			err = Errorf(CodeInternal, "the server has failed: see its log")
		}
	}()
	return run()
}

func (m *method) call(ctx context.Context, params json.RawMessage) (any, error) {
	args, err := m.decode(params)
	if err != nil {
		return nil, err
	}
	if m.hasContext {
		args = slices.Insert(args, 0, reflect.ValueOf(ctx))
	}
	results := m.function.Call(args)
	if len(results) > 1 && !results[1].IsNil() {
		return nil, results[1].Interface().(error)
	}
	return results[0].Interface(), nil
}

func (m *method) decode(params json.RawMessage) ([]reflect.Value, error) {
	var texts [maxParams + 1]json.RawMessage
	if params != nil && (json.Unmarshal(params, &texts) != nil || texts[len(m.params)] != nil) {
		return nil, Errorf(CodeInvalidParams, "params must be an array of at most %d values", len(m.params))
	}
	args := make([]reflect.Value, len(m.params), len(m.params)+1)
	for i, param := range m.params {
		arg := reflect.New(param)
		if texts[i] != nil && !slices.Equal(texts[i], null) {
			if err := json.Unmarshal(texts[i], arg.Interface()); err != nil {
				return nil, Errorf(CodeInvalidParams, "invalid argument %d: %v", i, err)
			}
		} else if param.Kind() != reflect.Pointer {
			return nil, Errorf(CodeInvalidParams, "missing value for required argument %d", i)
		}
		args[i] = arg.Elem()
	}
	return args, nil
}
