package client_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// slowScenario is one of clients/slow.json, which says what its fields mean.
type slowScenario struct {
	Name                     string
	Gateways, Signers, Lasts int
	Chains                   []int
	Far                      struct{ Gateway, Trip int }
	Pause                    struct{ Gateway, From, Until int }
	Faults                   []struct {
		At                                      []int
		From, Until, Every, Over, Saved, Proven int
	}
	Checks []struct {
		From, Until  int
		Slow, Copied *int
		FirstAt      *struct{ Gateway, Least, Most int } `json:"first_at"`
	}
}

// slowCall is what became of one call.
type slowCall struct {
	number, copies, firstAt int
	line                    string
	saved, slow             bool
}

// slowWorld plays a scenario's gateways.
type slowWorld struct {
	slowScenario
	t     *testing.T
	began time.Time
	// refuses has the gateway that pauses take no stream meanwhile, as one that is down.
	refuses bool

	mu        sync.Mutex
	calls     map[wire.ID]*slowCall
	lastSaved map[string]int // by line
}

func millis(count int) time.Duration { return time.Duration(count) * time.Millisecond }

// behaviour saves submissions in the order of their arrival, as a gateway does.
func (w *slowWorld) behaviour(index int, g *fakeGateway) behaviour {
	var count, unsaved int
	var lastDue time.Time
	return func(_ *frame.Reply, tag uint64, s *wire.Submission) {
		w.mu.Lock()
		defer w.mu.Unlock()
		call, saved, proven, now := w.calls[s.Header.ID()], 20, 35, time.Since(w.began)
		if call.copies++; call.copies == 1 {
			call.firstAt = index
		}
		count, unsaved = count+1, unsaved+1
		for _, f := range w.Faults {
			if slices.Contains(f.At, index) && now >= millis(f.From) && now < millis(cmp.Or(f.Until, w.Lasts)) &&
				count%cmp.Or(f.Every, 1) == 0 && unsaved > f.Over {
				saved, proven = f.Saved, f.Proven
			}
		}
		wait := max(millis(saved), time.Until(lastDue)+time.Microsecond)
		lastDue = time.Now().Add(wait)
		time.AfterFunc(wait, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			if unsaved--; !call.saved {
				assert.GreaterOrEqual(w.t, call.number, w.lastSaved[call.line], "a later call was saved first")
				call.saved, w.lastSaved[call.line] = true, call.number
			}
			g.unasked <- &frame.Reply{Saved: []frame.Saved{{Place: place, Tags: []uint64{tag}}}}
		})
		ending := &frame.Reply{FinalHeader: present()}
		addFinal(ending, tag, commitOf(s))
		time.AfterFunc(wait+millis(proven-saved), func() { g.unasked <- ending })
	}
}

func (w *slowWorld) play() (calls []*slowCall) {
	t, usual := w.t, network
	network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: w.Gateways, Chains: 3, Executors: 3})
	t.Cleanup(func() { network = usual })
	gateways := newFakes(t, slices.Repeat([]behaviour{swallows}, w.Gateways)...)
	gateways[w.Far.Gateway].lag.Store(int64(millis(w.Far.Trip)))
	for i, g := range gateways {
		g.unasked = make(chan *frame.Reply, 1<<10)
		g.set(w.behaviour(i, g))
	}
	c := dial(t, gateways, client.Options{AllGateways: true})
	eventually(t, c.KnowsDistances)
	w.began = time.Now()
	var open sync.WaitGroup
	for i := range w.Lasts / 10 {
		paused := 10*i >= w.Pause.From && 10*i < w.Pause.Until
		gateways[w.Pause.Gateway].frozen.Store(paused)
		gateways[w.Pause.Gateway].down.Store(paused && w.refuses)
		chain, signer := fmt.Sprint("chain-", w.Chains[i%len(w.Chains)]), i%cmp.Or(w.Signers, 101)
		s, err := client.Build(network, client.Draft{Legs: []client.Leg{{Chain: chain, Method: "call"}}}, client.NewKey(client.Seed{9, byte(signer)}))
		require.NoError(t, err)
		call, sent := &slowCall{number: i, line: fmt.Sprint(chain, " ", signer)}, time.Now()
		w.mu.Lock()
		calls, w.calls[s.ID()] = append(calls, call), call
		w.mu.Unlock()
		open.Add(1)
		require.NoError(t, c.Send(s, client.Watch{Final: func(_ *client.Outcome, err error) {
			defer open.Done()
			assert.NoError(t, err)
			call.slow = time.Since(sent) > millis(75)
		}}))
		time.Sleep(millis(10))
	}
	open.Wait()
	time.Sleep(time.Second)
	return calls
}

