package app

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"harborline.example/harborline/app/internal/appjson"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// The built-in call AnswerCall lets one leg of a bundle use what another chain knows. Anyone may make it, so four rules keep it harmless.
//
//   - It runs only steady queries, since the answer enters the chain's roots.
//   - It runs on its call's own fuel and keys.
//   - Its leg decides, and so holds no key. Otherwise a stranger could keep anyone's balance held.
//   - It comes before its leg's other calls, so the answer is never of a state that the same leg takes back.

// AnswerCall takes a Question, and sends the answer to another leg.
const AnswerCall = errand.Answer

// ErrMustDecide has the code by which a dry run finds that a leg has to decide.
var ErrMustDecide = NewError(wire.NoHold.String(), "only the deciding leg may send an answer")

// Question is the arguments of AnswerCall.
type Question struct {
	To    ChainID `json:"to" doc:"the chain that is told"`
	Query string  `json:"query" doc:"a steady one"`
	// Args is written as JSON.
	Args  any    `json:"args,omitempty"`
	Field string `json:"field,omitempty" doc:"sends only this number of the answer, such as price or reserves.0"`
	Open  string `json:"open,omitempty" doc:"sets this open amount to that number, and sends its name"`
}

// question is a Question as a chain reads it.
type question struct {
	To    ChainID         `json:"to"`
	Query string          `json:"query"`
	Args  json.RawMessage `json:"args,omitempty"`
	Field string          `json:"field,omitempty"`
	Open  string          `json:"open,omitempty"`
}

// steadyQuery returns its arguments as it writes them, and its answer.
type steadyQuery func(ctx *Context, args []byte) (asked, answer []byte, _ error)

// SteadyQuery is Query for one whose answers other chains may use, through AnswerCall. It is then held to the rules of a call: it must
// be a function of its View and its arguments alone, and only a new version of the application may add, change or drop it.
func SteadyQuery[A, R any](a *Application, name, doc string, run func(*View, A) (R, error)) {
	Query(a, name, doc, run)
	a.description.Queries[len(a.description.Queries)-1].Steady = true
	a.steady[name] = steadyOf(a.noteRunning(run), run)
}

func steadyOf[A, R any](from origin, run func(*View, A) (R, error)) steadyQuery {
	return func(ctx *Context, data []byte) (asked, answer []byte, err error) {
		var args A
		size, err := ctx.jsonMode().DecodeWithin(data, &args, MaxValueBytes)
		if ctx.burn(size); err != nil {
			return nil, nil, ErrBadArguments.Withf("%v", err)
		} else if asked, err = ctx.encodeJSON(args); err != nil {
			return nil, nil, err
		}
		ctx.origin = from
		result, err := run(&ctx.View, args)
		if err == nil {
			answer, err = ctx.encodeJSON(result)
		}
		return asked, answer, err
	}
}

// DescribeAnswers lists AnswerCall and StoredQuery, as DescribeKeys does its own.
func DescribeAnswers() Description {
	return Description{
		Calls:   []Method{methodOf[Question, None](AnswerCall, "Sends a steady query's answer to another leg.")},
		Queries: []Method{methodOf[StoredKey, StoredValue](StoredQuery, "Returns what a key holds.")},
	}
}

func (p *program) declareAnswers() {
	declare(origin{}, p.calls, new([]Method), AnswerCall, "", p.answer)
	declare(origin{}, p.queries, new([]Method), StoredQuery, "", func(ctx *Context, s StoredKey) (StoredValue, error) {
		return showStored(&ctx.View, s)
	})
	p.steady[StoredQuery] = steadyOf(origin{}, showStored)
}

func (p *program) answer(ctx *Context, q question) (None, error) {
	query := p.steady[q.Query]
	if q.Query == authority.HeirsQuery && !quirk.Of(ctx).OwnersBequeath {
		query = steadyOf(origin{}, digestHeirs)
	}
	switch {
	case ctx.evm.ChainID != 0:
		return None{}, ErrUnknownMethod.Withf("on an EVM chain any contract can read another, and send a message")
	case query == nil:
		return None{}, ErrUnknownMethod.Withf("the chain has no steady query %+.64q", q.Query)
	case slices.ContainsFunc(ctx.begun, func(call wire.LegCall) bool { return call.Method != AnswerCall }):
		return None{}, ErrBadArguments.Withf("answers come before their leg's other calls")
	case ctx.decider != ctx.chain:
		return None{}, ErrMustDecide
	case len(q.Args) > wire.MaxMessageBytes || len(q.Field) > wire.MaxNameBytes:
		return None{}, ErrTooLarge.Withf("a question must fit a message")
	}
	asked, answer, err := query(ctx, q.Args)
	if err != nil {
		return None{}, err
	}
	ctx.burn(len(answer))
	message, err := ctx.answerHead(q.Query, asked, q.Field)
	if err != nil {
		return None{}, err
	}
	if q.Field != "" || q.Open != "" {
		number, err := ctx.numberIn(answer, q.Field)
		if err != nil {
			return None{}, err
		} else if answer = strconv.AppendUint(nil, number, 10); q.Open != "" {
			if _, err := ctx.SetAmount(q.Open, number); err != nil {
				return None{}, err
			}
			return None{}, ctx.send(q.To, slices.Concat(message, []byte(openMark+q.Open+`"}`))) // a name has nothing to escape
		}
	}
	return None{}, ctx.send(q.To, slices.Concat(message, []byte(valueMark), answer, []byte("}")))
}

