package daemon

import (
	"fmt"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/node"
)

// role is what sets one kind of node apart.
type role struct {
	start node.Start
	// api, if set, makes the server for clients once start has run.
	api func(do func(event func()), log *slog.Logger, metrics prometheus.Registerer) *http.Server
}

func roleOf(folder *layout.Folder) (role, error) {
	return role{}, fmt.Errorf("this program cannot run a %s", folder.Self.Role)
}
