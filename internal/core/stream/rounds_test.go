package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func queued(q *queue, identity string, body *wire.Operation) *Operation {
	body.Identity = identity
	op := &Operation{Body: body, weight: Weight(body)}
	q.push(op)
	return op
}

func aRelease() *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Release{Release: &wire.Release{Key: "home/a"}}}
}

func aWrite(sequence uint64, bytes int) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Write{Write: &wire.Write{Mutations: []*wire.Mutation{{Key: "home/b", Sequence: sequence, Value: make([]byte, bytes)}}}}}
}

func TestAFloodOfUrgentWorkStarvesNoOtherIdentity(t *testing.T) {
	for name, flood := range map[string]func() *wire.Operation{"releases": aRelease, "first writes": func() *wire.Operation { return aWrite(1, 1) }} {
		for _, backlog := range []int{2, 10_000} {
			for _, bytes := range []int{1, 200_000} {
				q, s := &queue{}, &stream{}
				s.window = 1 << 20
				for range backlog {
					queued(q, "greedy", flood())
				}
				own, put := queued(q, "greedy", aWrite(2, 200_000)), queued(q, "other", aWrite(2, bytes))
				for sent := 0; q.next(s) != put; {
					op := q.next(s)
					require.NotSame(t, own, op, "an operation overtook its session's earlier ones")
					q.pop(op)
					release(op)
					next := flood()
					next.Session = 1
					queued(q, "greedy", next)
					sent += op.weight
					require.Less(t, sent, 3*roundWeight, "%s: %d queued before a write of %d bytes", name, backlog, bytes)
				}
			}
		}
	}
}

func TestReleasesGoInOrderWhileTheCellTakesNoWrites(t *testing.T) {
	q, s := &queue{}, &stream{}
	var releases []*Operation
	for range 1000 {
		write := aWrite(1, 1)
		write.Session = 1
		queued(q, "heir", write)
		releases = append(releases, queued(q, "heir", aRelease()))
	}
	for _, op := range releases {
		require.Same(t, op, q.next(s))
		q.pop(op)
	}
	q.drop(func(*Operation) bool { return true })
	require.Zero(t, q.weight)
	require.Nil(t, q.next(s))
}
