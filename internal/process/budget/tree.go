package budget

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gammazero/deque"
)

const (
	// treeGreed is how many times its parent's free room a branch of a Tree may hold. It is above a
	// Pool's greed because it applies again at every level.
	treeGreed = 4
	// SmallBytes is what an owner that holds nothing is given even by a full Tree.
	SmallBytes = 32 << 10
	// An owner that holds nothing and has waited this long evicts the claims that have been parked
	// for as long in its way.
	evictAfter = 2 * time.Second
)

// Tree shares a number of bytes fairly at several levels, such as among cells, within a cell among
// identities, and within an identity among connections. However much one branch asks for, it leaves
// room for its siblings. It is safe for concurrent use.
type Tree struct {
	mu   sync.Mutex
	size int64
	root branch
	// waiting lists the leaves that have a queue.
	waiting []*branch
	// turns counts the times that a branch has gone behind its siblings.
	turns  uint64
	parked map[*Claim]struct{}
}

type branch struct {
	name     string
	parent   *branch
	children map[string]*branch
	// users counts the claims below, granted or not. A branch without any is dropped.
	users int
	used  int64
	// turn is when the branch was made, or last had a claim granted or evicted. The lowest among siblings is served first.
	turn  uint64
	depth int
	// Only a leaf uses the rest. active is the part of held that is not parked.
	active int64
	// bookedUntil is when the work that Book was told of will have been done.
	bookedUntil time.Time
	queue       deque.Deque[*Claim]
}

// Ask describes a claim.
type Ask struct {
	// Path names the owner, from the top level down.
	Path []string
	// The claim gets at least Least bytes, and up to Most while its owner has plenty of room.
	Least, Most int64
	// Window, if set, bounds the owner's claims that are not parked.
	Window int64
}

// Claim is bytes taken from a Tree.
type Claim struct {
	tree    *Tree
	ask     Ask
	leaf    *branch
	granted chan struct{}

	bytes    int64
	parkedAt time.Time
	evict    func()
	released bool
}

// NewTree returns an empty tree.
func NewTree(bytes int64) *Tree { return &Tree{size: bytes, parked: map[*Claim]struct{}{}} }

// Try returns a claim, or nil if the owner has had its share.
func (t *Tree) Try(ask Ask) *Claim {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.open(ask)
	if c.leaf.queue.Len() == 0 && t.grant(c) {
		return c
	}
	t.close(c)
	return nil
}

// Take waits for a claim, behind its owner's earlier ones, until ctx ends.
func (t *Tree) Take(ctx context.Context, ask Ask) (*Claim, error) {
	t.mu.Lock()
	c := t.open(ask)
	if c.leaf.queue.Len() == 0 {
		if t.grant(c) {
			t.mu.Unlock()
			return c, nil
		}
		t.waiting = append(t.waiting, c.leaf)
	}
	c.granted = make(chan struct{})
	c.leaf.queue.PushBack(c)
	t.mu.Unlock()
	for long := time.Tick(evictAfter); ; {
		select {
		case <-c.granted:
			return c, nil
		case <-ctx.Done():
			c.Release()
			return nil, ctx.Err()
		case <-long:
			for _, evict := range t.inTheWay(c) {
				evict()
			}
		}
	}
}

// Used is what all owners hold together.
func (t *Tree) Used() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.root.used
}

// Bytes is what the claim was given.
func (c *Claim) Bytes() int64 { return c.bytes }

// Book counts work against the claim's owner, if that has more claims than a crowd. It returns how
// far ahead of the clock the owner's work then is.
func (c *Claim) Book(work time.Duration, crowd int) (ahead time.Duration) {
	c.tree.mu.Lock()
	defer c.tree.mu.Unlock()
	if c.leaf.users <= crowd {
		return 0
	}
	now := time.Now()
	ahead = max(c.leaf.bookedUntil.Sub(now), 0)
	c.leaf.bookedUntil = now.Add(ahead + work)
	return ahead
}

// Park says that the claim now holds so many bytes, and only waits for somebody outside to take
// them. If that takes long and starves another owner, evict is called and must see to its release.
func (c *Claim) Park(bytes int64, evict func()) {
	t := c.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	c.resize(0)
	c.parkedAt, c.evict, t.parked[c] = time.Now(), evict, struct{}{}
	c.resize(bytes)
	t.serve()
}

// Release gives the bytes back. It may be repeated.
func (c *Claim) Release() {
	t := c.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.released {
		t.close(c)
		t.serve()
	}
}

