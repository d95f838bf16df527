package budget

import (
	"runtime/metrics"
	"sync"
)

// The shares leave most of a node's memory idle most of the time. A failover's burst may borrow one part in idleParts of
// that for its log, and so put off its checkpoints until it is over. The rest is for its garbage, and for the other shares.
const idleParts = 3

// Loans divides idle memory among borrowers by the rule of a Ledger. Its size is set as the first of them comes.
// Its zero value is ready for use.
type Loans struct {
	mu        sync.Mutex
	borrowers int
	ledger    *Ledger
}

// Borrower is one holder of loans. One goroutine at a time uses it.
type Borrower struct {
	*Loans
	// account has no ledger while the borrower owes and wants nothing.
	account Account
}

// Use records what the borrower has now, and returns the most that it may have.
func (b *Borrower) Use(bytes int, wanted bool) int {
	switch needed, open := wanted || bytes > 0, b.account.Ledger != nil; {
	case !needed && !open:
		return 0
	case !needed:
		b.account.Use(0)
		b.account = Account{}
		b.leave()
		return 0
	case !open:
		b.account.Ledger = b.join()
	}
	return b.account.Use(bytes)
}

func (l *Loans) join() *Ledger {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.borrowers++; l.borrowers == 1 {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(live)
		l.ledger = NewLedger(lendable(Memory(), int64(live[0].Value.Uint64())))
	}
	return l.ledger
}

func (l *Loans) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.borrowers--
}

// lendable leaves the collector as much room as the heap that it must trace.
func lendable(memory, liveHeap int64) int64 {
	return max(memory/100*heapPercent-2*liveHeap, 0) / idleParts
}
