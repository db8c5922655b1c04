package explorer

import (
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/recent"
	"harborline.example/harborline/internal/protocol/wire"
)

// lastAborts returns those of bundles, and then those of transactions.
func lastAborts(source Source) (list []gateway.Finished) {
	for _, bundles := range []bool{true, false} {
		list = append(list, source.Recent(recent.KeptAborts, func(f *gateway.Finished) bool {
			return f.Cause != wire.Committed && (len(f.Chains()) > 1) == bundles
		})...)
	}
	return list
}
