package apps_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/rangetable"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// The digests were recorded with the code of 0.2.0. Roots depend on all that they cover, so they never change.
func TestReleasedRulesKeepTheirDigests(t *testing.T) {
	requireDigests(t, [][]wire.Rules{{1}, {2}, {1, 2}}, map[string]string{
		"payments": "e711a1a51a128096e44d9f1b",
		"exchange": "23d2f0c44051af91267b48c9",
		"cards":    "c11e1b188b9d2546f78a4f81",
		"library":  "75d19b57c1f371a479eccc95",
	})
}

// Version 3 of the rules is frozen: a change to these needs a further version.
func TestThirdRulesKeepTheirDigests(t *testing.T) {
	requireDigests(t, [][]wire.Rules{{3}, {2, 3}, {1, 3}}, map[string]string{
		"payments": "806c8be222abdb3be1fa96f8",
		"exchange": "4b8d6dbebab8534cfa78fe35",
		"cards":    "d949b1ce6ca3dab523064f15",
		"library":  "b62308bf557917eadba984e6",
	})
}

// requireDigests runs each application through each history of the rules.
func requireDigests(t *testing.T, histories [][]wire.Rules, digests map[string]string) {
	for name, want := range digests {
		digest := sha256.New()
		for seed, phases := range histories {
			for _, balance := range []uint64{funds, app.MaxCounter - exchange.OperatorFunds} {
				if phases[0].Since3() && balance != funds {
					continue // a new bank may not start so full
				}
				r := &recording{t: t, Rand: rand.New(rand.NewPCG(uint64(seed), balance)), digest: digest}
				r.run(name, phases, balance)
			}
		}
		assert.Equal(t, want, fmt.Sprintf("%x", digest.Sum(nil)[:12]), name)
	}
}

// recording runs random calls on one chain, and hashes all that they do.
type recording struct {
	*rand.Rand
	t       *testing.T
	digest  hash.Hash
	players []app.Account
	in      app.Invocation

	committed map[string]bool // by method
}

func (r *recording) run(name string, phases []wire.Rules, balance uint64) {
	r.players = []app.Account{operator, alice, bob}
	application, draw, bundled := library(), r.libraryCall, "payments"
	if r.committed = map[string]bool{}; name == "shelves" {
		application, draw = shelves(), r.shelvesCall
	} else if name != "library" {
		application, _ = apps.Named(name)
		draw = map[string]func() (string, any){"payments": r.bankCall, "exchange": r.trade, "cards": r.play}[name]
		bundled = name
	}
	genesis, err := apps.Genesis(bundled, []app.ChainID{2}, r.players, balance)
	require.NoError(r.t, err)
	writes, err := resolve.Genesis(application.Under(phases[0]), 1, genesis)
	require.NoError(r.t, err)
	state := resolve.Map{}
	state.Apply(writes)
	now, committed := wire.TimeOf(apptest.Start), 0
	for _, rules := range phases {
		for range 3000 {
			if r.IntN(200) == 0 {
				now = now.Add(cards.RevealTime)
			}
			r.in = app.Invocation{Chain: 1, Time: now, Signer: r.player()}
			method, args := draw()
			if r.IntN(10) == 0 {
				r.in.Messages = nil
				method, args = r.bankCall()
			}
			text, ok := args.(string)
			if !ok {
				data, err := json.Marshal(args)
				require.NoError(r.t, err)
				text = string(data)
			}
			host := resolve.NewOverlay(state)
			result := application.Under(rules).DecodeCall(method, []byte(text)).Run(host, r.in)
			_, _ = fmt.Fprintf(r.digest, "%v %s %s %d %t\n", result.Err, quoted(result.Value), quoted(result.Events), result.Fuel, result.ReadTime)
			if result.Err == nil {
				_, _ = fmt.Fprintf(r.digest, "%s\n", quoted(host.Writes()))
				state.Apply(host.Writes())
				committed, r.committed[method] = committed+1, true
			}
		}
	}
	require.Greater(r.t, committed, 100, name)
}

var unicode15 = rangetable.Assigned("15.0.0")

// quoted is %q as it was when the digests were recorded. From Go 1.27 on, that verb no longer escapes what Unicode has added since 15.
func quoted(value any) string {
	var text strings.Builder
	for _, r := range fmt.Sprintf("%q", value) {
		if unicode.Is(unicode15, r) {
			text.WriteRune(r)
		} else {
			text.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		}
	}
	return text.String()
}

func (r *recording) player() app.Account { return r.players[r.IntN(len(r.players))] }

