package wire

import (
	"fmt"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// DefaultObjectionPeriod serves a network whose genesis states none.
const DefaultObjectionPeriod = 7 * 24 * time.Hour

// Appointment is the admins' change that lets an account take over a chain whose owner's key is lost. From a time on, that
// account may sign the chain's next change in place of the owner, and name itself as the owner there.
//
// It lapses with the chain's next change. So an owner who still has the key objects by signing any change at all. From
// version 5 of the rules on, it also lapses with a recovery that may have lost such a change.
type Appointment struct {
	Chain ChainID       `json:"chain"`
	Owner sig.PublicKey `json:"owner"` // zero withdraws an appointment
	// From is a time of the log, at least the objection period after the slot that admits the appointment.
	From Time `json:"from"`
}

// admittedAppointment is a link in the list of all appointments, the newest first.
type admittedAppointment struct {
	*Appointment
	changes uint32 // of the registry that it completed
	before  *admittedAppointment
}

// ObjectionPeriod is how long a chain's owner has to object to an Appointment.
func (p Params) ObjectionPeriod() time.Duration {
	if p.ObjectionSeconds == 0 {
		return DefaultObjectionPeriod
	}
	return time.Duration(p.ObjectionSeconds) * time.Second
}

// Appointed returns a chain's appointment, or nil if none stands.
func (n *Network) Appointed(chain ChainID) *Appointment { return n.roster.Load().appointed(chain) }

func (r *roster) appointed(chain ChainID) *Appointment {
	a, revised := r.lineup.appointments, r.chains[chain-1].ref.Changes
	if r.lineup.rules.Since5() {
		revised = max(revised, r.lineup.lossyEra)
	}
	for a != nil && a.changes > revised && a.Chain != chain {
		a = a.before
	}
	if a == nil || a.changes <= revised || a.Withdraws() {
		return nil
	}
	return a.Appointment
}

// Describe says who is appointed to the chain of this name, and from when.
func (a *Appointment) Describe(chain string) string {
	return fmt.Sprintf("%s, who can take over %s from %s unless its owner objects", a.Owner, chain, a.From.Text())
}

// Withdraws reports whether it takes back the appointment before it.
func (a *Appointment) Withdraws() bool { return a.Owner == sig.PublicKey{} }

func (r *roster) checkAppointment(a *Appointment, earliest Time) error {
	switch old := r.chain(a.Chain); {
	case old == nil:
		return fmt.Errorf("there is no chain %d", a.Chain)
	case !old.Owned():
		return fmt.Errorf("%s has no owner, so the admins can change it at once", old.Name)
	case a.Owner == old.Owner:
		return fmt.Errorf("that account owns %s already", old.Name)
	case a.Withdraws() && r.appointed(a.Chain) == nil:
		return fmt.Errorf("nobody is appointed to %s", old.Name)
	case !a.Withdraws() && a.From < earliest:
		return fmt.Errorf("the owner of %s must have until %s to object", old.Name, earliest.Text())
	}
	return nil
}

// asOwnedAt returns a chain's entry with the owner whose approval counts for a change: the appointed account, if its time
// has come and the change makes it the owner.
func (r *roster) asOwnedAt(old *entry, s *SignedChange, now Time) (*entry, error) {
	if old == nil || s.approvedBy(old.Owner) {
		return old, nil
	}
	switch a := r.appointed(r.names[old.Name]); {
	case a == nil || a.Owner != s.Change.Chain.Owner:
		return old, nil
	case now < a.From:
		return nil, fmt.Errorf("%w: that of the owner, who has until %s to object", ErrApproval, a.From.Text())
	default:
		taken := &entry{Chain: old.Chain, version: old.version, committee: old.committee, checkpoints: old.checkpoints, before: old.before}
		taken.Owner = a.Owner
		return taken, nil
	}
}

// Text is how people read a time, in UTC.
func (t Time) Text() string { return t.Std().UTC().Format(time.RFC3339) }

// Code implements codec.Value.
func (a *Appointment) Code(c *codec.Coder) {
	codec.Uint(c, &a.Chain)
	a.Owner.Code(c)
	codec.Uint(c, &a.From)
}
