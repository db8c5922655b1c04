package app

import (
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/quirk"
)

// lacksBuiltIn reports whether a name is that of a call which every chain has, but only under later rules.
func lacksBuiltIn(q *quirk.Set, name string) bool {
	switch name {
	case SetKeysCall:
		return q.NoKeys
	case authority.Inherit:
		return q.NoBequests
	case errand.Call, AnswerCall:
		return q.NoErrands
	}
	return false
}

// standsAlone reports whether a call must be its leg's only one. Hosts know such a call by the leg's first method.
func standsAlone(q *quirk.Set, name string) bool {
	return name == SetKeysCall || ((name == authority.Inherit || name == errand.Call) && !lacksBuiltIn(q, name))
}
