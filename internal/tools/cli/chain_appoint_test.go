package cli

import (
	"testing"

	"harborline.example/harborline/internal/base/sig"
)

func TestOwnersAndAdminsChangeOnlyWithTheirSignatures(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a network of processes")
	}
	o, absent := newOperator(t), sig.GenerateKey().Public().String()
	o.run(exitRefused, "member admins 1 "+absent+byTwoAdmins, "a new admin or owner must sign too")
	o.run(exitRefused, "chain set right --owner "+absent+byTwoAdmins, "a new admin or owner must sign too")
	o.run(exitRefused, "chain appoint right ann"+byTwoAdmins, "the admins can change it at once")
	o.run(0, "chain set right --owner cem"+byTwoAdmins)

	o.run(exitBadInput, "chain appoint right"+byTwoAdmins, "--withdraw")
	o.run(exitRefused, "chain appoint right "+absent+byTwoAdmins, "must sign too")
	o.run(0, "chain appoint right ann --key ann --out right.change")
	o.run(exitRefused, "chain submit right.change", "appointing an owner needs 2 of the admins")
	o.run(0, "chain sign right.change --key ben")
	o.run(0, "chain submit right.change")
	o.awaitStatus(0, "who can take over right from")
	o.run(0, "chain list", "who can take over right from")
	o.run(exitRefused, "chain take-over right"+byTwoAdmins, "who has until")
	o.run(exitRefused, "chain object right --key ann", "that of the owner")
	o.run(0, "chain object right --key cem")
	o.run(exitRefused, "chain take-over right --key ann", "nobody is appointed")

	o.run(exitRefused, "loss give-up"+byTwoAdmins, "No batch is known to be lost")
	o.run(exitRefused, "loss show --gone storage:1", "storage:1 is named as gone, but it answers")
	o.run(exitBadInput, "loss show --gone gateway:1", "--gone needs")
	o.run(0, "audit", "the owner of right is now", "the admins appoint", "which ends the appointment")
}
