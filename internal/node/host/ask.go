package host

import (
	"time"

	"example.com/kestrel/internal/core/cell"
)

// askPatience is how long a question from another goroutine waits for a replica's loop.
const askPatience = time.Second

// askCell reads a cell on its own goroutine. The answer is zero if that is late, or the group is no cell.
func askCell[T any](r *runner, read func(*cell.Cell) T) (answer T) {
	if !r.id.IsCell() || r.status.Load().Opening {
		return answer
	}
	answered := make(chan T, 1)
	r.do(func() { answered <- read(r.core.(*cell.Cell)) })
	select {
	case answer = <-answered:
	case <-time.After(askPatience):
	}
	return answer
}
