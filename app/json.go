package app

import (
	"fmt"
	"strings"

	"harborline.example/harborline/app/internal/appjson"
	"harborline.example/harborline/internal/quirk"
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

// scheduledMode is that of a scheduled call's arguments.
func scheduledMode(quirks *quirk.Set) appjson.Mode {
	if quirks.TextOnlyJSON {
		return jsonMode(quirks)
	}
	return appjson.Bytewise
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
