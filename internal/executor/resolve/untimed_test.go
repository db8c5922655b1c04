package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

// closing runs scripts, but fails the careless ones from slot 150 on.
func closing(c *resolve.Config) {
	a := app.New("scripted", 1)
	app.Call(a, "run", "", func(ctx *app.Context, s script) (app.None, error) {
		_, err := script{Ops: s.Ops}.run(contextMachine{ctx, nil})
		if s.Careless && !ctx.Time().Before(timeOf(150).Std()) {
			err = errUnlucky
		}
		return app.None{}, err
	})
	c.App = a
}

// A dead chain's bundle holds key 0 until slot 201, whose slice is empty.
func TestACallThatATimerWakesSeesThePresentTime(t *testing.T) {
	for name, send := range map[string]func(*story) *submission{
		"a session's": func(s *story) *submission { return s.tx(7, set(0, 2)).forKeeper() },
		"one with a deadline": func(s *story) *submission {
			sub := s.tx(3)
			sub.scripts[1] = script{Ops: []op{set(0, 2)}, Careless: true}
			return sub
		},
	} {
		t.Run(name, func(t *testing.T) {
			mendedSinceFourth(t, func(s *story) bool {
				s.tx(1).changing(app.KeyChange{Add: []app.Grant{
					{Key: furtherKey, Role: app.SessionKey, Methods: []string{"run"}, Expires: timeOf(150).Std().Unix()},
				}})
				s.cutOff = 2
				s.bundle(2, 2, set(0, 1))
				s.run(5)
				late, timeless := send(s), s.tx(4, set(0, 3))
				s.run(196)
				s.expect(timeless, wire.Committed, 201)
				require.NoError(s.t, s.chains[1].restore(s.slot))
				s.run(1)
				return !s.committed(late)
			}, closing)
		})
	}
}

// timedTx is a call of sender 3 that reads the time.
func (s *story) timedTx(ops ...op) *submission {
	sub := s.tx(3)
	sub.scripts[1] = script{Ops: ops, Careless: true}
	return sub
}

// clocked runs scripts, and reads the time in the careless ones.
func clocked(c *resolve.Config) {
	a := app.New("scripted", 1)
	app.Call(a, "run", "", func(ctx *app.Context, s script) (app.None, error) {
		if s.Careless {
			ctx.Time()
		}
		_, err := script{Ops: s.Ops}.run(contextMachine{ctx, nil})
		return app.None{}, err
	})
	c.App = a
}

// The calls have the slot of a dead chain's bundle, so its timeout frees key 0 at their own deadline.
func TestACallWhoseTurnComesAtItsDeadlineWaitsForTheTime(t *testing.T) {
	for name, send := range map[string]func(*story) []*submission{
		"a session's":       func(s *story) []*submission { return []*submission{s.tx(7, set(0, 2)).forKeeper()} },
		"one that reads it": func(s *story) []*submission { return []*submission{s.timedTx(set(0, 2))} },
		"with its sender's later calls": func(s *story) []*submission {
			return []*submission{s.timedTx(set(0, 2)), s.tx(3, set(0, 3)), s.timedTx(set(0, 4))}
		},
		"with a leg that wants the key": func(s *story) []*submission {
			first := s.timedTx(set(0, 2))
			s.run(197)
			return []*submission{first, s.bundle(4, 3, set(0, 3))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, rules := range pinned.Versions[wire.Rules]() {
				s := newStory(t, clocked)
				s.under(rules)
				s.digests = pinned.Sum(t, rules)
				s.tx(1).changing(app.KeyChange{Add: []app.Grant{
					{Key: furtherKey, Role: app.SessionKey, Methods: []string{"run"}, Expires: timeOf(900).Std().Unix()},
				}})
				s.run(55) // so that no heartbeat brings the time at the deadline
				s.cutOff = 2
				s.bundle(2, 2, set(0, 1))
				calls := send(s)
				s.run(int(256 - s.slot))
				require.NoError(t, s.chains[1].restore(s.slot))
				s.run(2)
				for i, call := range calls {
					require.True(t, s.committed(call), "call %d under version %d", i, rules)
					require.True(t, i == 0 || s.rank(calls[i-1]) < s.rank(call))
				}
			}
		})
	}
}

func TestAWaitForTheTimeEndsAReportAgeAfterTheDeadline(t *testing.T) {
	s := newStory(t, clocked)
	s.cutOff = 2
	s.bundle(2, 2, set(0, 1))
	first, second := s.timedTx(set(0, 2)), s.tx(3, set(0, 3))
	s.run(200)
	s.cutOff = 1
	s.run(1 + int(s.params.ReportAge))
	s.expect(first, wire.Conflict, s.slot)
	s.expect(second, wire.Committed, s.slot)
}

// A timeout lets a leg decide in slot 257, whose report is lost. On top of it, the call would end in slot 337, which is one too late.
func TestACallPastItsDeadlineHangsOnNoLaterReport(t *testing.T) {
	s := newStory(t, clocked)
	s.run(55)
	s.cutOff = 2
	s.bundle(2, 2, set(0, 1))
	call := s.timedTx(set(0, 2))
	s.run(1)
	s.bundle(4, 2, set(1, 1))
	s.run(196)
	s.send(5, 1, legs{1: {set(1, 2), set(0, 3)}, 3: nil})
	s.run(3)
	s.cutOff = 1
	s.run(2)
	s.tx(6)
	s.run(1)
	s.expect(call, wire.Conflict, 258)
}
