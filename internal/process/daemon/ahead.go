package daemon

import (
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// withSettings gives a core its operator's settings, and the watchdog that an executor needs to run proposed blocks.
func withSettings(s layout.Settings, w *watchdog, start node.Start) node.Start {
	return func(cfg node.Config) (node.Core, error) {
		cfg.Watchdog, cfg.LostSlots = w.watch, s.LostPages()
		cfg.FinalOnly = cfg.Commons != nil // a call that loops in a proposed block would end all the chains of the process
		if s.ConfirmedTime != nil {
			cfg.ConfirmedTime = wire.TimeOf(*s.ConfirmedTime)
		}
		cfg.Zone, cfg.UpgradePatience = s.Zone, time.Duration(s.UpgradePatienceMinutes)*time.Minute
		return start(cfg)
	}
}

// A step is stuck once stuckLooks looks in a row have found it running. Counting looks, and not time, spares a process
// that was paused.
const (
	lookEvery  = time.Second
	stuckLooks = 4
)

// watchdog ends the process if a step of its node does not return.
type watchdog struct {
	stuck func()

	steps   atomic.Uint64 // odd during a step
	looking sync.Once
	done    <-chan struct{}
}

func newWatchdog(done <-chan struct{}, log *slog.Logger) *watchdog {
	return &watchdog{done: done, stuck: func() {
		log.Error("a call in a proposed block does not return; after a restart this executor follows only final blocks for a while",
			"stack", stacksOfCalls())
		os.Exit(1)
	}}
}

// watch is a node.Watchdog.
func (w *watchdog) watch(step func()) {
	w.looking.Do(func() { go w.look() })
	w.steps.Add(1)
	step()
	w.steps.Add(1)
}

func (w *watchdog) look() {
	var last uint64
	for tick, looks := time.Tick(lookEvery), 0; looks < stuckLooks; looks++ {
		select {
		case <-w.done:
			return
		case <-tick:
		}
		if steps := w.steps.Load(); steps != last || steps%2 == 0 {
			last, looks = steps, 0
		}
	}
	w.stuck()
}
