package main

import (
	"context"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/protocol/wire"
)

// releases are the two programs of an upgrade.
type releases struct {
	this, next           string
	thisRules, nextRules wire.Rules
	madeUp               bool // next is
}

// build makes this release, which follows the program from if there is one, and otherwise comes before the made-up release.
func build(ctx context.Context, folder, from string) (releases, error) {
	own, madeUp := filepath.Join(folder, "own"), filepath.Join(folder, "made-up")
	var building errgroup.Group
	building.Go(func() error { return runGo(ctx, "build", "-o", own, "./cmd/harborline") })
	if from != "" {
		return releases{this: from, next: own, thisRules: wire.NewestRules - 1, nextRules: wire.NewestRules}, building.Wait()
	}
	building.Go(func() error { return goOnNext(ctx, ".", "build", "-o", madeUp, "./cmd/harborline") })
	return releases{this: own, next: madeUp, thisRules: wire.NewestRules, nextRules: wire.NewestRules + 1, madeUp: true}, building.Wait()
}
