package authority

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/sig"
)

// RetirementsQuery takes nothing, and returns the counter at RetiredKey for the whole chain.
const RetirementsQuery = "_retirements"

// Heirs are the keys that a new chain gives an account whose first key has been retired on an older one.
type Heirs struct {
	Account  sig.PublicKey   `json:"account"`
	Owners   []sig.PublicKey `json:"owners,omitempty"`
	Recovery []sig.PublicKey `json:"recovery,omitempty"`
}

// heirsMark opens genesis data that has a line of Heirs ahead of the application's part.
const heirsMark = "harborline/inherited-keys/1 "

// WithHeirs returns genesis data that also has a list of Heirs, unless that is empty.
func WithHeirs(data []byte, list []Heirs) []byte {
	if len(list) == 0 {
		return data
	}
	list = slices.SortedFunc(slices.Values(list), func(a, b Heirs) int { return bytes.Compare(a.Account[:], b.Account[:]) })
	line, _ := json.Marshal(list) // keys cannot fail
	return slices.Concat([]byte(heirsMark), line, []byte{'\n'}, data)
}

// CutHeirs undoes WithHeirs.
func CutHeirs(data []byte) (list []Heirs, rest []byte, _ error) {
	marked, has := bytes.CutPrefix(data, []byte(heirsMark))
	if !has {
		return nil, data, nil
	}
	line, rest, _ := bytes.Cut(marked, []byte{'\n'})
	if err := json.Unmarshal(line, &list); err != nil {
		return nil, nil, fmt.Errorf("its inherited keys: %w", err)
	}
	return list, rest, nil
}
