package indexer

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	connectPatience = 10 * time.Second
	// statementPatience is for the answer to a statement. TCP does not notice for many minutes that a machine has vanished, and never
	// that a server is frozen or that a pooler has lost it.
	statementPatience = 20 * time.Second
	// The statements that end a copy of the state handle all its rows again, so they get copyFactor times what it has taken besides.
	copyFactor = 4
)

// deadlines gives each statement of a feed one. It is a tracer, since pgx runs every statement with the context that a tracer returns.
type deadlines struct {
	// missed counts those since the feed last wrote. Each doubles the next, so that a statement which is only slow ends at last.
	missed int
	extra  time.Duration
	end    context.CancelFunc // a connection runs one statement at a time
}

func (d *deadlines) start(ctx context.Context) context.Context {
	ctx, d.end = context.WithTimeout(ctx, (statementPatience+d.extra)<<d.missed)
	return ctx
}

func (d *deadlines) TraceQueryStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	return d.start(ctx)
}

func (d *deadlines) TraceBatchStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceBatchStartData) context.Context {
	return d.start(ctx)
}

func (d *deadlines) TraceQueryEnd(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryEndData) {
	d.stop(ctx)
}
func (d *deadlines) TraceBatchEnd(ctx context.Context, _ *pgx.Conn, _ pgx.TraceBatchEndData) {
	d.stop(ctx)
}
func (*deadlines) TraceBatchQuery(context.Context, *pgx.Conn, pgx.TraceBatchQueryData) {}

// stop may be called twice for one batch.
func (d *deadlines) stop(ctx context.Context) {
	if d.end == nil {
		return
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		d.missed++
	}
	d.end()
	d.end = nil
}
