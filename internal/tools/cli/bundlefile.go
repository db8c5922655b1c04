package cli

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/tomlfile"
)

// bundleFile is a submission as people write it.
type bundleFile struct {
	Signer  string       `json:"signer" toml:"signer"`
	Account string       `json:"account" toml:"account"`
	Decider string       `json:"decider" toml:"decider"`
	Legs    []fileLeg    `json:"legs" toml:"legs"`
	Amounts []fileAmount `json:"amounts" toml:"amounts"`
	// Messages are found by a dry run if the key is missing.
	Messages *[]fileMessage `json:"messages" toml:"messages"`
}

type fileLeg struct {
	Chain   string     `json:"chain" toml:"chain"`
	Call    string     `json:"call" toml:"call"`
	Args    any        `json:"args" toml:"args"`
	Signer  string     `json:"signer" toml:"signer"`
	Memo    string     `json:"memo" toml:"memo"`
	Account string     `json:"account" toml:"account"`
	Then    []fileCall `json:"then" toml:"then"`
}

type fileCall struct {
	Call string `json:"call" toml:"call"`
	Args any    `json:"args" toml:"args"`
}

type fileAmount struct {
	Name   string  `json:"name" toml:"name"`
	Setter string  `json:"setter" toml:"setter"`
	Min    *uint64 `json:"min" toml:"min"`
	Max    *uint64 `json:"max" toml:"max"`
}

type fileMessage struct {
	From string `json:"from" toml:"from"`
	To   string `json:"to" toml:"to"`
	Text string `json:"text,omitempty" toml:"text"`
	Hex  string `json:"hex,omitempty" toml:"hex"`
}

// parseBundleFile goes by the extension, or else by the first character: no TOML starts with a brace.
func parseBundleFile(path string, text []byte) (*bundleFile, error) {
	file, written := new(bundleFile), map[string]any{}
	if strings.EqualFold(filepath.Ext(path), ".json") || bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		if bytes.Contains(text, []byte(`"submission"`)) && decodeJSON(path, text, new(signedFile)) == nil {
			return nil, badInput("%s is already built: use show, sign or send", path)
		}
		if err := cmp.Or(decodeJSON(path, text, file), decodeJSON(path, text, &written)); err != nil {
			return nil, err
		}
	} else if err := cmp.Or(tomlfile.Decode(path, text, file), tomlfile.CheckFloats(path, text),
		tomlfile.Decode(path, text, &written)); err != nil {
		return nil, badInput("%w", err)
	}
	if key := emptyName(written); key != "" {
		return nil, badInput("%s: a %s is empty: name one, or leave the key out", path, key)
	}
	if len(file.Legs) == 0 || len(file.Legs) > client.MaxLegs {
		return nil, badInput("%s has %d legs, and must have from 1 to %d", path, len(file.Legs), client.MaxLegs)
	}
	for i, leg := range file.Legs {
		if leg.Chain == "" || leg.Call == "" {
			return nil, badInput("%s: leg %d needs a chain and a call", path, i+1)
		}
	}
	return file, nil
}

// emptyName returns the key of a signer, account or decider that is empty or null, in a file or its legs. Decoding cannot tell
// that from a missing one, so a default would be signed in its place.
func emptyName(written any) string {
	inner, _ := written.([]any)
	table, _ := written.(map[string]any)
	for key, value := range table {
		switch key = strings.ToLower(strings.ToUpper(key)); {
		case key == "legs":
			inner = append(inner, value)
		case (key == "signer" || key == "account" || key == "decider") && (value == nil || value == ""):
			return key
		}
	}
	for _, item := range inner {
		if key := emptyName(item); key != "" {
			return key
		}
	}
	return ""
}

// applyAccount gives the file's account to the legs of the file's signer that name none. It compares keys, since one key
// can be written in several ways.
func (in *Invocation) applyAccount(file *bundleFile, legs []client.Leg) error {
	if file.Account == "" {
		return nil
	}
	account, err := in.keys.account(file.Account)
	if err != nil {
		return fmt.Errorf("the account: %w", err)
	}
	var signer client.PublicKey
	if file.Signer != "" {
		if signer, err = in.keys.account(file.Signer); err != nil {
			return fmt.Errorf("the signer for the account %s: %w", file.Account, err)
		}
	}
	for i := range legs {
		if legs[i].Signer == signer && file.Legs[i].Account == "" {
			legs[i].Account = account
		}
	}
	if !slices.ContainsFunc(legs, func(leg client.Leg) bool { return leg.Account == account }) {
		return badInput("the account %s applies to no leg: name the key that acts for it with --from, or give a leg that account", file.Account)
	}
	return nil
}

// draft looks up a file's names, and holds its arguments to what each chain says of its calls.
func (in *Invocation) draft(file *bundleFile) (d client.Draft, err error) {
	var chains []string
	for _, leg := range file.Legs {
		chains = append(chains, leg.Chain)
	}
	if err := in.describe(chains...); err != nil {
		return d, err
	}
	d.Decider, d.Legs = file.Decider, make([]client.Leg, len(file.Legs))
	for i, leg := range file.Legs {
		signer := cmp.Or(leg.Signer, file.Signer)
		if signer == "" {
			return d, badInput("nobody signs the call on %s: give --from with one of %s",
				leg.Chain, someOf(in.keys.names()))
		}
		d.Legs[i] = client.Leg{Chain: leg.Chain, Method: leg.Call, Memo: []byte(leg.Memo)}
		if d.Legs[i].Signer, err = in.keys.account(signer); err != nil {
			return d, fmt.Errorf("the signer on %s: %w", leg.Chain, err)
		}
		if d.Legs[i].Args, err = in.argsFor(leg.Chain, leg.Call, in.described[leg.Chain].Calls, leg.Args); err != nil {
			return d, err
		}
		if d.Legs[i].Account, err = in.keys.account(cmp.Or(leg.Account, signer)); err != nil {
			return d, fmt.Errorf("the account on %s: %w", leg.Chain, err)
		}
		for _, call := range leg.Then {
			args, err := in.argsFor(leg.Chain, call.Call, in.described[leg.Chain].Calls, call.Args)
			if err != nil {
				return d, err
			}
			d.Legs[i].Then = append(d.Legs[i].Then, client.Call{Method: call.Call, Args: args})
		}
	}
	if err := in.applyAccount(file, d.Legs); err != nil {
		return d, err
	}
	for _, a := range file.Amounts {
		if a.Min == nil || a.Max == nil {
			return d, badInput("the open amount %q needs a min and a max: they are all that its signers agree to", a.Name)
		}
		d.Amounts = append(d.Amounts, client.Amount{Name: a.Name, Setter: a.Setter, Min: *a.Min, Max: *a.Max})
	}
	if file.Messages == nil {
		return d, nil
	}
	d.Messages = []client.Message{}
	for i, m := range *file.Messages {
		data, err := hex.DecodeString(m.Hex)
		if err != nil || (m.Hex != "" && m.Text != "") {
			return d, badInput("message %d needs either text, or hex with two digits for each byte", i+1)
		}
		d.Messages = append(d.Messages, client.Message{From: m.From, To: m.To, Data: append(data, m.Text...)})
	}
	return d, nil
}
