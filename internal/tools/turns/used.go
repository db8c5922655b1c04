package turns

import (
	"encoding/json"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
)

// FuelPerGas is about how much of a Go chain's fuel takes as long as one gas.
const FuelPerGas = 4

// Used is the gas that the largest leg of a dry run has used, given its legs' chains. What fails or does not say counts as the most.
func Used(n *client.Network, chains []client.ChainID, run *client.DryRun) (gas uint64) {
	if run == nil || run.Failure() >= 0 {
		return share
	}
	for i, leg := range run.Legs {
		if !n.RunsEVM(chains[i]) {
			gas = max(gas, uint64(leg.Fuel/FuelPerGas))
		} else if len(leg.Result) > 0 {
			var used wire.EVMLegGas // a result names each call's gas as the arguments do
			if json.Unmarshal(leg.Result, &used) != nil {
				return share
			}
			gas = max(gas, used.Limit())
		}
	}
	return gas
}
