package machine

import (
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
)

// Version is one version of the application, which pins a fork of Ethereum.
type Version struct {
	Number uint32
	Fork   string
	// config names each fork that is in force. It takes nothing from go-ethereum's defaults, which move with its releases.
	config params.ChainConfig
	idle   sync.Pool // of *engine
}

// Versions lists all, oldest first. None may ever change.
var Versions = []*Version{
	{Number: 1, Fork: "Osaka", config: osaka()},
}

func prague() params.ChainConfig {
	block, time := new(big.Int), new(uint64)
	return params.ChainConfig{
		HomesteadBlock: block, EIP150Block: block, EIP155Block: block, EIP158Block: block, ByzantiumBlock: block,
		ConstantinopleBlock: block, PetersburgBlock: block, IstanbulBlock: block, BerlinBlock: block, LondonBlock: block,
		TerminalTotalDifficulty: block, ShanghaiTime: time, CancunTime: time, PragueTime: time,
	}
}

func osaka() params.ChainConfig {
	config := prague()
	config.OsakaTime = new(uint64)
	return config
}

// VersionNumbered returns nil for a version that this program lacks.
func VersionNumbered(number uint32) *Version {
	if number == 0 || int(number) > len(Versions) {
		return nil
	}
	return Versions[number-1]
}

// ChainConfig is the version's fork as go-ethereum describes one.
func (v *Version) ChainConfig(chainID uint64) *params.ChainConfig {
	config := v.config
	config.ChainID = new(big.Int).SetUint64(chainID)
	return &config
}

// Rules are those of the version's fork.
func (v *Version) Rules() params.Rules { return v.config.Rules(common.Big0, true, 0) }