// numberIn follows a path of fields and positions, with dots between them.
func (c *Context) numberIn(answer []byte, path string) (uint64, error) {
	for step := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '.' }) {
		c.burn(len(answer))
		var object map[string]json.RawMessage
		var list []json.RawMessage
		if _, err := c.jsonMode().DecodeWithin(answer, &object, MaxValueBytes); err == nil {
			answer = object[step]
		} else if _, err := c.jsonMode().DecodeWithin(answer, &list, MaxValueBytes); err != nil {
			answer = nil
		} else if at, err := strconv.ParseUint(step, 10, 31); err != nil || int(at) >= len(list) {
			answer = nil
		} else {
			answer = list[at]
		}
	}
	number, err := strconv.ParseUint(string(answer), 10, 64)
	if err != nil {
		return 0, ErrBadArguments.Withf("the answer has no whole number of 0 or more at %+q", path)
	}
	return number, nil
}

// An answer's message is {"_answer":QUERY,"args":ARGS,"field":FIELD, and then one of these. No other call can send one that begins so.
const answerMark, valueMark, openMark = `{"_answer":`, `,"value":`, `,"open":"`

func (c *Context) answerHead(query string, args []byte, field string) ([]byte, error) {
	quoted, err := c.encodeJSON(query)
	if err != nil {
		return nil, err
	}
	named, err := c.encodeJSON(field)
	return slices.Concat([]byte(answerMark), quoted, []byte(`,"args":`), args, []byte(`,"field":`), named), err
}

// answerIn returns what follows the question in a message, without the last brace.
func (c *Context) answerIn(message []byte, query string, args []byte, field string) ([]byte, error) {
	if c.straddles || quirk.Of(c).NoErrands {
		return nil, errStraddles
	}
	head, err := c.answerHead(query, args, field)
	rest, asked := bytes.CutPrefix(message, head)
	if err == nil && (!asked || len(rest) == 0) {
		return nil, ErrMessages.Withf("the message is not %s", head)
	}
	return bytes.TrimSuffix(rest, []byte("}")), err
}

func (c *Context) receiveAnswer(from ChainID, args any) (message, asked []byte, err error) {
	if message, err = c.Receive(from); err == nil {
		asked, err = c.encodeJSON(args)
	}
	return message, asked, err
}

// ReceiveAnswer takes the next message from a chain, which must be its whole answer to the query with these arguments. Give them in the
// query's own type, so that both chains write them alike.
func (c *Context) ReceiveAnswer(from ChainID, query string, args, into any) error {
	message, asked, err := c.receiveAnswer(from, args)
	if err == nil {
		message, err = c.answerIn(message, query, asked, "")
	}
	if err != nil {
		return c.fail(refusal(err))
	} else if value, whole := bytes.CutPrefix(message, []byte(valueMark)); !whole || c.DecodeJSON(value, into) != nil {
		return c.fail(ErrMessages.Withf("the answer from chain %d is not the whole one, or has another type", from))
	}
	return nil
}

// ReceiveNumber is ReceiveAnswer for one number of the answer, as Question.Field names it. If the question has made it an open amount, this
// leg knows only that it lies between the amount's Min and Max.
func (c *Context) ReceiveNumber(from ChainID, query string, args any, field string) (Amount, error) {
	message, asked, err := c.receiveAnswer(from, args)
	if err != nil {
		return Amount{}, c.fail(refusal(err))
	}
	number, err := c.readNumber(message, query, asked, field)
	if err != nil {
		return number, c.fail(refusal(err))
	}
	return number, nil
}

// ReadNumber is ReceiveNumber for a message that PeekMessage has returned, and for arguments in JSON. Its error does not fail the call.
func (c GasContext) ReadNumber(message []byte, query string, args []byte, field string) (Amount, error) {
	return c.readNumber(message, query, args, field)
}

func (c *Context) readNumber(message []byte, query string, args []byte, field string) (Amount, error) {
	rest, err := c.answerIn(message, query, args, field)
	if err != nil {
		return Amount{}, err
	} else if name, open := bytes.CutPrefix(rest, []byte(openMark)); open {
		return c.Amount(string(bytes.TrimSuffix(name, []byte(`"`))))
	}
	number, err := strconv.ParseUint(string(bytes.TrimPrefix(rest, []byte(valueMark))), 10, 64)
	if err != nil {
		return Amount{}, ErrMessages.Withf("the answer is no number")
	}
	return Fixed(number), nil
}

func (v *View) jsonMode() appjson.Mode { return jsonMode(quirk.Of(v)) }
