package app

import (
	"fmt"

	"harborline.example/harborline/internal/authority"
	"harborline.example/harborline/internal/quirk"
)

// countRetirements tells whoever registers a chain whether this one has keys to pass on.
func countRetirements(ctx *Context, _ None) (uint64, error) {
	count, _ := DecodeCounter(ctx.getOwn(authority.RetiredKey(nil)))
	return count, nil
}

// inheritKeys stores the keys that genesis data has from an older chain, and returns the application's part of the data.
func inheritKeys(ctx *Context, data []byte) ([]byte, error) {
	if quirk.Of(ctx).NoHeirs {
		return data, nil
	}
	list, rest, err := authority.CutHeirs(data)
	for _, heirs := range list {
		if err := storeHeirs(ctx, heirs); err != nil {
			return nil, fmt.Errorf("the inherited keys of %s: %w", heirs.Account, err)
		}
	}
	return rest, err
}

func storeHeirs(ctx *Context, heirs authority.Heirs) error {
	var grants []Grant
	for _, key := range heirs.Owners {
		grants = append(grants, Grant{Key: key, Role: OwnerKey})
	}
	for _, key := range heirs.Recovery {
		grants = append(grants, Grant{Key: key, Role: RecoveryKey})
	}
	before, e := ctx.keysOf(heirs.Account), keyEdit{ctx: ctx}
	for _, g := range grants {
		if err := e.add(g); err != nil {
			return err
		}
	}
	return e.store(heirs.Account, &before, false)
}
