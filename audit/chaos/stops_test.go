package chaos

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/audit/record"
)

func TestOnlyAStopThatTheNodeCouldNotSeeIsExcused(t *testing.T) {
	const process, visitor = "r0-s0#0", "r0-s0#0.1"
	call := func(kind record.Kind, id string, second time.Duration, outcome record.Outcome) *record.Entry {
		at := second * time.Second
		return &record.Entry{Process: process, Kind: kind, Call: at, Return: at + time.Millisecond, Outcome: outcome, Hosts: []record.Host{{ID: id, Site: "r0-s0"}}}
	}
	event := func(kind record.Kind, detail string, from, to time.Duration) *record.Entry {
		return &record.Entry{Kind: kind, Detail: detail, Call: from * time.Second, Return: to * time.Second}
	}
	next := func(reports time.Duration) (s story) {
		for second := range reports {
			s = append(s, call(record.Report, process+".2", 101+second, record.OK))
		}
		return s
	}
	retired, ended := call(record.Retire, visitor, 101, record.OK), event(record.Fault, "controller "+process+" ended: signal: killed", 101, 101)
	lostDisk := event(record.Fault, "lose the disk of r0-s0 (old copy true)", 201, 201)
	for name, c := range map[string]struct {
		then   story
		unseen bool
	}{
		"it retired":                         {then: story{retired}},
		"it retired before a restart":        {then: story{retired, event(record.Down, "r0-s0", 102, 110)}},
		"it retired long before a lost disk": {then: story{retired, lostDisk, event(record.Round, "", 200, 220)}},
		"its connection carried on":          {then: next(6), unseen: true},
		"its process ended":                  {then: story{ended}, unseen: true},
		"nothing followed":                   {unseen: true},
		"its last word failed":               {then: story{call(record.Retire, visitor, 101, record.Unknown)}, unseen: true},
		"every copy of the roll was lost":    {then: story{retired, lostDisk, event(record.Down, "r0-s1", 202, 210), event(record.Round, "", 200, 220)}, unseen: true},
	} {
		unseen, _ := unseenStops(append(story{call(record.Report, visitor, 100, record.OK)}, c.then...))
		require.Equal(t, c.unseen, slices.Contains(unseen, retired.Hosts[0]), name)
	}
}
