package resolve

import "harborline.example/harborline/app"

// Range implements app.RangeHost.
func (c *call) Range(key string) (least, most uint64) {
	k := c.touch(key, Count).cell
	count, _ := app.DecodeCounter(c.chain.value(k, c.sees))
	return uint64(int64(count) + k.losses), uint64(int64(count) + k.gains)
}
