package app

import (
	"bytes"
	"fmt"
	"strings"

	"harborline.example/harborline/app/internal/appjson"
	"harborline.example/harborline/internal/protocol/quirk"
)

// DecodeJSON reads JSON, such as genesis data, into the value that into points at, by the rules for arguments. Use
// it in place of encoding/json, whose results can change with the version of Go.
func (v *View) DecodeJSON(data []byte, into any) error {
	return jsonMode(quirk.Of(v)).Decode(data, into)
}

// DecodeJSONPrefix is DecodeJSON for a value that other bytes follow, which it returns.
func (v *View) DecodeJSONPrefix(data []byte, into any) (rest []byte, err error) {
	return jsonMode(quirk.Of(v)).DecodePrefix(data, into)
}

func jsonMode(quirks *quirk.Set) appjson.Mode {
	switch {
	case quirks.LibraryJSON:
		return appjson.Legacy
	case quirks.RoundedJSON:
		return appjson.Strict
	case quirks.TextOnlyJSON:
		return appjson.Exact
	}
	return appjson.Keyed
}

// bytewiseMark begins a scheduled call's arguments if their strings spell any bytes. Earlier rules wrote the same code points as
// text, and never any white space. In the arguments, the mark stays with a call that waits or is made again.
const bytewiseMark = " "

// scheduledMode is that in which a scheduled call's arguments are read.
func scheduledMode(quirks *quirk.Set, args []byte) appjson.Mode {
	switch {
	case quirks.TextOnlyJSON:
		return jsonMode(quirks)
	case bytes.HasPrefix(args, []byte(bytewiseMark)):
		return appjson.Bytewise
	}
	return appjson.Exact
}

func (v *View) encodeScheduled(args any) ([]byte, error) {
	if quirk.Of(v).TextOnlyJSON {
		return v.encodeJSON(args)
	}
	data, err := v.encodeIn(appjson.Bytewise, args)
	if appjson.SpellsBytes(data) {
		data = append([]byte(bytewiseMark), data...)
	}
	return data, err
}

func (v *View) encodeJSON(value any) ([]byte, error) { return v.encodeIn(jsonMode(quirk.Of(v)), value) }

func (v *View) encodeIn(mode appjson.Mode, value any) ([]byte, error) {
	m := v.memory
	data, err := mode.Append(m.buf[:0], value, quirk.Of(v).UnaddressedJSON)
	switch {
	case err == nil:
		m.buf = data
		return m.values.Clone(data), nil
	case quirk.Of(v).LibraryJSON:
		// With GOEXPERIMENT=jsonv2, json.RawMessage is another name for jsontext.Value.
		name := strings.ReplaceAll(fmt.Sprintf("%T", value), "jsontext.Value", "json.RawMessage")
		return nil, ErrFailed.Withf("a %s cannot be written as JSON", name)
	}
	return nil, ErrFailed.Withf("a result, event or message cannot be written as JSON")
}
