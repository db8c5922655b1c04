package client

import "slices"

// Distrusts reports whether the client avoids a gateway for a forgery.
func (c *Client) Distrusts(gateway int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.links()[gateway].condition(c.now()) == forged
}

// Hears reports whether a gateway has answered a ping, and is in good standing.
func (c *Client) Hears(gateway int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.links()[gateway]
	return l.trips > 0 && l.condition(c.now()) == sound
}

// Throttles reports whether the client holds any traffic back from its first gateway.
func (c *Client) Throttles() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.links()[0].throttles) > 0
}

// KnowsDistances reports whether the client has measured each gateway often enough to tell whether it is far.
func (c *Client) KnowsDistances() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.links(), func(l *link) bool { return l.trips < farTrips })
}
