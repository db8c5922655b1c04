package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/storage"
)

// ErrTwoLogs says that an archive has an era which may have been abandoned, since an earlier one went on after it, or may have.
var ErrTwoLogs = errors.New("there are two logs")

// chooseEra teaches cfg's network the era that the node is restored into, and returns its archive without the abandoned eras.
// A registry in a node's folder is its operator's consent to lose slots. So unless the operator names the era, it must pass the
// check that a running node would make.
func (r *restore) chooseEra(cfg node.Config) (node.Archive, error) {
	own := cfg.Network
	genesis := *own.Genesis
	genesis.Drill = true // to read the eras of drills too, which earlier releases wrote there
	reader, err := wire.NewNetwork(&genesis)
	if err != nil {
		return nil, err
	}
	archived, err := layout.ArchivedEras(cfg.Archiving.Archive, reader)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", disklog.ErrUnreachable, err)
	}
	choices, continuesDrill := []*wire.Network{own}, own.Genesis.Drill && (r.from == "" || r.ofDrill())
	for _, n := range archived {
		ofDrill := slices.ContainsFunc(n.Eras(), func(e *wire.Era) bool { return e.Drill })
		if n.EraRank().Compare(own.EraRank()) >= 0 && (continuesDrill || !ofDrill) {
			choices = append(choices, n)
		}
	}
	if r.Era != "" {
		choices = slices.DeleteFunc(choices, func(n *wire.Network) bool { return !r.wants(n) })
	} else if err := refuseOverrun(cfg, choices); err != nil {
		return nil, err
	} else if err := r.refuseForeign(cfg, choices[len(choices)-1]); err != nil {
		return nil, err
	}
	for _, n := range choices {
		layout.Learn(own, n.Saved())
	}
	var abandoned []sig.Hash
	for _, n := range archived {
		if _, known := own.KeptOf(n.Era()); !known {
			abandoned = append(abandoned, n.Era())
		}
	}
	return disklog.WithoutEras(cfg.Archiving.Archive, abandoned), nil
}

func (r *restore) wants(n *wire.Network) bool { return strings.HasPrefix(n.Era().String(), r.Era) }

func (r *restore) refuseOtherEra(n *wire.Network) error {
	if r.wants(n) {
		return nil
	}
	return fmt.Errorf("%s is in era %.8s, and its archive has no later era %s. If the former was abandoned, delete that folder's data "+
		"and its file %s, and run this again. If the seat's node never entered the latter, restore it without naming an era",
		r.dir, n.Era().String(), r.Era, wire.RegistryFile)
}

// refuseOverrun is given the backup's own era first, and the latest one last.
func refuseOverrun(cfg node.Config, eras []*wire.Network) error {
	sources := []func(node.Config) (wire.Time, error){notedReach, storage.ReachedOnDisk}
	if cfg.Self.Role == wire.RoleSequencer {
		sources = []func(node.Config) (wire.Time, error){notedReach, sequencer.ReachedOnDisk, sequencer.ReachedInArchive}
	}
	latest := eras[len(eras)-1]
	for _, cfg.Network = range eras {
		era := cfg.Network.Era()
		for i := 0; i < len(sources) && era != latest.Era(); i++ {
			if reached, err := sources[i](cfg); err != nil {
				return err
			} else if latest.Overran(era, reached) {
				return fmt.Errorf("%w: era %.8s went on until %s, past all that era %.8s of %s gives up", ErrTwoLogs, era.String(),
					reached.Std().UTC().Format(time.RFC3339), latest.Era().String(), latest.EraRank().Time.Std().UTC().Format(time.RFC3339))
			}
		}
	}
	return nil
}

// refuseForeign lets a restore give up slots unasked only for an era that the backup's own node has entered. Any other may be
// that of a second site, while the first went on and was lost before it could leave a sign of that.
func (r *restore) refuseForeign(cfg node.Config, latest *wire.Network) error {
	own, place := cfg.Network.Era(), r.Place
	if !latest.LostSince(own) {
		return nil
	} else if r.from == "" {
		place = layout.PlaceOf(r.dir)
	} else if r.PlaceForm != layout.PlaceForm && place != layout.PlaceOf(r.dir) {
		place = sig.Hash{} // which no node notes: another container's may have had the same
	}
	if entered, err := layout.NotedEntry(cfg.Archiving.Archive, latest.Era(), place); err != nil {
		return fmt.Errorf("%w: %w", disklog.ErrUnreachable, err)
	} else if entered {
		return nil
	}
	return fmt.Errorf("perhaps %w: era %.8s of %s has given up slots of era %.8s, and nothing shows that this one has not gone on. "+
		"If your network last ran in the later era, that is the one to keep", ErrTwoLogs,
		latest.Era().String(), latest.EraRank().Time.Std().UTC().Format(time.RFC3339), own.String())
}

func notedReach(cfg node.Config) (wire.Time, error) {
	return layout.NotedReach(cfg.Archiving.Archive, cfg.Network.Era())
}
