package apptest

import (
	"reflect"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/wire"
)

// Discover returns the bundle with the messages that its legs would send now. Like a client's dry run, it tries each leg
// with what the others have sent and set, until nothing changes. If a leg fails, Run shows why.
func (n *Network) Discover(b Bundle) Bundle {
	n.t.Helper()
	var known app.Trial
	for range wire.MaxMessages + wire.MaxAmounts + 2 { // each round but the first and the last settles one
		found := app.Trial{}
		for _, a := range b.Amounts {
			found.Amounts = append(found.Amounts, app.TrialAmount{Name: a.Name, Setter: a.Setter, Min: a.Min, Max: a.Max})
		}
		if known.Amounts == nil {
			known.Amounts = slices.Clone(found.Amounts)
		}
		for _, leg := range b.Legs {
			tried := Query[app.Tried](leg.chain, app.TryQuery, app.Trial{
				Signer: leg.leg.Signer, Call: leg.leg.Method, Args: leg.leg.Args, Discover: true,
				Messages: known.Messages, Amounts: known.Amounts, Decides: leg.chain == b.Decider,
			})
			found.Messages = append(found.Messages, tried.Sent...)
			for _, set := range tried.Set {
				at := slices.IndexFunc(found.Amounts, func(a app.TrialAmount) bool { return a.Name == set.Name })
				found.Amounts[at].Value = set.Value
			}
		}
		if reflect.DeepEqual(found, known) {
			b.Messages = nil
			for _, m := range found.Messages {
				b.Messages = append(b.Messages, app.Message(m))
			}
			return b
		}
		known = found
	}
	n.t.Fatalf("the legs' messages or amounts keep changing one another")
	return b
}
