package app

import (
	"cmp"
	"crypto/sha256"
	"strings"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// This is how scheduled calls are stored. It is for executors, and an application never sees it.

// Scheduler stands for the account whose call has scheduled another, also by way of further scheduled calls.
type Scheduler [8]byte

// schedulerAt is where an account has its Scheduler. The bytes before it are those by which history indexes accounts.
const schedulerAt = 8

// SchedulerOf returns that of a call's signer.
func SchedulerOf(signer Account) Scheduler { return Scheduler(signer[schedulerAt:]) }

// Signer returns that of the scheduled call with an id. Nobody has its key, and SchedulerOf gives s for it.
func (s Scheduler) Signer(id wire.ID) Account {
	copy(id[schedulerAt:], s[:])
	return Account(id)
}

// Appointment is a scheduled call in the state.
type Appointment struct {
	By    Scheduler
	At    wire.Time
	Asked wire.Time // the past time that At stands for, or 0
	// Earliest, unless 0, is how early it may have been due at first. A forfeit has made it, or the call that has.
	Earliest wire.Time
	Method   string
	Args     []byte
}

// pastMark comes before Asked, and lateMark before Earliest. No method is so long.
const pastMark, lateMark = 127, 126

// turn is its place in its scheduler's queue.
func (a *Appointment) turn() wire.Time { return cmp.Or(a.Asked, a.At) }

// Code implements codec.Value.
func (a *Appointment) Code(c *codec.Coder) {
	c.Version(1)
	c.Fixed(a.By[:])
	codec.Uint(c, &a.At)
	past := a.Asked != 0
	if c.Mark(pastMark, &past); past {
		codec.Uint(c, &a.Asked)
	}
	late := a.Earliest != 0
	if c.Mark(lateMark, &late); late {
		codec.Uint(c, &a.Earliest)
	}
	c.String(&a.Method, wire.MaxNameBytes)
	c.Bytes(&a.Args, MaxScheduledArgsBytes)
}

// DecodeAppointment reads the value of an AppointmentKey.
func DecodeAppointment(stored []byte) (a Appointment) {
	if err := codec.Decode(stored, &a); err != nil {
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
