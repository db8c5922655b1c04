package wire

import "encoding/json"

// The methods of an EVM chain.
const (
	EVMTransaction = "tx"
	EVMCalls       = "calls"
	EVMTick        = "tick"
)

// ErrandCall is the built-in call that carries an errand, whose legs may have calls for EVM chains.
const ErrandCall = "_errand"

const (
	// MaxEVMLegGas is that of a leg's calls together. It is below a transaction's, because a bundle that aborts pays nothing.
	MaxEVMLegGas, maxEVMTransactionGas = 5_000_000, 1 << 24
	// EVMGasPerLeg is what a leg counts besides its calls.
	EVMGasPerLeg = 21_000
)

// EVMLegGas is the gas that a leg of EVMCalls states. Calls that state none share what the others leave.
type EVMLegGas struct{ Calls, Then []EVMCallGas }

// EVMCallGas is that of one call.
type EVMCallGas struct{ Gas uint64 }

// Limit is the most that one run of the leg uses.
func (l EVMLegGas) Limit() uint64 {
	const runsOfThen = 3 // at the open amounts' two bounds, and with their values
	sum := func(calls []EVMCallGas) (stated, open uint64) {
		for _, call := range calls {
			if stated += min(call.Gas, MaxEVMLegGas-stated); call.Gas == 0 {
				open = 1
			}
		}
		return stated, open
	}
	first, firstOpen := sum(l.Calls)
	then, thenOpen := sum(l.Then)
	spare := MaxEVMLegGas - min(first+then, MaxEVMLegGas)
	return EVMGasPerLeg + first + firstOpen*spare + runsOfThen*(then+thenOpen*spare)
}

// UnpaidGas is the most gas that one run of a leg can use on an EVM chain, in a submission that then aborts.
func (n *Network) UnpaidGas(chain ChainID, leg *Leg, inBundle bool) (gas uint64) {
	if !n.RunsEVM(chain) || (!inBundle && len(leg.MoreCalls) == 0 && (leg.Method == EVMTransaction || leg.Method == EVMTick)) {
		return 0
	}
	for _, call := range leg.Calls() {
		switch stated := (EVMLegGas{}); {
		case call.Method == ErrandCall:
			gas += errandGas(call.Args)
		case call.Method != EVMCalls && call.Method != EVMTransaction: // which runs no code
			gas += EVMGasPerLeg
		case call.Method == EVMCalls && json.Unmarshal(call.Args, &stated) == nil:
			gas += stated.Limit()
		default:
			gas += maxEVMTransactionGas
		}
	}
	return gas
}

// errandGas is that of an errand's largest leg on any EVM chain, since that is the limit of each.
func errandGas(terms []byte) uint64 {
	var e struct {
		Legs []struct {
			Calls []struct {
				Call string
				Args json.RawMessage
			}
		}
	}
	if json.Unmarshal(terms, &e) != nil {
		return maxEVMTransactionGas
	}
	gas := uint64(EVMGasPerLeg)
	for _, leg := range e.Legs {
		if stated := (EVMLegGas{}); len(leg.Calls) == 1 && leg.Calls[0].Call == EVMCalls {
			if json.Unmarshal(leg.Calls[0].Args, &stated) != nil {
				return maxEVMTransactionGas
			}
			gas = max(gas, stated.Limit())
		}
	}
	return gas
}
