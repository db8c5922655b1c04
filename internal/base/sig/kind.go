package sig

// Kind is the way in which a user signs. Nodes, admins, owners and sponsors always use Ed25519.
type Kind uint8

// The kinds of signer.
const (
	Ed25519  Kind = iota
	Ethereum      // secp256k1, as a wallet signs typed data
	Passkey       // P-256, as a WebAuthn authenticator signs a challenge
)

// A signer of any kind has 32 bytes, which say its kind. Unless it is an Ed25519 key, it is 20 bytes of its key's hash
// and then a tag. Finding an Ed25519 key that ends in a tag takes 2^96 tries, and such a key could sign nothing.
// The tag comes last because indexes and people tell signers apart by their first bytes.
const (
	addressBytes = 20
	ethereumTag  = "\xee\xee\xee\xee\xee\xee\xee\xee\xee\xee\xee\xee"
	passkeyTag   = "\xcc\xcc\xcc\xcc\xcc\xcc\xcc\xcc\xcc\xcc\xcc\xcc"
)

// KindOf returns the kind that a signer's bytes state.
func KindOf(signer *PublicKey) Kind {
	switch string(signer[addressBytes:]) {
	case ethereumTag:
		return Ethereum
	case passkeyTag:
		return Passkey
	}
	return Ed25519
}

// Weight is about how many Ed25519 signatures of a Batch take as long to check as one signature of this kind.
func (k Kind) Weight() int { return [...]int{Ed25519: 1, Ethereum: 10, Passkey: 5}[k] }

func (k Kind) String() string { return [...]string{"ed25519", "ethereum", "passkey"}[k] }

func tagged(address []byte, tag string) (signer PublicKey) {
	copy(signer[:addressBytes], address)
	copy(signer[addressBytes:], tag)
	return signer
}
