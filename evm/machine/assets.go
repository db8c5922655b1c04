package machine

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/contracts"
)

// Each asset has one ERC-20, contracts/AssetToken.sol. Its address is a hash that neither a key nor a creation can give, so only the
// system contract puts code there. That code alone can send and receive the asset's payments, besides the coin if it is that asset.

// maxAssetBytes is more than any asset's name has, and fits one slot of storage.
const maxAssetBytes = wordBytes - 1

// The first slots of a token.
var nameSlot, symbolSlot = common.Hash{}, common.Hash{31: 1}

var assetFunctions = map[[4]byte]function{
	selector("assetToken(string)"):               {gas: params.CreateGas + 2*params.SstoreSetGas, run: (*system).assetToken},
	selector("sendAsset(bytes32,uint64,string)"): {leg: true, gas: params.ColdSloadCostEIP2929, run: (*system).sendAsset},
	selector("receiveAsset()"):                   {leg: true, gas: params.ColdSloadCostEIP2929, run: (*system).receiveAsset},
}

// TokenOf is the address of an asset's ERC-20.
func TokenOf(asset bank.Asset) common.Address {
	return common.BytesToAddress(crypto.Keccak256([]byte("harborline/asset/1"), []byte(asset)))
}

func (y *system) assetToken(args *arguments) ([]byte, error) {
	asset := bank.Asset(args.bytes(0, maxAssetBytes))
	if home, err := asset.Home(); err != nil || home == y.setting.Chain {
		return nil, errors.New("an asset is named as usd@2, with the number of its home, which is another chain")
	}
	token := TokenOf(asset)
	if y.db.GetNonce(token) == 0 {
		name := common.Hash{31: byte(2 * len(asset))} // as Solidity stores a short string
		copy(name[:], asset)
		y.db.SetNonce(token, 1, tracing.NonceChangeNewContract)
		y.db.SetCode(token, contracts.AssetTokenCode, tracing.CodeChangeContractCreation)
		y.db.SetState(token, nameSlot, name)
		y.db.SetState(token, symbolSlot, name)
	}
	return common.LeftPadBytes(token[:], wordBytes), nil
}

// callersAsset returns the asset whose token calls, and its home.
func (y *system) callersAsset() (bank.Asset, app.ChainID, error) {
	name := y.db.GetState(y.caller, nameSlot)
	asset := bank.Asset(name[:min(name[31]/2, maxAssetBytes)])
	home, err := asset.Home()
	if err != nil || TokenOf(asset) != y.caller {
		return "", 0, errors.New("only an asset's token may call this function")
	}
	return asset, home, nil
}

func (y *system) sendAsset(args *arguments) ([]byte, error) {
	asset, home, err := y.callersAsset()
	payee := app.Account(args.word(0))
	if err != nil {
		return nil, err
	} else if payee == (app.Account{}) {
		return nil, errors.New("the recipient is missing")
	}
	y.acts = append(y.acts, paying{asset, home, payee, args.upTo(1, app.MaxCounter), args.name(2)})
	return nil, nil
}

func (y *system) receiveAsset(*arguments) ([]byte, error) {
	asset, home, err := y.callersAsset()
	if err != nil {
		return nil, err
	}
	p, ok := asset.ReadPayment(y.receive(receiving{home, asset}))
	if !ok {
		return nil, errors.New("the next message from the asset's home is missing, or is no payment in it")
	}
	payee, _ := y.setting.addressOf(p.To)
	words := common.LeftPadBytes(payee[:], wordBytes)
	return appendBytes(append(words, uint256.NewInt(p.Amount).PaddedBytes(wordBytes)...), []byte(p.Open)), nil
}
