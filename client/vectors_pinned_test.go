package client_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/pinned"
)

// Installed clients sign and verify just these bytes. A file may gain further parts.
func TestFourthRulesKeepTheirVectors(t *testing.T) {
	for file, path := range map[string]string{"main": vectorsPath, "eras": eraVectorsPath, "outlines": outlineVectorsPath} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		var parts map[string]json.RawMessage
		require.NoError(t, json.Unmarshal(text, &parts))
		for name, part := range parts {
			t.Run(file+"/"+name, func(t *testing.T) { pinned.Sum(t, 4).Write(part) })
		}
	}
}
