package app

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

// TryQuery is the query, which every chain has, that runs a Trial and returns a Tried.
const TryQuery = "_try"

// Trial is a call to be run alone on the state that a query sees, with no signature and no effect.
type Trial struct {
	Signer   Account        `json:"signer"`
	Account  Account        `json:"account,omitzero" doc:"for which the signer acts, if not its own"`
	Call     string         `json:"call"`
	Args     []byte         `json:"args" doc:"the call's JSON, byte for byte"`
	Then     []TrialCall    `json:"then,omitempty" doc:"the leg's further calls"`
	Messages []TrialMessage `json:"messages,omitempty" doc:"as the bundle's header would list them"`
	Discover bool           `json:"discover,omitempty" doc:"let the call send anything, and return what it sends"`
	Amounts  []TrialAmount  `json:"amounts,omitempty" doc:"the bundle's open amounts"`
	Decides  bool           `json:"decides,omitempty" doc:"run it as the deciding leg, which can read the amounts' values, and send answers"`
}

// TrialCall is one of a leg's further calls.
type TrialCall struct {
	Method string `json:"call"`
	Args   []byte `json:"args"`
}

// TrialAmount is an OpenAmount in JSON, with a value to suppose for it.
type TrialAmount struct {
	Name   string  `json:"name"`
	Setter ChainID `json:"setter"`
	Min    uint64  `json:"min"`
	Max    uint64  `json:"max"`
	Value  uint64  `json:"value,omitempty" doc:"is brought within the bounds; ignored for one that the call sets"`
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
	Set    []AmountValue   `json:"set,omitempty" doc:"the open amounts that it set, even if it then failed"`
	Holds  []string        `json:"holds,omitempty" doc:"tables that it used other than as counters or constants"`
	Shared bool            `json:"shared,omitempty" doc:"it wrote a key that does not have its account in it, so others' bundles may want that too"`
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
	leg, err := t.leg()
	if err != nil {
		return Tried{}, err
	}
	if t.Call == authority.Inherit {
		return Tried{Code: ErrNotAuthorized.Code, Detail: "only the chain's owner makes this call, and it has no dry run"}, nil
	} else if view.closed() {
		return Tried{Code: ErrClosed.Code, Detail: ErrClosed.Detail}, nil
	}
	account := cmp.Or(t.Account, t.Signer)
	keys := view.keysOf(account)
	role, denied := keys.Judge(t.Signer, leg.Calls(), view.time)
	if role == 0 {
		return Tried{Code: ErrNotAuthorized.Code, Detail: denied.Error()}, nil
	}
	host := &holdRecorder{Host: view.host, account: string(account[:])}
	ctx := newContext(host, Invocation{
		Chain: view.chain, Time: view.time, EVM: view.evm, Earlier: view.earlier, CapsKeys: view.capsKeys,
		Signer: account, Key: t.Signer, Session: role.IsSession(), Limited: role == authority.LimitedSession,
	}, MaxFuel)
	if ctx.trial = true; t.Decides {
		ctx.decider = view.chain
	}
	for _, m := range t.Messages {
		if !t.Discover || m.From != view.chain {
			ctx.messages = append(ctx.messages, Message(m))
		}
	}
	if err := t.suppose(ctx); err != nil {
		return Tried{}, ErrBadArguments.Withf("%v", err)
	}
	var tried Tried
	if t.Discover {
		ctx.discovered = &tried.Sent
	}
	result := a.Under(view.rules).DecodeCall(leg.AsOneCall()).run(ctx)
	if result.Partial {
		ctx.open.raiseCounters(host)
	}
	tried.Result, tried.Holds, tried.Shared, tried.Fuel = result.Value, host.tables, host.shared, result.Fuel
	if result.Err != nil {
		tried.Code, tried.Detail = cmp.Or(result.Err.Code, ErrFailed.Code), result.Err.Detail // an empty code means success
	}
	for _, event := range result.Events {
		tried.Events = append(tried.Events, TrialEvent{event.Name, event.Data})
	}
	for i, a := range t.Amounts {
		if set := ctx.open.values[i]; a.Setter == view.chain && set != nil {
			tried.Set = append(tried.Set, AmountValue{a.Name, set.value})
		}
	}
	return tried, nil
}

// leg has the trial's calls.
func (t *Trial) leg() (wire.Leg, error) {
	leg := wire.Leg{Method: t.Call, Args: t.Args}
	for _, call := range t.Then {
		leg.MoreCalls = append(leg.MoreCalls, wire.LegCall(call))
	}
	long := func(call wire.LegCall) bool { return len(call.Method) > wire.MaxNameBytes }
	if len(t.Then) >= wire.MaxLegCalls || slices.ContainsFunc(leg.Calls(), long) {
		return leg, ErrBadArguments.Withf("a leg has at most %d calls, with names of at most %d bytes", wire.MaxLegCalls, wire.MaxNameBytes)
	}
	return leg, nil
}

// suppose gives a run the trial's amounts. Unless it decides, it needs room for the worst case as a real leg would, and
// has the supposed values only in its events and result.
func (t *Trial) suppose(ctx *Context) error {
	var declared wire.OpenAmounts
	var values []uint64
	for _, a := range t.Amounts {
		declared = append(declared, OpenAmount{Name: a.Name, Setter: a.Setter, Min: a.Min, Max: a.Max})
		values = append(values, min(max(a.Value, a.Min), a.Max))
	}
	err := declared.Check()
	if err == nil && len(declared) > 0 {
		ctx.open = newOpenRun(ctx, declared, values, t.Decides)
	}
	return err
}

// discover is Send in a trial that has no header to compare with.
func (c *Context) discover(to ChainID, data []byte) error {
	if len(*c.discovered) == wire.MaxMessages || len(data) > wire.MaxMessageBytes || to == c.chain {
		return c.fail(ErrMessages.Withf("no header could list this message to chain %d", to))
	}
	*c.discovered = append(*c.discovered, TrialMessage{From: c.chain, To: to, Data: bytes.Clone(data)})
	return nil
}

// holdRecorder notes the tables in which a prepared leg would need more than a counter's shared hold.
type holdRecorder struct {
	Host
	account string
	tables  []string
	shared  bool
}

func (h *holdRecorder) Get(key string) []byte {
	h.note(key)
	return h.Host.Get(key)
}

func (h *holdRecorder) Set(key string, value []byte) {
	h.note(key)
	h.shared = h.shared || !strings.Contains(key, h.account)
	h.Host.Set(key, value)
}

func (h *holdRecorder) note(key string) {
	table, _, _ := strings.Cut(key, "/")
	if table = clip(table, wire.MaxNameBytes); IsAppointmentKey(key) {
		table = "the schedule"
	} else if strings.HasPrefix(key, errandPrefix) {
		table = "the errands"
	}
	if !IsConstant(key) && !authority.IsKey(key) && len(h.tables) < maxTrialHolds && !slices.Contains(h.tables, table) {
		h.tables = append(h.tables, table)
	}
}
