package daemon

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"harborline.example/harborline/internal/process/layout"
)

// stopper ends a context at SIGINT or SIGTERM, and logs why.
type stopper struct {
	log    *slog.Logger
	cancel context.CancelFunc
	// release stops catching. Once it returns, each signal has ended the context, or ends the process.
	release func()
}

func (s *stopper) catch() {
	caught, done := make(chan os.Signal, 1), make(chan struct{})
	signal.Notify(caught, os.Interrupt, syscall.SIGTERM)
	go func() {
		defer close(done)
		for got := range caught {
			s.log.Info("stopping at a signal", "signal", got.String())
			s.cancel()
		}
	}()
	s.release = func() {
		signal.Stop(caught)
		close(caught)
		<-done
	}
}

// uncaught catches no signal while roles runs. That may start the program again, which would forget a caught one.
func (s *stopper) uncaught(ctx context.Context, roles Roles) Roles {
	return func(folder *layout.Folder, log *slog.Logger) (Role, error) {
		s.release()
		defer s.catch()
		if err := ctx.Err(); err != nil {
			return Role{}, err
		}
		return roles(folder, log)
	}
}
