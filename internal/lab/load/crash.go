package load

import (
	"context"
	"sync"
	"syscall"

	"example.com/kestrel/internal/lab/history"
)

// unfinished holds the operations that a crash would keep out of the history. Only a doomed load pays for it.
type unfinished struct {
	mutex sync.Mutex
	ops   map[history.Op]history.Op
}

// identity is the part of an operation that its end does not change.
func identity(op history.Op) history.Op {
	return history.Op{Kind: op.Kind, Record: op.Record, Sequence: op.Sequence, Start: op.Start}
}

func (u *unfinished) add(op history.Op) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.ops[identity(op)] = op
}

// doom returns once every operation in flight is noted as unfinished.
func (l *Load) doom(ctx context.Context) error {
	u := &unfinished{ops: map[history.Op]history.Op{}}
	l.unfinished.Store(u)
	return await(ctx, "earlier operations", func() bool {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		return l.busy.Load() <= int64(len(u.ops))
	})
}

// crash kills a doomed load's process with its operations in flight. Their outcomes are unknown, and no more can begin.
func (l *Load) crash(context.Context) error {
	u := l.unfinished.Load()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, op := range u.ops {
		op.End, op.Outcome = history.Now(), history.Unknown
		l.history.Add(op)
	}
	if err := l.history.Close(); err != nil {
		return err
	}
	return syscall.Kill(syscall.Getpid(), syscall.SIGKILL)
}

// restart takes the place of a load that has crashed, given its history. The controllers acquire nothing, and stand by.
func (l *Load) restart(ctx context.Context, crashed string) error {
	seen := map[uint32]bool{}
	if err := history.ScanFiles([]string{crashed}, func(op history.Op) { seen[op.Record] = true }); err != nil {
		return err
	}
	return l.each(ctx, func(ctx context.Context, c *controller) error {
		for seen[l.keys.created(c.id, int(c.creates.Load()))] {
			c.creates.Add(1)
		}
		if err := c.open(ctx); err != nil {
			return err
		}
		return c.session.WaitStandby(ctx)
	})
}
