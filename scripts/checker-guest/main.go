// Checker-guest is the program of the checker's third-party chain, which no other chain trusts. It keeps entries of a
// chosen size, migrates them in version 2, and lets anyone mint value. With GUEST_LACKS_VERSION_2 set, it is the program
// from before that version.
package main

import (
	"os"
	"strconv"
	"strings"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/executor"
)

var (
	oldEntries = app.NewTable[uint64, string]("old_entry")
	newEntries = app.NewTable[uint64, string]("new_entry")
)

// entries names a run of keys, and for put their new size. A size of 0 deletes them.
type entries struct {
	Key   uint64 `json:"key"`
	Count uint64 `json:"count"`
	Size  int    `json:"size"`
}

// found is the total size of some entries, and the version that added it up.
type found struct {
	Size    int    `json:"size"`
	Version uint32 `json:"version"`
}

// plan sets one entry at a time, in milliseconds. It replaces any plan for its key, and without a time takes that back.
type plan struct {
	Key  uint64 `json:"key"`
	Size int    `json:"size"`
	At   int64  `json:"at"`
}

type rung struct {
	Plan   plan `json:"plan"`
	Before int  `json:"before"`
}

func declarePlans(a *app.Application, table app.Table[uint64, string]) {
	app.Call(a, "plan", "Has an entry set later.", func(ctx *app.Context, p plan) (_ app.None, err error) {
		if name := strconv.FormatUint(p.Key, 10); p.At == 0 {
			ctx.Unschedule(name)
		} else {
			err = ctx.Schedule(name, time.UnixMilli(p.At), "ring", p)
		}
		return app.None{}, err
	})
	app.Scheduled(a, "ring", "Sets an entry, and emits its size before.", func(ctx *app.Context, p plan) error {
		before, _ := table.Get(ctx, p.Key)
		table.Set(ctx, p.Key, strings.Repeat("x", p.Size))
		ctx.Emit("rang", rung{p, len(before)})
		return nil
	})
}

type minting struct {
	Amount uint64 `json:"amount"`
	bank.Flow
}

func newApp(version uint32) *app.Application {
	a := bank.New("guest", version, bank.Extension{})
	table := oldEntries
	if version == 2 {
		table = newEntries
		app.MigrateTable(a, oldEntries, func(ctx *app.Context, key uint64, value string) error {
			newEntries.Set(ctx, key, value)
			oldEntries.Delete(ctx, key)
			return nil
		})
	}
	app.Call(a, "put", "Sets entries, and returns their size before.", func(ctx *app.Context, e entries) (found, error) {
		before := found{Version: version}
		for key := e.Key; key < e.Key+e.Count; key++ {
			value, _ := table.Get(ctx, key)
			before.Size += len(value)
			if e.Size == 0 {
				table.Delete(ctx, key)
			} else {
				table.Set(ctx, key, strings.Repeat("x", e.Size))
			}
		}
		return before, nil
	})
	app.Query(a, "entries", "Returns the size of entries.", func(view *app.View, e entries) (found, error) {
		sum := found{Version: version}
		for key := e.Key; key < e.Key+e.Count; key++ {
			value, _ := table.Get(view, key)
			sum.Size += len(value)
		}
		return sum, nil
	})
	declarePlans(a, table)
	bank.Call(a, "mint", "Makes value from nothing.", func(ctx *app.Context, m minting) (app.None, error) {
		return app.None{}, bank.Balances.Add(ctx, ctx.Signer(), m.Amount)
	})
	return a
}

func main() {
	var later []*app.Application
	if os.Getenv("GUEST_LACKS_VERSION_2") == "" {
		later = append(later, newApp(2))
	}
	executor.Main(newApp(1), later...)
}
