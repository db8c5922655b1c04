package explorer

import (
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
)

// errandState is the word of an errand's home.
type errandState struct {
	Home  string        `json:"home"`
	Party sig.PublicKey `json:"party"`
	Until int64         `json:"until_ms"` // since 1970
	Event string        `json:"event"`    // the last
}

// errandIn takes the newest rows of an id's history, and returns nil unless one has placed that errand. Its bytes name its home, so no
// other chain's word counts.
func errandIn(rows []historyRow) *errandState {
	last := map[string]string{}
	for _, row := range rows {
		if len(row.news) > 0 && last[row.Chain] == "" {
			last[row.Chain] = row.news[len(row.news)-1].Event
		}
		for _, news := range row.news {
			if p := news.Placed; p != nil {
				return &errandState{row.Chain, errand.PartyAccount(p.Home, p.Party), p.Until.Std().UnixMilli(), last[row.Chain]}
			}
		}
	}
	return nil
}