func TestTheSharedScenariosOfSlowGateways(t *testing.T) {
	text, err := os.ReadFile("../clients/slow.json")
	require.NoError(t, err)
	var file struct{ Scenarios []slowScenario }
	require.NoError(t, json.Unmarshal(text, &file))
	require.NotEmpty(t, file.Scenarios)
	for _, scenario := range file.Scenarios {
		run(t, scenario.Name, func(t *testing.T) {
			(&slowWorld{slowScenario: scenario, t: t}).check()
		})
	}
}

func TestALightClientLeavesAGatewayThatIsSlow(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		for _, g := range gateways {
			g.unasked = make(chan *frame.Reply, 1)
		}
		c := dial(t, gateways, client.Options{})
		slow := gateways[c.UsualGateway(build(t, "chain-1"))]
		slow.set(func(_ *frame.Reply, tag uint64, s *wire.Submission) {
			ending := &frame.Reply{FinalHeader: present()}
			addFinal(ending, tag, commitOf(s))
			time.AfterFunc(millis(200), func() { slow.unasked <- ending })
		})
		for range 60 {
			began := time.Now()
			mustCommit(t, c, build(t, "chain-1"))
			if broken = nil; time.Since(began) > millis(100) {
				broken = fmt.Errorf("its last call took %v, though another gateway answers at once", time.Since(began))
			}
			time.Sleep(time.Second / 2)
		}
	})
	knownbug.Shows(t, broken)
}

func TestAGatewayThatReturnsGetsItsWorkBackInSteps(t *testing.T) {
	const away = `"gateways": 3, "chains": [1], "lasts": 17000, "pause": {"gateway": 0, "from": 500, "until": 10000}`
	for name, rest := range map[string]string{
		"it is prompt": `"checks": [
			{"from": 10000, "until": 12000, "first_at": {"gateway": 0, "least": 1, "most": 20}},
			{"from": 16000, "until": 17000, "first_at": {"gateway": 0, "least": 40, "most": 60}}]`,
		"another lags meanwhile": `"faults": [{"at": [1], "from": 9000, "until": 13000, "saved": 220, "proven": 235}], "checks": [
			{"from": 10000, "until": 12000, "first_at": {"gateway": 0, "most": 20}}]`,
	} {
		var scenario slowScenario
		require.NoError(t, json.Unmarshal([]byte("{"+away+","+rest+"}"), &scenario))
		run(t, name, func(t *testing.T) { (&slowWorld{slowScenario: scenario, t: t, refuses: true}).check() })
	}
}

func (w *slowWorld) check() {
	t := w.t
	w.calls, w.lastSaved = map[wire.ID]*slowCall{}, map[string]int{}
	calls := w.play()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, check := range w.Checks {
		stretch := calls[check.From/10 : check.Until/10]
		percent := func(such func(*slowCall) bool) float64 {
			return 100 - 100*float64(len(slices.DeleteFunc(slices.Clone(stretch), such)))/float64(len(stretch))
		}
		if check.Slow != nil {
			assert.LessOrEqual(t, percent(func(c *slowCall) bool { return c.slow }), float64(*check.Slow), "slow from %d", check.From)
		}
		if check.Copied != nil {
			assert.LessOrEqual(t, percent(func(c *slowCall) bool { return c.copies > 1 }), float64(*check.Copied), "copied from %d", check.From)
		}
		if at := check.FirstAt; at != nil {
			got := percent(func(c *slowCall) bool { return c.firstAt == at.Gateway })
			assert.True(t, got >= float64(at.Least) && got <= float64(at.Most), "from %d, gateway %d got %.1f%%", check.From, at.Gateway, got)
		}
	}
}
