package api

import (
	"context"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// These methods complete the service as an explorer.Source.

func (s *service) Pulse() *gateway.Pulse {
	pulse := new(gateway.Pulse) // a stopped host runs no event
	s.do(func() { pulse = s.core.Pulse() })
	return pulse
}

func (s *service) Recent(limit int, matches func(*gateway.Finished) bool) (found []gateway.Finished) {
	s.do(func() { found = s.core.Recent(limit, matches) })
	return found
}

func (s *service) Slice(ctx context.Context, topic wire.ChainID, slot wire.Slot) (*wire.ProvenSlice, error) {
	return await(ctx, s, func(done func(*wire.ProvenSlice, *refusal.Error)) gateway.Cancel {
		return s.core.Slice(topic, slot, done)
	})
}
