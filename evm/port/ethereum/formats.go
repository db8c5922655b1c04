// Package ethereum speaks to the port's contract, and makes the hashes that it checks.
package ethereum

import (
	_ "embed"
	"encoding/binary"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"harborline.example/harborline/evm/port"
)

// "npm run build" in evm/contracts makes these from Port.sol.
var (
	//go:embed Port.json
	abiText string
	//go:embed Port.hex
	codeText string
)

// ABI is the contract's.
var ABI = must(abi.JSON(strings.NewReader(abiText)))

func must[T any](value T, err error) T {
	if err != nil {
		panic(err) // the types are fixed
	}
	return value
}

// Statement is what the wardens sign.
type Statement struct {
	Number      uint64      `json:"number"`
	Entries     uint64      `json:"entries"`
	Hash        common.Hash `json:"hash"`
	Withdrawals common.Hash `json:"withdrawals"`
	Exits       common.Hash `json:"exits"`
}

// Leaf is a withdrawal or an exit.
type Leaf struct {
	ID     common.Hash  `json:"id,omitzero" abi:"id"`
	Nth    uint64       `json:"nth,omitempty"`
	Token  port.Address `json:"token"`
	To     port.Address `json:"to"`
	Amount uint64       `json:"amount"`
	Tip    uint64       `json:"tip,omitempty"`
}

// entry is a port.Entry in the types that package abi takes.
type entry struct {
	Kind        uint8
	Token, Who  common.Address
	Account     [32]byte
	Amount      uint64
	Symbol      string
	Wardens     []common.Address
	BlockNumber uint64
	Time        uint64
}

func entryOf(e port.Entry) entry {
	return entry{uint8(e.Kind), common.Address(e.Token), common.Address(e.Who), e.Account, e.Amount, e.Symbol, addresses[common.Address](e.Wardens), e.BlockNumber, e.Time}
}

func (e entry) forPort() port.Entry {
	return port.Entry{
		Kind: port.Kind(e.Kind), Token: port.Address(e.Token), Who: port.Address(e.Who), Account: e.Account, Amount: e.Amount, Symbol: e.Symbol,
		Wardens: addresses[port.Address](e.Wardens), BlockNumber: e.BlockNumber, Time: e.Time,
	}
}

func addresses[To, From ~[common.AddressLength]byte](list []From) (converted []To) {
	for _, address := range list {
		converted = append(converted, To(address))
	}
	return converted
}

func word(kind string) abi.Argument { return abi.Argument{Type: must(abi.NewType(kind, "", nil))} }

var (
	entryForm  = abi.Arguments{word("bytes32"), ABI.Methods["refund"].Inputs[1]}
	digestForm = abi.Arguments{word("bytes32"), word("uint256"), word("address"), word("bytes32"), ABI.Methods["digest"].Inputs[0]}
)

// HashAfter extends the running hash of the entries.
func HashAfter(before common.Hash, e port.Entry) common.Hash {
	return crypto.Keccak256Hash(must(entryForm.Pack(before, entryOf(e))))
}

// Domain is what keeps one port's signatures from counting for another.
type Domain struct {
	EthereumID uint64
	Contract   port.Address
	Network    common.Hash
}

// Digest is what a warden signs.
func (d Domain) Digest(s Statement) common.Hash {
	tag := crypto.Keccak256Hash([]byte("harborline/port/1"))
	return crypto.Keccak256Hash(must(digestForm.Pack(tag, new(big.Int).SetUint64(d.EthereumID), d.Contract, d.Network, s)))
}

// Hash is a leaf's in its tree. It lays out the words of the contract's hashOf itself, since package abi would take most of a statement's time.
func (l Leaf) Hash(isExit bool) common.Hash {
	var words [7 * 32]byte
	end := func(word, bytes int) []byte { return words[32*(word+1)-bytes:] }
	if isExit {
		end(0, 1)[0] = 1
	}
	copy(end(1, 32), l.ID[:])
	binary.BigEndian.PutUint64(end(2, 8), l.Nth)
	copy(end(3, common.AddressLength), l.Token[:])
	copy(end(4, common.AddressLength), l.To[:])
	binary.BigEndian.PutUint64(end(5, 8), l.Amount)
	binary.BigEndian.PutUint64(end(6, 8), l.Tip)
	inner := crypto.Keccak256Hash(words[:])
	return crypto.Keccak256Hash(inner[:])
}

// Tree is a Merkle tree as OpenZeppelin's MerkleProof checks it. It has the leaves' hashes first, and then each level above.
type Tree [][]common.Hash

// NewTree moves a node without a sibling up unchanged.
func NewTree(leaves []Leaf, areExits bool) Tree {
	level := make([]common.Hash, len(leaves))
	for i, leaf := range leaves {
		level[i] = leaf.Hash(areExits)
	}
	tree := Tree{level}
	for len(level) > 1 {
		above := make([]common.Hash, 0, (len(level)+1)/2)
		for i := 0; i < len(level); i += 2 {
			switch a := level[i]; {
			case i+1 == len(level):
				above = append(above, a)
			case a.Cmp(level[i+1]) < 0:
				above = append(above, crypto.Keccak256Hash(a[:], level[i+1][:]))
			default:
				above = append(above, crypto.Keccak256Hash(level[i+1][:], a[:]))
			}
		}
		tree, level = append(tree, above), above
	}
	return tree
}

// Root is zero without leaves.
func (t Tree) Root() (root common.Hash) {
	if top := t[len(t)-1]; len(top) > 0 {
		root = top[0]
	}
	return root
}

// Proof is that of the leaf at an index.
func (t Tree) Proof(index int) (proof []common.Hash) {
	for _, level := range t {
		if index^1 < len(level) {
			proof = append(proof, level[index^1])
		}
		index /= 2
	}
	return proof
}
