package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// Codes of JSON-RPC, and of EIP-1474.
const (
	CodeParse          = -32700
	CodeInvalidRequest = -32600
	CodeNoMethod       = -32601
	CodeInvalidParams  = -32602
	CodeInternal       = -32603
	CodeFailed         = -32000 // is that of any error that is no Error
	CodeLimit          = -32005
)

// Error is one as the caller gets it.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	Data    any    `json:"data,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns one without data.
func Errorf(code int, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Refusals.
var (
	ErrBusy      = Errorf(CodeLimit, "the server is busy: try again")
	ErrTooLarge  = Errorf(CodeLimit, "the answer would be too large: ask for less")
	errBatchFull = Errorf(CodeLimit, "the batch's answer has no room for this one: send the call alone")
	errTimeout   = Errorf(CodeLimit, "the request timed out: ask for less")
	errCutShort  = Errorf(CodeLimit, "the server is restarting: send the same request again")
	errBrokenOff = Errorf(CodeInternal, "the answer has broken off: send the same request again")
)

type call struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"` // nil in a notification
	Method  string          `json:"method"`
	Params  json.RawMessage `json:"params"`

	method *method
}

var null = json.RawMessage("null")

const maxIDBytes = 256

// idOf decodes nothing else of a request. It gives nil for a batch.
func idOf(request []byte) json.RawMessage {
	var c struct{ ID json.RawMessage }
	if json.Unmarshal(request, &c) != nil || len(c.ID) > maxIDBytes {
		return nil
	}
	return c.ID
}

// parse returns a call that can be answered, even with an error.
func (s *Server) parse(text []byte) (*call, error) {
	c := new(call)
	err := json.Unmarshal(text, c)
	if _, malformed := errors.AsType[*json.SyntaxError](err); malformed {
		return &call{ID: null}, Errorf(CodeParse, "the request is not JSON: %v", err)
	}
	if len(c.ID) > maxIDBytes || bytes.IndexAny(c.ID, "[{tf") == 0 {
		return &call{ID: null}, Errorf(CodeInvalidRequest, "an id is a number or a string, of up to %d bytes", maxIDBytes)
	}
	if err != nil || c.Version != "2.0" || c.Method == "" {
		if c.ID == nil {
			c.ID = null
		}
		return c, Errorf(CodeInvalidRequest, `a call is an object with "jsonrpc":"2.0" and a method`)
	}
	if c.method = s.methods[c.Method]; c.method == nil {
		return c, Errorf(CodeNoMethod, "the method %.100s does not exist/is not available", c.Method)
	}
	return c, c.method.absence
}

func (c *call) answer(result []byte, err error) []byte {
	if c.ID == nil {
		return nil
	} else if err != nil {
		return failure(c.ID, err)
	}
	return slices.Concat([]byte(`{"jsonrpc":"2.0","id":`), c.ID, []byte(`,"result":`), result, []byte("}"))
}

func failure(id json.RawMessage, err error) []byte {
	const maxMessageBytes = 4096 // since a message may quote the request
	e, coded := errors.AsType[*Error](err)
	if errors.Is(err, context.DeadlineExceeded) {
		e = errTimeout
	} else if !coded {
		e = &Error{Code: CodeFailed, Message: err.Error()}
	}
	short := Error{e.Code, e.Message[:min(len(e.Message), maxMessageBytes)], e.Data}
	text, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": id, "error": short})
	return text
}

func splitBatch(request []byte) ([]json.RawMessage, error) {
	var calls [MaxBatchCalls + 1]json.RawMessage // the decoder drops what an array has no room for
	if err := json.Unmarshal(request, &calls); err != nil {
		return nil, Errorf(CodeParse, "the request is not JSON: %v", err)
	}
	count := slices.IndexFunc(calls[:], func(c json.RawMessage) bool { return c == nil })
	if count <= 0 {
		return nil, Errorf(CodeInvalidRequest, "a batch has 1 to %d calls", MaxBatchCalls)
	}
	return calls[:count], nil
}

func joinBatch(answers [][]byte) []byte {
	if answers = slices.DeleteFunc(answers, func(a []byte) bool { return a == nil }); len(answers) == 0 {
		return nil
	}
	return slices.Concat([]byte("["), bytes.Join(answers, []byte(",")), []byte("]"))
}
