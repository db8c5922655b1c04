package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

// payrollProgram is the name under which the test binary runs newPayroll.
const payrollProgram = "payroll"

type wage struct {
	Chain  app.ChainID `json:"chain"`
	To     app.Account `json:"to"`
	Amount uint64      `json:"amount"`
	Millis int64       `json:"millis"`
	Memo   string      `json:"memo,omitempty"`
}

// newPayroll pays wages on another chain, out of its party's account there.
func newPayroll() *app.Application {
	a, tally := app.New(payrollProgram, 1), app.NewCounters[string]("tally")
	app.Call(a, "pay", "", func(ctx *app.Context, w wage) (app.None, error) {
		return app.None{}, ctx.PlaceErrand(app.Errand{
			Party: "till", Within: time.Duration(w.Millis) * time.Millisecond, Memo: w.Memo, Lapsed: app.Later("unpaid", w.Amount),
			Legs: []app.ErrandLeg{app.On(w.Chain, bank.CallTransfer, bank.Payment{To: w.To, Amount: w.Amount}), app.On(ctx.Chain(), "paid", w.Amount)},
		})
	})
	app.Call(a, "paid", "", func(ctx *app.Context, amount uint64) (app.None, error) {
		return app.None{}, tally.Add(ctx, "paid", amount)
	})
	app.Scheduled(a, "unpaid", "", func(ctx *app.Context, amount uint64) error { return tally.Add(ctx, "unpaid", amount) })
	app.Query(a, "tally", "", func(v *app.View, _ app.None) ([2]uint64, error) {
		return [2]uint64{tally.Get(v, "paid"), tally.Get(v, "unpaid")}, nil
	})
	return a
}

// background runs a command until stop is called. said returns its output so far.
func (u *user) background(line string) (said func() string, stop func()) {
	var mu sync.Mutex
	var output strings.Builder
	out := listener(func(text string) {
		mu.Lock()
		defer mu.Unlock()
		output.WriteString(text)
	})
	root := &cobra.Command{Use: "harborline"}
	root.AddCommand(Commands()...)
	root.SetOut(out)
	root.SetErr(out)
	ctx, cancel := context.WithCancel(u.Context())
	var running sync.WaitGroup
	running.Go(func() { Execute(ctx, root, strings.Fields(line)) })
	stop = func() {
		cancel()
		running.Wait()
	}
	u.Cleanup(stop)
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		return output.String()
	}, stop
}

func (u *user) awaitWords(said func() string, words string) {
	u.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(said(), words); time.Sleep(20 * time.Millisecond) {
		require.True(u, time.Now().Before(deadline), "waiting for %q in: %s", words, said())
	}
}

// metricsOf returns those of a chain's one executor.
func (f *founder) metricsOf(chain string) string {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, "http://"+f.executorOf(chain).Settings.Admin+"/metrics", nil)
	require.NoError(f, err)
	reply, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	require.NoError(f, err)
	return string(text)
}

func TestCouriersCarryAChainsErrands(t *testing.T) {
	f := newFounder(t)
	binary, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(binary, payrollProgram))
	tally := func() string { return f.run(0, "read payroll tally") }
	payments, _ := f.client.Network().ChainNamed("payments")
	pay := func(amount, millis int) {
		f.run(0, fmt.Sprintf("call payroll pay chain=%d to=bob amount=%d millis=%d --from alice", payments, amount, millis))
	}

	// "chain run" has a courier, which tries until the party has the money.
	f.run(0, fmt.Sprintf("chain register payroll --executor 127.0.0.1:%d --program payroll --data data.json", localnettest.Ports(t)))
	said, stop := f.background("chain run payroll --program payroll")
	f.awaitWords(said, "is ready")
	f.run(0, "errands payroll", "No errand is open")
	pay(5, 60_000)
	f.run(0, "errands payroll", "till", "payments,payroll", "insufficient")
	till := strings.TrimSpace(f.run(0, "errands payroll --party till"))
	f.run(0, "call payments transfer amount=500 --from alice to="+till)
	f.awaitWords(tally, "[5,0]")
	pay(1000, 1500)
	f.awaitWords(tally, "[5,1000]")
	f.awaitWords(said, "has lapsed")
	require.Contains(t, f.metricsOf("payroll"), "\nharborline_executor_lapsed_errands_total 1\n")
	stop()

	// Couriers that start later find what is open, and race for it.
	program, err := filepath.Abs(payrollProgram)
	require.NoError(t, err)
	f.startWith("payroll", program)
	_, err = f.client.Refresh(t.Context())
	require.NoError(t, err)
	const wages = 110 // which is more than a page of history
	var placing errgroup.Group
	for i := range wages {
		placing.Go(func() error {
			leg := client.Leg{Chain: "payroll", Method: "pay", Args: wage{payments, app.Account{1}, 1, 120_000, fmt.Sprint(i)}}
			s, err := client.Build(f.client.Network(), client.Draft{Legs: []client.Leg{leg}}, client.NewKey([32]byte{1, byte(i)}))
			if err == nil {
				_, err = f.client.Submit(t.Context(), s)
			}
			return err
		})
	}
	require.NoError(t, placing.Wait())
	var open []listedErrand
	require.NoError(t, json.Unmarshal([]byte(f.run(0, "errands payroll --json --limit 200")), &open))
	require.Len(t, open, wages)
	require.Empty(t, open[0].Failure)
	_, stopFirst := f.background("courier payroll")
	_, stopSecond := f.background("courier payroll --from carol")
	f.awaitWords(tally, fmt.Sprintf("[%d,1000]", 5+wages))
	stopFirst()
	stopSecond()

	// So does the courier of "up".
	ctx, cancel := context.WithCancel(t.Context())
	var carrying sync.WaitGroup
	carrying.Go(func() { (&Invocation{Dir: LocalDir}).carryLocalErrands(ctx) })
	defer carrying.Wait()
	defer cancel()
	pay(7, 60_000)
	f.awaitWords(tally, fmt.Sprintf("[%d,1000]", 5+wages+7))
	f.run(0, "read payments balance account="+till, fmt.Sprintf(":%d", 500-5-wages-7))
	f.run(0, "errands payroll", "No errand is open")
}
