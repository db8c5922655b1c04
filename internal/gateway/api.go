package gateway

import (
	"harborline.example/harborline/internal/gateway/update"
)

// What a session is told. Package update describes these.
type (
	Update         = update.Update
	Stage          = update.Stage
	Timing         = update.Timing
	ProvisionalLeg = update.ProvisionalLeg
	ChainOutcome   = update.ChainOutcome
)

// The stages of an Update.
const (
	Saved       = update.Saved
	Provisional = update.Provisional
	Final       = update.Final
	Expired     = update.Expired
	Refused     = update.Refused
)