func (c *Claim) resize(bytes int64) {
	for b := c.leaf; b != nil; b = b.parent {
		b.used += bytes - c.bytes
	}
	if c.parkedAt.IsZero() {
		c.leaf.active += bytes - c.bytes
	}
	c.bytes = bytes
}

func (t *Tree) open(ask Ask) *Claim {
	b := &t.root
	for _, name := range ask.Path {
		if b.children == nil {
			b.children = map[string]*branch{}
		}
		if b.children[name] == nil {
			t.turns++
			b.children[name] = &branch{name: name, parent: b, turn: t.turns, depth: b.depth + 1}
		}
		b = b.children[name]
		b.users++
	}
	return &Claim{tree: t, ask: ask, leaf: b}
}

// close leaves a claim that still waits in its queue, for serve to drop.
func (t *Tree) close(c *Claim) {
	c.resize(0)
	c.released = true
	delete(t.parked, c)
	for b := c.leaf; b.parent != nil; b = b.parent {
		if b.users--; b.users == 0 {
			delete(b.parent.children, b.name)
		}
	}
}

// available is how much more a branch may take. It is negative if the branch is over its share.
func (t *Tree) available(b *branch) int64 {
	if b.parent == nil {
		return t.size - b.used
	}
	return (treeGreed*t.available(b.parent) - b.used) / (treeGreed + 1)
}

// fits allows an owner that holds nothing whatever it needs while its parent has any room, since a
// value may be larger than its whole share.
func (t *Tree) fits(c *Claim) bool {
	leaf, ask := c.leaf, c.ask
	if ask.Window > 0 && leaf.active > 0 && leaf.active+ask.Least > ask.Window {
		return false
	}
	return ask.Least <= t.available(leaf) || leaf.used == 0 && (ask.Least <= SmallBytes || t.available(leaf.parent) > 0)
}

func (t *Tree) grant(c *Claim) bool {
	if !t.fits(c) {
		return false
	}
	leaf, ask := c.leaf, c.ask
	// Only the first half of a share or window goes in large helpings, so that many small ones always fit.
	helping := min(ask.Most, (t.available(leaf)-leaf.used)/2)
	if ask.Window > 0 {
		helping = min(helping, ask.Window/2-leaf.active)
	}
	c.resize(max(ask.Least, helping))
	t.endTurn(leaf)
	return true
}

// endTurn puts an owner behind its siblings, and likewise each branch around it.
func (t *Tree) endTurn(leaf *branch) {
	t.turns++
	for b := leaf; b != nil; b = b.parent {
		b.turn = t.turns
	}
}

// before goes by the turns of the branches at which two owners' paths part. So an identity with sixty
// waiting connections gets no more turns than one with a single connection.
func (b *branch) before(other *branch) bool {
	for b.parent != other.parent {
		if b.depth > other.depth {
			b = b.parent
		} else {
			other = other.parent
		}
	}
	return b.turn < other.turn
}

// serve grants the waiting claims in turn, until none fits.
func (t *Tree) serve() {
	for {
		var next *branch
		t.waiting = slices.DeleteFunc(t.waiting, func(leaf *branch) bool {
			for leaf.queue.Len() > 0 && leaf.queue.Front().released {
				leaf.queue.PopFront()
			}
			if leaf.queue.Len() > 0 && (next == nil || leaf.before(next)) && t.fits(leaf.queue.Front()) {
				next = leaf
			}
			return leaf.queue.Len() == 0
		})
		if next == nil {
			return
		}
		t.grant(next.queue.Front())
		close(next.queue.PopFront().granted)
	}
}

// inTheWay returns the evictions that would make room for a starved claim: those of the smallest
// branch around it that has long-parked claims.
func (t *Tree) inTheWay(starved *Claim) (evictions []func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if leaf := starved.leaf; leaf.used > 0 || leaf.queue.Len() == 0 || leaf.queue.Front() != starved {
		return nil
	}
	for around := starved.leaf.parent; around != nil && len(evictions) == 0; around = around.parent {
		for c := range t.parked {
			if time.Since(c.parkedAt) >= evictAfter && c.leaf.within(around) {
				evictions = append(evictions, c.evict)
				delete(t.parked, c)
				t.endTurn(c.leaf)
			}
		}
	}
	return evictions
}

func (b *branch) within(other *branch) bool {
	return b == other || b.parent != nil && b.parent.within(other)
}
