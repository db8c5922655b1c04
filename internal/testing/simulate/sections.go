package simulate

import (
	"errors"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// Sections implements proof.Log. Like the real client, it asks for all at once.
func (l *logReader) Sections(chain wire.ChainID, batches []proof.Batch) ([][]byte, error) {
	sections, errs := make([][]byte, len(batches)), make([]error, len(batches))
	for i, b := range batches {
		sections[i], errs[i] = l.Section(chain, b.Place())
	}
	return sections, errors.Join(errs...)
}
