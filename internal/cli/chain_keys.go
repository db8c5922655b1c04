package cli

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/authority"
	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/inherit"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/quirk"
	"harborline.example/harborline/internal/wire"
)

// sourceOfKeys returns the chain that a new one inherits keys from, or nothing.
func (s *settings) sourceOfKeys(in *Invocation) (name string, err error) {
	if s.noKeys {
		return "", nil
	} else if s.keysFrom != "" {
		_, err = in.chainID(s.keysFrom)
		return s.keysFrom, err
	}
	for id, n := client.ChainID(1), in.client.Network(); n.HasChain(id); id++ {
		if chain := n.Chain(id); chain.Options.EVM.ChainID == 0 && (name == "" || chain.Name == inherit.DefaultSource) {
			name = chain.Name
		}
	}
	return name, nil
}

// inheritKeys returns a new chain's genesis data with the keys that it inherits. Data that has some already stays as it is.
func (r *registration) inheritKeys(in *Invocation, name string, data []byte) ([]byte, error) {
	source, err := r.sourceOfKeys(in)
	if given, _, _ := authority.CutHeirs(data); err != nil || source == "" || len(given) > 0 {
		return data, err
	}
	if quirk.Of(quirk.Under(in.client.Network().Rules())).NoHeirs {
		in.note("Under the network's present rules %s cannot inherit keys, so each first key owns its account there.", name)
		return data, nil
	}
	heirs, err := in.heirsOn(source)
	if err != nil {
		in.note("A new chain takes the replaced first keys of %s, which could not be read. --keys-from names another chain.", source)
	}
	if err != nil || len(heirs) == 0 {
		return data, err
	}
	data = authority.WithHeirs(data, heirs)
	in.note("Accounts that take their keys from %s: %d.", source, len(heirs))
	if !slices.ContainsFunc(r.executors, func(e string) bool { return !makesFolder(e) }) {
		return data, nil
	}
	// The digest in its name keeps a second try from replacing the data of a first that was registered.
	folder, digest := layout.ChainDir(home(in), name), wire.ChainGenesisDigest(data)
	path := filepath.Join(folder, fmt.Sprintf("%s-%x", layout.ChainGenesisFile, digest[:8]))
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return nil, err
	}
	in.note("They are part of the genesis data. Copy %s over each executor's %s before it starts.", path, layout.ChainGenesisFile)
	return data, durable.WriteFile(path, data, 0o644)
}

// heirsOn reads the keys of the accounts whose first key a chain has retired. All that it reads is verified.
func (in *Invocation) heirsOn(chain string) (heirs []authority.Heirs, _ error) {
	newest, err := in.client.Refresh(in.ctx)
	if err != nil {
		return nil, err
	}
	var retirements uint64
	counted, err := in.client.Read(in.ctx, client.ReadOptions{AtLeast: newest}, client.Query{Chain: chain, Name: authority.RetirementsQuery})
	if err == nil {
		err = counted.Readings[0].Decode(&retirements)
	}
	if err != nil || retirements == 0 {
		return nil, err
	}
	in.note("Reading the history of %s for its changes of keys.", chain)
	changed, err := in.accountsWithChangedKeys(chain, counted.Slot)
	if err != nil {
		return nil, err
	}
	const perRead = 16
	for accounts := range slices.Chunk(changed, perRead) {
		var queries []client.Query
		for _, account := range accounts {
			queries = append(queries, client.Query{Chain: chain, Name: app.KeysQuery, Args: app.KeyHolder{Account: account}})
		}
		listed, err := in.client.Read(in.ctx, client.ReadOptions{AtLeast: counted.Slot}, queries...)
		if err != nil {
			return nil, err
		}
		for i, account := range accounts {
			var grants []app.Grant
			if err := listed.Readings[i].Decode(&grants); err != nil {
				return nil, err
			}
			heirs = inherit.Append(heirs, account, grants)
		}
	}
	return heirs, nil
}

// accountsWithChangedKeys searches history up to a slot, since a chain cannot list its accounts. The timeout counts for each span.
func (in *Invocation) accountsWithChangedKeys(chain string, until client.Slot) ([]app.Account, error) {
	ctx, cancel := context.WithCancel(in.ctx)
	defer cancel()
	stalled := time.AfterFunc(in.timeout, cancel)
	defer stalled.Stop()
	found := map[app.Account]bool{}
	for span, err := range in.client.Follow(ctx, chain, "1") {
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return nil, err
		}
		for i := range span.Outcomes {
			if o := &span.Outcomes[i]; o.Method == app.SetKeysCall && o.Reason.Cause == client.Committed {
				found[o.Signer] = true
			}
		}
		if span.Until >= until {
			return slices.Collect(maps.Keys(found)), nil
		}
		stalled.Reset(in.timeout)
	}
	if err := in.ctx.Err(); err != nil {
		return nil, err
	}
	return nil, &client.Error{Code: client.CodeUnavailable, Message: "no gateway gives the history of " + chain}
}
