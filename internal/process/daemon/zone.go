package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// restarted is set once the program has started again in UTC. It is otherZone if that has changed its local times.
const restarted, otherZone = "HARBORLINE_RESTARTED_IN_UTC", "from another zone"

var errZones = errors.New("a chain from before version 3 of the rules keeps this host's time zone, and cannot share a process " +
	"with a later chain, which runs in UTC: move one of them to other executors")

// InZone has each of some roles enter its chain's time zone. A process has only one, so a shared executor's first chain decides.
func InZone(roles Roles) Roles {
	var kept atomic.Bool // the host's zone, for a chain
	return func(folder *layout.Folder, log *slog.Logger) (Role, error) {
		role, err := roles(folder, log)
		switch keeps := keepsZone(folder.Network, folder.Self.Chain); {
		case err != nil:
		case keeps && os.Getenv(restarted) == otherZone, !keeps && kept.Load() && !localIsUTC():
			err = errZones
		case keeps:
			kept.Store(true)
		default:
			err = EnterUTC()
		}
		return role, err
	}
}

// EnterZoneOf runs a chain in UTC, so that no result depends on a host's time zone.
func EnterZoneOf(n *wire.Network, chain wire.ChainID) error {
	if keepsZone(n, chain) {
		return nil
	}
	return EnterUTC()
}

// keepsZone is true of a chain that was registered before version 3 of the rules, since its slots must replay as they ran.
func keepsZone(n *wire.Network, chain wire.ChainID) bool {
	return !n.RulesAt(n.Registered(chain)).Since3()
}

func localIsUTC() bool {
	now := time.Now()
	name, offset := now.Zone()
	since, until := now.ZoneBounds()
	return name == "UTC" && offset == 0 && since.IsZero() && until.IsZero()
}

// EnterUTC starts the program again in its own process, unless it began in UTC. Setting time.Local would come too late for
// the variables of the author's packages.
func EnterUTC() error {
	if os.Getenv("TZ") == "UTC" || os.Getenv(restarted) != "" { // a zone that the program sets itself is the same everywhere
		return nil
	}
	from := otherZone
	if localIsUTC() {
		from = "from UTC"
	}
	program, err := os.Executable()
	if err == nil {
		err = errors.Join(os.Setenv("TZ", "UTC"), os.Setenv(restarted, from))
	}
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	return fmt.Errorf("starting again in UTC: %w; start the program with TZ=UTC", err)
}
