package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"harborline.example/harborline/internal/base/display"
)

// Print shows a result: the value with --json, and otherwise whatever words writes.
func (in *Invocation) Print(value any, words func(w io.Writer)) error {
	if in.JSON {
		return writeJSON(in.cmd.OutOrStdout(), value)
	}
	var text bytes.Buffer
	words(&text)
	_, err := text.WriteTo(in.cmd.OutOrStdout())
	return err
}

// printDone is Print for what has happened and cannot be undone. That alone sets the exit code, so if the output fails,
// the words go to standard error.
func (in *Invocation) printDone(value any, words func(w io.Writer)) {
	if err := in.Print(value, words); err != nil {
		in.note("The output failed: %v", err)
		words(in.cmd.ErrOrStderr())
	}
}

// note tells a person something beside the result.
func (in *Invocation) note(format string, args ...any) {
	fmt.Fprintln(in.cmd.ErrOrStderr(), escape(fmt.Sprintf(format, args...), "\n\t"))
}

// readable is a chain's JSON on one line, with known accounts by name. It is not decoded, since a counterparty
// could write it so that the chain reads it otherwise.
func (in *Invocation) readable(data []byte) string {
	var compact bytes.Buffer
	if json.Compact(&compact, data) != nil {
		return strconv.Quote(string(data))
	}
	return safe(in.keys.withNames(compact.String()))
}

// rawJSON lets bytes that should be JSON be part of a JSON value, as a string if they are not.
func rawJSON(data []byte) json.RawMessage {
	if len(data) == 0 || (json.Valid(data) && utf8.Valid(data)) {
		return data
	}
	quoted, _ := json.Marshal(string(data))
	return quoted
}

// Nearly every command uses these.
var (
	escape, safe, someOf  = display.Escape, display.Safe, display.SomeOf
	writeJSON, encodeJSON = display.WriteJSON, display.EncodeJSON
)
