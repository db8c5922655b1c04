package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/wire"
)

const restarted = "HARBORLINE_RESTARTED_IN_UTC"

// InZone has each of some roles enter its chain's time zone.
func InZone(roles Roles) Roles {
	return func(folder *layout.Folder, log *slog.Logger) (Role, error) {
		role, err := roles(folder, log)
		if err == nil {
			err = EnterZoneOf(folder.Network, folder.Self.Chain)
		}
		return role, err
	}
}

// EnterZoneOf runs a chain in UTC, so that no result depends on a host's time zone. One that was registered before version 3 of
// the rules keeps the host's, since its slots must replay as they ran.
func EnterZoneOf(n *wire.Network, chain wire.ChainID) error {
	if !n.RulesAt(n.Registered(chain)).Since3() {
		return nil
	}
	return EnterUTC()
}

// EnterUTC starts the program again in its own process, unless it began in UTC. Setting time.Local would come too late for
// the variables of the author's packages.
func EnterUTC() error {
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
