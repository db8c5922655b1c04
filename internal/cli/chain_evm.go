package cli

import (
	"bytes"
	"encoding/binary"
	"encoding/json"

	"harborline.example/harborline/internal/sig"
)

// evmApp is the application of EVM chains.
const evmApp = "evm"

// defaultEVMID differs between networks, so that no transaction counts on two. It has 31 bits, as some tools need.
// The package for viem checks ids by the same rule.
func defaultEVMID(network sig.Hash, chain int) uint64 {
	const first, count = 100_000_000, 2_000_000_000
	return first + binary.BigEndian.Uint64(network[:])%count + uint64(chain)
}

// checkBacking refuses an EVM chain whose first coins could withdraw others' deposits. Its program has accepted the data.
func checkBacking(data []byte) error {
	var genesis struct {
		Coin  struct{ Chain uint32 }
		Alloc map[string]struct{ Balance json.RawMessage }
	}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &genesis); err != nil {
		return badInput("the genesis data: %w", err)
	}
	for address, account := range genesis.Alloc {
		if genesis.Coin.Chain != 0 && len(bytes.Trim(account.Balance, `"0xX`)) > 0 {
			return badInput(`nothing backs the balance of %s, so it could withdraw others' deposits: leave out "coin", or the balances`, address)
		}
	}
	return nil
}
