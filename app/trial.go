package app

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"harborline.example/harborline/internal/wire"
)

// TryQuery is the query, which every chain has, that runs a Trial and returns a Tried.
const TryQuery = "_try"

// Trial is a call to be run alone on the state that a query sees, with no signature and no effect.
type Trial struct {
	Signer   Account        `json:"signer"`
	Call     string         `json:"call"`
	Args     []byte         `json:"args" doc:"the call's JSON, byte for byte"`
	Messages []TrialMessage `json:"messages,omitempty" doc:"as the bundle's header would list them"`
	Discover bool           `json:"discover,omitempty" doc:"let the call send anything, and return what it sends"`
}

// TrialMessage is a Message in JSON.
type TrialMessage struct {
	From ChainID `json:"from"`
	To   ChainID `json:"to"`
	Data []byte  `json:"data"`
}

// Tried is what a Trial came to.
type Tried struct {
	Code   string          `json:"code,omitempty" doc:"of the refusal, if the call failed"`
	Detail string          `json:"detail,omitempty"`
	Result json.RawMessage `json:"result,omitempty"`
	Events []TrialEvent    `json:"events,omitempty"`
	Sent   []TrialMessage  `json:"sent,omitempty" doc:"with discover: what it sent, even if it then failed"`
	Holds  []string        `json:"holds,omitempty" doc:"tables that it used other than as counters or constants"`
	Fuel   int64           `json:"fuel"`
}

// TrialEvent is an Event in JSON.
type TrialEvent struct {
	Name string          `json:"name"`
	Data json.RawMessage `json:"data"`
}

// maxTrialHolds bounds Tried.Holds, which is for people.
const maxTrialHolds = 16

// try writes to the query's Host, which keeps nothing.
func (a *Application) try(view *View, t Trial) (Tried, error) {
	if len(t.Messages) > wire.MaxMessages {
		return Tried{}, ErrBadArguments.Withf("a bundle has at most %d messages", wire.MaxMessages)
	}
	host := &trialHost{Host: view.host}
	ctx := newContext(host, Invocation{Chain: view.chain, Time: view.time, Signer: t.Signer}, MaxFuel)
	for _, m := range t.Messages {
		if !t.Discover || m.From != view.chain {
			ctx.messages = append(ctx.messages, Message(m))
		}
	}
	var tried Tried
	if t.Discover {
		ctx.discovered = &tried.Sent
	}
	result := a.Under(view.rules).DecodeCall(t.Call, t.Args).run(ctx)
	tried.Result, tried.Holds, tried.Fuel = result.Value, host.tables, result.Fuel
	if result.Err != nil {
		tried.Code, tried.Detail = result.Err.Code, result.Err.Detail
	}
	for _, event := range result.Events {
		tried.Events = append(tried.Events, TrialEvent{event.Name, event.Data})
	}
	return tried, nil
}

// discover is Send in a trial that has no header to compare with.
func (c *Context) discover(to ChainID, data []byte) error {
	if len(*c.discovered) == wire.MaxMessages || len(data) > wire.MaxMessageBytes || to == c.chain {
		return c.fail(ErrMessages.Withf("no header could list this message to chain %d", to))
	}
	*c.discovered = append(*c.discovered, TrialMessage{From: c.chain, To: to, Data: bytes.Clone(data)})
	return nil
}

// trialHost notes the tables in which a prepared leg would need more than a counter's shared hold.
type trialHost struct {
	Host
	tables []string
}

func (h *trialHost) Get(key string) []byte {
	h.note(key)
	return h.Host.Get(key)
}

func (h *trialHost) Set(key string, value []byte) {
	h.note(key)
	h.Host.Set(key, value)
}

func (h *trialHost) note(key string) {
	table, _, _ := strings.Cut(key, "/")
	table = clip(table, wire.MaxNameBytes)
	if !IsConstant(key) && len(h.tables) < maxTrialHolds && !slices.Contains(h.tables, table) {
		h.tables = append(h.tables, table)
	}
}
