package apps_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// announcer runs calls on chain 1, and returns their events as text.
func announcer(t *testing.T, name string, rules wire.Rules) func(app.Account, string, any, ...app.Message) []string {
	application, err := apps.Named(name)
	require.NoError(t, err)
	genesis, err := apps.Genesis(name, []app.ChainID{2}, []app.Account{operator, alice, bob}, funds)
	require.NoError(t, err)
	application = application.Under(rules)
	state, names := resolve.NewOverlay(resolve.Map(nil)), strings.NewReplacer(alice.String(), "alice", bob.String(), "bob")
	require.NoError(t, application.RunGenesis(state, 1, genesis))
	return func(signer app.Account, method string, args any, messages ...app.Message) (events []string) {
		encoded, err := json.Marshal(args)
		require.NoError(t, err)
		result := application.DecodeCall(method, encoded).Run(state, app.Invocation{Chain: 1, Signer: signer, Messages: messages})
		require.Nil(t, result.Err)
		for _, e := range result.Events {
			events = append(events, e.Name+" "+names.Replace(string(e.Data)))
		}
		return events
	}
}

func TestWhatMovesIsAnnouncedUnlessTheSlotIsOld(t *testing.T) {
	for _, rules := range []wire.Rules{wire.LegacyRules, wire.NewestRules} {
		expect := func(got []string, want ...string) {
			if t.Helper(); rules.Legacy() {
				want = nil
			}
			require.Equal(t, want, got)
		}
		call := announcer(t, "cards", rules)
		expect(call(alice, bank.CallTransfer, bank.Payment{To: bob, Amount: 3}), `transfer {"to":"bob","amount":3}`)
		flow := bank.Flow{Receive: []bank.Remittance{{Chain: 2, Amount: 5}}, Send: []bank.Remittance{{Chain: 2, To: bob, Amount: 1}}}
		expect(call(alice, cards.CallBuyIn, cards.BuyIn{Table: 7, Amount: 4, Flow: flow},
			bank.Message(2, 1, bank.Payment{To: alice, Amount: 5}), bank.Message(1, 2, bank.Payment{To: bob, Amount: 1})),
			`receive {"chain":2,"to":"alice","amount":5}`, `buy_in {"table":7,"amount":4}`, `send {"chain":2,"to":"bob","amount":1}`)
		expect(call(alice, cards.CallCashOut, cards.BuyIn{Table: 7, Amount: 2}), `cash_out {"table":7,"amount":2}`)
		card := cards.Card{Edition: alice, Number: 9}
		expect(call(alice, cards.CallSell, cards.Sale{Card: card, Buyer: bob}),
			`handover {"card":{"edition":"alice","number":9},"to":"bob"}`)
		expect(call(bob, cards.CallOffer, cards.Offer{Card: card, Price: 8}))
		expect(call(alice, cards.CallBuy, cards.Purchase{Card: card, Price: 8}),
			`handover {"card":{"edition":"alice","number":9},"to":"alice"}`, `transfer {"to":"bob","amount":8}`)

		call = announcer(t, "exchange", rules)
		sell := exchange.Ticket{Side: exchange.Sell, Price: 1001, ID: 6}
		buy := exchange.Order{Ticket: exchange.Ticket{Side: exchange.Buy, Price: 1001}, Size: 2}
		expect(call(alice, exchange.CallOrder, exchange.Order{Ticket: sell, Size: 3}))
		expect(call(bob, exchange.CallOrder, buy), `fill {"market":0,"maker":"alice","side":"sell","price":1001,"size":2,"id":6}`)
		expect(call(operator, exchange.CallSetMark, exchange.Mark{Price: 1060}))
		expect(call(bob, exchange.CallOrder, buy), `drop {"market":0,"maker":"alice","side":"sell","price":1001,"size":1,"id":6}`)
		expect(call(bob, exchange.CallLiquidate, exchange.Liquidation{Account: alice}),
			`liquidation {"market":0,"account":"alice","size":-2,"reward":40}`)
	}
}

func TestTheLargestOrderHasRoomForItsEvents(t *testing.T) {
	call := announcer(t, "exchange", wire.NewestRules)
	for range exchange.MaxMatches {
		call(alice, exchange.CallOrder, exchange.Order{Ticket: exchange.Ticket{Side: exchange.Sell, Price: 1001, ID: 1 << 63}, Size: 1})
	}
	order := exchange.Order{Ticket: exchange.Ticket{Side: exchange.Buy, Price: 1001}, Size: exchange.MaxMatches}
	var messages []app.Message
	for range wire.MaxMessages {
		order.Receive = append(order.Receive, bank.Remittance{Chain: 2, Amount: 1e12})
		messages = append(messages, bank.Message(2, 1, bank.Payment{To: bob, Amount: 1e12}))
	}
	require.Len(t, call(bob, exchange.CallOrder, order, messages...), exchange.MaxMatches+wire.MaxMessages)
}
