package transport

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A node's dials and handshakes, those that it accepts too, draw on one budget. Its unit is a dial that finds nobody.
const (
	handshakeUnits = 4
	connectUnits   = 1 + handshakeUnits
	// That is 50 connections a second, or about a twentieth of a core. The burst is for a node's start.
	budgetRate  = 50 * connectUnits
	budgetBurst = 500 * connectUnits
)

// reserve is how much of the budget a dial must leave for those that matter more.
type reserve int

const (
	// needed is for a dial that a write, a vote or a renewal waits for, or that prepares for a burst. It draws on the budget
	// and never waits for it. Each link has one dial at a time, and the pacer keeps all of them from crowding out other work.
	needed reserve = 0
	// forSearch is for a dial that only search waits for, and forLater for one that nothing does.
	forSearch reserve = 10 * connectUnits
	forLater  reserve = 100 * connectUnits
)

// budget makes the connections that can wait do so, for as long as the node makes many that cannot.
type budget struct {
	mu     sync.Mutex
	tokens *rate.Limiter
}

func newBudget() *budget { return &budget{tokens: rate.NewLimiter(budgetRate, budgetBurst)} }

// draw takes so many units and returns zero, or else returns how long to wait before asking again.
func (b *budget) draw(units int, leaving reserve) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if lack := float64(units+int(leaving)) - b.tokens.TokensAt(now); leaving != needed && lack > 0 {
		return max(time.Duration(lack/budgetRate*float64(time.Second)), leastRedialPause)
	}
	// An empty budget runs up no debt, so what can wait goes on soon after a rush has ended.
	b.tokens.AllowN(now, units)
	return 0
}
