package wire

import (
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/sig"
)

// needsAdminsFor names a change that only the admins approve, for an error.
func (c *Change) needsAdminsFor() string {
	switch {
	case c.Suspension != nil:
		return "suspending or resuming a chain"
	case c.Loss != nil:
		return "giving up batches"
	case c.Appointment != nil:
		return "appointing an owner"
	}
	return "a change of members"
}

// Newcomers lists the accounts that a change makes admins, or appoints or names as a chain's new owner. Each must sign it. An
// account that is mistyped, or whose key is lost, could otherwise lock the network or the chain for good.
func (n *Network) Newcomers(c *Change) []sig.PublicKey {
	var named, known []sig.PublicKey
	switch old := n.roster.Load().named(c.Chain.Name); {
	case c.Admins != nil:
		named, known = slices.Clone(c.Admins.Keys), n.Admins().Keys
	case c.Appointment != nil:
		named = []sig.PublicKey{c.Appointment.Owner}
	case old != nil:
		named, known = []sig.PublicKey{c.Chain.Owner}, []sig.PublicKey{old.Owner}
	}
	return slices.DeleteFunc(named, func(key sig.PublicKey) bool { return key == sig.PublicKey{} || slices.Contains(known, key) })
}

// checkCountersigned also wants new admins to meet their own threshold, since one who stays may never have signed anything.
func (n *Network) checkCountersigned(s *SignedChange) error {
	if !n.Rules().Since4() {
		return nil
	}
	for _, key := range n.Newcomers(&s.Change) {
		if !s.approvedBy(key) {
			return fmt.Errorf("%w: that of %s, since a new admin or owner must sign too", ErrApproval, key)
		}
	}
	if next := s.Change.Admins; next != nil && s.approvalsOf(next.Keys) < int(next.Threshold) {
		return fmt.Errorf("%w: it needs %d of the admins that it names, and has %d", ErrApproval, next.Threshold, s.approvalsOf(next.Keys))
	}
	return nil
}

func (s *SignedChange) approvalsOf(keys []sig.PublicKey) (count int) {
	for _, key := range keys {
		if s.approvedBy(key) {
			count++
		}
	}
	return count
}
