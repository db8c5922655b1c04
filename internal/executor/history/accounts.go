package history

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"iter"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// The index has an entry for each account and each page that names it. The entry holds the page's key in place of a
// position in the log. So an account's entries are in the chain's order, and are the same on every executor.

// quotedAccountBytes is the length of an account as a JSON string.
const quotedAccountBytes = 2*len(sig.PublicKey{}) + len(`""`)

// keyOfAccount needs only the account's first eight bytes.
func keyOfAccount(start []byte) key { return key(binary.BigEndian.Uint64(start)>>2) | firstAccountKey }

// accountsIn returns the keys of a page's signers, and of all that looks like an account in its events.
func accountsIn(outcomes wire.Outcomes, calls wire.Calls) (keys []key) {
	count := len(calls)
	for i := range outcomes {
		count += len(outcomes[i].Events) // most name one account
	}
	keys = slices.Grow(keys, count)
	for i := range calls {
		keys = append(keys, keyOfAccount(calls[i].Signer[:]))
	}
	for i := range outcomes {
		for _, event := range outcomes[i].Events {
			keys = appendAccounts(keys, event.Data)
		}
	}
	return keys
}

func appendAccounts(keys []key, data []byte) []key {
	var start [8]byte
	for i := 0; i+quotedAccountBytes <= len(data); i++ {
		if data[i] != '"' || data[i+quotedAccountBytes-1] != '"' {
			continue
		}
		if _, err := hex.Decode(start[:], data[i+1:][:2*len(start)]); err == nil {
			keys = append(keys, keyOfAccount(start[:]))
		}
	}
	return keys
}

func appendAccountEntries(entries []entry, accounts []key, page key) []entry {
	for _, k := range accounts {
		entries = append(entries, entry{k, disklog.Position(page)})
	}
	return entries
}

// pagesOf yields the keys of the saved pages that have an account's key, from a page on. The step is 1 or -1. It turns to an archived
// table only once it comes to that table's pages, and then to as many more as it has needed so far.
func (x index) pagesOf(account, from key, step int) iter.Seq[key] {
	return func(yield func(key) bool) {
		next, open := from, x
		var closed []*cursor
		open.cursors, closed = x.split(step)
		closed = slices.DeleteFunc(closed, func(c *cursor) bool { return cmp.Compare(from, c.edge(-step)) == step })
		for count := 1; ; count *= 2 {
			for e := range open.entries(entry{account, disklog.Position(next - key(min(step, 0)))}, step) {
				page := key(e.at)
				if e.key != account || (len(closed) > 0 && cmp.Compare(closed[0].edge(step), page) != step) {
					break
				}
				if page != next-key(step) && !yield(page) { // a page has two entries if it was stored twice
					return
				}
				next = page + key(step)
			}
			if _, err := open.failure(); err != nil || len(closed) == 0 {
				return
			}
			count = min(count, len(closed))
			open.cursors, closed = append(open.cursors, closed[:count]...), closed[count:]
		}
	}
}
