package app

// RangeHost is a Host with open legs.
type RangeHost interface {
	// Range is the least and the most that a counter can come to, whichever of them commit.
	Range(key string) (least, most uint64)
}

// Range reads a counter without waiting for its holders, and holds it only as Add does. What it returns depends on the
// other open legs, so a serial run of the committed calls does not give the same.
func (c Counters[K]) Range(ctx *Context, key K) (least, most uint64) {
	at := c.keyIn(&ctx.View, key)
	if host, ok := ctx.host.(RangeHost); ok {
		ctx.access(at)
		return host.Range(at)
	}
	count := ctx.Count(at)
	return count, count
}
