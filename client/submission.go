package client

import (
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// Submission is a Draft in its canonical form. Its id never changes. It may be sent any number of
// times, through any gateways: it takes effect at most once.
type Submission struct {
	network *Network
	body    wire.Submission
	id      ID
	encoded []byte // with the signatures that were made elsewhere
	signing
	// abroad is set once the same id may exist outside this value, where others can complete it and have it ordered.
	abroad atomic.Bool
	// calls counts the calls of Send that have not been turned away.
	calls atomic.Int32
	// sent is set once a client has sent it, and sentHere until one of its positions changes.
	sent, sentHere atomic.Bool
	forOthers      atomic.Bool
	// lastClient is the one that has last been given it to send in order.
	lastClient atomic.Pointer[dispatcher]
	// lineNumber is that of its last request that joined a client's lines.
	lineNumber atomic.Uint64
}

// ParseSubmission reads what Submission.Bytes returned, for instance to co-sign it. It keeps data.
func ParseSubmission(n *Network, data []byte) (*Submission, error) {
	if err := checkSize(data); err != nil {
		return nil, err
	}
	s := &Submission{network: n, encoded: data}
	if err := codec.Borrow(data, &s.body); err != nil {
		return nil, badSubmission(err)
	}
	if err := s.body.Check(n); err != nil {
		return nil, badSubmission(err)
	}
	if s.body.Header.Network != n.SigningID() && len(s.Unsigned()) > 0 {
		return nil, newError(CodeWrongNetwork, "the submission is for the real network, so it cannot be signed in a drill")
	}
	s.id = s.body.Header.ID()
	s.abroad.Store(true)
	return s, nil
}

func checkSize(encoded []byte) *Error {
	if err := wire.CheckSize(encoded); err != nil {
		return newError(CodeTooLarge, "%v", err)
	}
	return nil
}

func (s *Submission) encode() error {
	const headerRoom, legRoom, messageRoom = 72, 144, 8
	size := headerRoom
	for _, leg := range s.body.Legs {
		size += legRoom + len(leg.Method) + len(leg.Args) + len(leg.Memo)
	}
	for _, m := range s.body.Header.Messages {
		size += messageRoom + len(m.Data)
	}
	s.encoded = codec.Append(make([]byte, 0, size), &s.body)
	if err := checkSize(s.encoded); err != nil {
		return err
	}
	// Decoding again makes the body alias the encoding, so that the caller may reuse the Draft's buffers.
	s.body = wire.Submission{}
	return codec.Borrow(s.encoded, &s.body)
}

// AddSignature takes a signature of the Challenge that was made elsewhere. One of the bare ID serves too, and states no order.
func (s *Submission) AddSignature(signer PublicKey, signature Signature) error {
	return s.addSignature(&wire.Leg{Signer: signer, Signature: signature})
}

// Unsigned lists the signers who have yet to sign.
func (s *Submission) Unsigned() (signers []PublicKey) {
	legs := s.unsignedLegs()
	for i := range s.body.Legs {
		if signer := s.body.Legs[i].Signer; legs&(1<<i) != 0 && !slices.Contains(signers, signer) {
			signers = append(signers, signer)
		}
	}
	return signers
}

func (s *Submission) unsignedLegs() (legs legSet) {
	for i := range s.body.Legs {
		leg := &s.body.Legs[i]
		if (leg.Signature == Signature{} || s.passed.Load()&(1<<i) != 0) && !s.hasKeyOf(leg.Signer) {
			legs |= 1 << i
		}
	}
	return legs
}

// ID names the submission. Signing does not change it.
func (s *Submission) ID() ID { return s.id }

// Draft shows all that a signature agrees to. Each leg's Args is a json.RawMessage. Building it gives the same id, so the
// submission then counts as having left this process.
func (s *Submission) Draft() Draft {
	s.abroad.Store(true)
	h := &s.body.Header
	name := func(id ChainID) string { return s.network.Chain(id).Name }
	d := Draft{Decider: s.decider(), Expiry: givenTime(h.Expiry), Salt: h.Salt, ZeroSalt: h.Salt == [8]byte{}}
	if h.NotBefore != 0 {
		d.NotBefore = givenTime(h.NotBefore)
	}
	for i, leg := range s.body.Legs {
		d.Legs = append(d.Legs, Leg{
			Chain: name(h.Legs[i].Chain), Method: leg.Method, Args: json.RawMessage(leg.Args),
			Memo: leg.Memo, Signer: leg.Signer,
		})
		if leg.Account != nil {
			d.Legs[i].Account = *leg.Account
		}
		for _, call := range leg.MoreCalls {
			d.Legs[i].Then = append(d.Legs[i].Then, Call{call.Method, json.RawMessage(call.Args)})
		}
	}
	for _, m := range h.Messages {
		d.Messages = append(d.Messages, Message{From: name(m.From), To: name(m.To), Data: m.Data})
	}
	for _, a := range h.Amounts {
		d.Amounts = append(d.Amounts, Amount{Name: a.Name, Setter: name(a.Setter), Min: a.Min, Max: a.Max})
	}
	return d
}

// givenTime never returns the zero time, for which Build would put a default. Build drops the nanosecond.
func givenTime(t wire.Time) time.Time {
	if t.Std().IsZero() {
		return t.Std().Add(time.Nanosecond)
	}
	return t.Std()
}

func (s *Submission) decider() string {
	if s.body.Header.Decider == 0 {
		return NoDecider
	}
	return s.network.Chain(s.body.Header.Decider).Name
}
