package app

import (
	"bytes"
	"crypto/sha256"
	"iter"
	"math"
	"reflect"
	"strings"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// This is how scheduled calls are stored. It is for executors, and an application never sees it.

// Appointment is a scheduled call in the state.
type Appointment struct {
	At     wire.Time
	Method string
	Args   []byte
}

// Code implements codec.Value.
func (a *Appointment) Code(c *codec.Coder) {
	c.Version(1)
	codec.Uint(c, &a.At)
	c.String(&a.Method, wire.MaxNameBytes)
	c.Bytes(&a.Args, MaxScheduledArgsBytes)
}

// DecodeAppointment reads the value of an AppointmentKey.
func DecodeAppointment(stored []byte) (a Appointment) {
	if err := codec.Decode(bytes.Clone(stored), &a); err != nil {
		panic("app: a scheduled call is damaged: " + err.Error())
	}
	return a
}

// These make keys that are too long for an application.
var (
	appointmentPrefix = strings.Repeat("\x03", MaxKeyBytes)
	agendaPrefix      = strings.Repeat("\x04", MaxKeyBytes)
)

// AppointmentKey is where an Appointment is stored.
func AppointmentKey(name [sha256.Size]byte) string { return appointmentPrefix + string(name[:]) }

// IsAppointmentKey reports whether a key of the state came from AppointmentKey.
func IsAppointmentKey(key string) bool {
	return len(key) == MaxKeyBytes+sha256.Size && strings.HasPrefix(key, appointmentPrefix)
}

// scheduledMark makes a name too long for a submission.
const scheduledMark = "a scheduled call, under a name that is too long for any leg to have: "

// ScheduledMethod is the name by which a Machine decodes a scheduled call.
func ScheduledMethod(method string) string { return scheduledMark + method }

// Agenda is the index of a chain's appointments, by their times. Only the executor reads and writes it, on final state, so that calls
// which schedule share no key.
type Agenda struct{ Host Host }

// AgendaItem stands for one Appointment.
type AgendaItem struct {
	At   wire.Time
	Name [sha256.Size]byte
}

var (
	agendaCoder = newTypeCoder[AgendaItem]()
	agendaIndex = index{newKeyspace[uint64]("agenda"), orderOf(reflect.TypeFor[AgendaItem]())}
)

// Follow takes a change of the value at an AppointmentKey.
func (a Agenda) Follow(key string, before, after []byte) {
	item := func(stored []byte) []byte {
		return agendaCoder.append(nil, AgendaItem{DecodeAppointment(stored).At, [sha256.Size]byte([]byte(key[MaxKeyBytes:]))})
	}
	ctx := a.context()
	if before != nil {
		agendaIndex.remove(ctx, item(before))
	}
	if after != nil {
		agendaIndex.add(ctx, item(after))
	}
}

// Items yields them all, the earliest first.
func (a Agenda) Items() iter.Seq[AgendaItem] {
	return func(yield func(AgendaItem) bool) {
		for encoded := range agendaIndex.scan(&a.context().View, nil, nil, false) {
			item, err := agendaCoder.decode(encoded)
			if err != nil {
				panic("app: the index of scheduled calls is damaged: " + err.Error())
			}
			if !yield(item) {
				return
			}
		}
	}
}

func (a Agenda) context() *Context {
	return newContext(agendaHost{a.Host}, Invocation{}, math.MaxInt64)
}

type agendaHost struct{ Host }

func (h agendaHost) Get(key string) []byte        { return h.Host.Get(agendaPrefix + key) }
func (h agendaHost) Set(key string, value []byte) { h.Host.Set(agendaPrefix+key, value) }
