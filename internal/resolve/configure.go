package resolve

// Configure sets what is in force from the next Step on. Chain, Params and Limits must stay as they were.
//
// Holds and effects that exist stay. Whatever runs from now on, for the first time or again, runs under cfg.
func (c *Chain) Configure(cfg Config) {
	if cfg.App != c.cfg.App {
		for _, it := range c.items {
			it.call = nil // a restored replica would decode it with the new version
		}
	}
	c.cfg = cfg
}
