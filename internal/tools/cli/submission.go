package cli

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"harborline.example/harborline/client"
)

type legView struct {
	Chain   string            `json:"chain"`
	ChainID client.ChainID    `json:"chain_id"`
	Call    string            `json:"call"`
	Args    json.RawMessage   `json:"args,omitempty"`
	Memo    string            `json:"memo,omitempty"`
	Signer  client.PublicKey  `json:"signer"`
	Signed  bool              `json:"signed"`
	Account *client.PublicKey `json:"account,omitempty"`
	Then    []callView        `json:"then,omitempty"`
}

type callView struct {
	Call string          `json:"call"`
	Args json.RawMessage `json:"args,omitempty"`
}

// submissionView is all that a signature agrees to.
type submissionView struct {
	ID        client.ID          `json:"id"`
	Legs      []legView          `json:"legs"`
	Messages  []fileMessage      `json:"messages,omitempty"`
	Amounts   []fileAmount       `json:"amounts,omitempty"`
	Decider   string             `json:"decider,omitempty"`
	ValidFrom time.Time          `json:"valid_from"`
	Expiry    time.Time          `json:"expiry"`
	Unsigned  []client.PublicKey `json:"unsigned"`
}

func (in *Invocation) viewSubmission(s *client.Submission) submissionView {
	d := s.Draft()
	v := submissionView{
		ID: s.ID(), Messages: viewMessages(d.Messages), Unsigned: append([]client.PublicKey{}, s.Unsigned()...),
		ValidFrom: d.Expiry.Add(-in.client.Network().Params.Lifetime()).UTC(), Expiry: d.Expiry.UTC(),
	}
	if d.NotBefore.After(v.ValidFrom) {
		v.ValidFrom = d.NotBefore.UTC()
	}
	for _, a := range d.Amounts {
		v.Amounts = append(v.Amounts, fileAmount{a.Name, a.Setter, &a.Min, &a.Max})
	}
	if d.Decider != client.NoDecider {
		v.Decider = d.Decider
	}
	body := signedBody(s)
	for i, leg := range body.Legs {
		chain := d.Legs[i].Chain
		id, _ := in.chainID(chain)
		signed := body.Header.SignedBy(v.ID, &leg)
		v.Legs = append(v.Legs, legView{chain, id, leg.Method, rawJSON(leg.Args), string(leg.Memo), leg.Signer, signed, leg.Account, nil})
		for _, call := range leg.MoreCalls {
			v.Legs[i].Then = append(v.Legs[i].Then, callView{call.Method, rawJSON(call.Args)})
		}
	}
	return v
}

func (in *Invocation) writeSubmission(w io.Writer, v submissionView) {
	for _, leg := range v.Legs {
		state := "signed by"
		if !leg.Signed {
			state = "NOT YET signed by"
		}
		fmt.Fprintf(w, "%s (chain %d), %s %s", leg.Chain, leg.ChainID, state, in.keys.nameOf(leg.Signer))
		if leg.Account != nil {
			fmt.Fprintf(w, " for the account %s", in.keys.nameOf(*leg.Account))
		}
		if leg.Chain == v.Decider {
			fmt.Fprint(w, ", decides")
		}
		fmt.Fprintf(w, "\n  %s %s\n", safe(leg.Call), in.readable(leg.Args))
		for _, call := range leg.Then {
			fmt.Fprintf(w, "  %s %s\n", safe(call.Call), in.readable(call.Args))
		}
		if leg.Memo != "" {
			fmt.Fprintf(w, "  memo of %d bytes: %.200q\n", len(leg.Memo), leg.Memo)
		}
	}
	in.writeMessages(w, v.Messages)
	for _, a := range v.Amounts {
		fmt.Fprintf(w, "open amount %s: from %d to %d, set by %s\n", a.Name, *a.Min, *a.Max, a.Setter)
	}
	if client.Now(in.client.Network()).Before(v.ValidFrom) {
		fmt.Fprintf(w, "can be sent from %s\n", v.ValidFrom.Format(time.RFC3339))
	}
	fmt.Fprintf(w, "expiry %s\nid %s\n", v.Expiry.Format(time.RFC3339), v.ID)
}

// viewMessages gives messages in the form that a bundle file takes.
func viewMessages(messages []client.Message) (list []fileMessage) {
	for _, m := range messages {
		shown := fileMessage{From: m.From, To: m.To, Text: string(m.Data)}
		if !utf8.Valid(m.Data) || safe(shown.Text) != shown.Text {
			shown.Text, shown.Hex = "", hex.EncodeToString(m.Data)
		}
		list = append(list, shown)
	}
	return list
}

func (in *Invocation) writeMessages(w io.Writer, messages []fileMessage) {
	for _, m := range messages {
		if m.Hex != "" {
			m.Text = "hex " + m.Hex
		}
		fmt.Fprintf(w, "message from %s to %s: %s\n", m.From, m.To, in.keys.withNames(m.Text))
	}
}
