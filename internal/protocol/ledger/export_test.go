package ledger

import "harborline.example/harborline/internal/protocol/wire"

const LeastLegBytes = leastLegBytes

var CreditPeriod = creditPeriod

func (s *State) Lanes() []lane { return s.lanes }

func (s *State) Unreported(id wire.ChainID) []wire.Slot { return s.topics.at(id).unreported }

func (s *State) Quotas() Quotas { return s.quotas }
