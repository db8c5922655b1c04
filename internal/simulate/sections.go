package simulate

import (
	"errors"

	"harborline.example/harborline/internal/wire"
)

// Sections implements proof.Log. Like the real client, it asks for all at once.
func (l *logReader) Sections(chain wire.ChainID, places []wire.Place) ([][]byte, error) {
	sections, errs := make([][]byte, len(places)), make([]error, len(places))
	for i, place := range places {
		sections[i], errs[i] = l.Section(chain, place)
	}
	return sections, errors.Join(errs...)
}
