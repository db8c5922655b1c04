package apptest

import (
	"fmt"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// Mode is how a leg holds a key.
//
// Its definition:
//
//	type Mode uint8
type Mode = resolve.Mode

// The modes of a hold.
const (
	Read      = resolve.Read      // shared with other reads; writes, Add and Take wait
	Count     = resolve.Count     // shared with other uses of Add and Take; legs' reads and writes wait
	Exclusive = resolve.Exclusive // transactions wait, and so do legs unless they can join it in a group
)

// Hold is a key that a leg held until its bundle resolved.
//
// Its definition:
//
//	type Hold struct {
//		Key  string
//		Mode Mode
//	}
type Hold = resolve.Hold

// HotKey is a key on which the bundles of different signers would queue, a few for each round of reports.
type HotKey struct {
	Chain  *Chain
	Key    string
	Method string // one that held it
}

// String says what is wrong and what to do.
func (h HotKey) String() string {
	key := fmt.Sprintf("%q", h.Key)
	if table, rest, ok := strings.Cut(h.Key, "/"); ok {
		key = fmt.Sprintf("%s/%x", table, rest)
	}
	return fmt.Sprintf("%s: %s holds %s against other signers' bundles. Make it a counter that legs only Add to and "+
		"Take from, split it into a key for each signer, or let this chain's leg decide.", h.Chain.Name, h.Method, key)
}

type keyUse struct {
	HotKey
	signer app.Account
	mode   Mode
}

func (c *Chain) holds(id wire.ID, leg *wire.Leg) []Hold {
	holds := c.replicas[0].core.Holds(id)
	for _, hold := range holds {
		c.net.uses = append(c.net.uses, keyUse{HotKey{c, hold.Key, leg.Method}, leg.ActsFor(), hold.Mode})
	}
	return holds
}

// HotKeys lists the keys that the bundles so far have held for different signers, in modes that cannot share.
// Run the same bundle as two users, and require the list to be empty.
func (n *Network) HotKeys() (hot []HotKey) {
	type summary struct {
		first                     keyUse
		shared, conflicts, listed bool
	}
	keys := map[HotKey]*summary{}
	for _, use := range n.uses {
		key := HotKey{Chain: use.Chain, Key: use.Key}
		if keys[key] == nil {
			keys[key] = &summary{first: use}
		}
		s := keys[key]
		s.shared = s.shared || use.signer != s.first.signer
		s.conflicts = s.conflicts || use.mode == Exclusive || use.mode != s.first.mode
		if s.shared && s.conflicts && !s.listed {
			hot, s.listed = append(hot, use.HotKey), true
		}
	}
	return hot
}