func pick[T any](r *recording, choices ...T) T { return choices[r.IntN(len(choices))] }

// bankCall sometimes fills a balance to the brim.
func (r *recording) bankCall() (string, any) {
	p := bank.Payment{To: r.player(), Amount: pick[uint64](r, 1, 7, 1000, exchange.OperatorFunds, bank.MaxClaim+1)}
	other := pick[app.ChainID](r, 2, 3)
	list := []bank.Remittance{{Chain: other, To: p.To, Amount: p.Amount}}
	switch r.IntN(3) {
	case 0:
		r.in.Messages = []app.Message{bank.Message(1, other, p)}
		return bank.CallSend, bank.Flow{Send: list}
	case 1:
		r.in.Messages = []app.Message{bank.Message(other, 1, p)}
		return bank.CallReceive, bank.Flow{Receive: list}
	}
	return bank.CallTransfer, p
}

func (r *recording) trade() (string, any) {
	ticket := exchange.Ticket{Side: pick(r, exchange.Buy, exchange.Sell), Price: 970 + r.Int64N(60), ID: r.Uint64N(3)}
	switch r.IntN(10) {
	case 0:
		return exchange.CallCancel, ticket
	case 1:
		return exchange.CallSetMark, exchange.Mark{Price: 880 + r.Int64N(240)}
	case 2:
		return exchange.CallLiquidate, exchange.Liquidation{Account: r.player()}
	case 3:
		return exchange.CallCollect, exchange.InMarket{}
	}
	return exchange.CallOrder, exchange.Order{Ticket: ticket, Size: 1 + r.Int64N(50), FillOrKill: r.IntN(5) == 0}
}

func (r *recording) play() (string, any) {
	card, secret := cards.Card{Edition: r.player()}, cards.Bytes32{byte(1 + r.IntN(2))}
	id := cards.RoundID{Round: r.Uint64N(pick[uint64](r, 12, 120))}
	switch r.IntN(12) {
	case 0:
		return cards.CallOffer, cards.Offer{Card: card, Price: r.Uint64N(3)}
	case 1:
		return cards.CallBuy, cards.Purchase{Card: card, Price: r.Uint64N(3)}
	case 2:
		return cards.CallSettle, id
	case 3:
		return cards.CallCashOut, cards.BuyIn{Amount: 5}
	case 4:
		return cards.CallMove, `{"table":0,"buy_in":10,"cut":3}`
	case 5, 6:
		return cards.CallMove, cards.Move{BuyIn: cards.TurnCost + 5, Commitment: cards.Commit(r.in.Signer, secret), Reveal: secret}
	}
	return cards.CallReveal, cards.Revelation{RoundID: id, Secret: secret}
}

var (
	notes   = app.NewTable[string, string]("note")
	tallies = app.NewCounters[string]("tally")
)

type oddities struct {
	Any   any            `json:"any"`
	Map   map[string]any `json:"map"`
	When  time.Time      `json:"when"`
	Float float64        `json:"float"`
}

// library has calls that lean on the parts of packages app and bank that the bundled applications leave alone.
func library() *app.Application {
	a := bank.New("library", 1, bank.Extension{})
	app.Call(a, "echo", "", func(_ *app.Context, o oddities) (oddities, error) { return o, nil })
	app.Call(a, "note", "", func(ctx *app.Context, name string) (app.None, error) {
		notes.Set(ctx, name, name)
		return app.None{}, tallies.Add(ctx, name, 1)
	})
	app.Call(a, "raw", "", func(ctx *app.Context, name string) ([]byte, error) { return ctx.Get(name), nil })
	app.Call(a, "receipt", "", func(ctx *app.Context, p bank.Payment) (app.None, error) {
		return app.None{}, ctx.SendJSON(2, p)
	})
	return a
}

func (r *recording) libraryCall() (string, any) {
	switch r.IntN(4) {
	case 0:
		value := pick(r, "null", "1", "0.1", "1e400", "9007199254740993", "18446744073709551615", `"2030-01-15T12:00:00+01:00"`)
		return "echo", fmt.Sprintf(pick(r, `{"any":%s}`, `{"map":{"a":[%s]}}`, `{"when":%s}`, `{"float":%s}`), value)
	case 1:
		p := bank.Payment{To: r.player(), Amount: 5}
		r.in.Messages = []app.Message{bank.Message(1, 2, p)}
		return "receipt", p
	}
	return pick(r, "note", "raw"), `"` + strings.Repeat("x", 240+r.IntN(100)) + `"`
}
