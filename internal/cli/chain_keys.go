package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/authority"
	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/inherit"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/quirk"
	"harborline.example/harborline/internal/stall"
	"harborline.example/harborline/internal/wire"
)

// sourceOfKeys returns the chain that a new one inherits keys from, or nothing.
func (s *settings) sourceOfKeys(in *Invocation) (name string, err error) {
	if s.noKeys {
		return "", nil
	} else if err := cmp.Or(in.stale, in.old); err != nil { // the rules and the chains may have changed
		in.note("A new chain takes the replaced first keys of an older one, so the network must answer, also with --out.")
		return "", err
	} else if s.keysFrom != "" {
		id, err := in.chainID(s.keysFrom)
		if err == nil && in.client.Network().Chain(id).Options.EVM.ChainID != 0 {
			err = badInput("--keys-from: %s is an EVM chain, which has no keys to pass on", s.keysFrom)
		}
		return s.keysFrom, err
	}
	for id, n := client.ChainID(1), in.client.Network(); n.HasChain(id); id++ {
		if chain := n.Chain(id); chain.Options.EVM.ChainID == 0 && (name == "" || chain.Name == inherit.DefaultSource) {
			name = chain.Name
		}
	}
	return name, nil
}

// heirsFor returns the keys that a new chain inherits, and the chain that they come from.
func (s *settings) heirsFor(in *Invocation, name string) (heirs []authority.Heirs, source string, err error) {
	if source, err = s.sourceOfKeys(in); err != nil || source == "" {
		return nil, "", err
	}
	if quirk.Of(quirk.Under(in.client.Network().Rules())).NoHeirs {
		in.note("Under the network's present rules %s cannot inherit keys, so each first key owns its account there.", name)
		return nil, "", nil
	}
	if heirs, err = in.heirsOn(source); err != nil {
		in.note("A new chain takes the replaced first keys of %s, which could not be read. --keys-from names another chain.", source)
		return nil, "", err
	}
	return heirs, source, nil
}

