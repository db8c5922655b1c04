package wire

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"unicode/utf8"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/sig/eip712"
)

// An Ethereum wallet signs a submission as the typed data of EIP-712, and so shows all its legs. The header of such a
// submission lists each leg by its EIP-712 hash, so a chain needs no leg but its own to check the signature.
//
// The domain's salt is the network's id. It has no chainId, which a wallet would compare with its active chain.
var (
	typedDomain  = eip712.NewType("EIP712Domain(string name,string version,bytes32 salt)")
	typedCall    = eip712.NewType("Call(string method,string args,bytes data)")
	typedMessage = eip712.NewType("Message(uint32 from,uint32 to,string text,bytes data)")
	typedAmount  = eip712.NewType("Amount(string name,uint32 setter,uint64 min,uint64 max)")
	typedLeg     = eip712.NewType(
		"Leg(string chain,uint32 chainNumber,bytes32 signer,bytes account,Call[] calls,bytes memo)", typedCall)
	typedSubmission = eip712.NewType("Submission(Leg[] legs,Message[] messages,Amount[] amounts,uint32 decider,"+
		"uint64 notBefore,uint64 expiry,uint64 lane,uint32 number,bytes32 id)", typedLeg, typedMessage, typedAmount)
)

// textOrData returns bytes as text if a wallet can show them so, and otherwise as data.
func textOrData(b []byte) (text string, data []byte) {
	isControl := func(c byte) bool { return c < ' ' && c != '\t' && c != '\n' && c != '\r' }
	if utf8.Valid(b) && !slices.ContainsFunc(b, isControl) {
		return string(b), nil
	}
	return "", b
}

// typed needs a chain that the network has. A chain's name never changes.
func (l *Leg) typed(n *Network, chain ChainID) eip712.Struct {
	var calls []any
	for _, call := range l.Calls() {
		text, data := textOrData(call.Args)
		calls = append(calls, typedCall.Of(call.Method, text, data))
	}
	var account []byte
	if l.Account != nil {
		account = l.Account[:]
	}
	return typedLeg.Of(n.Chain(chain).Name, uint64(chain), sig.Hash(l.Signer), account, calls, l.Memo)
}

// typedData is what the signer of l signs. The legs are typed, or else their digests.
func (h *Header) typedData(id ID, l *Leg, legs []any) eip712.Data {
	var messages, amounts []any
	for _, m := range h.Messages {
		text, data := textOrData(m.Data)
		messages = append(messages, typedMessage.Of(uint64(m.From), uint64(m.To), text, data))
	}
	for _, a := range h.Amounts {
		amounts = append(amounts, typedAmount.Of(a.Name, uint64(a.Setter), a.Min, a.Max))
	}
	return eip712.Data{
		Domain: typedDomain.Of("Harborline", "1", h.Network),
		Message: typedSubmission.Of(legs, messages, amounts, uint64(h.Decider), uint64(h.NotBefore), uint64(h.Expiry),
			l.Lane, uint64(l.Number), id),
	}
}

func (h *Header) legDigests() (digests []any) {
	for _, ref := range h.Legs {
		digests = append(digests, ref.Digest)
	}
	return digests
}

// directionControls are Unicode's embeddings, overrides and isolates. Its marks, such as U+200F, do no more than a letter does.
const directionControls = "\u202a\u202b\u202c\u202d\u202e\u2066\u2067\u2068\u2069"

// TypedData is the JSON that the Ethereum wallet of one leg takes for eth_signTypedData_v4. The submission's chains must
// be the network's.
func (s *Submission) TypedData(n *Network, leg int) ([]byte, error) {
	var legs []any
	for i := range s.Legs {
		if slices.ContainsFunc(s.Legs[i].Calls(), func(c LegCall) bool { return !utf8.ValidString(c.Method) }) {
			return nil, fmt.Errorf("%w: a method of leg %d is not text, so no wallet can show it", ErrShape, i)
		}
		legs = append(legs, s.Legs[i].typed(n, s.Header.Legs[i].Chain))
	}
	data, err := json.Marshal(s.Header.typedData(s.Header.ID(), &s.Legs[leg], legs))
	if bytes.ContainsAny(data, directionControls) {
		return nil, fmt.Errorf("%w: it has a character that changes the direction of text, so a wallet would show it wrongly", ErrShape)
	}
	return data, err
}
