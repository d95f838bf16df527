package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestALateAnswerHidesNoWaitOfTheNextWrite(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	c, q := &Caller{}, &queue{}
	first := &Operation{Body: aWrite(2, 100), submittedAt: at(0), weight: 1}
	q.push(first)
	q.push(&Operation{Body: aWrite(2, 100), submittedAt: at(1), weight: 1})
	c.now = at(5)
	c.noteDone(first, &wire.Result{})
	require.GreaterOrEqual(t, q.unwritten(first.Body.Session, at(6)), 5*time.Second)
}