// inheritKeys returns a new chain's genesis data with the keys that it inherits.
func (r *registration) inheritKeys(in *Invocation, name string, given []byte) ([]byte, error) {
	_, own, err := authority.CutHeirs(given)
	if err != nil {
		return nil, badInput("the genesis data: %w", err)
	}
	heirs, source, err := r.heirsFor(in, name)
	if err != nil {
		return nil, err
	}
	if r.inherited = (inheritance{From: r.keysFrom, None: r.noKeys}); len(heirs) > 0 {
		r.inherited = inheritance{From: source, Digest: digestOfHeirs(heirs)}
	}
	data := authority.WithHeirs(own, heirs)
	if len(own) < len(given) && !bytes.Equal(data, given) {
		return nil, badInput("the genesis data begins with inherited keys that are not those which %s would inherit now: remove its first line", name)
	} else if len(heirs) == 0 {
		return data, nil
	}
	in.note("Accounts that take their keys from %s: %d, in up to %s of state.", source, len(heirs), humanize.IBytes(inherit.StateBytes(heirs)))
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

// inheritance is what a registration's file says of the keys in its genesis data. The zero value says that the default source had none.
// So a file that release 0.4.0 wrote is checked too.
type inheritance struct {
	From   string      `json:"from,omitempty"`
	None   bool        `json:"none,omitempty"`
	Digest client.Hash `json:"digest,omitzero"`
}

func digestOfHeirs(heirs []authority.Heirs) client.Hash {
	if len(heirs) == 0 {
		return client.Hash{}
	}
	return wire.ChainGenesisDigest(authority.WithHeirs(nil, heirs))
}

// withStaleKeysFlag keeps strangers from stopping every registration that takes time to sign, by replacing free accounts' keys.
func withStaleKeysFlag(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Bool("stale-keys", false, "register a chain though keys that were replaced since --out still own their accounts there")
	return cmd
}

// checkStillInherited guards a registration that was written a while ago. Its signatures cover the keys, so it cannot be mended.
func (in *Invocation) checkStillInherited(c *wire.Change, written inheritance) error {
	stale, _ := in.cmd.Flags().GetBool("stale-keys") // not every "submit" has the flag
	if stale || !c.OfChain() || c.Revision != 0 || c.Chain.App == evmApp || in.client.Network().Admitted(c) != 0 {
		return nil
	}
	heirs, source, err := (&settings{keysFrom: written.From, noKeys: written.None}).heirsFor(in, c.Chain.Name)
	if err == nil && digestOfHeirs(heirs) != written.Digest {
		return refusedChange("the keys that %q inherits have changed on %s since this file was written, so it is not sent\n"+
			`Run "chain register" again. With --stale-keys, the keys that were replaced since then own their accounts on the new chain.`,
			c.Chain.Name, source)
	}
	return err
}

// makeRoomForHeirs raises a stated limit by the keys that genesis data inherits, since anyone can add to those. The default limit
// grows with them by itself.
func makeRoomForHeirs(in *Invocation, chain *wire.Chain, data []byte) {
	if heirs, _, _ := authority.CutHeirs(data); len(heirs) > 0 && chain.StateLimit != 0 { // inheritKeys has checked the data
		chain.StateLimit = min(chain.StateLimit+inherit.StateBytes(heirs), wire.MaxStateLimit)
		in.note("With the inherited keys, its limit on state is %s.", humanize.IBytes(chain.StateLimit))
	}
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
	changed, through, err := in.accountsWithChangedKeys(chain, counted.Slot)
	if err != nil {
		return nil, err
	}
	const perRead = 16
	for accounts := range slices.Chunk(changed, perRead) {
		var queries []client.Query
		for _, account := range accounts {
			queries = append(queries, client.Query{Chain: chain, Name: app.KeysQuery, Args: app.KeyHolder{Account: account}})
		}
		listed, err := in.client.Read(in.ctx, client.ReadOptions{AtLeast: max(counted.Slot, through)}, queries...)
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

// accountsInGenesis returns those whose keys a chain has itself inherited.
func (in *Invocation) accountsInGenesis(chain string) (map[app.Account]bool, error) {
	n := in.client.Network().Clone()
	id, _ := n.ChainNamed(chain)
	data, local := layout.FindChainGenesis(home(in), n, id)
	if !local || wire.ChainGenesisDigest(data) != n.Chain(id).Genesis {
		var err error
		if data, err = in.fetchGenesisData(n, id); err != nil {
			return nil, err
		}
	}
	list, _, err := authority.CutHeirs(data)
	found := map[app.Account]bool{}
	for _, heirs := range list {
		found[heirs.Account] = true
	}
	return found, err
}

// accountsWithChangedKeys searches a chain's genesis data, and its history past a slot, since it cannot list its accounts.
// The timeout counts for each span.
func (in *Invocation) accountsWithChangedKeys(chain string, until client.Slot) (_ []app.Account, through client.Slot, _ error) {
	found, err := in.accountsInGenesis(chain)
	if err != nil {
		return nil, 0, err
	}
	again := false
	for span, err := range stall.Follow(in.ctx, in.client, chain, "1", in.timeout) {
		if in.ctx.Err() != nil {
			break
		} else if err != nil {
			return nil, 0, err
		}
		for i := range span.Outcomes {
			if o := &span.Outcomes[i]; o.Method == app.SetKeysCall && o.Reason.Cause == client.Committed {
				found[o.Signer] = true
			}
		}
		if span.Until >= until && !again { // that can have taken hours, so a short pass follows
			again = true
			if until, err = in.client.Refresh(in.ctx); err != nil {
				return nil, 0, err
			}
		}
		if span.Until >= until {
			return slices.Collect(maps.Keys(found)), until, nil
		}
	}
	return nil, 0, in.ctx.Err()
}
