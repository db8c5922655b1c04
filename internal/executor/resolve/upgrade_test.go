package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// upgrade changes chain 1 to a version in which a call that starts with a Take also sets key 1 to 1, and one that
// starts with an Add reads it.
func (s *story) upgrade() {
	second := app.New("scripted", 2)
	app.Call(second, "run", "", func(ctx *app.Context, s script) (app.None, error) {
		switch s.Ops[0].Do {
		case "take":
			s.Ops = append(s.Ops, set(1, 1))
		case "add":
			s.Ops = append(s.Ops, get(1))
		}
		_, err := s.run(contextMachine{ctx, map[uint64]app.Amount{}})
		return app.None{}, err
	})
	s.chains[1].configure(func(c *resolve.Config) { c.App, c.Upgraded = second, s.slot+1 })
}

func TestACallThatWaitsAcrossAnUpgradeOverwritesNoLaterOne(t *testing.T) {
	for _, passedBefore := range []bool{false, true} {
		s := newStory(t)
		s.bundle(2, 2, add(0, 5))
		earlier := s.tx(1, take(0, firstCount+5))
		if passedBefore {
			s.tx(1, set(1, 2))
		}
		s.run(1)
		kept := s.keepBack(2)
		if s.upgrade(); !passedBefore {
			s.tx(1, set(1, 2))
		}
		s.run(1)
		require.NoError(t, s.chains[1].restore(s.slot))
		s.mail = append(s.mail, kept...)
		s.run(1)
		s.expect(earlier, map[bool]wire.Cause{false: wire.Committed, true: wire.Conflict}[passedBefore], 3)
		require.EqualValues(t, 2, s.count(1))
	}
}

func TestALegWhoseReportIsMissedAcrossAnUpgradeOverwritesNoLaterCall(t *testing.T) {
	s := newStory(t)
	s.cutOff = 1
	earlier := s.bundle(1, 2, take(0, 1))
	s.tx(1, set(1, 2))
	s.run(int(s.params.ReportAge))
	s.upgrade()
	s.cutOff = 0
	s.run(2)
	s.expect(earlier, wire.Conflict, 2+s.params.ReportAge)
	require.EqualValues(t, 2, s.count(1))
}

func TestALegThatIsParkedAcrossAnUpgradeFailsOnNoLaterCallsWrite(t *testing.T) {
	s := newStory(t)
	earlier := s.send(1, 1, legs{1: {add(0, 1)}, 2: nil})
	s.tx(1, set(1, 10)) // at which a read fails
	s.run(1)
	s.upgrade()
	s.run(2)
	s.expect(earlier, wire.Conflict, 3)
}
