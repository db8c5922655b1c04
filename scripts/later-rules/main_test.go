package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/simulate/plant"
)

func TestTheMadeUpReleaseFitsTheSource(t *testing.T) {
	edits, err := laterRelease()
	require.NoError(t, err)
	_, err = plant.Apply("../..", append(edits, newerFormat))
	require.NoError(t, err)
}
