package ask

import (
	"slices"

	"harborline.example/harborline/internal/protocol/refusal"
)

// Callers are those who wait for the same answer.
type Callers[T any] struct{ list []*func(T, *refusal.Error) }

// Len is how many wait.
func (c *Callers[T]) Len() int { return len(c.list) }

// Add takes a caller. If it cancels before the answer, left is called.
func (c *Callers[T]) Add(done func(T, *refusal.Error), left func()) Cancel {
	c.list = append(c.list, &done)
	return func() {
		done = nil
		if at := slices.Index(c.list, &done); at >= 0 {
			c.list = slices.Delete(c.list, at, at+1)
			left()
		}
	}
}

// Answer tells them all, and forgets them.
func (c *Callers[T]) Answer(reply T, no *refusal.Error) {
	list := c.list
	c.list = nil
	for _, done := range list {
		if *done != nil {
			(*done)(reply, no)
		}
	}
}
