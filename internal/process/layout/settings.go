package layout

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/base/tomlfile"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/archive"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// Settings are a node's own, which its operator may change.
type Settings struct {
	Listen string `toml:"listen" comment:"The address for other nodes."`
	API    string `toml:"api,omitempty" comment:"The address for clients."`
	Admin  string `toml:"admin" comment:"The address for metrics and health. On loopback it serves profiles too."`
	Zone   string `toml:"zone,omitempty" comment:"The nodes of one zone may all fail at once."`
	// Clients are a gateway's terms. Once read, its paths start from the working directory.
	Clients *access.Settings `toml:"clients,omitempty"`
	Shared  bool             `toml:"shared,omitempty" comment:"This executor runs each chain that lists its key and has a folder in seats/."`
	Retired
	// ConfirmedTime is for sequencers.
	ConfirmedTime *time.Time `toml:"confirmed_time,omitempty" comment:"Slots may be dated so, whatever storage's clocks read."`
	// UpgradePatienceMinutes is for sequencers.
	UpgradePatienceMinutes uint16 `toml:"upgrade_patience_minutes,omitempty" comment:"How long the last old nodes put off a switch of the rules."`
	// LostSlots is for sequencers, storage nodes and executors.
	LostSlots [][]int64 `toml:"lost_slots,omitempty" comment:"The first and last of old slots that no sequencer has."`

	// Archive is for sequencers, storage nodes and executors.
	Archive *archive.Settings `toml:"archive,omitempty"`
}

// ReadSettings reads and checks those in a node's folder.
func ReadSettings(dir string) (s Settings, err error) {
	if err := tomlfile.Read(SettingsPath(dir), &s); err != nil {
		return s, err
	}
	if err := s.check(dir); err != nil {
		return s, fmt.Errorf("%s: %w", SettingsPath(dir), err)
	}
	return s, nil
}

// LostPages widens the checked LostSlots to whole pages, since a page is kept or lost as one.
func (s *Settings) LostPages() (lost spans.Set[wire.Slot]) {
	const page = ledger.PageSlots
	for _, r := range s.LostSlots {
		lost = lost.With(spans.Of(wire.Slot(r[0]-1)/page*page, (wire.Slot(r[1])+page-1)/page*page))
	}
	return lost
}

// SettingsPath is the file of a node's settings.
func SettingsPath(dir string) string { return filepath.Join(dir, settingsFile) }

// Retired are the keys that earlier releases had in settings and topologies. Files that name them still open, and their
// values are passed over.
type Retired struct {
	RunAhead   string `toml:"run_ahead,omitempty"`
	BatchSlots uint8  `toml:"batch_slots,omitempty"`
}

func (s *Settings) check(dir string) error {
	if s.ConfirmedTime != nil && s.ConfirmedTime.Unix() < 0 {
		return errors.New("confirmed_time: give the present time, as in 2030-01-31T12:00:00Z")
	}
	if slices.ContainsFunc(s.LostSlots, func(r []int64) bool { return len(r) != 2 || r[0] < 1 || r[1] < r[0] }) {
		return errors.New("lost_slots: give the first and the last slot of each range, as in [[1, 4096]]")
	}
	if s.Archive != nil {
		if err := s.Archive.Check(); err != nil {
			return err
		}
	}
	if err := CheckZone(s.Zone); s.Zone != "" && err != nil {
		return fmt.Errorf("zone: %w", err)
	}
	addresses := [][2]string{{"listen", s.Listen}, {"admin", s.Admin}}
	if s.API != "" {
		addresses = append(addresses, [2]string{"api", s.API})
	}
	for _, a := range addresses {
		if _, _, ok := splitAddress(a[1]); !ok {
			return fmt.Errorf(`%s: %q is not an address: give a host and a port, as in "127.0.0.1:7401"`, a[0], a[1])
		}
	}
	if s.Clients == nil {
		return nil
	} else if s.API == "" {
		return errors.New("[clients] is for gateways only: remove it, or set api")
	}
	return checkClients(dir, s.Clients)
}
