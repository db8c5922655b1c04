package access

import "net"

// MaxBacklogs connections may have many unread bytes at once. The HTTP/2 server keeps all that a window lets in until a call reads
// it, where no lease counts it. No address may have more of them than stay free.
const MaxBacklogs = 32

// AllowBacklog takes such a place for a connection from Listen. It returns the function that gives it back, or nil if there is none.
func AllowBacklog(conn net.Conn) (free func()) {
	c, _ := beneath(conn).(*countedConn)
	if c.refusal != nil {
		return nil
	}
	g, a := c.guard, c.address
	g.mu.Lock()
	defer g.mu.Unlock()
	if a.backlogs >= MaxBacklogs-g.backlogs {
		return nil
	}
	a.backlogs, g.backlogs = a.backlogs+1, g.backlogs+1
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		a.backlogs, g.backlogs = a.backlogs-1, g.backlogs-1
	}
}
