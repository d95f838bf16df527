package budget

import "sync"

// greed is how many times the pool's free room one owner may hold. A lone owner so gets two thirds
// of the pool, busy owners level out as they give back, and room is always left for a newcomer.
const greed = 2

// Pool shares a number of bytes fairly among owners. It is safe for concurrent use.
type Pool struct {
	mu   sync.Mutex
	free int64
	size int64
	held map[string]int64
}

// NewPool returns an empty pool.
func NewPool(bytes int64) *Pool {
	return &Pool{free: bytes, size: bytes, held: map[string]int64{}}
}

// Take reserves n bytes, or reports that the owner has had its share. An owner that holds nothing is
// served whatever it asks for while any room is left, so the pool can be overdrawn by one request.
func (p *Pool) Take(owner string, n int64) bool {
	if n == 0 {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.held[owner]
	if p.free <= 0 || held > 0 && held+n > greed*(p.free-n) {
		return false
	}
	p.held[owner] += n
	p.free -= n
	return true
}

// Give returns bytes that the owner took.
func (p *Pool) Give(owner string, n int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free += n
	switch held := p.held[owner] - n; {
	case held < 0:
		panic("budget: an owner gave back more than it took")
	case held == 0:
		delete(p.held, owner)
	default:
		p.held[owner] = held
	}
}

// Used is what all owners hold together.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.size - p.free
}
