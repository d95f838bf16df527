package pipeline_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/beat"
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

// follow makes a lease's first write, whose answer names a beat.
func (s *session) follow(in, period time.Duration) {
	s.write("east", 1, 100)
	sent, _ := s.send()
	sent[0].Follow(beat.Writes{At: s.now.Add(in), Period: period})
	s.answer(sent[0], pipeline.Decided, 1<<20)
}

// leavesAfter is how long the waiting writes are held.
func (s *session) leavesAfter() (held time.Duration) {
	for s.send(); s.Waiting(); s.send() {
		s.now, held = s.now.Add(time.Millisecond), held+time.Millisecond
	}
	return held
}

func TestOnlyOverlappingRoutineWritesWaitForTheBeat(t *testing.T) {
	const in, period = 30 * time.Millisecond, 100 * time.Millisecond
	for name, test := range map[string]struct {
		act  func(s *session)
		held time.Duration
	}{
		"a lone write": {func(s *session) { s.write("east", 1, 100) }, 0},
		"two writes":   {func(s *session) { s.write("east", 2, 100) }, in},
		"large writes": {func(s *session) { s.write("east", 2, 32<<10) }, 0},
		"another home": {func(s *session) { s.write("west", 2, 100) }, 0},
		"a later beat": {func(s *session) { s.now = s.now.Add(3*period + in + time.Millisecond); s.write("east", 2, 100) }, period - time.Millisecond},
		"a first write": {func(s *session) {
			s.write("east", 2, 100)
			s.chains["east"] = &pipeline.Chain[struct{}]{}
			s.write("east", 1, 100)
		}, 0},
	} {
		s := newSession()
		s.follow(in, period)
		test.act(s)
		require.Equal(t, test.held, s.leavesAfter(), name)
	}
}

func TestNoNodeCanAskForMoreThanTheWidestBeat(t *testing.T) {
	s := newSession()
	s.follow(time.Minute-time.Millisecond, time.Hour)
	s.write("east", 2, 100)
	require.Less(t, s.leavesAfter(), beat.Widest)
}

func TestAWriteSaysWhenItsBeatIs(t *testing.T) {
	const in = 30 * time.Millisecond
	s := newSession()
	submit := func(bytes int) *operation {
		o := &operation{Home: "east", Bytes: bytes, Deadline: s.now.Add(time.Minute), Places: []pipeline.Place[struct{}]{{Chain: s.chains["east"]}}}
		s.Submit(o, s.now)
		return o
	}
	s.follow(in, 100*time.Millisecond)
	require.False(t, submit(100).HeldUntil().After(s.now), "a lone write")
	require.Equal(t, s.now.Add(in), submit(100).HeldUntil())
	require.False(t, submit(64<<10).HeldUntil().After(s.now), "a full message")
}
