package app

import "harborline.example/harborline/internal/protocol/wire"

// A rule of each chain's own calls changes: one without a result now has one.
func (d *Decoded) Run(host Host, in Invocation) Result {
	result := d.RunBefore(host, in)
	if d.rules == wire.NewestRules && result.Err == nil && len(result.Value) == 0 {
		result.Value = []byte(`"a new rule"`)
	}
	return result
}
