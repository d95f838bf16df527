package drill

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/meter"
	"example.com/kestrel/internal/lab/tally"
)

// madeUpFailover has machines of two cores. Each uses half a core in the calm, and is as the test says from 1 s after the fault.
func madeUpFailover() timeStudy {
	const second, ms = history.Time(1e6), time.Millisecond
	calm := meter.Use{Cores: 2, Busy: 0.5, Nodes: 0.3, Load: 0.1}
	machine := func(region, site string, burst meter.Use) machineFigures {
		before := meter.Use{}.Plus(11, calm)
		burst.Cores = 2
		return machineFigures{Region: region, Sites: []string{site}, Readings: meter.Readings{
			{At: 0}, {At: 11 * second, Use: before}, {At: 31 * second, Use: before.Plus(20, burst)},
		}}
	}
	return timeStudy{
		run:        check.Run{Stop: 40 * second, Faults: []check.Fault{{At: 10 * second, Healed: 26 * second}}},
		lostRegion: "r0", burstFrom: 1000, floor: 1500,
		machines: map[string]machineFigures{
			"lost":    machine("r0", "r0-s0", meter.Use{}),
			"voter":   machine("r1", "r1-s0", meter.Use{Busy: 1.9, Nodes: 1, Load: 0.2, DiskWait: 0.1, NodesQueued: 3, BytesOut: 5e6}),
			"slow":    machine("r1", "r1-s1", meter.Use{Busy: 1.5, Nodes: 0.3, Load: 0.1, Stolen: 1}),
			"quick":   machine("r1", "r1-s2", calm),
			"distant": machine("r2", "r2-s0", calm),
		},
		cells: map[string]*cellFigures{"cell": {
			Voters: []string{"r0-s0", "r1-s0"},
			Milestones: []milestone{
				{Site: "r0-s0", Message: loggedLeader, At: 1e5}, {Site: "r1-s0", Message: loggedLeader, At: 12e5}, {Site: "r1-s0", Message: loggedExpired, At: 15e5},
			},
			Heirs: map[string]check.Transfer{
				"r1-s1": {Records: 100, GrantGap: 3000 * ms, WriteGap: 4000 * ms},
				"r1-s2": {Records: 100, GrantGap: 1700 * ms, WriteGap: 1800 * ms},
			},
		}},
	}
}

func TestTheTableSaysWhereTheTimeWent(t *testing.T) {
	spent, err := tryTimeSpent(madeUpFailover())
	require.NoError(t, err)
	// The voter sends with 0.6 of a core more for 3 s, and its region had 4.5 cores idle.
	require.Equal(t, &Limit{Gap: 1900, Floor: 1500, SendingSeconds: 1.8, IdleCores: 4.5}, spent.Limit)
	var text strings.Builder
	for _, table := range spent.tables(tally.Spread{}) {
		require.NoError(t, table.print(&text))
	}
	for _, row := range []string{
		"Leader elected (1) | 1.20 s | 1.20 s | 1.20 s",
		"First writes saved (2) | 1.80 s | 4.00 s | 4.00 s",
		"Then its last value (2) | 200 ms | 1.50 s | 1.50 s",
		"All, in the calm (4) | 15 | 5 | 5 | 0.0 | 0 | 75 |",
		"The lost cells' voters (1) | 50 | 10 | 35 | 5.0 | 0 | 0 | 3.00 / 0.00 | 0 | 0 / 40 |",
		"Other heirs (2) | 15 | 5 | 5 | 0.0 | 25 | 50 |",
		"The rest (1) | 15 |",
		"cell | 200 | 3.00 s | 4.00 s | voter | 25 (0), 95 (0) | 3.00 / 0.00 | 0 | a full machine",
		"slow | 100 | 3.00 s | 4.00 s | slow | 25 (0), 75 (50) | 0.00 / 0.00 | 0 | a slower machine",
		"quick | 100 | 1.70 s | 1.80 s | quick | 25 (0), 25 (0) | 0.00 / 0.00 | 0 | waited for others",
	} {
		require.Contains(t, strings.Join(strings.Fields(text.String()), " "), row)
	}
}

func TestACollapseStillHasATable(t *testing.T) {
	study := madeUpFailover()
	study.cells["cell"].Milestones = nil
	study.cells["cell"].Heirs["r1-s1"] = check.Transfer{Records: 1, GrantGap: 3 * time.Minute, WriteGap: tally.Never}
	study.machines["voter"] = machineFigures{Region: "r1", Sites: []string{"r1-s0"}}
	spent, err := tryTimeSpent(study)
	require.NoError(t, err)
	require.True(t, spent.Phases[3].All.Infinite())
	require.True(t, spent.LastHeirs[0].LastWrite.Infinite())
	require.Equal(t, millis(readFor-readingPeriod), spent.To)
	require.Equal(t, "not read", spent.LastCells[0].Why)
}

func TestFiguresThatCannotBePrintedAreLeftOut(t *testing.T) {
	for name, spoil := range map[string]func(*timeStudy){
		"not a number": func(s *timeStudy) { s.machines["quick"].Readings[1].Nodes = math.NaN() },
		"no fault":     func(s *timeStudy) { s.run.Faults = nil },
	} {
		study := madeUpFailover()
		spoil(&study)
		spent, err := tryTimeSpent(study)
		require.Error(t, err, name)
		require.Nil(t, spent, name)
	}
}
