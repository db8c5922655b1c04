package server

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
)

// decodeStrictly refuses all that encoding/json would drop: an unknown field, a repeated one, and what follows the value.
func decodeStrictly(text []byte, into any) error {
	if err := json.Unmarshal(text, new(json.RawMessage)); err != nil { // which also bounds the depth
		return err
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	if err := refuseRepeats(tokens); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// refuseRepeats reads one value. Names that differ only in case are the same field to the decoder.
func refuseRepeats(tokens *json.Decoder) error {
	first, err := tokens.Token()
	if _, nests := first.(json.Delim); !nests {
		return err
	}
	for seen := map[string]bool{}; tokens.More(); {
		if first == json.Delim('{') {
			name, err := tokens.Token()
			folded := strings.ToLower(strings.ToUpper(fmt.Sprint(name)))
			if err != nil {
				return err
			} else if seen[folded] {
				return fmt.Errorf("the field %q is given twice", name)
			}
			seen[folded] = true
		}
		if err := refuseRepeats(tokens); err != nil {
			return err
		}
	}
	_, err = tokens.Token()
	return err
}
