package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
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
