// Command harborline-index keeps a chain's state, outcomes and events in PostgreSQL. It is a program of its own, so that no other
// links the database's driver.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"harborline.example/harborline/internal/base/release"
	"harborline.example/harborline/internal/tools/indexer"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	cmd := indexer.Command()
	cmd.Version = release.Version()
	err := cmd.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}
