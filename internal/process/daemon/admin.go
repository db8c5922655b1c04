package daemon

import (
	"context"
	"encoding/gob"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"harborline.example/harborline/internal/base/socket"
	"harborline.example/harborline/internal/base/steps"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxScrapes bounds the requests for metrics that are answered at once. More get a 503.
const maxScrapes = 4

// maxIdle bounds the connections that have no request.
const maxIdle = 32

// AdminServer serves what operators and their tools ask of any node. Profiles cost CPU and show what is in memory,
// so they exist only on an address that other hosts cannot reach.
func AdminServer(address net.Addr, metrics prometheus.Gatherer, ready func() bool) *http.Server {
	return adminServer(address, func(string) prometheus.Gatherer { return metrics }, func(string) bool { return ready() })
}

// adminServer passes on the parameter "chain", by which one of a shared executor's seats is asked as if it ran alone.
func adminServer(address net.Addr, metrics func(chain string) prometheus.Gatherer, ready func(chain string) bool) *http.Server {
	mux, scrapes := http.NewServeMux(), semaphore.NewWeighted(maxScrapes)
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		if !scrapes.TryAcquire(1) {
			http.Error(w, "too many requests for metrics at once", http.StatusServiceUnavailable)
			return
		}
		defer scrapes.Release(1)
		promhttp.HandlerFor(metrics(r.FormValue("chain")), promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) { ready("") }) // it hangs if the core does
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if !ready(r.FormValue("chain")) {
			http.Error(w, "catching up, or unable to work", http.StatusServiceUnavailable)
		}
	})
	if tcp, ok := address.(*net.TCPAddr); ok && tcp.IP.IsLoopback() {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
		mux.HandleFunc("GET /debug/steps", serveSteps)
	}
	var idle socket.Lobby
	return &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateNew || state == http.StateIdle {
				idle.Enter(conn, maxIdle)
			} else {
				idle.Leave(conn)
			}
		},
	}
}

// serveSteps records for as long as the parameter "for" says.
func serveSteps(w http.ResponseWriter, r *http.Request) {
	length, err := time.ParseDuration(r.FormValue("for"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), length)
	defer cancel()
	marks, err := steps.Record(ctx)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	_ = gob.NewEncoder(w).Encode(marks) // the asker has gone
}

// observeNode registers what every role reports.
func observeNode(metrics prometheus.Registerer, folder *layout.Folder) {
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, read func() float64) {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "harborline_" + name, Help: help}, read)
	}
	usage := func() vfs.DiskUsage {
		found, _ := vfs.Default.GetDiskUsage(layout.DataDir(folder.Dir)) // a disk that is gone has no room
		return found
	}
	gauge("disk_free_bytes", "Room on the disk of the node's data.", func() float64 {
		return float64(usage().AvailBytes)
	})
	gauge("disk_size_bytes", "The size of that disk.", func() float64 { return float64(usage().TotalBytes) })
	var group uint8
	if folder.Self.Role == wire.RoleStorage {
		group, _ = folder.Network.Position(folder.Self.Index)
	}
	gauge("storage_nodes", "Storage nodes in the registry; with several groups, those of one.", func() float64 {
		return float64(folder.Network.Group(group).Size())
	})
	gauge("storage_shards_needed", "Shards that rebuild a new batch.", func() float64 {
		return float64(folder.Network.Group(group).Shards())
	})
	gauge("quorum", "Nodes that the sequencers need to work; at a storage node, those that its group needs.", func() float64 {
		if folder.Self.Role == wire.RoleStorage {
			return float64(folder.Network.Group(group).Quorum)
		}
		return float64(folder.Network.Sequencers().Quorum)
	})
}

func observeReadiness(metrics prometheus.Registerer, ready func() bool) {
	opts := prometheus.GaugeOpts{Name: "harborline_ready", Help: "1 while the node has caught up and does its job."}
	promauto.With(metrics).NewGaugeFunc(opts, func() float64 {
		if ready() {
			return 1
		}
		return 0
	})
}
