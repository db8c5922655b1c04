// Command long-migration times a migration that moves a table, on a whole network of processes that has nothing else to do. It reads
// entries meanwhile, and checks each answer.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/executor"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet"
)

const name = "loans"

type loan struct{ Debt, Rate uint64 }

func accountOf(number uint64) app.Account {
	return app.Account{byte(number), byte(number >> 8), byte(number >> 16), byte(number >> 24)}
}

func versions() (first, second *app.Application) {
	debts, loans := app.NewTable[app.Account, uint64]("debt"), app.NewTable[app.Account, loan]("loan")
	first, second = app.New(name, 1), app.New(name, 2)
	first.Genesis(func(ctx *app.Context, data []byte) error {
		entries, err := strconv.ParseUint(string(data), 10, 32)
		for number := range entries {
			debts.Set(ctx, accountOf(number), number)
		}
		return err
	})
	app.Query(first, "loan", "Returns a loan.", func(view *app.View, number uint64) (l loan, _ error) {
		l.Debt, _ = debts.Get(view, accountOf(number))
		return l, nil
	})
	app.MigrateTable(second, debts, func(ctx *app.Context, account app.Account, debt uint64) error {
		debts.Delete(ctx, account)
		loans.Set(ctx, account, loan{debt, 5})
		return nil
	})
	app.Query(second, "loan", "Returns a loan.", func(view *app.View, number uint64) (loan, error) {
		l, _ := loans.Get(view, accountOf(number))
		return l, nil
	})
	return first, second
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// awaitMigrating returns when the chain's status has come to say so, or no longer does.
func awaitMigrating(c *client.Client, migrating bool) time.Time {
	for (must(c.Status(context.Background())).Chains[0].Migration != nil) != migrating {
		time.Sleep(50 * time.Millisecond)
	}
	return time.Now()
}

// read goes on until the context ends, and returns how long each read took.
func read(ctx context.Context, c *client.Client, entries uint64) (times []time.Duration) {
	for rate := uint64(0); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		var l loan
		number, began := rand.Uint64N(entries), time.Now()
		snapshot := must(c.Read(context.Background(), client.ReadOptions{}, client.Query{Chain: name, Name: "loan", Args: number}))
		if check(snapshot.Readings[0].Decode(&l)); l.Debt != number || l.Rate < rate {
			panic(fmt.Sprintf("loan %d reads as %v, after a rate of %d", number, l, rate))
		}
		rate, times = l.Rate, append(times, time.Since(began))
	}
	return times
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "node" && strings.HasPrefix(filepath.Base(os.Args[len(os.Args)-1]), "executor") {
		executor.Main(versions())
	}
	roles.RunIfChild()
	entries := flag.Uint64("entries", 1_000_000, "of the table")
	reads := flag.Bool("reads", true, "read entries meanwhile")
	flag.Parse()

	dir, owner := must(os.MkdirTemp("", "long-migration-")), client.GenerateKey()
	defer os.RemoveAll(dir)
	chains := []layout.Chain{{Name: name, App: name, AppVersion: 1, Owner: owner.Public(), Genesis: fmt.Append(nil, *entries)}}
	topology := must(localnet.Shape{Sequencers: 7, Storage: 12, Gateways: 4, Executors: 3}.Scratch(name, chains))
	net := must(localnet.Create(filepath.Join(dir, "network"), topology))
	defer func() { check(net.Stop()) }()
	check(net.Start())
	check(net.WaitReady(context.Background()))
	c := must(client.New(net.Network, client.Options{}))
	defer c.Close()

	upgrade := &wire.SignedChange{Change: wire.Change{Revision: net.Network.Revision(1) + 1, Chain: *net.Network.Chain(1)}}
	upgrade.Change.Expiry = wire.TimeOf(time.Now().Add(time.Minute))
	upgrade.Change.Chain.Upgrades = []wire.Upgrade{{Slot: must(c.Status(context.Background())).Slot + 60, Version: 2}}
	upgrade.Approve(net.Network, owner)
	must(c.ChangeRegistry(context.Background(), upgrade))

	began := awaitMigrating(c, true)
	migrating, ended := context.WithCancel(context.Background())
	go func() {
		defer ended()
		fmt.Printf("%d entries took %.1f s\n", *entries, awaitMigrating(c, false).Sub(began).Seconds())
	}()
	if *reads {
		times := slices.Sorted(slices.Values(read(migrating, c, *entries)))
		fmt.Printf("%d reads meanwhile were right: p50 %d ms, p99 %d ms, at most %d ms\n", len(times),
			times[len(times)/2].Milliseconds(), times[len(times)*99/100].Milliseconds(), times[len(times)-1].Milliseconds())
	}
	<-migrating.Done()
}
