package pipeline_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/pipeline"
)

const writeEvery = 40 * time.Millisecond

// trickle makes 100 writes that each take so long, and returns how many had to wait in the session.
func (s *session) trickle(took time.Duration, before func()) (held int) {
	due := map[int][]attempt{}
	steps := int(took / writeEvery)
	for step := 0; step < 100 || len(due) > 0 || s.Waiting(); step++ {
		s.now = s.now.Add(writeEvery)
		for _, a := range due[step] {
			s.answer(a, pipeline.Decided, 1<<20)
		}
		if delete(due, step); step < 100 {
			before()
			s.write("east", 1, 100)
		}
		if sent, _ := s.send(); len(sent) > 0 {
			due[step+steps] = sent
		} else if step < 100 {
			held++
		}
	}
	return held
}

func TestWritesGatherWhileTheirCellIsSlowerThanUsual(t *testing.T) {
	const near, far = 2 * writeEvery, 8 * writeEvery
	routine := func() {}
	require.Zero(t, newSession().trickle(far, routine), "a cell that is only far")

	s := newSession()
	require.Zero(t, s.trickle(near, routine))
	require.Greater(t, s.trickle(far, routine), 30)
	require.Zero(t, s.trickle(near, routine), "the gathering ends with its cause")
	require.Zero(t, s.trickle(far, func() { s.chains["east"] = &pipeline.Chain[struct{}]{} }), "first writes never wait for it")
}
