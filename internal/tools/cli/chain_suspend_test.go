package cli

import (
	"strings"
	"testing"
)

func TestAdminsSuspendAndResumeAChain(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a network of processes")
	}
	o := newOperator(t)
	call := "call right transfer to=ben amount=1 --from ann"
	o.run(exitBadInput, "chain suspend middle"+byTwoAdmins, "no chain named")
	o.run(exitRefused, "chain resume right"+byTwoAdmins, "right is not suspended")
	o.run(exitRefused, "chain suspend right --key ann", "needs 2 of the admins, and has 1")
	o.run(0, "chain suspend right --key ann --out right.change", "right is suspended")
	o.run(0, "chain sign right.change --key ben")
	o.run(0, "chain submit right.change", "right is suspended")
	o.run(0, "chain list", "The admins have suspended right.")
	o.awaitStatus(0, "The admins have suspended right")
	refused := func() bool {
		_, _, problem := o.try(call)
		return strings.Contains(problem, "chain_suspended")
	}
	o.eventually("its submissions are refused", refused)
	o.run(0, "chain resume right"+byTwoAdmins, "right is resumed")
	o.eventually("they are taken again", func() bool { return !refused() })
}
