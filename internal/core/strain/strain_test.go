package strain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// process has timers that are due every 100 ms.
type process struct {
	Gauge
	now    time.Duration
	timers int
}

func (p *process) run(length, late time.Duration) Reading {
	for until := p.now + length; p.now < until; {
		due := p.now + 100*time.Millisecond
		p.now = due + late
		for range p.timers {
			p.Woke(due, p.now)
			p.now += time.Millisecond
		}
	}
	return p.Read(p.now)
}

func TestOnePauseIsNoOverloadHoweverManyTimersItHoldsUp(t *testing.T) {
	for _, pause := range []time.Duration{200 * time.Millisecond, time.Second, time.Minute} {
		p := &process{timers: 10}
		p.run(time.Second, time.Millisecond)
		require.False(t, p.run(time.Millisecond, pause).Strained(), pause)
	}
}

func TestALittleLatenessStrainsAndMoreStarves(t *testing.T) {
	p := &process{timers: 3}
	require.False(t, p.run(time.Minute, 10*time.Millisecond).Strained())
	reading := p.run(time.Minute, 35*time.Millisecond)
	require.True(t, reading.Strained())
	require.False(t, reading.Starved)
	require.True(t, p.run(time.Second, 200*time.Millisecond).Starved)
}

func TestOverloadEndsWhenItsCauseDoes(t *testing.T) {
	p := &process{timers: 1}
	require.True(t, p.run(time.Minute, time.Second).Starved)
	require.False(t, p.run(recoveredAfter, 0).Strained())
}

func TestALongStallDoesNotPassForARecovery(t *testing.T) {
	p := &process{timers: 1}
	require.True(t, p.run(time.Second, 200*time.Millisecond).Starved)
	require.True(t, p.Read(p.now+10*time.Second).Starved)
	reading := p.run(time.Millisecond, 12*time.Second)
	require.True(t, reading.Starved)
	require.Equal(t, 12*time.Second, reading.Longest)
}

func TestOnlyAStarvedProcessOnAFullMachineIsSwamped(t *testing.T) {
	p := &process{timers: 1}
	p.Used(1, p.now)
	require.False(t, p.run(time.Second, 0).Swamped())
	reading := p.run(3*time.Second, 200*time.Millisecond)
	require.True(t, reading.Swamped())
	require.InDelta(t, 3, reading.Spell.Seconds(), 0.1)
	p.Used(0.8, p.now)
	require.True(t, p.Read(p.now).Swamped())
	p.Used(0.7, p.now)
	require.False(t, p.Read(p.now).Swamped())
}
