package executor

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"harborline.example/harborline/internal/daemon"
	"harborline.example/harborline/internal/layout"
)

const restarted = "HARBORLINE_RESTARTED_IN_UTC"

// inUTC runs a chain in UTC, so that no result depends on a host's time zone. One that was registered before version 3 of
// the rules keeps the host's, since its slots must replay as they ran.
func inUTC(roles daemon.Roles) daemon.Roles {
	return func(folder *layout.Folder, log *slog.Logger) (daemon.Role, error) {
		role, err := roles(folder, log)
		if n := folder.Network; err == nil && n.RulesAt(n.Registered(folder.Self.Chain)).Since3() {
			err = enterUTC()
		}
		return role, err
	}
}

// enterUTC starts the program again in its own process, unless it began in UTC. Setting time.Local would come too late for
// the variables of the author's packages.
func enterUTC() error {
	if os.Getenv("TZ") == "UTC" || os.Getenv(restarted) != "" { // a zone that the program sets itself is the same everywhere
		return nil
	}
	program, err := os.Executable()
	if err == nil {
		err = errors.Join(os.Setenv("TZ", "UTC"), os.Setenv(restarted, "1"))
	}
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	return fmt.Errorf("starting again in UTC: %w; start the program with TZ=UTC", err)
}
