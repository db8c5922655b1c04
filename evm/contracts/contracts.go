// Package contracts has the contracts that every EVM chain starts with. "npm run build" compiles them.
package contracts

import (
	"bytes"
	"embed"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
)

// The addresses of the predeployed contracts.
var (
	System          = common.HexToAddress("0x4842")
	Bridge          = common.HexToAddress("0x4843")
	Create2Deployer = params.DeterministicFactoryAddress
	Multicall3      = common.HexToAddress("0xcA11bde05977b3631167028862bE2a173976CA11")
)

// Predeployed is the code at each of those.
var Predeployed = map[common.Address][]byte{
	System:          {0xfe}, // it is a precompile, but Solidity calls no address without code
	Bridge:          code("Bridge"),
	Create2Deployer: params.DeterministicFactoryCode,
	Multicall3:      code("Multicall3"),
}

// AssetTokenCode is what the system contract puts at the address of an asset's token.
var AssetTokenCode = code("AssetToken")

// TestTokenCreation is the code that creates a TestToken.
var TestTokenCreation = code("TestToken")

// The contracts' interfaces.
var (
	SystemABI     = abiOf("IHarborline")
	BridgeABI     = abiOf("Bridge")
	AssetTokenABI = abiOf("AssetToken")
	TestTokenABI  = abiOf("TestToken")
)

//go:embed compiled
var compiled embed.FS

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func code(name string) []byte {
	return common.FromHex(strings.TrimSpace(string(must(compiled.ReadFile("compiled/" + name + ".hex")))))
}

func abiOf(name string) func() abi.ABI {
	return sync.OnceValue(func() abi.ABI {
		return must(abi.JSON(bytes.NewReader(must(compiled.ReadFile("compiled/" + name + ".json")))))
	})
}
