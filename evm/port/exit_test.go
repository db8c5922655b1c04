package port_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

var (
	thief, chosen = port.Address{0x66}, port.Address{0xe1}
	paper, fresh  = apptest.Account("paper"), apptest.Account("fresh")
)

func add(key app.Account, role app.Role) app.KeyChange {
	return app.KeyChange{Add: []app.Grant{{Key: key, Role: role}}}
}

// thiefsSession leaves an account with no owner.
func thiefsSession() app.KeyChange {
	grant := app.Grant{Key: thief.Account(), Role: app.SessionKey, Methods: []string{port.CallSetExit}, Expires: apptest.Start.Unix() + 3600}
	return app.KeyChange{RemoveAll: true, Add: []app.Grant{grant}}
}

func TestASessionCannotNameAnExit(t *testing.T) {
	w := newWorld(t)
	w.changeKeys(ann.Account(), ann.Account(), add(paper, app.RecoveryKey))
	w.changeKeys(ann.Account(), ann.Account(), thiefsSession())
	w.submit(w.port.Call(thief.Account(), port.CallSetExit, port.ExitAddress{Address: thief}).For(ann.Account())).MustFail(app.ErrNotAuthorized)
}

func TestAWalletThatComesBackIsTheExitAgain(t *testing.T) {
	w := newWorld(t)
	w.enter(deposit(ann.Account(), 1), deposit(bob.Account(), 20))
	w.changeKeys(ann.Account(), ann.Account(), only(fresh))
	w.changeKeys(bob.Account(), bob.Account(), only(fresh))
	w.submit(w.port.Call(fresh, port.CallSetExit, port.ExitAddress{Address: chosen}).For(bob.Account())).MustCommit()
	for _, account := range []app.Account{ann.Account(), bob.Account()} {
		w.changeKeys(account, fresh, add(account, app.OwnerKey))
	}
	require.Equal(t, []ethereum.Leaf{{Token: token, To: ann, Amount: 1}, {Token: token, To: chosen, Amount: 20}}, w.state().Exits)
}

// switching is ann's account on a port whose rules change.
type switching struct {
	t     *testing.T
	rules wire.Rules
	state resolve.Map
	exit  port.Address
	// excess is the meter's, for the last call.
	excess int
}

func (s *switching) run(key app.Account, method string, args any) {
	text, err := json.Marshal(args)
	require.NoError(s.t, err)
	overlay := resolve.NewOverlay(s.state)
	host := &meter{Host: overlay}
	in := app.Invocation{Chain: 1, Signer: ann.Account(), Key: key}
	if method == app.SetKeysCall {
		in.Time = wire.TimeOf(apptest.Start) // other calls would find the port paused
	}
	result := port.New().Under(s.rules).DecodeCall(method, text).Run(host, in)
	require.Nil(s.t, result.Err)
	s.state.Apply(overlay.Writes())
	s.excess = host.excess
	for _, event := range result.Events {
		var e port.Exit
		require.NoError(s.t, json.Unmarshal(event.Data, &e))
		s.exit = e.Address
	}
}

func (s *switching) review() { s.run(fresh, port.CallReview, bank.Holder{Account: ann.Account()}) }

func TestExitsOfVersionSixAreCheckedAfterTheSwitch(t *testing.T) {
	steal := func(s *switching) {
		s.run(ann.Account(), app.SetKeysCall, add(paper, app.RecoveryKey))
		s.run(ann.Account(), app.SetKeysCall, thiefsSession())
		s.run(thief.Account(), port.CallSetExit, port.ExitAddress{Address: thief})
	}
	recoverKeys := func(s *switching) { s.run(paper, app.SetKeysCall, only(fresh)) }
	name := func(s *switching) { s.run(ann.Account(), port.CallSetExit, port.ExitAddress{Address: chosen}) }
	addKey := func(s *switching) { s.run(ann.Account(), app.SetKeysCall, add(paper, app.RecoveryKey)) }
	leave := func(s *switching) { s.run(ann.Account(), app.SetKeysCall, only(fresh)) }
	comeBack := func(s *switching) { s.run(fresh, app.SetKeysCall, add(ann.Account(), app.OwnerKey)) }
	type steps []func(*switching)
	review := (*switching).review
	for what, c := range map[string]struct {
		before, after steps
		exit          port.Address
	}{
		"a thief is removed before":   {steps{steal, recoverKeys, review}, steps{review}, port.Address{}},
		"a thief is removed after":    {steps{steal}, steps{recoverKeys}, port.Address{}},
		"a wallet comes back before":  {steps{leave, review, comeBack}, steps{review}, ann},
		"a wallet comes back after":   {steps{leave, review}, steps{comeBack}, ann},
		"the only key has named it":   {steps{name}, steps{review, addKey, review}, chosen},
		"an owner has named it again": {steps{addKey, name}, steps{name, review}, chosen},
	} {
		s := &switching{t: t, rules: 6, state: resolve.Map{}, exit: ann}
		for _, step := range c.before {
			step(s)
		}
		s.rules = 7
		for _, step := range c.after {
			step(s)
		}
		require.Equal(t, c.exit, s.exit, what)
		if s.review(); s.excess > 0 || s.exit != c.exit {
			t.Errorf("%s: a further review changes the exit, or needs room", what)
		}
	}
}
