package resolve_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestRunsCanGoOnAtOnceAndChangeNothing(t *testing.T) {
	t.Parallel()
	held := 0
	for seed := range uint64(4) {
		s := newSchedule(seed)
		s.before = func() {
			for _, c := range s.honest() {
				held += c.dense.Stats().HeldKeys
				require.NoError(t, c.dense.Live().CheckRunsChangeNothing(c.dense.state), "seed %d", seed)
			}
		}
		require.NoError(t, s.run(), "seed %d", seed)
	}
	require.NotZero(t, held)
}

func TestAChainNamesTheCallThatIsRunning(t *testing.T) {
	for _, rules := range []wire.Rules{thirdRules, wire.NewestRules} {
		a, begun, resume := app.New("slow", 1), make(chan bool), make(chan bool)
		app.Call(a, "hang", "", func(*app.Context, app.None) (bool, error) {
			close(begun)
			return <-resume, nil
		})
		l, ordered := newLone(t, a.Under(rules), nil), make(chan wire.Verdict)
		go func() { ordered <- l.order(false, 1, "hang", app.None{}) }()
		<-begun
		id, method, ok := l.replica.Running()
		close(resume)
		require.Equal(t, []any{(<-ordered).ID, "hang", true}, []any{id, method, ok})
		_, _, ok = l.replica.Running()
		require.False(t, ok)
	}
}

// tape is a Machine that is no Application, and knows no JSON. A call appends its arguments to the key that its method names.
type tape struct{ rules wire.Rules }

type tapeCall struct {
	key  string
	args []byte
}

func (tape) Name() string                                   { return "tape" }
func (tape) Version() uint32                                { return 1 }
func (m tape) Rules() wire.Rules                            { return m.rules }
func (tape) MachineUnder(rules wire.Rules) app.Machine      { return tape{rules} }
func (tape) RunGenesis(app.Host, app.ChainID, []byte) error { return nil }
func (tape) Migration() []app.MigrationStep                 { return nil }
func (tape) Repair() app.Machine                            { return nil }

func (tape) RunMigration(app.Host, app.Invocation, int, string) app.Result { return app.Result{} }

func (tape) DecodeCallWithin(name string, args []byte, _ int) app.Runnable {
	return tapeCall{name, args}
}

func (tape) RunQuery(host app.Host, _ app.Invocation, name string, _ []byte) app.Result {
	return app.Result{Value: host.Get(name)}
}

func (tapeCall) Bytes() int       { return 0 }
func (tapeCall) GasLimit() uint64 { return 0 }

func (c tapeCall) Run(host app.Host, _ app.Invocation) (result app.Result) {
	defer func() {
		if recover() != nil {
			result.Err = app.ErrPanic
		}
	}()
	host.Set(c.key, slices.Concat(host.Get(c.key), c.args))
	return result
}

func TestAMachineNeedNotBeAnApplication(t *testing.T) {
	l := newLone(t, tape{wire.NewestRules}, resolve.Map{})
	first, second := l.order(true, 1, "k", 1), l.order(true, 2, "k", 2)
	l.order(false, 3, "k", 3)
	require.EqualValues(t, 1, l.replica.Stats().SharedLegs)
	l.restore()
	l.yes(second)
	l.yes(first)
	answer, _, _ := resolve.Query(l.config, l.replica.state, 0, wire.Question{Query: "k"})
	require.Equal(t, "213", string(answer))
}
