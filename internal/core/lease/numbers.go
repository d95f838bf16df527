package lease

import (
	"github.com/google/btree"

	"example.com/kestrel/internal/shared/limits"
)

// numberRun is numbers in a row that all have pointers under one prefix.
type numberRun struct {
	prefix      string
	first, last uint64
}

// numberRuns holds the longest such runs, so that the number after one is free however full its pool is. It follows from the records.
type numberRuns struct{ tree *btree.BTreeG[numberRun] }

func runBefore(a, b numberRun) bool {
	return a.prefix < b.prefix || a.prefix == b.prefix && a.first < b.first
}

// around finds the run that has a number.
func (n *numberRuns) around(prefix string, number uint64) (run numberRun, found bool) {
	if n.tree != nil {
		n.tree.DescendLessOrEqual(numberRun{prefix: prefix, first: number}, func(nearest numberRun) bool {
			run, found = nearest, nearest.prefix == prefix && nearest.last >= number
			return false
		})
	}
	return run, found
}

func (n *numberRuns) firstFree(prefix string, from uint64) uint64 {
	if run, found := n.around(prefix, from); found {
		return run.last + 1
	}
	return from
}

// add takes the key of a new pointer, whether or not that is a number.
func (n *numberRuns) add(key string) {
	prefix, number, isNumber := limits.SplitNumber(key)
	if !isNumber {
		return
	}
	if n.tree == nil {
		n.tree = btree.NewG(32, runBefore)
	}
	run := numberRun{prefix, number, number}
	if next, found := n.tree.Delete(numberRun{prefix: prefix, first: number + 1}); found {
		run.last = next.last
	}
	if previous, found := n.around(prefix, number-1); found && number > 0 {
		run.first = previous.first
	}
	n.tree.ReplaceOrInsert(run)
}

func (n *numberRuns) remove(key string) {
	prefix, number, isNumber := limits.SplitNumber(key)
	if !isNumber {
		return
	}
	run, _ := n.around(prefix, number)
	n.tree.Delete(run)
	if run.first < number {
		n.tree.ReplaceOrInsert(numberRun{run.prefix, run.first, number - 1})
	}
	if number < run.last {
		n.tree.ReplaceOrInsert(numberRun{run.prefix, number + 1, run.last})
	}
}
