package authority

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/sig"
)

// Inherit is the call by which a chain's owner gives its accounts the keys that they have on an older chain. It takes a Bequest.
const Inherit = "_inherit"

// EventInherited lists the accounts to which one such call has given keys.
const EventInherited = "_inherited"

// RetirementsQuery takes nothing, and returns the counter at RetiredKey for the whole chain.
const RetirementsQuery = "_retirements"

// HeirsQuery is a steady query that takes an account, and returns the Digest of what its entry passes on. That is zero for an account
// that has no entry. An open chain takes keys only with that answer from the older one, in the same bundle.
const HeirsQuery = "_heirs"

// A chain that inherits keys is closed while it has nothing at OpenedKey. Meanwhile ProgressKey says how much of a list has come.
var (
	OpenedKey   = prefix + "o"
	ProgressKey = prefix + "p"
)

// ConfirmedKey is where an open chain notes which chains have confirmed the keys that an account is about to inherit.
func ConfirmedKey(account sig.PublicKey) string { return prefix + string(account[:]) + "c" }

// MaxHeirs is the most that one Bequest has. Such a call writes so little that no chain paces it.
const MaxHeirs = 10

// Bequest is one part of a list of Heirs. A closed chain takes the parts only in their order, and the last one opens it.
type Bequest struct {
	Slot   uint64  `json:"slot"`   // at which the older chain was read, which tells one list from another
	Before uint64  `json:"before"` // how many accounts the list has ahead of these
	Total  uint64  `json:"total"`
	Heirs  []Heirs `json:"heirs,omitempty"`
}

// FromRegistered is added to a Bequest's Slot if the list was read from the chain that the registry names. Only such keys give way to that
// chain's word later, since another source's may be newer. It is no field, which earlier rules would refuse.
const FromRegistered = 1 << 52

// Heirs are the keys that a new chain gives an account.
type Heirs struct {
	Account  sig.PublicKey   `json:"account"`
	Owners   []sig.PublicKey `json:"owners,omitempty"`
	Recovery []sig.PublicKey `json:"recovery,omitempty"`
}

// Heirs is what an account's entry passes on. While its first key is an owner, that is its only one. Sessions are never passed on,
// since their methods and caps are for one chain.
func (e *Entry) Heirs(account sig.PublicKey) Heirs {
	heirs := Heirs{Account: account}
	for _, g := range e.Grants {
		switch g.Role {
		case Owner:
			heirs.Owners = append(heirs.Owners, g.Key)
		case Recovery:
			heirs.Recovery = append(heirs.Recovery, g.Key)
		}
	}
	if slices.Contains(heirs.Owners, account) {
		heirs.Owners = []sig.PublicKey{account}
	}
	return heirs
}

// AreFirstKey reports whether they say no more than the lack of an entry does.
func (h Heirs) AreFirstKey() bool {
	return len(h.Recovery) == 0 && slices.Equal(h.Owners, []sig.PublicKey{h.Account})
}

// Digest stands for them in a message, which 32 keys would not fit.
func (h Heirs) Digest() sig.Hash {
	text, _ := json.Marshal(h) // keys cannot fail
	return sig.DigestBytes("harborline/heirs/1", text)
}

// heirsMark opens genesis data that has a line of Heirs ahead of the application's part, as release 0.5.0 registered it.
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
