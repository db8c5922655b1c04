package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrLayout refuses a program that would read a table's entries as another type than they were stored as.
var ErrLayout = errors.New("a table's name must keep one layout and one meaning")

const (
	// tablesFile lies beside an executor's data, not in it: a snapshot brings back entries that were stored before.
	tablesFile    = "tables.json"
	tablesVersion = 1

	layoutAdvice = "store a changed type under a new table name, " +
		"or, if a field was only renamed, tag it `stored:\"OldName\"`"
)

// tableRecord has every table that an executor's programs have declared, also those that they have since dropped.
type tableRecord struct {
	Version int                 `json:"version"`
	Tables  map[string][]string `json:"tables"` // the fields of each layout; only release 0.1.0 allowed several
}

// CheckTables refuses a program with which no new chain may start.
func CheckTables(versions ...*app.Application) error {
	layouts := app.Layouts(versions...)
	return errors.Join(checkNames(layouts), checkLayouts(layouts))
}

// guardNames lets a chain that was registered before version 3 of the rules go on with a name that is taken, since it
// has to replay, and to migrate. Its calls fail where they would use the other table's keys.
func guardNames(layouts []app.Layout, registered wire.Rules, log *slog.Logger) error {
	err := checkNames(layouts)
	if err != nil && !registered.Since3() {
		log.Warn("calls that would use the other table's keys fail: migrate to a new name", "problem", err)
		return nil
	}
	return err
}

// stillTaken leaves out the tables whose names are free in the version that a chain last changes to, and in all higher ones.
func stillTaken(layouts []app.Layout, versions []*app.Application, network *wire.Network, chain wire.ChainID) []app.Layout {
	last, err := programOf(versions).Require(network, chain, math.MaxInt64)
	if err != nil { // the executor says so when it needs that version
		return layouts
	}
	return slices.DeleteFunc(slices.Clone(layouts), func(l app.Layout) bool {
		return !slices.ContainsFunc(versions, func(a *app.Application) bool {
			return a.Version() >= last.App.Version() && l.TakenIn(a, last.Earlier)
		})
	})
}

func checkNames(layouts []app.Layout) error {
	for _, l := range layouts {
		if l.TakenBy != "" {
			return fmt.Errorf("%w: %s has a table %q, so the one at %s needs another name; if an earlier "+
				"version stored it, the version that gains that package must migrate its entries away", ErrLayout, l.TakenBy, l.Table, l.Source)
		}
	}
	return nil
}

// checkLayouts refuses a program that gives one table two layouts.
func checkLayouts(layouts []app.Layout) error {
	for i, later := range layouts {
		for _, first := range layouts[:i] {
			if first.Table == later.Table && first.Fields != later.Fields {
				return fmt.Errorf("%w: %q has %s at %s, but %s at %s: %s", ErrLayout, first.Table,
					first.Fields, first.Source, later.Fields, later.Source, layoutAdvice)
			}
		}
	}
	return nil
}

// guardTables holds a program's layouts to one another and to those of the folder's earlier programs, and then
// records them. A chain that upgraded under release 0.1.0 may already have changed a layout, and must still replay,
// so its first record takes the program as it is.
func guardTables(dir string, layouts []app.Layout, upgradedUnchecked bool, log *slog.Logger) error {
	path := filepath.Join(dir, tablesFile)
	record, found, err := readTables(path)
	if err != nil {
		return err
	}
	var added []app.Layout
	for _, l := range layouts {
		if known := record.Tables[l.Table]; len(known) == 0 {
			added = append(added, l)
		} else if !slices.Contains(known, l.Fields) {
			return fmt.Errorf("%w: %q has %s at %s, but had %s in this executor's earlier program: %s", ErrLayout,
				l.Table, l.Fields, l.Source, known[len(known)-1], layoutAdvice)
		}
	}
	if err := checkLayouts(added); err != nil {
		if found || !upgradedUnchecked {
			return err
		}
		log.Warn("going on, since the chain upgraded under release 0.1.0", "problem", err)
	}
	if found && len(added) == 0 {
		return nil
	}
	for _, l := range added {
		if !slices.Contains(record.Tables[l.Table], l.Fields) {
			record.Tables[l.Table] = append(record.Tables[l.Table], l.Fields)
		}
	}
	text, _ := json.MarshalIndent(record, "", "  ")
	return durable.WriteFile(path, append(text, '\n'), 0o644)
}

func readTables(path string) (record tableRecord, found bool, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return tableRecord{tablesVersion, map[string][]string{}}, false, nil
	} else if err != nil {
		return record, false, err
	}
	if json.Unmarshal(text, &record) != nil || record.Version != tablesVersion || record.Tables == nil {
		return record, false, fmt.Errorf("%s is damaged, or not of format %d: copy it from another executor of the chain",
			path, tablesVersion)
	}
	return record, true, nil
}

// upgradedUnchecked reports whether a chain changed its version under release 0.1.0, which compared no layouts.
func upgradedUnchecked(network *wire.Network, chain wire.ChainID) bool {
	upgrades := network.Chain(chain).Upgrades
	return len(upgrades) > 0 && network.RulesAt(upgrades[0].Slot).Legacy()
}
