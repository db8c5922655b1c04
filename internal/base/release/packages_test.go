package release_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/release"
)

func TestThePackagesForNPMHaveTheReleasesNumber(t *testing.T) {
	for _, folder := range []string{"clients/typescript", "evm/viem"} {
		data, err := os.ReadFile("../../../" + folder + "/package.json")
		require.NoError(t, err)
		var manifest struct {
			Version string `json:"version"`
		}
		require.NoError(t, json.Unmarshal(data, &manifest))
		require.Equal(t, release.Number, manifest.Version, folder)
	}
}
