package client

// Distrusts reports whether the client avoids a gateway for a forgery.
func (c *Client) Distrusts(gateway int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.links()[gateway].condition(c.now()) == forged
}
